// Package peerclock relates another process's monotonic clock to this one's, so that
// the two can speak of instants and not only of durations.
//
// A duration counts from whenever its message is read, which may be long after it was
// written: a link can be cut, and a process frozen. An instant does not move.
package peerclock

import "time"

// maxDrift is how much slower one monotonic clock may run than another. NTP slews each by at
// most half of this.
const maxDrift = 1.0 / 1000

// An Estimate is a lower bound on the peer's clock. It falls short by the delay of the quickest
// message that has lately come from there. The zero Estimate has heard nothing.
type Estimate struct {
	reading time.Duration
	heardAt time.Time
}

// Hear takes in what the peer's clock read at some time before now.
func (e *Estimate) Hear(reading time.Duration, now time.Time) {
	if e.heardAt.IsZero() || reading > e.AtLeast(now) {
		*e = Estimate{reading, now}
	}
}

// AtLeast is the least that the peer's clock can read now.
func (e *Estimate) AtLeast(now time.Time) time.Duration {
	return e.reading + time.Duration(float64(now.Sub(e.heardAt))*(1-maxDrift))
}

// When is the instant at which the peer's clock has that reading.
func (e *Estimate) When(reading time.Duration, now time.Time) time.Time {
	return now.Add(reading - e.AtLeast(now))
}
