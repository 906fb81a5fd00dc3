package admission

import "time"

// Tuning: these numbers trade how soon a job is refused against how often it is refused wrongly.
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

	// A job whose estimate is over writingOverhead times its wire bound is taken to be
	// slowed by its VMs' writing, and not by its links alone. This is a guess.
	writingOverhead = 1.25

	// Profiles are compared by what the VM writes in compareSpan, which is about as long
	// as an agent watches it.
	compareSpan = 250 * time.Millisecond
)
