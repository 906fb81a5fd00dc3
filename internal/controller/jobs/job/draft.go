package job

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A draft is a job that nobody else can see yet. Making and planning one changes nothing, so
// a dry run, a schedule's watch and a real order all come to their verdict in the same way.

// Assign gives a draft its maintenances, its hosts, and the hosts that it excludes. hostsOf has
// the hosts that are in each of the order's racks and hosts now.
func (s *State) Assign(draft *Job, hostsOf map[string][]string, v *View) {
	s.showHolds(v) // which brings back a maintenance that the store has lost
	var all []*maintenance.Maintenance
	places := draft.Order.Places()
	for i, place := range places {
		if slices.Contains(places[:i], place) {
			continue
		}
		joined := s.maintenancesToJoin(draft, place)
		if len(joined) == 0 {
			joined = append(joined, maintenance.New(s.freeName(draft, place), place, draft.User, draft.Started))
		}
		all = append(all, joined...)
	}
	draft.hostsByPlace = hostsOf
	draft.serve(all)

	for _, place := range draft.Order.Exclude {
		draft.excluded = append(draft.excluded, hostsOf[place]...)
	}
	if len(draft.Order.Exclude) == 0 && draft.HasPlace() {
		for _, m := range all {
			draft.excluded = append(draft.excluded, m.Excluded()...)
		}
	}
	if draft.Order.Drain != "" {
		s.inheritExclusions(draft)
	}
	for _, earlier := range s.Live() {
		if !slices.ContainsFunc(all, earlier.serves) {
			continue
		}
		undone := earlier.waitsForWindow() || earlier.IsReturn() && draft.IsDrain()
		if undone && earlier.ID() != draft.ID() {
			draft.replaces = append(draft.replaces, earlier.ID())
		}
	}
}

// inheritExclusions keeps a drain from taking VMs to where another has been told not to. That is a drain
// under way of some of the same hosts, or a maintenance that holds all of one of its places, as a rack's does its host.
func (s *State) inheritExclusions(draft *Job) {
	for _, other := range s.running {
		if other.IsDrain() && other.Outcome == "" && other.Cancellation() == nil && slices.ContainsFunc(draft.hosts, other.Has) {
			draft.excluded = append(draft.excluded, other.excluded...)
		}
	}
	for _, m := range s.book.Live() {
		holds := func(place string) bool {
			return len(draft.hostsByPlace[place]) > 0 && containsAll(m.Hosts(), draft.hostsByPlace[place])
		}
		if len(draft.Order.Exclude) == 0 && m.Held() && slices.ContainsFunc(draft.Order.Places(), holds) {
			draft.excluded = append(draft.excluded, m.Excluded()...)
		}
	}
	slices.Sort(draft.excluded)
	draft.excluded = slices.Compact(draft.excluded)
}

// ExclusionsOf names the hosts that the maintenances which hold a host keep its VMs off.
func (s *State) ExclusionsOf(host string) (excluded []string) {
	for _, m := range s.book.Live() {
		if m.Held() && m.Has(host) {
			excluded = append(excluded, m.Excluded()...)
		}
	}
	return excluded
}

// freeName names a new maintenance after its first job.
func (s *State) freeName(draft *Job, place string) string {
	name := draft.ID()
	if len(draft.Order.Also) > 0 {
		name += "-" + place
	}
	for s.book.Named(name) != nil {
		name += "+"
	}
	return name
}

// maintenancesToJoin returns the maintenances of the place that the draft carries on. A
// return ends all that hold the place. A drain carries on one at most.
func (s *State) maintenancesToJoin(draft *Job, place string) []*maintenance.Maintenance {
	var begun, scheduled, prepared []*maintenance.Maintenance
	for _, m := range s.book.Live() {
		switch j := s.jobOf(m); {
		case m.Place != place:
		case j != nil && j.ID() == draft.ID() && !draft.IsReturn():
			return []*maintenance.Maintenance{m}
		case m.Held() || m.Stage() == maintenance.Returning:
			begun = append(begun, m)
		case j != nil && j.Scheduled():
			scheduled = append(scheduled, m)
		default:
			prepared = append(prepared, m)
		}
	}
	slices.SortStableFunc(scheduled, func(a, b *maintenance.Maintenance) int { return s.jobOf(a).Opens.Compare(s.jobOf(b).Opens) })

	var candidates []*maintenance.Maintenance
	switch {
	case draft.IsReturn():
		return begun
	case draft.Ahead:
		candidates = prepared
	case draft.Order.Now:
		candidates = slices.Concat(begun, scheduled, prepared)
	default:
		candidates = slices.Concat(begun, prepared)
	}
	return candidates[:min(len(candidates), 1)]
}

// Redraft returns the drain or return that a schedule stands for, to be planned against the
// fleet as it is now. Inside the window, the draft is one that moves its VMs at once.
func (j *Job) Redraft(now time.Time) *Job {
	draft := New(j.Order, j.User, now)
	draft.serve(j.maintenances)
	draft.isRedraft = true
	draft.serial = j.serial
	draft.excluded = j.excluded
	draft.Limit = j.Limit
	draft.Preparation.Begins = j.Preparation.Begins
	if j.inWindow(now) {
		draft.Ahead = false
		draft.Preparation = Preparation{}
	}
	return draft
}

// AddVMsToReturn gives a return a task for each VM that is away from its home in the place.
func (s *State) AddVMsToReturn(draft *Job, find func(name string) (fleet.VM, bool)) {
	for name, home := range fleet.InOrder(s.book.Homes()) {
		if vm, exists := find(name); exists && draft.Has(home) && vm.Host != home {
			draft.Add(vm.Spec, vm.Host).Within = home
		}
	}
}

// onSchedule is the kind of blocker for an order that would undo another operator's.
const onSchedule plan.Kind = "schedule"

// conflicts returns the reasons to refuse a new order that lie in the other jobs and holds. The
// view shows the hosts as the draft would find them.
func (s *State) conflicts(draft *Job, v *View) (blockers []plan.Blocker) {
	if draft.isRedraft {
		return nil
	}
	for _, other := range s.Live() {
		switch {
		case other.ID() == draft.ID():
		case other.IsDrain() && draft.IsReturn() && slices.ContainsFunc(draft.maintenances, other.serves):
			blockers = append(blockers, stillDraining(draft.Order.ReturnTo, other))
		case other.waitsForWindow() && slices.ContainsFunc(other.hosts, draft.Has) && overrides(draft, other):
			blockers = append(blockers, hasSchedule(draft, other))
		case other.IsDrain() && draft.IsDrain() && slices.ContainsFunc(other.hosts, draft.Has):
			blockers = append(blockers, tooLateToExclude(draft, other)...)
		}
	}
	if draft.IsReturn() {
		blockers = append(blockers, nothingToReopen(draft, v)...)
	}
	return blockers
}

// overrides reports whether the draft would do, without saying so, what a schedule for some of
// the same hosts has put off until later.
func overrides(draft, schedule *Job) bool {
	switch {
	case draft.Order.Now:
		return false
	case draft.IsReturn():
		return schedule.IsReturn()
	case draft.Scheduled():
		return !schedule.IsReturn() && draft.overlaps(schedule) && slices.ContainsFunc(draft.Places(), func(place string) bool { return slices.Contains(schedule.Places(), place) })
	case draft.Ahead:
		return false
	case draft.Order.Rollout != "" && !schedule.IsReturn():
		return false // the rollout keeps clear of the schedule's window, and leaves the schedule as it is
	}
	// To finish a maintenance that has begun is not to begin the next one early. Nor is it to drain one
	// host of a scheduled rack, as when that host is failing.
	beginsEarly := func(m *maintenance.Maintenance) bool {
		isDrained := func(place string) bool {
			return place == m.Place || containsAll(draft.hostsByPlace[m.Place], fleet.Parts(place))
		}
		return !m.Held() && slices.ContainsFunc(schedule.Places(), isDrained)
	}
	return schedule.IsReturn() || slices.ContainsFunc(draft.maintenances, beginsEarly)
}

func hasSchedule(draft, schedule *Job) plan.Blocker {
	what := "be drained"
	if schedule.IsReturn() {
		what = "get the VMs back"
	}
	b := plan.Blocker{
		Kind:   onSchedule,
		Reason: fmt.Sprintf("%s has scheduled %s to %s at %s (job %s)", schedule.User, strings.Join(schedule.Places(), " and "), what, instant(schedule.Opens), schedule.ID()),
		Cure:   fmt.Sprintf("add --now to go ahead at once; or change the time with --id %s --at TIME; or ferry cancel %[1]s", schedule.ID()),
	}
	if schedule.Order.Reason != "" {
		b.Detail = "its reason: " + schedule.Order.Reason
	}
	if draft.Scheduled() && !draft.IsReturn() {
		b.Reason += ", and the two windows overlap"
	}
	if draft.Ahead {
		b.Cure = fmt.Sprintf("change that schedule with --id %s --at TIME; or ferry cancel %[1]s", schedule.ID())
	}
	return b
}

// tooLateToExclude refuses a drain whose exclusions would be ignored, because a drain that is
// under way moves the same VMs first.
func tooLateToExclude(draft, drain *Job) []plan.Blocker {
	if len(draft.Order.Exclude) == 0 || drain.Cancellation() != nil {
		return nil
	}
	for _, host := range draft.excluded {
		if !drain.Has(host) && !draft.Has(host) && !slices.Contains(drain.excluded, host) {
			return []plan.Blocker{{
				Kind:   busy,
				Reason: fmt.Sprintf("job %s is already draining %s, and does not exclude %s", drain.ID(), strings.Join(drain.Places(), " and "), host),
				Cure:   fmt.Sprintf("ferry cancel %s, and then repeat this command", drain.ID()),
			}}
		}
	}
	return nil
}

func stillDraining(place string, drain *Job) plan.Blocker {
	return plan.Blocker{Kind: busy, Reason: fmt.Sprintf("%s stays cordoned while job %s drains it", place, drain.ID()), Cure: "ferry cancel " + drain.ID()}
}

// nothingToReopen refuses a return that could only pretend to do something.
func nothingToReopen(draft *Job, v *View) []plan.Blocker {
	place := draft.Order.ReturnTo
	if slices.ContainsFunc(draft.maintenances, (*maintenance.Maintenance).Held) {
		return nil
	}
	if draft.Ahead && len(draft.Tasks) == 0 {
		return []plan.Blocker{{Kind: onSchedule, Reason: "no VM has been drained from " + place + " yet", Cure: "order the return once the drain has ended"}}
	}
	var holds []fleet.Hold
	for _, host := range draft.hosts {
		h := v.Fleet[host]
		if h == nil || len(h.Holds) == 0 {
			return nil
		}
		holds = append(holds, h.Holds...)
	}
	if len(holds) == 0 {
		return nil
	}
	return []plan.Blocker{{Kind: plan.Closed, Reason: fmt.Sprintf("%s stays closed: it is held by %v", place, holds[0]), Cure: holds[0].Cure()}}
}

// instant writes a time for operators in any zone.
func instant(t time.Time) string { return t.UTC().Format("Mon 2006-01-02 15:04:05 MST") }

func containsAll(whole, part []string) bool {
	return !slices.ContainsFunc(part, func(name string) bool { return !slices.Contains(whole, name) })
}
