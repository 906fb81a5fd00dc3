package store

import "time"

// How much a member does for hosts at once. No promise about safety depends on these
// numbers. See journal/whole-fleet.md.
const (
	// A handshake costs a member about half a millisecond, so hosts' handshakes take
	// at most half a core. The burst lets a few racks connect without waiting.
	hostHandshakesPerSecond = 1000
	hostHandshakeBurst      = 100

	// maxHandshakeWait is half of the time that a client allows for a handshake.
	maxHandshakeWait = 5 * time.Second

	// maxRoutineCalls is enough writes to share each sync of the disk, and few enough
	// that a write for a move waits only milliseconds behind them in Raft's log.
	maxRoutineCalls = 64

	// maxUrgentCalls is a guess at more calls than a drain's moves make at one instant.
	maxUrgentCalls = 256

	// maxCallWait is half of the time that an agent allows for a call.
	maxCallWait = time.Second
)
