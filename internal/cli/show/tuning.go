package show

import "time"

// Tuning: these only shape what is printed. All are guesses at what reads well.
const (
	// logInterval is how often progress is written where it cannot be redrawn.
	logInterval = 2 * time.Second

	// rateWindow is the least time over which the rate that is shown is averaged.
	rateWindow = time.Second

	barWidth         = 24 // characters
	slowestShown     = 3  // moves, under the progress bar and in the account of a job
	roundsShown      = 6  // of a move's first pre-copy rounds; the rest share a line
	namesShown       = 4  // of a long list; the rest are counted
	suggestionsShown = 3  // for a mistyped name

	// blockersShown is how many blockers of one kind are given in full. The rest
	// are only named, and --json has them all.
	blockersShown = 3
)

// racksPerLine is the width of the picture of a rollout.
const racksPerLine = 50
