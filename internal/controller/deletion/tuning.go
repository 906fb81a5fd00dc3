package deletion

import "time"

// Tuning: no answer depends on these, only how soon it comes.
const (
	// endAbsencesInterval is how soon a host that is back hears of the VMs that it has lost meanwhile. It is a guess.
	endAbsencesInterval = 5 * time.Second

	// announceReleaseTimeout is how long `ferry vm release` waits for a host to give a domain its bridges back. It is a guess.
	announceReleaseTimeout = 30 * time.Second
)
