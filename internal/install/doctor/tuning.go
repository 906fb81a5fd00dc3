package doctor

import "time"

// Tuning: all are guesses.
const (
	// healthTimeout is how long a daemon has to answer at /healthz.
	healthTimeout = 2 * time.Second

	// renewalGrace is how long a daemon has to renew a certificate that is due, before
	// that counts as a fault.
	renewalGrace = 24 * time.Hour

	// storageTimeout is how long a directory for guests has to answer all its checks.
	storageTimeout = 30 * time.Second

	// slowSync is the time between the store's heartbeats. It is compared with the median of syncsTimed.
	slowSync   = 30 * time.Millisecond
	syncsTimed = 7

	// pathsChecked is how many other hosts one doctor sends packets to.
	pathsChecked = 8

	// A packet is sent echoTries times, echoTimeout apart, before it counts as lost.
	echoTries   = 5
	echoTimeout = 500 * time.Millisecond
)
