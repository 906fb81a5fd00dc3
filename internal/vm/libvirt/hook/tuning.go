package hook

import "time"

const (
	// confirmationTimeout is how long the first start after a boot waits for the agent, which
	// confirms its domains within seconds of its own start.
	confirmationTimeout = 5 * time.Second

	// A start that waits looks at its files every claimInterval, and at the ledger every recordLifetime.
	claimInterval, recordLifetime = 100 * time.Millisecond, time.Second

	// A start waits leaveTimeout for the leader, and obstacleTimeout for one obstacle to pass, such as a
	// copy that has just been destroyed. Both are guesses.
	leaveTimeout, obstacleTimeout = 15 * time.Second, 7 * time.Second

	// monitorBacklog is how many clients may wait for a QEMU that stands still. Each restart of the
	// daemon adds two. It is a guess.
	monitorBacklog = 1024

	// spareBytes and spareFiles are what a daemon that starts may need in /run, besides a new copy
	// of each status file. They are guesses.
	spareBytes = 1 << 20
	spareFiles = 256
)
