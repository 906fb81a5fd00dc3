package plan

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Tuning: only speed and the accuracy of estimates depend on these numbers.
//
// Each number is a guess, for which no experiment of its own is recorded.
// Together they drained rack-slice in 1.07 to 1.08 times its wire bound, within about 1% of the
// estimate, and 1,109 simulated fleets in a median of 0.99 times what their sources' links
// needed (journal/schedule.md).

// What a move needs: the least of needFractions of its path, or else all of it, at which the
// move sends at most maxExtraBytes times as much and pauses at most maxLongerPause times as long.
var needFractions = [...]fleet.Rate{1.0 / 16, 1.0 / 8, 1.0 / 4, 1.0 / 2, 3.0 / 4}

const (
	maxExtraBytes  = 1.08
	maxLongerPause = 1.5

	// A burst is small if all that it writes can be sent in this time.
	smallBurstTime = 2 * time.Second

	// A move is demanding if it needs more than this part of its path.
	demandingFraction = 0.6

	// A move's profile is taken to be wrong once the move has sent overrunFactor times its
	// forecast, and overrunSlack more.
	overrunFactor = 1.25
	overrunSlack  = fleet.MiB

	// On a sound path, a move gives way to others once it has sent runawayFactor times its forecast,
	// and has held the path for runawayTime more.
	runawayFactor = 2.5
	runawayTime   = time.Second

	// A forecast is reused while its path's rate stays within this fraction.
	forecastTolerance = 0.03
)

// What tenants leave of a link.
const (
	minLinkFraction   = 0.05 // moves are assumed to get this much, however busy a link seems
	maxTenantFraction = 0.5  // tenants are never assumed to take more of an uplink
)

// Sharing the links.
const (
	// overbooking is how much more than a link's rate is given out, unless a demanding move
	// crosses the link. TCP fills the gaps that one move leaves sooner than any grant could.
	overbooking = 1.25

	// minStartFraction is the least part of its path on which a move is worth beginning.
	minStartFraction = 0.1

	// A move that achieves less than this part of its share has stalled.
	stalledFraction = 0.05

	// A move that needs no more than this part of its path never waits for being strained, or a single
	// move that stalls would put all the others on its uplink in the same standing as itself.
	modestFraction = 1.0 / 4

	// After so many failures to converge, a move waits for other jobs too. One may be due to a burst.
	hopelessSetbacks = 2

	// maxCopiesPerHost bounds the copies in flight at a host, and so the memory that is held
	// twice, when waiting or slow moves leave the host's link looking empty.
	maxCopiesPerHost = 4

	// A host's link is critical, and must never idle, once it has this part of the work that
	// the busiest link has left.
	criticalFraction = 0.9

	// A first pass begins on less than its move needs only if under this part of the memory
	// will be dirty again by its end.
	maxRedirtiedFraction = 1.0 / 3

	// A share is sent to its source only if it has changed by more than this fraction.
	minShareChange = 0.01
)

// Staging. A move takes tens of milliseconds to set up, in which a link could carry as many
// megabytes. So each source keeps minStaged moves set up and waiting, to have a choice, or up
// to maxStaged if they would not fill its link for stagedWork. Each costs an empty process
// and a few sockets.
const (
	minStaged  = 2
	maxStaged  = 6
	stagedWork = 200 * time.Millisecond

	// An uplink carries only a few of a rack's forty sources at a time. Once minStagedPerUplink moves
	// wait for it, and would fill it for stagedWorkPerUplink, no more are set up.
	minStagedPerUplink  = 24
	stagedWorkPerUplink = time.Second

	// A move waits for a host, and not for the uplink, if so much of that host's link is given out.
	busyHostFraction = 0.5
)

// Large fleets (journal/work-follows-changes.md).
const (
	// At most maxStaging moves are being set up at a time, which lasts for 200 handovers a second
	// even if each takes a second. Each lane has its part of that, and at least minStagingPerLane.
	maxStaging        = 256
	minStagingPerLane = 16

	// A link is wide if it carries wideLink moves at their full rate. Each move holds its share idle
	// for delaysPerMove of the control plane's delays, which is made up for by up to maxLead of the link.
	wideLink      = 3
	delaysPerMove = 2
	maxLead       = 1.0

	// Racks share a lane if they would keep one link busy for contendedLoad of the time.
	contendedLoad = 0.5

	// Among over minMovesToMix moves, those that take under maxMixedFraction of the time that is left go
	// in mixed order. The demanding ones are spread over the first demandingDoneBy of that.
	minMovesToMix    = 500
	maxMixedFraction = 0.1
	demandingDoneBy  = 0.9

	// A lane of more moves than this is simulated one rack at a time.
	maxSimulatedTogether = 1500

	// Among more than smallFleet hosts, a VM gets the best of hostsCompared that would do well.
	smallFleet    = 256
	hostsCompared = 64

	// forecastsPerThread is about 20 ms of work.
	forecastsPerThread = 128
)

// Copying ahead.
const (
	// refreshFraction is the part of each link that is for keeping prepared copies fresh. It
	// is spent for hours, so it has to be small beside what tenants may need.
	refreshFraction = 0.1

	// A sweep begins so long before its window that the links could carry what the copies lack
	// sweepsPerBacklog times, within these bounds. Ten minutes spared a rack of real guests a
	// sixth of its drain (journal/refreshing.md).
	sweepsPerBacklog = 2
	shortestSweep    = 15 * time.Second
	longestSweep     = 10 * time.Minute

	// Even a copy that lacks nothing is refreshed as if it lacked this part of its memory.
	minRefreshWeight = 1.0 / 64

	// A share for refreshing is set this fraction below what it may be, and is left alone
	// while it stays that near.
	refreshSlack = 0.15

	// A prepared move may send this part of its memory beyond its forecast, before its profile is
	// taken to be wrong. With overrunSlack alone, a move that had sent 17 MiB for a forecast of
	// 11 took the uplink from a writer in mid-convergence (journal/preparation.md).
	preparedOverrunSlack = 1.0 / 8

	// A prepared move goes last if its later passes will send more than this part of its first. In
	// prepared-slice, that part is 0.3 to 1.1 for the heavy writers and under 0.1 for the rest.
	lastWriterFraction = 0.2

	// A prepared move is forecast again when what it has left changes by this fraction.
	staleTolerance = 0.1

	// A forecast takes no copy to be staler than one that has not been refreshed for this long.
	maxCopyAge = 24 * time.Hour
)

// Choosing among destinations that would do equally well. A penalty is in units of the time
// that the move would take with its path to itself.
const (
	fullHostPenalty  = 0.2 // times the part of the host's memory that is used
	busyRackPenalty  = 0.2 // times how busy the rack's uplink is, beside the path's busiest link
	otherPodPenalty  = 0.2 // the move would leave its pod
	sharedPenalty    = 0.6 // another source sends to the host too
	unclaimedPenalty = 0.3 // no source sends to the host yet, and hosts are scarce

	holePenalty       = 1    // the host could take one of the largest VMs, and would no longer
	waitPenalty       = 10   // other VMs have to leave the host first
	preferencePenalty = 100  // for each rank by which the order likes the host less
	movesAgainPenalty = 1000 // a drain of the host is being prepared, or it is cut off, so the VM would soon move again

	// Hosts are scarce if there are fewer than this many for each source.
	scarceHostsPerSource = 3

	// searchEffort bounds the search for a tight packing, in hosts looked at. That is a few
	// tenths of a second, or a few descents of 1,200 VMs over 4,000 hosts. Each step of the
	// search also costs about as much as looking at searchStepEffort hosts.
	searchEffort     = 30_000_000
	searchStepEffort = 20
)

// Making room (journal/making-room.md).
const (
	// The search tries so many hosts for each VM, and so many extra moves that wait each for the next.
	hostsTried   = 8
	longestChain = 3

	// A pass may look at roomEffort hosts, which takes about 50 ms. Whenever it gets further than before, it may
	// also look at every host roomScans times. Each step counts as roomStepEffort hosts.
	roomScans      = 32
	roomEffort     = 10_000_000
	roomStepEffort = 40
)

// allowances are how many extra moves the search allows for one VM, in turn.
var allowances = [...]int{1, 2, 3, 4, 6, 64}

// Estimates and advice.
const (
	// A move takes about this long besides sending. Only a job's last move adds these to its time.
	stagingTime = 50 * time.Millisecond // to open the move, and launch an empty copy
	settleTime  = 20 * time.Millisecond // from the last page until the ledger has settled the move

	// unhiddenLocalPass is the part of a domain's local pass that its first copy does not hide. It was
	// 0.66 at 1 GiB and 0.70 at 4 GiB. See journal/domain-speed.md.
	unhiddenLocalPass = 0.65

	// In the simulator, stages that end within this time of each other end together.
	simulationStep = time.Millisecond

	// After so many of a VM's bursts, the simulator takes it for quiet. That is 20 minutes of
	// a burst every 6 s, and so more than a move that meets the usual deadline sees.
	maxSimulatedBursts = 200

	// A partial job fills no link for more than this part of its deadline.
	partialFill = 0.9

	// A refusal suggests a deadline of deadlineMargin times the estimate, or a max_silence
	// with silenceMargin times the pause to spare.
	deadlineMargin = 1.25
	silenceMargin  = 1.5
)

// scale multiplies a time or a size by a factor.
func scale[T time.Duration | fleet.Bytes](n T, factor float64) T { return T(float64(n) * factor) }

// notableWait is how much of a deadline must have passed before a refusal mentions it. Planning takes less.
const notableWait = 2 * time.Second

// Reading the shared storage (journal/booking-the-storage.md).
const (
	// readsThatMatch is the part of what is read that need not be sent afterwards. Of six real guests'
	// noted pages, 62 to 99% still held their blocks, and the notes' own check drops most of the rest.
	readsThatMatch = 0.9

	// Unless the storage's rate is stated, reads leave this part of each link free.
	unreadUnlessStated = 0.4

	// A move gets no share for less than leastWorthReading, and none below leastReadRate while there is more.
	leastWorthReading = fleet.MiB
	leastReadRate     = fleet.MBps

	// A move begins before its turn if leastShareToBeginBy of its memory is on its disks, and it can
	// read leastReadsPerPage times as fast as it then has to send.
	leastShareToBeginBy = 0.25
	leastReadsPerPage   = 2

	// The storage is ample if it has this part of what a lane needs to keep up with its sources.
	ampleStorage = 0.75

	// A share of the storage is sent to its source only if it has changed by more than this fraction.
	minStorageChange = 0.03
)

// multiplesOfStep are the rounds in which flows that read are given more than keeps them in step with their reads.
var multiplesOfStep = [...]fleet.Rate{1, 1.5, 2.5}
