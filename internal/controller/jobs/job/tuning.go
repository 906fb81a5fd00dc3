package job

import "time"

// Tuning: no promise depends on these numbers, and all of them are guesses.
const (
	// A job's moves must end answerMargin before its deadline, which leaves two turns of
	// the runner's loop to answer in. A very short job gives up only a twentieth of its time.
	answerMargin        = 200 * time.Millisecond
	answerMarginDivisor = 20

	// A preparation for a set time begins leadFactor times its estimate before that time, and
	// leadMargin more. That leaves time to copy everything twice, and for an operator to react.
	leadFactor = 2
	leadMargin = 30 * time.Minute

	// likelyOutage is how long after its window a drained place is expected to stay out of service.
	likelyOutage = 4 * time.Hour

	// A forecast is stretched by the job's pace once that has been watched for minPaceTime, and
	// at most maxStretch times.
	minPaceTime = 2 * time.Second
	maxStretch  = 8

	// maxDoneWhileCopying is the most of a move that counts as done before it has ended.
	maxDoneWhileCopying = 0.95
)

// Bounds on what the ledger stores. A new leader reads all of it, at about 400 bytes a task.
const (
	keptJobs          = 1000
	keptTasks         = 12_000 // ten drains of a full rack
	keptAttempts      = 16     // of one task
	keptInterventions = 100    // of one job, whose cap a script may set every second

	// A job's report has a chart of what its bottleneck carried.
	maxSamples        = 300
	minSampleInterval = 250 * time.Millisecond
)

// When a task is given up. A drain outlasts all but lostVMTimeout, and tries until its deadline.
const (
	// maxFailures is how many attempts of a move may abort. With the delays below, they
	// span six seconds or more.
	maxFailures = 8

	// A move that only makes room is given up after maxExtraFailures, and its VM is then left alone for extraRest.
	maxExtraFailures = 3
	extraRest        = 10 * time.Second

	// After an abort a task waits, for twice as long each time, unless it has another
	// destination to try.
	firstRetryDelay    = 50 * time.Millisecond
	maxRetryDelay      = 5 * time.Second
	maxAheadRetryDelay = 5 * time.Minute

	// From the second attempt that has broken a VM's max_silence for nothing, its task waits from maxRetryDelay
	// up to maxRestAfterSilence. It is a guess.
	maxRestAfterSilence = time.Minute

	// A destination that has failed is tried once more, after secondChanceDelay, if sending again what
	// it has kept would take longer than worthSecondChance. The delay lets its agent restart.
	worthSecondChance = 3 * time.Second
	secondChanceDelay = 1500 * time.Millisecond

	// A source that keeps failing, or whose path does, may send a VM's memory so many times before its destination
	// gets any of the blame. A path is taken to flap if it has carried worthKeeping of a retry before it failed.
	maxExcusedCopies = 4
	worthKeeping     = 500 * time.Millisecond

	// blockedTimeout is how long a task waits for a host to come back, or for room. It
	// should be enough for an agent to restart.
	blockedTimeout = 10 * time.Second

	// confirmTimeout is how long a job's end waits for a source to say that it still runs a VM. It is
	// twice the time that a poll may take.
	confirmTimeout = 2 * time.Second

	// lostVMTimeout is how long a VM must have been missing from its host. A VM that is
	// booting looks the same as one that is lost.
	lostVMTimeout = 2 * time.Second
)

// How much a turn does that no change has asked for (journal/work-follows-changes.md).
const (
	// A routine turn sweeps so many hosts and VMs, which takes about 3 ms. Each VM of ten racks is
	// then reviewed every 2.4 s.
	hostsPerSweep = 256
	vmsPerSweep   = 500

	// The book lasts bookLifetimePerEntry for each host and VM, which is over 20 times as long as it takes to make.
	bookLifetimePerEntry = 160 * time.Microsecond
)

// Overload (journal/work-follows-changes.md).
const (
	// The open moves are halved, down to minOpenMoves, if in one throttlePeriod a move fails for every
	// movesPerFailure that succeed, with at least widespreadHosts at each end. After any other period
	// their limit grows by a quarter, and above maxThrottled it is lifted.
	throttlePeriod  = 2 * time.Second
	movesPerFailure = 10
	widespreadHosts = 6
	minOpenMoves    = 32
	maxThrottled    = 4000
)

// How destinations are chosen.
const (
	// Destinations are checked every placementInterval, plus placementRestFactor times as
	// long as the last check took. No move starts in the first placementPatience of an urgent check.
	placementInterval   = 500 * time.Millisecond
	placementRestFactor = 10
	placementPatience   = 100 * time.Millisecond

	// maxPlacementsInARow bounds the urgent checks between two routine turns.
	maxPlacementsInARow = 8

	// profilePatience is how long a move waits for a profile from a host that answers otherwise. It
	// is a guess: a profile takes a quarter of a second, and a busy host can miss several calls.
	// A move that has little time left waits for only a third of that.
	profilePatience        = 20 * time.Second
	profilePatienceDivisor = 3

	// reprofileDelay is how long a VM that has become too hot to move is left to calm down.
	reprofileDelay = 500 * time.Millisecond

	// silentHostGrace is how long a plan that cannot do without a silent host keeps its
	// room there. Without it, a drain that fits exactly can end partial (journal/noise-rules.md).
	silentHostGrace = 5 * time.Second

	// A move to a host that has been marked slow is cancelled, unless it has already sent
	// more than this part of its forecast.
	maxSentToLeaveSlowHost = 0.5

	// A VM leaves only so many destinations in the hope of a better one, unless its move has crawled
	// for restartAnywayAfter. Without a limit, 16 VMs on overloaded hosts made 81 attempts (journal/sick-hosts.md).
	restartsOnAHint    = 1 // the move is slow to start, or the host has failed once
	restartsOnACrawl   = 2
	restartsOnEvidence = 4 // the host is marked slow, or keeps failing
	restartAnywayAfter = 30 * time.Second
)

// A prepared copy is made again elsewhere once its host has not answered for as long as copying it again
// would take, within these bounds, or for neededCopyPatience if a job is waiting for the copy. Left to the
// sources, a dead host made a drain of 0.4 s take 7.6 s (journal/preparation.md).
const (
	minIdleCopyPatience, maxIdleCopyPatience = 5 * time.Second, time.Minute

	neededCopyPatience = time.Second
)

// These numbers trade how soon a job is refused against how often it is refused wrongly.
const (
	// A VM that writes too fast to move may be in a burst. It is refused only once it has been
	// watched for burstWatchTime and profiled minProfileRounds times. Refusals took 1.2 to 1.9 s
	// in 146 lab runs (journal/chance-failures.md). Planning a full rack between profiles would
	// make that about 3 s (journal/noise-rules.md).
	burstWatchTime   = 1200 * time.Millisecond
	minProfileRounds = 4

	// admissionTimeout bounds the wait for profiles and for silent hosts. It is a guess
	// at how long an agent takes to restart.
	admissionTimeout = 10 * time.Second

	// Destinations are asked whether they can run the VMs for at least minOfferRounds rounds, and
	// then until admissionTimeout. VMs that refusalsBeforeWideOffer hosts have refused share
	// maxWideOffers more offers in each round, which is the whole of a large fleet for one VM.
	minOfferRounds          = 5
	refusalsBeforeWideOffer = 2
	maxWideOffers           = 4096

	// A job whose estimate is over writingOverhead times its wire bound is taken to be
	// slowed by its VMs' writing, and not by its links alone. This is a guess.
	writingOverhead = 1.25

	// Profiles are compared by what the VM writes in compareSpan, which is about as long
	// as an agent watches it.
	compareSpan = 250 * time.Millisecond
)

// reassignmentsAtOnce is how many stopped VMs a drain gives to other hosts at a time. It is a guess.
const reassignmentsAtOnce = 32

// maxUnmanagedListed keeps a job's record small whatever its hosts say. It is the domains of a full rack.
const maxUnmanagedListed = 1200

const (
	// jobsOfExperience is how many earlier jobs an estimate is checked against: enough to outvote one that met a fault.
	jobsOfExperience = 3

	// maxExtrapolation bounds how many times its own overrun a job foretells for a larger one, since part of
	// an overrun does not grow with the job. It is a guess.
	maxExtrapolation = 4
)

// maxStoppedRefusals is how many hosts a drain asks to take a stopped VM, one after another, before it leaves the VM where it is. It is a guess.
const maxStoppedRefusals = 64

// A VM is behind its traffic once a frame has waited for behindAfter, whatever its max_silence: a
// profile is too short to see a much longer wait. It is a guess.
const behindAfter = 100 * time.Millisecond

// A drain of over surveyAtOnceUpTo VMs searches its place surveyLead before it expects to end. Both are guesses.
const (
	surveyAtOnceUpTo = 500
	surveyLead       = 5 * time.Second
)

// The control plane's delay is a mean over delaysAveraged moves. One of over longestUsualDelay is a fault's.
const (
	delaysAveraged    = 32
	longestUsualDelay = 500 * time.Millisecond
)

// notablySlower is by what factor a job must overrun its estimate, before its links count as slow. A drain on sound links
// overruns by up to a tenth, and a second estimate should be right within a quarter.
const notablySlower = 1.2

// What a job measures, and when a move is given up for its link's rate. See journal/measured-rates.md.
const (
	// A job says nothing of a link that it has used for less than minMeasuredTime. A wait between two of its
	// moves counts against the link up to longestMeasuredGap, which is what a retry may wait.
	minMeasuredTime    = 3 * time.Second
	longestMeasuredGap = 5 * time.Second

	// Attempts that fail within oneIncident of each other have met one fault, which the next job will not.
	oneIncident = 3 * time.Second

	// An estimate is given twice only if the measured rates lengthen it by this factor.
	leastShownSlowdown = 1.05
	maxMeasuredListed  = 10

	// A job is at risk once lateForecasts in a row are late, and it has been watched for a
	// lateWatchDivisor'th of its window.
	lateForecasts    = 3
	lateWatchDivisor = 20

	// A link is taken to stay slow once it has been slow for as long as the job has left, and for minSlowSpell. If an
	// earlier job found it so too, a recurringSpellDivisor'th of that will do. Even then, a move is given up only
	// if it would be late with the link to itself, at hopedSpeedup times the most that the link has carried.
	minSlowSpell          = 5 * time.Second
	recurringSpellDivisor = 10
	hopedSpeedup          = 1.5
)
