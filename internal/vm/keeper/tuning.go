package keeper

import (
	"time"

	"github.com/tallowmere/ferry/internal/move/limits"
)

// Only speed depends on these numbers.
const (
	// stallLength is short enough to hide among a client's round trips. With it, VMs
	// that were asked to lose 0.7 of their writes lost 0.68 to 0.69 (journal/gate.md).
	stallLength = time.Millisecond

	// longestStall is how long an agent goes without its keeper's answer to a throttle before it ends the stall
	// itself. That is two of its orders, and under half of the default max_silence.
	longestStall = 20 * time.Millisecond

	// maxShare leaves a throttled guest 50 µs between stalls, to answer its clients
	// in. That is a guess.
	maxShare = 0.95

	// A throttled VM may have frames waiting for maxBehind, which is a fifth of the default max_silence. It
	// then runs freely, and is looked at every catchUpCheckInterval. Both are guesses.
	maxBehind, catchUpCheckInterval = 10 * time.Millisecond, 200 * time.Microsecond

	// resumeRetryInterval is how often a hypervisor that has not resumed is told
	// again. It is a guess.
	resumeRetryInterval = 100 * time.Millisecond

	replyTimeout = limits.Keeper

	// pressAgainAfter is for a guest that was still booting when its power button was pressed.
	// It is a guess.
	pressAgainAfter = 10 * time.Second

	// hostShutdownGrace is how long a guest may take to shut down before its host. It outlasts the
	// 90 s for which systemd, inside the guest, waits for a service. The host's systemd waits
	// hostShutdownMargin longer for the keeper.
	hostShutdownGrace, hostShutdownMargin = 2 * time.Minute, 15 * time.Second

	// consolePiece is as much of a console's output as fits in one reply.
	consolePiece = 16 << 10

	// A keeper that takes a dead one's place has successorTimeout to start. If it fails, the next one is
	// started after successorRetryInterval. Both are guesses.
	successorTimeout, successorRetryInterval = 30 * time.Second, time.Second

	// agentsHeadStart is how long the supervisor leaves a dead keeper to the agent, so that they seldom
	// both start one. An agent that comes second dials the other's every joinRetryInterval. Both are guesses.
	agentsHeadStart, joinRetryInterval = 50 * time.Millisecond, 5 * time.Millisecond

	// findCopiesInterval is how often the supervisor lists the host's copies. It is a guess.
	findCopiesInterval = 250 * time.Millisecond

	// stackDumpTime is how long a keeper has to write its stacks. It is a guess.
	stackDumpTime = 200 * time.Millisecond

	// exitTimeout is how long a keeper that has hung up may take to end. It is a guess.
	exitTimeout = 2 * time.Second
)
