package plan

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A move takes tens of milliseconds to set up, in which a link could carry as
// many megabytes. So each lane keeps a few moves staged and waiting: two, to
// have a choice, or more if they are so small that two would not last. A staged
// move costs an empty process and a few sockets.
const (
	leastStaged, mostStaged = 2, 6
	stagedFor               = 200 * time.Millisecond
)

// stage picks the queued flows to start.
func (s *schedule) stage() {
	for _, n := range s.nodes {
		n.feeder = nil
	}
	for _, f := range s.flows {
		if f.Stage != Queued && f.Stage != Handed {
			f.to.feed(f.from)
		}
	}
	for _, l := range s.lanes {
		for !l.job.Paused && !l.from.Silent {
			f := s.nextOf(l)
			if f == nil {
				break
			}
			f.starts = true
			f.to.book(&f.VM, 1)
			f.to.feed(f.from)
		}
	}
}

// nextOf is the flow that the lane should stage now, or nil. It is the first in
// line, unless a later one is likelier to find its path free when that is not.
func (s *schedule) nextOf(l *lane) (next *flow) {
	var (
		count     int
		bytes     fleet.Bytes
		demanding bool
	)
	for _, f := range l.flows {
		if f.starts || f.Stage != Queued && !f.begun() {
			count, bytes, demanding = count+1, bytes+f.cost.Bytes(), demanding || f.demanding()
		}
	}
	if count >= mostStaged || count >= leastStaged && l.from.out.rate.Time(bytes) >= stagedFor {
		return nil
	}

	least := 0
	for _, f := range l.flows {
		if f.Stage != Queued || f.starts {
			continue
		}
		drawbacks := 0
		if f.Alone {
			drawbacks += 4 // it may well fail again, and must not keep the others waiting
		}
		if demanding && f.demanding() {
			drawbacks += 2
		}
		if f.to.contested(f.from) {
			drawbacks++
		}
		if (next == nil || drawbacks < least) && s.mayStart(f) {
			next, least = f, drawbacks
		}
	}
	return next
}

// mayStart reports whether a queued move's destination is ready for it. It may
// not take the room that a move of an earlier wave is counting on.
func (s *schedule) mayStart(f *flow) bool {
	if f.Held || f.to.Silent || !f.to.suits(&f.VM) {
		return false
	}
	return f.wave == 0 || !slices.ContainsFunc(s.flows, func(other *flow) bool {
		return other.to == f.to && other.Stage == Queued && !other.starts && other.wave < f.wave
	})
}
