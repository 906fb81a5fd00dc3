package ipc

import "time"

const (
	// spinTime is how long Expect spins before its caller sleeps. It shortened a
	// pause from 300 to 230 µs, and a release from 160 to 105 µs (journal/gate.md).
	spinTime = 400 * time.Microsecond

	// timeoutSlices is how many slices AwaitFor cuts its timeout into. A freeze of
	// the caller uses up only one of them. The number is a guess.
	timeoutSlices = 20
)

// killTimeout is how long a small process may take to end. It is a guess.
const killTimeout = 5 * time.Second
