package standin

import "time"

const (
	// heartbeat keeps the witness current while no frame arrives. It is a guess.
	heartbeat = 20 * time.Millisecond

	// writerPollInterval is how often a pause looks whether the writers have
	// stopped. A page takes a writer about 2 µs.
	writerPollInterval = 20 * time.Microsecond

	// A frame that has waited for frameOverdue is answered by a writer. An answer
	// usually takes 104 to 129 µs (journal/stand-in.md).
	frameOverdue = 500 * time.Microsecond

	// standByInterval is how often a guest without writers looks for overdue frames. It is the
	// slowest writer's tick.
	standByInterval = 10 * time.Millisecond

	// A pause waits up to longestCatchUp for the guest to take its frames. One call of PreparePause looks
	// for catchUpSlice, and the wait is over if no call comes for as long as it may last. Both are guesses.
	longestCatchUp = time.Second
	catchUpSlice   = time.Millisecond

	// diskRetryInterval is how long a guest waits after a read that has failed. It is a guess.
	diskRetryInterval = 100 * time.Millisecond

	// maxBatch is how many requests share one write to the disk, inside Linux. A guest keeps up
	// with a thousand requests a second for as long as a write takes less than a second.
	maxBatch = 1024

	// receiveBuffer holds all the requests that waited through a pause, which arrive
	// at once. It is a guess.
	receiveBuffer = 4 << 20
)
