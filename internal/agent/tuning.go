package agent

import "time"

// No promise about safety depends on these numbers.
const (
	// minThreads is the least GOMAXPROCS. A copy keeps several goroutines busy, and
	// Go would let them hold up a handover for 10ms at a time. With threads to
	// spare, the kernel decides who runs.
	minThreads = 16

	// heapBallast is allocated and never touched, so that the garbage collector lets the
	// heap grow by that much more between its runs. Each run stops every goroutine, on a
	// busy machine for tens of milliseconds at worst (journal/slowest-moves.md).
	heapBallast = 64 << 20

	// releaseMemoryEvery is how often an agent with no move under way returns its garbage
	// to the kernel. Without that, one that had moved 30 VMs held 170 to 210 MiB.
	releaseMemoryEvery = 20 * time.Second

	// countersEvery is how often the forwarder's counts are read.
	countersEvery = 500 * time.Millisecond

	// recoverTimeout bounds a recovery, which makes a few calls to the store.
	recoverTimeout = 10 * time.Second

	// maxPhasesQueued is far more lines than the moves of one host log at once.
	maxPhasesQueued = 1024
)

// registrationRetry is the rest after a registration has failed, and so how soon a
// host's new settings take effect after an operator has cordoned it. It is a guess.
const registrationRetry = time.Second

// compressFrom is the smallest answer that is compressed. Compressing every status
// took a fifth of an idle agent's CPU time.
const compressFrom = 64 << 10

// vcpusPerCPU is how far a host's CPUs are shared out, unless its operator says otherwise. It is
// generous, because placement prefers the emptier host anyway, and a limit can stop a drain.
const vcpusPerCPU = 16

// maxReasonBytes keeps a move's report within what a controller accepts. A reason may quote the
// move's destination, which chooses its own words.
const maxReasonBytes = 4096

// ledgerTimeSlack is how far a leader's word for the time may be from the host's before the host
// takes it. Less is put down to a slow call. It is a guess.
const ledgerTimeSlack = 250 * time.Millisecond

// maxRoutesAge is how long the controller's routes may have been on their way. It must be well under
// the ten minutes for which a tombstone stays at least, or a deleted VM's route could return.
const maxRoutesAge = time.Minute

// cancelledStartWait is how long a host does not vouch because of a start that has been called off. One that
// takes longer waits for its storage, and launches nothing afterwards, so it must not hold up the fleet. It is a guess.
const cancelledStartWait = 10 * time.Second

// Guests' cores are surveyed every surveyInterval during a move, and otherwise every idleSurveyInterval.
// In the lab, a busy thread changes its core about once a second.
const (
	surveyInterval     = 100 * time.Millisecond
	idleSurveyInterval = time.Second
)

// An agent beats at most every shortestBeat, and looks every digestInterval whether its status has
// changed. Tenants' traffic counts as changed when it has doubled or halved, above notableTraffic.
const (
	shortestBeat   = 50 * time.Millisecond
	digestInterval = time.Second
	notableTraffic = 10e6 // bytes a second
)

// hookChecksAtOnce is for how many domains of one dry run the move hook is called at a time. It is a guess.
const hookChecksAtOnce = 16
