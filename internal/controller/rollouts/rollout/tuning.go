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

	// admissionsAtOnce is how many drains may wait to be accepted. Their VMs are profiled side by side.
	admissionsAtOnce = 3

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
)

// A rack's own subnet is taken to have a prefix of a length between these. Both are guesses.
const (
	widestRackSubnet    = 24
	narrowestRackSubnet = 26
)
