package pace

import "time"

const (
	// maxCredit is how much lost time the pacer makes up for, since timers fire
	// late. It is a guess.
	maxCredit = 3 * time.Millisecond

	// unpacedBytes is the frame that only ends a pass.
	unpacedBytes = 8
)
