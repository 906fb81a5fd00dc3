package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Verdict is what a new job would cost, and what stands in its way.
type Verdict struct {
	Estimate  time.Duration // for the moves that have a destination
	Bytes     fleet.Bytes
	WireBound time.Duration // what no plan could beat

	Bottleneck     string // the link that sets the time
	BottleneckRate fleet.Rate

	// Blockers refuse the job. If it is Partial they only leave their moves out.
	Blockers []Blocker
}

// Admit plans the moves of one new job beside those already booked. It sets the
// destinations of both, and the ranks of their jobs: pass clones to ask what if.
//
// A new job never takes the room or the time that an earlier one was promised.
func Admit(f Fleet, booked, wanted []*Move) Verdict {
	if len(wanted) == 0 {
		return Verdict{}
	}
	job := wanted[0].Job
	blockers, wanted := namedAndClosed(f, wanted)
	promised := map[*Move]bool{}
	for _, m := range booked {
		promised[m] = m.To != ""
	}
	for _, b := range Place(f, slices.Concat(booked, wanted)) {
		if b.Move.Job == job {
			blockers = append(blockers, b)
		} else if promised[b.Move] {
			blockers = append(blockers, brokenPromise(b))
		}
	}
	wanted = placed(wanted)
	v := forecast(f, booked, wanted)
	if v.Estimate > job.Deadline {
		if job.Partial {
			blockers = append(blockers, trim(f, booked, wanted, v)...)
			v = forecast(f, booked, placed(wanted))
		} else {
			blockers = append(blockers, late(job, v, len(booked) > 0))
		}
	}
	v.Blockers = blockers
	return v
}

// brokenPromise turns what would stop an earlier job's move into a blocker of the
// whole new job.
func brokenPromise(b Blocker) Blocker {
	if b.Kind == Policy {
		b.Cure = "for " + b.Move.VM.Name + ", " + b.Cure
	}
	b.Move, b.Reason = nil, "an earlier job could not finish: "+b.Reason
	return b
}

// namedAndClosed takes out the moves that name a place which takes no VMs.
func namedAndClosed(f Fleet, wanted []*Move) (blockers []Blocker, rest []*Move) {
	p := newPlacer(f)
	for _, m := range wanted {
		if hosts := p.candidates(m); !slices.ContainsFunc(hosts, (*node).Open) {
			blockers = append(blockers, noneOpen(m, hosts))
		} else {
			rest = append(rest, m)
		}
	}
	return blockers, rest
}

// placed is the moves that have a destination.
func placed(moves []*Move) []*Move {
	return only(moves, func(m *Move) bool { return m.To != "" })
}

// forecast is the verdict, but for its blockers, on moves that have been placed.
func forecast(f Fleet, booked, wanted []*Move) (v Verdict) {
	if len(wanted) == 0 {
		return v
	}
	v.Estimate = Rank(f, slices.Concat(placed(booked), wanted))[wanted[0].Job]
	v.WireBound = wireBound(f, wanted)
	n := newNetwork(f)
	for _, m := range wanted {
		path := n.pathOf(m)
		path.add(m.Cost().Bytes())
		v.Bytes += m.Cost().Bytes()
	}
	busiest := slices.MaxFunc(n.links, func(a, b *link) int { return cmp.Compare(a.busyFor(0), b.busyFor(0)) })
	if busiest.wire > 0 {
		v.Bottleneck, v.BottleneckRate = busiest.String(), busiest.wire
	}
	return v
}

// Rank orders the moves' jobs, and says how long each will then take.
//
// The smallest goes first, so that one move does not wait behind a whole drain.
// If that makes a job late, the nearest deadline goes first; and if that does,
// the oldest job, which was promised its time before the others came.
func Rank(f Fleet, moves []*Move) (takes map[*Job]time.Duration) {
	jobs := byJob(moves)
	orders := []func(a, b []*Move) int{
		func(a, b []*Move) int { return cmp.Compare(size(a), size(b)) },
		func(a, b []*Move) int { return cmp.Compare(a[0].Job.Deadline, b[0].Job.Deadline) },
		func(a, b []*Move) int { return 0 },
	}
	for _, order := range orders {
		for rank, job := range slices.SortedStableFunc(slices.Values(jobs), order) {
			job[0].Job.Rank = rank
		}
		takes = map[*Job]time.Duration{}
		onTime := true
		for i, end := range Simulate(f, moves) {
			job := moves[i].Job
			takes[job] = max(takes[job], end)
			onTime = onTime && (end <= job.Deadline || job.Paused)
		}
		if onTime || len(jobs) == 1 {
			break
		}
	}
	return takes
}

func size(moves []*Move) (bytes fleet.Bytes) {
	for _, m := range moves {
		bytes += m.toSend(m.Cost())
	}
	return bytes
}

// wireBound is the longest, over the links that the moves must cross whatever
// the plan, of their non-zero memory over the link's rate.
func wireBound(f Fleet, moves []*Move) (bound time.Duration) {
	n := newNetwork(f)
	open := map[string]bool{} // racks with a host that takes VMs
	for _, h := range f {
		open[h.Rack] = open[h.Rack] || h.Open()
	}
	for _, m := range moves {
		path := n.pathOf(m)
		path[jobLimit] = n.none
		if m.Within != m.To {
			path[destinationLink] = n.none
		}
		if m.Within == "" {
			path[destinationUplink] = n.none
			if open[f[m.From].Rack] {
				path[sourceUplink] = n.none
			}
		}
		path.add(m.profile.NonZero)
	}
	for _, l := range n.links {
		if l.wire > 0 {
			bound = max(bound, l.wire.Time(l.backlog))
		}
	}
	return bound
}

// late is the blocker of a job that would miss its deadline.
func late(job *Job, v Verdict, shared bool) Blocker {
	detail := fmt.Sprintf("it has %v to send, and the bottleneck is %s at %s; no plan could take less than %v",
		v.Bytes, v.Bottleneck, v.BottleneckRate.Bits(), round(v.WireBound))
	if shared {
		detail += "; earlier jobs are using the links too"
	}
	return Blocker{
		Kind:   Deadline,
		Reason: fmt.Sprintf("it would take about %v, and %v of its deadline is left", round(v.Estimate), round(max(job.Deadline, 0))),
		Detail: detail,
		Cure:   fmt.Sprintf("raise --deadline to %v, or add --partial to move what fits", ample(v.Estimate)),
	}
}

// ample is a deadline to suggest for a job with that estimate.
func ample(estimate time.Duration) time.Duration {
	return (estimate*5/4 + time.Second).Round(time.Second)
}

// trim leaves out the moves that do not fit the deadline. It keeps the smallest,
// so that as many VMs as possible move.
func trim(f Fleet, booked, wanted []*Move, whole Verdict) (blockers []Blocker) {
	job := wanted[0].Job
	leaveOut := func(m *Move) {
		b := late(job, whole, len(booked) > 0)
		b.Move, b.Reason, m.To = m, m.VM.Name+" does not fit: for all to move, "+b.Reason, ""
		b.Cure = fmt.Sprintf("drain again, or raise --deadline to %v", ample(whole.Estimate))
		blockers = append(blockers, b)
	}
	n := newNetwork(f)
	for _, m := range slices.SortedStableFunc(slices.Values(wanted), func(a, b *Move) int { return cmp.Compare(a.Cost().Bytes(), b.Cost().Bytes()) }) {
		if path := n.pathOf(m); path.busyFor(m.Cost().Bytes()) > 0.9*job.Deadline.Seconds() {
			leaveOut(m)
		} else {
			path.add(m.Cost().Bytes())
		}
	}
	// That allowed for neither other jobs nor gaps in the schedule.
	moves := placed(slices.Concat(booked, wanted))
	Rank(f, moves)
	for i, end := range Simulate(f, moves) {
		if moves[i].Job == job && end > job.Deadline {
			leaveOut(moves[i])
		}
	}
	return blockers
}
