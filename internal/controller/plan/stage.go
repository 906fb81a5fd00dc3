package plan

import (
	"cmp"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// pickStarts starts queued flows. The sources take turns, and those with the most left to send go first.
//
// Only so many moves are being set up at a time. So if the store, the controller or the hosts
// are overloaded, and take longer over each, fewer moves start.
func (l *lane) pickStarts() {
	allowed := l.maxStaging
	for _, f := range l.started {
		if f.Stage == Staging {
			allowed--
		}
	}
	queues := filter(l.queues, func(q *sourceQueue) bool {
		return len(q.queued) > 0 && !q.job.Paused && q.from.CanSend() && !q.hasEnoughStaged(inTurn)
	})
	slices.SortStableFunc(queues, func(a, b *sourceQueue) int {
		return cmp.Or(cmp.Compare(a.job.Rank, b.job.Rank), cmp.Compare(b.from.out.busyFor(0), a.from.out.busyFor(0)))
	})
	for len(queues) > 0 {
		queues = slices.DeleteFunc(queues, func(q *sourceQueue) bool {
			f := q.next()
			if f == nil || allowed <= 0 {
				return true
			}
			f.setStarted(true)
			allowed--
			return false
		})
	}
}

// next is the flow that the queue should stage now, or nil.
func (q *sourceQueue) next() *flow {
	if q.hasEnoughStaged(inTurn) {
		return nil
	}
	for _, f := range q.queued {
		if f.mayStart() {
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
	for _, f := range q.started {
		staged := !f.begun() && !f.prepared
		switch {
		case f.OutOfTouch: // another order would fare no better
			return true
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
func (f *flow) mayStart() bool {
	if f.Held {
		return false
	}
	comesFirst := func(other *flow) bool { return !other.started && other.wave < f.wave }
	f.lacksRoom = f.to.Silent || !f.to.canBook(f.Transfer) || slices.ContainsFunc(f.to.arrivals, comesFirst)
	return !f.lacksRoom
}
