package hypervisor

import (
	"time"

	"github.com/tallowmere/ferry/internal/move/limits"
)

// AnswerTimeout is how long a driver waits for its hypervisor to answer.
const AnswerTimeout = limits.Hypervisor

// The console. These are guesses.
const (
	// consoleSize is how much of a guest's latest output is kept: several boots of Linux.
	consoleSize = 256 << 10

	// The keeper reads the console at most every consoleRest, and consoleBuffer holds the
	// 10,000 bytes that a guest may write meanwhile. After that the guest waits.
	consoleRest   = 20 * time.Millisecond
	consoleBuffer = 4 << 20
)
