package plan

import (
	"cmp"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Grant gives a move a new share. One for a queued move also starts it.
type Grant struct {
	Move  *Move
	Share Share
	Path  fleet.Rate // what its path carries with no other move on it
}

// Schedule says which moves to start now, and which shares to change. It keeps
// nothing between calls: whatever really happened, the next call starts from
// there.
func Schedule(f Fleet, moves []*Move) (grants []Grant) {
	s := newSchedule(f, moves)
	s.decide()
	for _, f := range s.flows {
		if f.starts || f.Stage != Queued && f.Stage != Handed && f.next != f.Share {
			grants = append(grants, Grant{f.Move, f.next, f.rate})
		}
	}
	return grants
}

// A flow is a move on its path.
type flow struct {
	*Move
	from, to *node
	path     path
	rate     fleet.Rate // of the path
	cost     Cost

	// What the schedule decides.
	starts bool
	next   Share
}

// A schedule is the moves that have a destination, in the order in which they
// should begin.
type schedule struct {
	*network
	flows []*flow
}

func newSchedule(f Fleet, moves []*Move) *schedule {
	s := &schedule{network: newNetwork(f)}
	for _, m := range moves {
		if m.To == "" {
			continue
		}
		f := &flow{Move: m, from: s.node(m.From), to: s.node(m.To), path: s.pathOf(m)}
		f.rate = f.path.rate()
		f.cost = m.costAt(f.rate)
		if m.Stage != Queued {
			f.to.book(&m.VM, 1)
		}
		s.flows = append(s.flows, f)
	}
	slices.SortStableFunc(s.flows, func(a, b *flow) int {
		return cmp.Or(cmp.Compare(a.Job.Rank, b.Job.Rank), cmp.Compare(b.cost.Bytes(), a.cost.Bytes()))
	})
	return s
}

// decide lets one move at a time use each link.
func (s *schedule) decide() {
	for _, l := range s.links {
		l.given, l.limit = 0, l.rate
	}
	for _, f := range s.flows {
		if f.starts, f.next = false, f.Share; f.Stage != Queued && f.Stage != Handed {
			f.take()
		}
	}
	for _, f := range s.flows {
		taken := slices.ContainsFunc(f.path[:], func(l *link) bool { return l.given > 0 && l.limit != unlimited })
		if f.Stage == Queued && !taken && s.mayStart(f) {
			f.starts = true
			f.to.book(&f.VM, 1)
			f.take()
		}
	}
}

func (f *flow) take() {
	f.next = Share{f.rate, true}
	f.path.give(f.rate)
}

// mayStart reports whether a queued move's hosts are ready for it. It may not
// take the room that a move of an earlier wave is counting on.
func (s *schedule) mayStart(f *flow) bool {
	if f.Held || f.Job.Paused || f.from.Silent || f.to.Silent || !f.to.suits(&f.VM) {
		return false
	}
	return f.wave == 0 || !slices.ContainsFunc(s.flows, func(other *flow) bool {
		return other.to == f.to && other.Stage == Queued && !other.starts && other.wave < f.wave
	})
}
