package plan

import (
	"cmp"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// pickStarts picks the queued flows to start.
func (s *schedule) pickStarts() {
	for _, n := range s.nodes { // any order
		n.sender = nil
	}
	staged := shortStaged{}
	for _, f := range s.flows {
		if f.Stage != Queued && f.Stage != Paused && !f.idle() {
			f.to.addSender(f.from)
		}
		if f.Stage != Queued && !f.begun() && !f.prepared && !f.Bursting {
			staged.add(f)
		}
	}
	// The sources take turns, and those with the most left to send go first.
	queues := filter(s.queues, func(q *sourceQueue) bool { return !q.job.Paused && !q.from.Silent })
	slices.SortStableFunc(queues, func(a, b *sourceQueue) int {
		return cmp.Or(cmp.Compare(a.job.Rank, b.job.Rank), cmp.Compare(b.from.out.busyFor(0), a.from.out.busyFor(0)))
	})
	for len(queues) > 0 {
		queues = slices.DeleteFunc(queues, func(q *sourceQueue) bool {
			f := s.nextOf(q, staged)
			if f != nil {
				f.starts = true
				f.to.book(&f.VM, 1)
				f.to.addSender(f.from)
				staged.add(f)
			}
			return f == nil
		})
	}
}

// nextOf is the flow that the queue should stage now, or nil. That is the first in line,
// unless a later one has fewer drawbacks.
func (s *schedule) nextOf(q *sourceQueue, waiting shortStaged) (next *flow) {
	var (
		count     int
		bursting  int // moves that are staged, but of no use for now
		bytes     fleet.Bytes
		demanding bool
	)
	for _, f := range q.flows {
		switch staged := f.starts || f.Stage != Queued && !f.begun() && !f.prepared; {
		case staged && f.Bursting:
			bursting++
		case staged:
			count, bytes, demanding = count+1, bytes+f.cost.Bytes(), demanding || f.demanding()
		}
	}
	// A line of short moves alone may be longer, and is bounded by the links that it waits for.
	onlyShort := count+bursting >= maxStaged || count >= minStaged && q.from.out.rate.Time(bytes) >= stagedWork
	if onlyShort && (count+bursting >= maxShortStaged || q.from.out.rate.Time(bytes) >= maxShortStagedWork) {
		return nil
	}

	least := 0
	for _, f := range q.flows {
		if f.Stage != Queued || f.starts || onlyShort && !f.short() {
			continue
		}
		drawbacks := 0 // each outweighs all the later ones together
		if f.WholePath {
			drawbacks += 4 // it may well fail again, and must not keep the others waiting
		}
		if demanding && f.demanding() {
			drawbacks += 2 // two demanding flows cannot run side by side
		}
		if f.to.hasOtherSender(f.from) {
			drawbacks++ // it may have to wait for another source
		}
		if (next == nil || drawbacks < least) && s.mayStart(f) && !waiting.enoughFor(f) {
			next, least = f, drawbacks
		}
	}
	return next
}

// mayStart reports whether a queued move's destination is ready for it. It may
// not take the room that a move of an earlier wave is counting on.
func (s *schedule) mayStart(f *flow) bool {
	if f.Held || f.to.Silent || !f.to.canBook(&f.VM) {
		return false
	}
	return f.wave == 0 || !slices.ContainsFunc(s.flows, func(other *flow) bool {
		return other.to == f.to && other.Stage == Queued && !other.starts && other.wave < f.wave
	})
}
