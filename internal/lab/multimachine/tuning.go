package multimachine

import "time"

const (
	// maxQueuedEvents holds every event of a rack's drain, about ten for each of
	// 1,200 moves. A peer that is further behind than that holds up the sender.
	maxQueuedEvents = 16384

	// The rest are guesses. A follower's clock drifts, so it is measured every
	// clockInterval, each time by the best of clockReadings round trips.
	clockInterval = 5 * time.Second
	clockReadings = 16

	// recordChunkBytes is how much of a packed record one call carries: 8 ms of a
	// 1 Gb/s link, so that the round trips between the calls cost little.
	recordChunkBytes = 1 << 20

	// A part that has not been started yet is dialled again after redialInterval.
	dialTimeout    = 5 * time.Second
	redialInterval = 100 * time.Millisecond
)
