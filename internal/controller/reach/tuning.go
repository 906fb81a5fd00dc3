package reach

import "time"

// Tuning: only how soon the lead changes hands depends on these, and all are guesses.
// Together they should hand it over well within the 10 s for which a new job waits for
// a silent host.
const (
	// checkInterval is how often a leader looks for silent hosts, and a standby for a question.
	checkInterval = 250 * time.Millisecond

	// A leader asks at once about a host that has newly fallen silent. It asks again about
	// the same hosts after one of these, depending on whether any job is open.
	busyAskInterval = 2 * time.Second
	idleAskInterval = 30 * time.Second

	// A leader yields after leastRounds findings that span shortEvidence, if it is busy and a
	// host seems cut off. Otherwise it goes on asking, confirmInterval apart, for longEvidence.
	// A host that has come back within unsteadyFor does not seem cut off.
	leastRounds     = 3
	confirmInterval = time.Second
	shortEvidence   = 2 * time.Second
	longEvidence    = 20 * time.Second
	unsteadyFor     = 5 * time.Minute

	// See loneCauses.
	loneCauseMemory = 24 * time.Hour

	// A leader looks for answers every pollInterval, for up to answerTimeout. That is
	// time for a standby to shake hands with 4,000 hosts.
	pollInterval  = 250 * time.Millisecond
	answerTimeout = 20 * time.Second

	// maxHostsInQuestion keeps a question about dead hosts cheap, and still fits a rack.
	maxHostsInQuestion = 64

	// See holdDown.
	firstHoldDown = 10 * time.Second
	maxHoldDown   = 5 * time.Minute
)
