package winddown

import "time"

const (
	// recoveryTimeout bounds each wait. It is the longest that an excuse may outlast
	// its fault, and whatever has not been cleaned up by then has leaked.
	recoveryTimeout = 20 * time.Second

	// watchTime is the least that the record goes on after the last move and the last
	// fault. A move's silence is measured until a second after its end.
	watchTime = time.Second

	// reconnectTime gives a client that has just been connected again time to be
	// answered. It is a guess.
	reconnectTime = 200 * time.Millisecond
)
