package wait

import (
	"math/rand/v2"
	"time"
)

// A Backoff gives the rests between attempts at something that keeps failing. They
// double from First up to Last, and each is jittered.
type Backoff struct {
	First, Last time.Duration
	rest        time.Duration
}

// Next returns the rest after another failure.
func (b *Backoff) Next() time.Duration {
	b.rest = min(max(2*b.rest, b.First), b.Last)
	return Jitter(b.rest)
}

// Reset makes the next rest the shortest again.
func (b *Backoff) Reset() { b.rest = 0 }

// Jitter returns between half of d and all of it, at random. Thousands of hosts lose
// a server at the same moment, and must not all come back at the same moment.
func Jitter(d time.Duration) time.Duration { return d/2 + rand.N(d/2+1) }
