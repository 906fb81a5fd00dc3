package record

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

// A timeline puts one machine's times on the clock of the machine that logs the
// Setup. Clocks drift by milliseconds during a drain, which is as long as a
// handover, so it follows the measurements one by one.
type timeline struct {
	measured []Clock       // in order; none for the machine with the Setup
	error    time.Duration // the most by which a corrected time can be off
}

func timelineOf(entries []Entry) (timeline, error) {
	var all []Clock
	for _, e := range entries {
		if e.Setup != nil {
			return timeline{}, nil
		}
		if e.Clock != nil {
			all = append(all, *e.Clock)
		}
	}
	if all == nil {
		return timeline{}, errors.New("the log has neither the run's setup nor a measurement of its machine's clock")
	}
	t := timeline{measured: informative(all)}
	// Between two measurements the truth is somewhere within the bounds of both.
	previous := t.measured[0]
	for _, c := range t.measured {
		t.error = max(t.error, max(c.Error, previous.Error)+(c.Ahead-previous.Ahead).Abs())
		previous = c
	}
	return t, nil
}

// informative leaves out the measurements that a full link made vague, as long as
// they agree with the one before.
func informative(all []Clock) []Clock {
	kept := all[:1:1]
	for _, c := range all[1:] {
		last := kept[len(kept)-1]
		if c.Error <= 2*last.Error || (c.Ahead-last.Ahead).Abs() > c.Error {
			kept = append(kept, c)
		}
	}
	return kept
}

// corrected is a time in Unix nanoseconds, corrected. Zero stays zero.
func (t timeline) corrected(at int64) int64 {
	if at == 0 || len(t.measured) == 0 {
		return at
	}
	next, _ := slices.BinarySearchFunc(t.measured, at, func(c Clock, at int64) int { return cmp.Compare(c.At, at) })
	before, after := t.measured[max(next-1, 0)], t.measured[min(next, len(t.measured)-1)]
	ahead := before.Ahead
	if after.At > before.At {
		ahead += time.Duration(float64(after.Ahead-before.Ahead) * float64(at-before.At) / float64(after.At-before.At))
	}
	return at - int64(ahead)
}

func (t timeline) correct(times ...*time.Time) {
	for _, at := range times {
		if !at.IsZero() {
			*at = at.Add(time.Duration(t.corrected(at.UnixNano()) - at.UnixNano()))
		}
	}
}
