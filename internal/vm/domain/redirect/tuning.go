package redirect

import "time"

const (
	// quietTime ends a redirect whose guest has run, and has got no frame by it, for so long. It is the time in
	// which routes must converge, and in which QEMU announces a guest four times.
	quietTime = 500 * time.Millisecond

	// longestRedirect ends a redirect in any case. It allows for a manager that takes seconds to switch a port, and is a guess.
	longestRedirect = 30 * time.Second

	// lookEvery is how soon a sender notices its end, and a receiver that a frame is due.
	lookEvery = 10 * time.Millisecond

	// maxUnsent is how much may wait for a connection that is slower than the old ports: 50 ms at 10 Gb/s.
	// As much is kept in case the guest comes back.
	maxUnsent = 64 << 20

	// A receiver keeps so many frames for one port, and no more than maxUnsent bytes. It delivers maxBatch at a time.
	maxUndelivered = 1 << 15
	maxBatch       = 256
)
