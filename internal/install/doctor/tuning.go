package doctor

import "time"

// Tuning: both are guesses.
const (
	// healthTimeout is how long a daemon has to answer at /healthz.
	healthTimeout = 2 * time.Second

	// renewalGrace is how long a daemon has to renew a certificate that is due, before
	// that counts as a fault.
	renewalGrace = 24 * time.Hour
)
