package plan

import (
	"cmp"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// pickStarts picks the queued flows to start.
func (s *schedule) pickStarts() {
	// The sources take turns, and those with the most left to send go first.
	queues := filter(s.queues, func(q *sourceQueue) bool { return !q.job.Paused && q.from.CanSend() })
	slices.SortStableFunc(queues, func(a, b *sourceQueue) int {
		return cmp.Or(cmp.Compare(a.job.Rank, b.job.Rank), cmp.Compare(b.from.out.busyFor(0), a.from.out.busyFor(0)))
	})
	for len(queues) > 0 {
		queues = slices.DeleteFunc(queues, func(q *sourceQueue) bool {
			f := s.nextOf(q)
			if f != nil {
				f.starts = true
				f.to.book(&f.VM, 1)
			}
			return f == nil
		})
	}
}

// nextOf is the flow that the queue should stage now, or nil.
func (s *schedule) nextOf(q *sourceQueue) *flow {
	if q.hasEnoughStaged(inTurn) {
		return nil
	}
	for _, f := range q.flows {
		if f.Stage == Queued && !f.starts && s.mayStart(f) {
			if f.standing != inTurn && q.hasEnoughStaged(f.standing) {
				return nil
			}
			return f
		}
	}
	return nil
}

// hasEnoughStaged reports whether the source has enough moves set up and waiting, of that standing or better.
func (q *sourceQueue) hasEnoughStaged(worst standing) bool {
	var (
		usable   int
		bursting int // staged, but of no use for now
		bytes    fleet.Bytes
	)
	for _, f := range q.flows {
		staged := f.starts || f.Stage != Queued && !f.begun() && !f.prepared
		switch {
		case f.standing > worst:
		case staged && f.Bursting:
			bursting++
		case staged:
			usable++
			bytes += f.cost.Bytes()
		}
	}
	fillsLink := usable >= minStaged && q.from.out.rate.Time(bytes) >= stagedWork
	return fillsLink || usable+bursting >= maxStaged
}

// mayStart reports whether a queued move's destination is ready for it. It may
// not take the room that a move of an earlier wave is counting on.
func (s *schedule) mayStart(f *flow) bool {
	if f.Held || f.to.Silent || !f.to.canBook(f.Transfer) {
		return false
	}
	return f.wave == 0 || !slices.ContainsFunc(s.flows, func(other *flow) bool {
		return other.to == f.to && other.Stage == Queued && !other.starts && other.wave < f.wave
	})
}
