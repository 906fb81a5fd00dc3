package record

import "time"

const (
	// maxSpooled is how far the disk may fall behind: minutes of the busiest
	// client, or two million installs. Past it the record is given up as incomplete.
	maxSpooled = 64 << 20

	// A spool lets bytes collect for spoolInterval, and a client's history collects
	// historyBatchBytes before it goes to its spool. Both are guesses, to make writes few.
	spoolInterval     = 50 * time.Millisecond
	historyBatchBytes = 32 << 10
)
