package movehook

import "time"

// All these numbers are guesses.
const (
	// DefaultTimeout leaves time to log in to a SAN. During a prepare, the source's libvirt holds
	// back other commands, and fails each of them after the same 30 s.
	DefaultTimeout = 30 * time.Second
	MaxTimeout     = 5 * time.Minute

	// A commit, an undo or a leave that fails is repeated after firstRetry, and then up to every lastRetry.
	firstRetry, lastRetry = 500 * time.Millisecond, 15 * time.Second

	// A plan's check is repeated for checkPatience, but not in the last leftToOtherChecks of the plan's time.
	checkPatience, leftToOtherChecks = 5 * time.Second, 8 * time.Second

	// judgeInterval is how often the ledger is asked about each call that is owed, and judgeTimeout how long it may take.
	judgeInterval = 250 * time.Millisecond
	judgeTimeout  = 5 * time.Second

	// outputWait is how long the standard error of a program that has ended may stay open.
	outputWait = 100 * time.Millisecond

	// maxQuoted is how many bytes of that an error quotes.
	maxQuoted = 300

	// maxResult bounds each file that the program leaves. libvirt takes no longer definition.
	maxResult = 4 << 20
)
