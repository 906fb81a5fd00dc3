package allowance

import "time"

// Only the quality of forecasts depends on these numbers. All are guesses.
const (
	// A host has an allowance for a kind after fewestSamples moves, and goes by the latest samplesKept.
	fewestSamples, samplesKept = 3, 16

	// lifetime is how long a host remembers a kind that has not moved. A kind whose moves are
	// refused teaches nothing more, so this is also how long a bad spell can keep it refused.
	lifetime = 7 * 24 * time.Hour

	// MaxKinds is how many kinds a host remembers: twice the VMs that it usually runs.
	MaxKinds = 64
)
