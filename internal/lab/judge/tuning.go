package judge

import "time"

// These are the judge's own allowances, where the promises leave room. All are
// guesses, and to raise one is to pass more runs.
const (
	// maxClockError is the most doubt about time in which witnesses on different
	// machines are still evidence. Two copies could overlap by that much unseen.
	maxClockError = 100 * time.Millisecond

	// heartbeatSlack is how old the last sign of life of a running VM may be.
	heartbeatSlack = second / 4

	// shutdownTime is how long the lab may take to stop a node whose power it has cut.
	// A gate can still open meanwhile, and the copy behind it dies with the rest.
	shutdownTime = second / 4

	// A host's failures count against Ferry's choice of it for failureMemory. A controller notices one
	// that lasts for noticeTime, unless the lead has changed within takeoverTime before it.
	failureMemory = 60 * second
	noticeTime    = 2 * second
	takeoverTime  = 5 * second

	// ledgerLagTime is how long after a fault the ledger may still be behind.
	ledgerLagTime = 3 * second

	// A client on a rebooted host has rejoinLimit to be answered again. If it is not,
	// only rejoinTime is excused.
	rejoinTime  = second
	rejoinLimit = 10 * second

	// longestStall is how long unanswered requests are taken to be waiting, while no
	// later one has been answered.
	longestStall = time.Second

	// With Options.Timely, a stall explains stallWeight times its length, since it can cost a retry too. It
	// counts from before a lateness, by as long as that lasted or by stallAftermath if that is less. It counts
	// until stallReportingTime afterwards, since the lab may see a wait only at its next look.
	stallWeight        = 2
	stallAftermath     = second / 2
	stallReportingTime = second / 10

	// answerGrace is how long after its deadline a step may take to say that it has
	// given up, or cannot tell. A step that succeeds gets none.
	answerGrace = 2 * time.Second
)

// These only shorten the report.
const (
	// maxFailures is how many of one check's failures the report lists. The one that
	// first fails the run is listed in any case.
	maxFailures = 50

	// tableLines is how many failures of one check, or excuses, the table shows.
	tableLines = 6
)
