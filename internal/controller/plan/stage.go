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
	allowed := max(int(l.part*maxStaging), minStagingPerLane)
	waiting := countStaged(l.started)
	for _, f := range l.started {
		if f.Stage == Staging {
			allowed--
		}
	}
	if allowed = min(allowed, l.mayOpen); allowed <= 0 {
		return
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
			if f == nil || allowed == 0 || waiting.suffice(f) {
				return true
			}
			f.setStarted(true)
			waiting.add(f)
			allowed--
			return false
		})
	}
}

// stagedAtUplinks counts the moves of each job that are set up, and wait for each rack's uplink.
type stagedAtUplinks struct {
	shared  map[*link]fleet.Rate // of each host's link
	waiting map[jobAtUplink]stagedWorkload
}

type jobAtUplink struct {
	job    *Job
	uplink *link
}

type stagedWorkload struct {
	moves int
	bytes fleet.Bytes
}

func countStaged(started []*flow) stagedAtUplinks {
	s := stagedAtUplinks{map[*link]fleet.Rate{}, map[jobAtUplink]stagedWorkload{}}
	for _, f := range started {
		if f.Share.Rate > 0 && !f.windsDown() {
			s.shared[f.path[sourceLink]] += f.Share.Rate
			s.shared[f.path[destinationLink]] += f.Share.Rate
		}
	}
	for _, f := range started {
		s.add(f)
	}
	return s
}

// add leaves out a flow that waits for a busy host. It could not use the uplink, and so must not keep
// the idle hosts from setting up their moves.
func (s stagedAtUplinks) add(f *flow) {
	isBusy := func(l *link) bool { return s.shared[l] > busyHostFraction*l.rate }
	if f.begun() || f.prepared || f.Bursting || f.standing != inTurn || isBusy(f.path[sourceLink]) || isBusy(f.path[destinationLink]) {
		return
	}
	key := jobAtUplink{f.Job, f.path[sourceUplink]}
	s.waiting[key] = stagedWorkload{s.waiting[key].moves + 1, s.waiting[key].bytes + f.cost.Bytes()}
}

// suffice reports whether the flow's uplink has enough moves to choose from without it. A flow
// that spreads is always wanted, for the sake of its source's cores.
func (s stagedAtUplinks) suffice(f *flow) bool {
	uplink := f.path[sourceUplink]
	staged := s.waiting[jobAtUplink{f.Job, uplink}]
	return staged.moves >= minStagedPerUplink && uplink.wire > 0 && !f.spreads() && uplink.rate.Time(staged.bytes) >= stagedWorkPerUplink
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
	comesFirst := func(other *flow) bool {
		canWait := other.Job == f.Job && other.from.Cordoned && !other.VM.MustSpread() // no move waits for it in turn
		return !other.started && other.Wave < f.Wave && !canWait && (f.Job.Ahead || !other.Job.Ahead)
	}
	f.lacksRoom = f.to.Silent || !f.to.canBook(f.Transfer) || slices.ContainsFunc(f.to.arrivals, comesFirst) || f.awaitsItsGroup()
	return !f.lacksRoom
}
