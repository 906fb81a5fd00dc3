package plan

import (
	"cmp"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

const (
	// overbooking is how much more than a link's rate is given out, unless a
	// demanding flow crosses it. TCP fills the gaps that one move leaves sooner
	// than any grant could.
	overbooking = 1.25

	// leastShare is the least part of its path that is worth beginning a move on.
	leastShare = 0.1

	// A flow that achieves less than this part of its share has stalled.
	stalled = 0.05

	// mostUsers bounds the copies in flight at a host, and so the memory that
	// is held twice, when some wait or slow ones leave its link looking empty.
	mostUsers = 4

	// A host's link is critical if it has this share of the work that the
	// busiest link has left. From then on it must never wait.
	critical = 0.9
)

// share divides the links among the flows, job by job in order of rank.
//
// Equal shares would let no hot VM converge, and one move at a time would leave
// a wide uplink part empty. So a flow is first made sure of what it needs, and
// then what is left goes to as few flows as can use it.
func (s *schedule) share() {
	var flows []*flow
	for _, f := range s.flows {
		switch {
		case f.Stage == Handed:
		case f.begun():
			f.count()
			flows = append(flows, f)
		case f.starts || f.Stage != Queued && !f.Job.Paused:
			flows = append(flows, f)
		}
	}
	// Hot passes are not interrupted for any job: they are nearly done, and
	// waiting would undo them.
	slices.SortStableFunc(flows, byClaim)
	for _, f := range flows {
		if f.Stage == Hot && (!f.demanding() || f.path.free() >= f.need()) {
			f.reserve()
		}
	}
	slices.SortStableFunc(flows, func(a, b *flow) int { return cmp.Compare(a.Job.Rank, b.Job.Rank) })
	for len(flows) > 0 {
		n := 1
		for n < len(flows) && flows[n].Job.Rank == flows[0].Job.Rank {
			n++
		}
		s.shareAmong(flows[:n])
		flows = flows[n:]
	}
}

// byClaim orders flows by their claim to what they need. A demanding flow comes
// before others that have begun: a cold pass loses next to nothing by waiting.
func byClaim(a, b *flow) int {
	return cmp.Or(
		first(a.demanding(), b.demanding()),
		first(a.Share.Finish, b.Share.Finish),
		first(a.begun(), b.begun()),
		first(a.Stage == Ready, b.Stage == Ready),
		cmp.Compare(b.from.out.busyFor(0), a.from.out.busyFor(0)),
	)
}

// shareAmong gives what is left of the links to the flows of one rank.
func (s *schedule) shareAmong(flows []*flow) {
	for _, f := range flows {
		// A demanding flow stops others, so it has to be ready to use what they leave.
		claims := f.begun() && !f.demanding() || f.demanding() && f.Stage >= Ready
		if claims && !f.next.Finish && f.path.free() >= f.need() {
			f.reserve()
		}
	}

	assess(flows)
	slices.SortStableFunc(flows, byUrgency)
	for _, f := range flows {
		f.topUp(f.path.free())
		if f.critical && f.taken > 0 {
			f.path[sourceUplink].tighten()
			f.path[destinationUplink].tighten()
		}
	}
	// Overbooking comes last. What one link cannot really carry would otherwise
	// be counted on the next, and leave that part empty.
	for _, f := range flows {
		f.topUp(f.path.spare())
	}

	// A later job gets what these leave, and may not crowd them.
	for _, f := range flows {
		if f.next.Rate > 0 {
			f.path.tighten()
		}
	}
}

// assess finds the flows that are critical, and those that yield.
func assess(flows []*flow) {
	var (
		busiest          float64
		sending, lagging int
	)
	for _, f := range flows {
		busiest = max(busiest, f.path.busyFor(0))
		if f.Share.Rate > 0 {
			sending++
		}
		if f.Lags > 0 {
			lagging++
		}
	}
	for _, f := range flows {
		f.critical = max(f.from.out.busyFor(0), f.to.in.busyFor(0)) >= critical*busiest
		// What one slow flow leaves, others can use. If most are slow the cause is
		// one that they share, and more flows would only lengthen the pauses.
		f.yields = f.Lags > 0 && !f.demanding() && (lagging <= sending/2 || f.Lags < stalled*f.Share.Rate)
	}
}

// byUrgency orders flows by their claim to more than they need.
func byUrgency(a, b *flow) int {
	return cmp.Or(
		first(a.next.Finish && a.demanding(), b.next.Finish && b.demanding()),
		first(a.Stage == Hot, b.Stage == Hot),
		first(a.critical, b.critical),
		first(a.begun(), b.begun()),
		first(a.Stage == Ready, b.Stage == Ready),
		cmp.Compare(b.heat(), a.heat()),
		cmp.Compare(b.from.out.busyFor(0), a.from.out.busyFor(0)),
	)
}

// heat is how much a flow that has begun gains from a higher rate.
func (f *flow) heat() fleet.Rate {
	if !f.begun() {
		return 0
	}
	return f.need()
}

// reserve makes the flow sure of what it needs.
func (f *flow) reserve() {
	f.next.Finish = true
	f.take(f.need())
	if f.demanding() {
		f.path.tighten()
	}
}

// take raises the flow's share to rate.
func (f *flow) take(rate fleet.Rate) {
	if f.taken == 0 && !f.begun() {
		f.count()
	}
	f.path.give(rate - f.taken)
	f.next.Rate, f.taken = rate, rate
}

// count adds the flow to the copies in flight at its two hosts.
func (f *flow) count() {
	users := 1
	if f.Lags > 0 {
		users = mostUsers / 2 // if it is their link that is slow, more would not help
	}
	f.from.out.users += users
	f.to.in.users += users
}

// crowd is the most copies in flight that the flow would be added to.
func (f *flow) crowd() int {
	if f.begun() || f.taken > 0 {
		return 0
	}
	return max(f.from.out.users, f.to.in.users)
}

// topUp offers the flow so much more, which it takes if it can use it.
func (f *flow) topUp(more fleet.Rate) {
	offer := max(min(f.taken+max(more, 0), f.rate), f.next.Rate)
	switch {
	case f.next.Finish && f.Stage == Hot && !f.demanding():
		// Its last passes are a few megabytes between round trips. The next move
		// begins beside them, so that the link does not idle through the handover.
		f.next.Rate = offer
		return
	case f.next.Finish:
	case offer < leastShare*f.rate || f.crowd() >= mostUsers:
		return
	case offer >= f.need() && !f.demanding():
		f.next.Finish = true
	case f.Stage > Cold || f.crowd() >= mostUsers/2 || !f.keeps(offer):
		return // and otherwise it sends its cold pages, and waits
	}

	if uses := max(f.Lags*overbooking, f.taken); f.yields && uses < offer {
		f.take(uses) // others may have the rest, and it may too if it recovers
		f.next.Rate = offer
	} else {
		f.take(offer)
	}
}

// keeps reports whether most of a cold pass at that rate would still be clean at
// its end. If not, the flow had better wait until it can go straight through.
func (f *flow) keeps(rate fleet.Rate) bool {
	return f.profile.Written(rate.Time(f.profile.NonZero)) < f.profile.NonZero/3
}

// free is the rate that a flow could be sure of on the path. It allows for
// rounding, so that a flow may need all of a link.
func (p *path) free() fleet.Rate {
	free := unlimited
	for _, l := range p {
		free = min(free, l.rate*1.001-l.given)
	}
	return free
}

// spare is the rate that may still be given out on the path.
func (p *path) spare() fleet.Rate {
	spare := unlimited
	for _, l := range p {
		spare = min(spare, l.limit-l.given)
	}
	return spare
}

// tighten ends the overbooking of the path's links.
func (p *path) tighten() {
	for _, l := range p {
		l.tighten()
	}
}

func (l *link) tighten() { l.limit = l.rate }
