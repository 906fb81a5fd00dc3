package plan

import (
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Grant gives a move a new share. One for a queued move also starts it.
type Grant struct {
	Transfer *Transfer
	Share    Share
	Path     fleet.Rate // what its path carries with no other move on it
}

// Schedule says which moves to start now, and which shares to change. It keeps
// nothing between calls: whatever really happened, the next call starts from
// there.
func Schedule(hosts Fleet, moves []*Transfer) (grants []Grant) {
	s := newSchedule(hosts, moves)
	s.decide()
	s.setExpectations()
	for _, f := range s.flows {
		if f.starts || f.Stage != Queued && f.Stage != Paused && f.next.differs(f.Share) {
			grants = append(grants, Grant{f.Transfer, f.next, f.rate})
		}
	}
	return grants
}

// differs reports whether the change is worth a call to the source.
func (s Share) differs(from Share) bool {
	return s.Finish != from.Finish || s.Sweep != from.Sweep || s.Rate > from.Rate*(1+minShareChange) || s.Rate < from.Rate*(1-minShareChange)
}

// A flow is a move on its path.
type flow struct {
	*Transfer
	from, to *node
	path     path
	rate     fleet.Rate // of the path
	cost     Cost

	standing standing
	givesWay bool // its hot passes are to be given up, if flows of a better standing want its path
	hurried  bool // one of its links is overdue

	// What the schedule decides.
	starts   bool
	critical bool // one of its hosts' links has no time to spare
	yields   bool // it cannot use its share, so others may have the rest
	next     Share
	taken    fleet.Rate // of its links; less than its share if it will not use that
}

// need is the rate that the flow must be sure of, to go on to its hot passes. If the flow has
// sent much more than was forecast, its profile is wrong, and it gets all of its path.
func (f *flow) need() fleet.Rate {
	expected := scale(f.cost.Bytes(), overrunFactor) + overrunSlack
	if f.prepared {
		expected += scale(f.VM.Memory, preparedOverrunSlack)
	}
	if f.WholePath || f.Stage == Converging && f.Sent > expected {
		return f.rate
	}
	return min(f.cost.need, f.rate)
}

// demanding reports whether the flow needs most of its path.
func (f *flow) demanding() bool { return f.need() > f.rate*demandingFraction }

// begun reports whether the flow has sent pages, or has been told to.
func (f *flow) begun() bool { return f.Stage >= Copying || f.Share.Rate > 0 }

// A sourceQueue is the flows of one job from one source, in the order in which they should begin.
type sourceQueue struct {
	from  *node
	job   *Job
	flows []*flow
}

// A schedule is the moves that have a destination.
type schedule struct {
	*network
	flows  []*flow
	queues []*sourceQueue // by rank
}

func newSchedule(hosts Fleet, moves []*Transfer) *schedule {
	s := &schedule{network: newNetwork(hosts)}
	for _, m := range moves {
		if m.To == "" {
			continue
		}
		f := &flow{Transfer: m, from: s.node(m.From), to: s.node(m.To), path: s.pathOf(m)}
		f.rate = f.path.rate()
		f.cost = m.costAt(f.rate)
		if m.Stage != Queued {
			f.to.book(&m.VM, 1)
		}
		s.flows = append(s.flows, f)
	}
	s.triage()
	slices.SortStableFunc(s.flows, byStart)
	s.queues = queuesOf(s.flows)
	return s
}

// queuesOf sorts flows into queues, and keeps their order.
func queuesOf(flows []*flow) (queues []*sourceQueue) {
	type key struct {
		from *node
		job  *Job
	}
	known := map[key]*sourceQueue{}
	for _, f := range flows {
		q := known[key{f.from, f.Job}]
		if q == nil {
			q = &sourceQueue{from: f.from, job: f.Job}
			known[key{f.from, f.Job}] = q
			queues = append(queues, q)
		}
		q.flows = append(q.flows, f)
	}
	return queues
}

// decide sets every flow's next share, and which of the queued ones start.
func (s *schedule) decide() {
	for _, l := range s.links {
		l.backlog = 0
		l.given = 0
		l.limit = l.rate * overbooking
		l.copies = 0
		l.spent = false
	}
	for _, l := range s.limits { // any order
		l.limit = l.rate // unlike a real link, a cap does not itself hold back the excess
	}
	for _, f := range s.flows {
		f.starts = false
		f.next = Share{}
		f.taken = 0
		f.path.add(f.toSend(f.cost))
	}
	s.pickStarts()
	s.share()
}

// remove takes a flow that has ended out of the schedule.
func (s *schedule) remove(f *flow) {
	is := func(other *flow) bool { return other == f }
	s.flows = slices.DeleteFunc(s.flows, is)
	for _, q := range s.queues {
		if q.from == f.from {
			q.flows = slices.DeleteFunc(q.flows, is)
		}
	}
}
