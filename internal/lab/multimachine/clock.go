package multimachine

import (
	"time"

	"github.com/tallowmere/ferry/internal/lab/record"
)

// Clock is served by every part.
type Clock struct{}

// Now reads the wall clock, in Unix nanoseconds.
func (Clock) Now(_ struct{}, now *int64) error {
	*now = time.Now().UnixNano()
	return nil
}

// MeasureClock finds how far the peer's clock is ahead of this machine's. It
// assumes nothing about the two directions of the path: only that the peer read
// its clock after it was asked and before it was heard.
func (p *Peer) MeasureClock() (record.Clock, error) {
	var readings [clockReadings]reading
	for i := range readings {
		r := &readings[i]
		r.asked = time.Now().UnixNano()
		if err := p.call("Clock.Now", struct{}{}, &r.theirs); err != nil {
			return record.Clock{}, err
		}
		r.heard = time.Now().UnixNano()
	}
	clock := offset(readings[:])
	clock.At = readings[clockReadings/2].theirs
	return clock, nil
}

type reading struct{ asked, theirs, heard int64 }

// offset takes each bound from the reading that was quickest in that direction.
// If they cross, a clock was set meanwhile, and the error spans the step.
func offset(readings []reading) record.Clock {
	least, most := readings[0].theirs-readings[0].heard, readings[0].theirs-readings[0].asked
	for _, r := range readings {
		least, most = max(least, r.theirs-r.heard), min(most, r.theirs-r.asked)
	}
	return record.Clock{Ahead: time.Duration(least+most) / 2, Error: time.Duration(most-least).Abs() / 2}
}
