package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// This file plans the moves of a job that copies ahead of a drain. Such a move gets only the
// links and the memory that no other job wants, and never finishes. Once it is prepared,
// another job can take it over, and has only to send what the VM has written since.

// Prepared reports whether the move's first pass was completed ahead of time.
func (m *Transfer) Prepared() bool { return m.prepared }

// SetPrepared notes that the move's first pass was completed ahead of time, and how much the
// VM has written since. From then on the move is planned as one that is Staged, and whose
// first pass has only that much to send.
func (m *Transfer) SetPrepared(left fleet.Bytes) {
	m.Stage = Staged
	m.Sent = 0
	m.Left = left
	if change := max(left-m.stale, m.stale-left); !m.prepared || change > scale(m.stale, staleTolerance) {
		m.prepared = true
		m.stale = left
		m.costs.outdated = true
	}
}

// Requeue forgets how far the move has come.
func (m *Transfer) Requeue() {
	if m.prepared {
		m.costs.last = Cost{}
	}
	m.Stage = Queued
	m.Share = Share{}
	m.Sent = 0
	m.Left = 0
	m.LagRate = 0
	m.prepared = false
	m.Evicted = false
	m.Displaced = false
	m.Bursting = false
	m.OutOfTouch = false
}

// TakeOver makes the move go on from where another move of the same VM has come to.
func (m *Transfer) TakeOver(other *Transfer) {
	m.From = other.From
	m.To = other.To
	m.Wave = 0
	m.Held = false
	m.Stage = other.Stage
	m.Share = Share{}
	m.Sent = other.Sent
	m.Left = other.Left
	m.prepared = other.prepared
	m.stale = other.stale
	m.costs.last = Cost{}
}

// unsent is the VM's profile, as if it had only the memory that its first pass has to send.
func (m *Transfer) unsent() precopy.Profile {
	p := m.profile
	if m.prepared {
		p.NonZero = m.stale
	} else if m.Disks.Size > 0 && m.To != "" {
		p.NonZero = max(p.NonZero-m.Disks.Size, 0) + m.disksToSend
	}
	return p
}

// staleAfter is what a prepared move will have to send if its copy is not refreshed for that long.
func (m *Transfer) staleAfter(wait time.Duration) fleet.Bytes {
	// The copy is as stale now as one that was complete this long ago.
	age := time.Millisecond
	for age < maxCopyAge && m.profile.Stale(age) < m.stale {
		age += age / 4
	}
	return m.stale + m.profile.Stale(age+wait) - m.profile.Stale(age)
}

// idle reports whether the move only keeps its copy fresh, until another job takes it over.
func (m *Transfer) idle() bool { return m.prepared && m.Job.Ahead }

// OnlyHoldsRoom reports whether the move is to be copied ahead, and its VM cannot be. The drain will send all of it.
func (m *Transfer) OnlyHoldsRoom() bool {
	return m.Job.Ahead && (m.Piped() || m.Cold) || m.awaitsExtraMoves()
}

// awaitsExtraMoves reports whether the move cannot be copied ahead, because its drain has to make room for it.
func (m *Transfer) awaitsExtraMoves() bool { return m.Job.Ahead && m.Job.HasExtraMoves && m.Wave > 0 }

// Piped reports whether QEMU may have to copy the VM. It can then be neither copied ahead nor
// throttled, and may be paused before its turn.
func (m *Transfer) Piped() bool {
	return m.VM.Hypervisor.Abilities().Engine == fleet.StreamEngine && !m.Relayed
}

// goesLast reports whether a prepared flow should wait for the rest of its job. A VM that rewrites its
// working set about as fast as that is sent loses nothing by waiting, while other copies grow staler. It
// also needs its path and its host's processors to itself, and has both once the others have left.
//
// But such a move is also the likeliest to fail. So it waits only if it could then be tried again in time.
func (f *flow) goesLast() bool {
	heavyWriter := f.prepared && !f.begun() && f.demanding() && f.cost.Hot > scale(f.cost.Cold, lastWriterFraction)
	return heavyWriter && f.path.busyFor(f.VM.Memory)+f.cost.Time.Seconds() < f.Job.Deadline.Seconds()
}

func copiesAhead(m *Transfer) bool { return m.Job.Ahead }
func mustFinish(m *Transfer) bool  { return !m.Job.Ahead }

// evictCopies is for a plan that has left a move without room. It places the moves that must
// finish as if nothing had been copied ahead, and then evicts the copies that are in their way.
// It changes nothing, and returns the blockers that it was given, if that helps no move.
func evictCopies(f Fleet, moves []*Transfer, blockers []Blocker) []Blocker {
	stuck := filter(blockers, func(b Blocker) bool { return mustFinish(b.Transfer) })
	if !slices.ContainsFunc(stuck, Blocker.lacksRoom) || !slices.ContainsFunc(moves, copiesAhead) {
		return blockers
	}
	urgent := filter(moves, mustFinish)
	trial := Clone(urgent)
	fewer := place(f, trial)
	if len(fewer) >= len(stuck) {
		return blockers
	}
	for i, m := range urgent {
		m.TakePlanOf(trial[i])
	}
	for i, b := range fewer {
		fewer[i].Transfer = urgent[slices.Index(trial, b.Transfer)]
	}
	evictCopiesInTheWay(f, moves)
	return append(fewer, filter(blockers, func(b Blocker) bool { return copiesAhead(b.Transfer) })...)
}

// evictCopiesInTheWay takes their room from the copies that do not fit beside the moves that must finish.
func evictCopiesInTheWay(f Fleet, moves []*Transfer) {
	p, spreading := newNetwork(f), map[string]bool{}
	for _, m := range placed(filter(moves, mustFinish)) {
		spreading[m.VM.Group] = m.VM.MustSpread()
		p.node(m.To).book(&m.VM, 1)
	}
	// The copies that have cost the most are the first to keep their room.
	ahead := placed(filter(moves, copiesAhead))
	slices.SortStableFunc(ahead, func(a, b *Transfer) int {
		return cmp.Or(trueFirst(a.prepared, b.prepared), cmp.Compare(b.Sent, a.Sent), cmp.Compare(b.VM.Memory, a.VM.Memory))
	})
	for _, m := range ahead {
		switch to := p.node(m.To); {
		case m.Evicted:
		case to.canBook(m) && !(m.joinsItsGroup() && spreading[m.VM.Group]):
			to.book(&m.VM, 1)
		case m.Stage == Queued:
			m.Unplace()
		default:
			m.Evicted = true
		}
	}
}

// shareAhead gives the flows that copy ahead what all other flows leave of the links. A fixed
// part of each link is for refreshing prepared copies, and the rest is for first passes. Just
// before a window, the copies also get what the first passes leave.
func (n *network) shareAhead(flows []*flow) {
	var refreshing, copying []*flow
	for _, f := range flows {
		if f.prepared {
			refreshing = append(refreshing, f)
		} else if f.begun() || !f.Job.Paused {
			copying = append(copying, f)
		}
	}
	forRefresh := map[*link]fleet.Rate{}
	forCopying := map[*link]fleet.Rate{}
	for _, f := range flows {
		for _, l := range n.capped(f) {
			free := max(l.rate-l.given, 0)
			forRefresh[l] = min(free, refreshFraction*l.rate)
			forCopying[l] = free * (1 - refreshFraction)
			if l.given == 0 {
				forCopying[l] += l.lead
			}
		}
	}
	for _, job := range groupBy(flows, func(f *flow) *Job { return f.Job }) {
		if limit := n.limit(job[0].Job); !slices.ContainsFunc(job, func(f *flow) bool { return !f.prepared }) {
			forRefresh[limit] = limit.rate // the job has no other use for its cap
		}
	}
	n.shareFirstPasses(copying, forCopying)

	due := n.sweepsDue(refreshing)
	for _, f := range refreshing {
		f.next.Sweep = due[f.Job]
	}
	sweeping := filter(refreshing, func(f *flow) bool { return f.next.Sweep })
	n.shareRefresh(filter(refreshing, func(f *flow) bool { return !f.next.Sweep }), forRefresh)
	forSweeping := map[*link]fleet.Rate{}
	for _, f := range sweeping {
		for _, l := range n.capped(f) {
			forSweeping[l] = max(forCopying[l], 0)
		}
		limit := n.limit(f.Job)
		forSweeping[limit] = max(forCopying[limit], forRefresh[limit])
	}
	n.shareRefresh(sweeping, forSweeping)
}

// sweepsDue finds the jobs whose window is near enough to refresh their copies at full rate. A sweep
// that has begun goes on, although it shrinks the backlog that made it due.
func (n *network) sweepsDue(prepared []*flow) map[*Job]bool {
	due := map[*Job]bool{}
	near := map[*Job][]*Transfer{}
	for _, f := range prepared {
		if 0 < f.Job.UntilWindow && f.Job.UntilWindow <= longestSweep {
			due[f.Job] = due[f.Job] || f.Share.Sweep
			near[f.Job] = append(near[f.Job], f.Transfer)
		}
	}
	for job, moves := range near { // any order
		due[job] = due[job] || job.UntilWindow <= n.sweepTime(moves)
	}
	return due
}

// sweepTime is how long before their window some prepared moves are swept.
func (n *network) sweepTime(moves []*Transfer) time.Duration {
	backlog := map[*link]fleet.Bytes{}
	var longest time.Duration
	for _, m := range moves {
		for _, l := range n.cappedPath(m) {
			backlog[l] += m.stale
			longest = max(longest, min(l.rate.Time(backlog[l]), longestSweep))
		}
	}
	return min(max(sweepsPerBacklog*longest, shortestSweep), longestSweep)
}

// shareRefresh divides each link's budget among the prepared flows, by how stale they are.
func (n *network) shareRefresh(flows []*flow, budget map[*link]fleet.Rate) {
	weight := func(f *flow) fleet.Rate { return fleet.Rate(f.stale + scale(f.VM.Memory, minRefreshWeight) + 1) }
	total := map[*link]fleet.Rate{}
	for _, f := range flows {
		for _, l := range n.capped(f) {
			total[l] += weight(f)
		}
	}
	for _, f := range flows {
		allowed := f.rate
		for _, l := range n.capped(f) {
			allowed = min(allowed, budget[l]*weight(f)/total[l])
		}
		// Weights change all the time, and a thousand sources should not hear of each change.
		f.next.Rate = f.Share.Rate
		if f.next.Rate > allowed || f.next.Rate < allowed*(1-2*refreshSlack) {
			f.next.Rate = allowed * (1 - refreshSlack)
		}
	}
}

// shareFirstPasses gives each link's budget to as few flows as can use it, and compress it.
func (n *network) shareFirstPasses(flows []*flow, budget map[*link]fleet.Rate) {
	slices.SortStableFunc(flows, func(a, b *flow) int {
		return cmp.Or(
			trueFirst(a.begun(), b.begun()),
			cmp.Compare(a.Job.Rank, b.Job.Rank),
			trueFirst(a.Stage == Staged, b.Stage == Staged),
			cmp.Compare(b.from.out.busyFor(0), a.from.out.busyFor(0)),
		)
	})
	_, part := spreadParts(flows)
	atSource := map[*node]fleet.Rate{}
	for _, f := range flows {
		path := n.capped(f)
		offer := f.rate
		if f.spreads() {
			offer = min(offer, part(f)-atSource[f.from])
		}
		for _, l := range path {
			offer = min(offer, budget[l])
		}
		if offer < minStartFraction*path.rate() || f.copiesAtHosts() >= maxCopiesPerHost {
			continue
		}
		f.countCopy()
		f.next.Rate = offer
		atSource[f.from] += offer
		for i, l := range path {
			if f.LagRate > 0 && i != jobLimit {
				budget[l] -= min(f.LagRate*overbooking, offer) // others may have what it cannot use
			} else {
				budget[l] -= offer
			}
		}
	}
}
