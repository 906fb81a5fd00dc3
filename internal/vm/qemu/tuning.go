package qemu

import "time"

const (
	// diskSettleTime is how long one PreparePause waits for the disk. The guest writes to
	// its memory meanwhile, and the pause must carry that, so it is short.
	diskSettleTime = time.Millisecond
)
