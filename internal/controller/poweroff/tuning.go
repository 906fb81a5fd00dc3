package poweroff

import "time"

// Tuning: no answer depends on these, only how soon it comes.
const (
	// powerOffRecheckInterval is the wait between checks, while a caller waits for a
	// place to become safe to power off. It is a guess.
	powerOffRecheckInterval = 100 * time.Millisecond

	// A place that is held and not yet safe is checked every maintenanceCheckInterval, and after a
	// rest of restPerCheck times as long as the checks took. Both are guesses.
	maintenanceCheckInterval = time.Second
	restPerCheck             = 4
)
