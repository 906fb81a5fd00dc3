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
func Schedule(hosts Fleet, moves []*Move) (grants []Grant) {
	s := newSchedule(hosts, moves)
	s.decide()
	for _, f := range s.flows {
		if f.starts || f.Stage != Queued && f.Stage != Handed && f.next.differs(f.Share) {
			grants = append(grants, Grant{f.Move, f.next, f.rate})
		}
	}
	return grants
}

// differs reports whether the change is worth a call to the source.
func (s Share) differs(from Share) bool {
	return s.Finish != from.Finish || s.Rate > from.Rate*1.01 || s.Rate < from.Rate*0.99
}

// A flow is a move on its path.
type flow struct {
	*Move
	from, to *node
	path     path
	rate     fleet.Rate // of the path
	cost     Cost

	// What the schedule decides.
	starts   bool
	critical bool // one of its hosts' links has no time to spare
	yields   bool // it cannot use its share, and others could
	next     Share
	taken    fleet.Rate // of its links; less than its share if it will not use that
}

// need is the rate that the flow must be sure of, to go on to its hot passes. One
// that has sent more than was forecast is not the VM that its profile showed,
// and is treated as the hottest.
func (f *flow) need() fleet.Rate {
	if f.Alone || f.Stage == Hot && f.Sent > f.cost.Bytes()*5/4+fleet.MiB {
		return f.rate
	}
	return min(f.cost.need, f.rate)
}

// demanding reports whether the flow needs most of its path.
func (f *flow) demanding() bool { return f.need() > f.rate*0.6 }

// begun reports whether the flow has sent pages, or has been told to.
func (f *flow) begun() bool { return f.Stage >= Cold || f.Share.Rate > 0 }

// A lane is the flows of one job from one source, in the order in which they
// should begin. The demanding go first, while there are others to fill the gaps
// around them; then the largest, so that small ones are left to even out the end.
type lane struct {
	from  *node
	job   *Job
	flows []*flow
}

// A schedule is the moves that have a destination.
type schedule struct {
	*network
	flows []*flow
	lanes []*lane // by rank
}

func newSchedule(hosts Fleet, moves []*Move) *schedule {
	s := &schedule{network: newNetwork(hosts)}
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
		return cmp.Or(cmp.Compare(a.Job.Rank, b.Job.Rank), first(a.demanding(), b.demanding()), cmp.Compare(b.cost.Bytes(), a.cost.Bytes()))
	})
	s.lanes = lanesOf(s.flows)
	return s
}

// lanesOf sorts flows into lanes, and keeps their order.
func lanesOf(flows []*flow) (lanes []*lane) {
	type key struct {
		from *node
		job  *Job
	}
	known := map[key]*lane{}
	for _, f := range flows {
		l := known[key{f.from, f.Job}]
		if l == nil {
			l = &lane{from: f.from, job: f.Job}
			known[key{f.from, f.Job}], lanes = l, append(lanes, l)
		}
		l.flows = append(l.flows, f)
	}
	return lanes
}

// decide sets every flow's next share, and which of the queued ones start.
func (s *schedule) decide() {
	for _, l := range s.links {
		l.backlog, l.given, l.limit, l.users = 0, 0, l.rate*overbooking, 0
	}
	for _, l := range s.limits {
		l.tighten() // a cap has no queue to hold what is too much
	}
	for _, f := range s.flows {
		f.starts, f.next, f.taken = false, Share{}, 0
		f.path.add(f.toSend(f.cost))
	}
	s.stage()
	s.share()
}

// remove takes a flow that has ended out of the schedule.
func (s *schedule) remove(f *flow) {
	is := func(other *flow) bool { return other == f }
	s.flows = slices.DeleteFunc(s.flows, is)
	for _, l := range s.lanes {
		if l.from == f.from {
			l.flows = slices.DeleteFunc(l.flows, is)
		}
	}
}
