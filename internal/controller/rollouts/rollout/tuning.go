package rollout

import "time"

// All of these are guesses.
const (
	// deadAfter is how long a host may be silent before its rack's drain is given up. It outlasts an
	// agent's restart and a link's flap.
	deadAfter = 30 * time.Second

	// stuckAfter is how much longer a drain may move no VM, or an empty rack stay unsafe.
	stuckAfter = 2 * time.Minute

	// checkIsFreshFor spares a terminal that claims a rack at once a second check. Beside a dead rack
	// each check takes 3 s, and any host's flap can fail it.
	checkIsFreshFor = 5 * time.Second

	// leastPatience is what a short deadline shortens a wait to.
	leastPatience = 15 * time.Second

	// A rack whose drain has failed is tried again after all others, and no sooner than retryDelay. It is
	// left out after maxSetbacks.
	retryDelay  = 5 * time.Second
	maxSetbacks = 3

	// A host that has not rebooted must stay up for so long after its command. The canary gets longer,
	// because nothing yet shows whether the command reboots.
	canarySettleTime = 15 * time.Second
	usualSettleTime  = 3 * time.Second

	// So many of all hosts, and of the canary's, may fail without stopping the rollout.
	toleratedPercent       = 2
	canaryToleratedPercent = 10

	// mostUnusedRacks is how many racks may be done and get no VM, although no move to them has failed.
	// The first few may only lack the labels or the CPUs that the next racks' VMs need.
	mostUnusedRacks = 3

	// A drain is prepared if it would take worthCopyingAhead, and if the racks that are done have room
	// for its VMs and for 1/aheadSlack more.
	worthCopyingAhead = 20 * time.Second
	aheadSlack        = 10

	// A window's cutoff leaves a rack turnaroundMargin times as long as the slowest has taken for its
	// command and reboot. leastTurnaround also covers the delay of a drain's order.
	turnaroundMargin = 1.25
	leastTurnaround  = 5 * time.Second

	// wholeWindow is the share of the longest window from which a drain cannot hope for more time.
	wholeWindow = 0.9

	// admissionsAtOnce is how many drains may wait to be accepted. Their VMs are profiled side by side.
	admissionsAtOnce = 3

	// partsAdmittedAtOnce takes its place in stripes.
	partsAdmittedAtOnce = 16

	// No part begins while those that are draining could make over mostMovesPerSecond, which is more than
	// a leader manages. More would only slow each other, and then all reboot while no VM moves.
	mostMovesPerSecond = 250

	// crowdedFor is how long a part gives way to others, if its drain has been refused beside theirs.
	crowdedFor = time.Minute

	// mostPartsPreferred is how many parts of other racks a part's drain may prefer.
	mostPartsPreferred = 16

	// scheduleMargin is what a rack's command may take, for keeping clear of a schedule's window.
	scheduleMargin = 2 * time.Hour

	// trialsAtOnce is how many racks' VMs a dry run has profiled at one time.
	trialsAtOnce = 8
)

// These bound a record.
const (
	longestDeadline  = 90 * 24 * time.Hour
	maxCommandBytes  = 16 << 10
	maxReasonBytes   = 200
	maxRestartsNamed = 10
	maxLeftovers     = 1000

	// MostAddedParts is how many entries the splitting of parts may add.
	MostAddedParts = 200
)

// A rack's own subnet is taken to have a prefix of a length between these. Both are guesses.
const (
	widestRackSubnet    = 24
	narrowestRackSubnet = 26
)
