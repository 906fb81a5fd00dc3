package job

import (
	"maps"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file keeps the state's picture of the fleet, and finds the VMs that a turn has to review.
//
// A VM is touched when its record, its host, its destination, its move or one of its jobs has
// changed. A sweep touches all the others in turn. That covers the passing of time, and it means
// that a change which nothing has announced is noticed late, but is noticed.

// An Interest says what a turn has to be shown. That is the Scope and the Hosts, and besides every
// host and record that has changed since the last turn.
type Interest struct {
	Scope
	Hosts    []string
	AllHosts bool

	// When a host has reported, the turn needs those of its VMs that it Follows, or all of them if
	// it Watches the host.
	Follows func(vm string) bool
	Watches func(host, rack string) bool
}

// A course is all that changes about a job which bears on every one of its tasks.
type course struct {
	order                      *ferryv1.Order
	limit                      fleet.Rate
	window                     time.Duration
	ending                     Outcome
	hosts, excluded            int
	paused, cancelled, inDoubt bool
	mayCopy, isOpen, isLate    bool
}

func (j *Job) courseAt(now time.Time) course {
	return course{
		j.Order, j.Limit, j.Due.Sub(j.Opens), j.Preparation.Ending, len(j.hosts), len(j.excluded), j.Paused, j.Cancellation() != nil, j.windowInDoubt,
		!now.Before(j.Preparation.Begins), !now.Before(j.Opens), now.After(j.Cutoff()),
	}
}

// BeginTurn returns what Reconcile has to be shown next. A routine turn, of which there should be
// ten a second, also sweeps.
func (s *State) BeginTurn(routine bool, now time.Time) Interest {
	s.reviewMaintenances(now)
	s.routine = routine
	in := Interest{Scope: Scope{Destinations: s.destinations}, Watches: s.watcher()}
	in.Follows = func(vm string) bool { return s.taskIndex()[vm] != nil || s.moving[vm] != nil }
	in.AllHosts, s.holdsChanged = s.holdsChanged || s.book.HasChanged(), false
	for _, j := range s.running {
		course := j.courseAt(now)
		if j.isShown = j.wantsShowing || course != j.course; j.isShown {
			in.Include(j)
		}
		if course != j.course {
			in.AllHosts = in.AllHosts || !j.byHand()
			s.mustRebook = true
		}
		j.course, j.wantsShowing = course, false
	}
	if routine {
		s.sweep(&in, now)
	}
	in.Hosts = slices.AppendSeq(in.Hosts, maps.Keys(s.view.Unsure)) // any order
	in.VMs = slices.AppendSeq(in.VMs, maps.Keys(s.touched))         // any order
	return in
}

// watcher returns a test of whether a host is in a place that is being drained, or is held.
func (s *State) watcher() func(host, rack string) bool {
	places := map[string]bool{}
	withPlaces := slices.DeleteFunc(slices.Clone(s.running), (*Job).byHand)
	for _, m := range s.book.Live() {
		if m.Held() || slices.ContainsFunc(withPlaces, func(j *Job) bool { return j.serves(m) }) {
			for _, place := range fleet.Parts(m.Place) {
				places[place] = true
			}
		}
	}
	return func(host, rack string) bool {
		return places[host] || places[rack] || slices.ContainsFunc(withPlaces, func(j *Job) bool { return j.Has(host) })
	}
}

// sweep adds the next few hosts and VMs, and the moves whose outcome depends on the time.
func (s *State) sweep(in *Interest, now time.Time) {
	in.Hosts = append(in.Hosts, nextFew(&s.unsweptHosts, s.view.Fleet, hostsPerSweep)...)
	in.VMs = append(in.VMs, nextFew(&s.unsweptVMs, s.taskIndex(), vmsPerSweep)...)
	for name, t := range s.moving { // any order
		if !t.Attempt.IsReporting() || t.Over() || t.Attempt.CancelReason() != "" || now.After(t.Parent.Cutoff()) {
			s.Touch(name)
		}
	}
}

// nextFew takes up to n keys from those that are left, and begins again when none is.
func nextFew[V any](left *[]string, all map[string]V, n int) []string {
	if len(*left) == 0 {
		*left = slices.Sorted(maps.Keys(all))
	}
	few := (*left)[:min(n, len(*left))]
	*left = (*left)[len(few):]
	return few
}

// Touch has the next turn review a VM. It is for a caller that has changed the VM's attempt.
func (s *State) Touch(vm string) { s.touched[vm] = true }

func (s *State) touchArrivals(host string) {
	for _, m := range s.bookings.Arrivals(host) {
		s.Touch(m.VM.Name)
	}
}

// takeIn brings the picture up to date, and returns the VMs that have been touched, in order.
func (s *State) takeIn(changes *View, now time.Time) (touched []string) {
	if !changes.Partial {
		s.forgetPicture()
	}
	s.view.Restarting, s.view.Booting = changes.Restarting, changes.Booting
	s.takeInHosts(changes, now)
	s.reviewHealth(now)
	for name, vm := range changes.VMs { // any order
		s.view.VMs[name] = vm
		s.Touch(name)
	}
	for _, name := range changes.GoneVMs {
		delete(s.view.VMs, name)
		s.Touch(name)
	}
	maps.Copy(s.view.Destinations, changes.Destinations)
	touched = slices.Sorted(maps.Keys(s.touched))
	s.touched = map[string]bool{}
	return touched
}

// forgetPicture is for a turn that is shown everything.
func (s *State) forgetPicture() {
	s.view, s.tasks, s.mustRebook, s.routine = NewView(), nil, true, true
	for name := range s.taskIndex() { // any order
		s.Touch(name)
	}
	for name := range s.moving { // any order
		s.Touch(name)
	}
	for _, j := range s.running {
		j.isShown = true
	}
}

func (s *State) takeInHosts(changes *View, now time.Time) {
	if len(changes.Fleet)+len(changes.GoneHosts) == 0 {
		return
	}
	s.showHolds(changes)
	for _, j := range s.running {
		j.excludeNewHosts(changes)
	}
	v := s.view
	for _, name := range slices.AppendSeq(changes.GoneHosts, maps.Keys(changes.Fleet)) { // any order
		old, h := v.Fleet[name], changes.Fleet[name]
		if h != nil {
			h.Health = s.health.Health(name, now)
		}
		if old != nil && h != nil {
			h.ShortIn, h.ShortOut = old.ShortIn, old.ShortOut
			s.touchGroups(old.Groups, h.Groups)
		}
		if h == nil || !s.mustRebook && !s.bookings.SetHost(h) {
			s.mustRebook = true
		}
		if old == nil || h == nil || old.Rack != h.Rack {
			v.racks = nil
		}
		if old == nil || h == nil || standingOf(old) != standingOf(h) || !maps.Equal(old.Groups, h.Groups) || v.sealed[name] != changes.sealed[name] {
			s.touchArrivals(name)
		}
		copyEntry(v.Fleet, changes.Fleet, name)
		copyEntry(v.SilentSince, changes.SilentSince, name)
		copyEntry(v.Unsure, changes.Unsure, name)
		copyEntry(v.Forgotten, changes.Forgotten, name)
		copyEntry(v.sealed, changes.sealed, name)
		copyEntry(v.edits, changes.edits, name)
	}
}

// A standing is what decides whether a host is a good destination, apart from its room.
type standing struct {
	rack                                  string
	labels                                fleet.Labels
	holds                                 int
	health                                plan.Health
	cordoned, down, silent, drainPrepared bool
}

func standingOf(h *plan.Host) standing {
	return standing{h.Rack, h.Labels, len(h.Holds), h.Health, h.Cordoned, h.Down, h.Silent, h.DrainPrepared}
}

// copyEntry makes one map agree with another about a key.
func copyEntry[V any](to, from map[string]V, key string) {
	if value, present := from[key]; present {
		to[key] = value
	} else {
		delete(to, key)
	}
}

// taskIndex has the running jobs' tasks by VM, the oldest job's first.
func (s *State) taskIndex() map[string][]*Task {
	if s.tasks == nil {
		s.tasks = map[string][]*Task{}
		for _, j := range s.running {
			for _, t := range j.Tasks {
				s.tasks[t.VM.Name] = append(s.tasks[t.VM.Name], t)
			}
		}
	}
	return s.tasks
}

// next is the one task that may move the VM next, or nil.
func (s *State) next(vm string) (next *Task) {
	for _, t := range s.taskIndex()[vm] {
		if !t.Over() && (next == nil || t.overtakes(next)) {
			next = t
		}
	}
	return next
}

// setRunning replaces the running jobs.
func (s *State) setRunning(jobs []*Job) {
	for _, j := range s.running {
		if slices.Contains(jobs, j) {
			continue
		}
		s.holdsChanged = s.holdsChanged || !j.byHand()
		for _, t := range j.Tasks {
			s.Touch(t.VM.Name)
		}
	}
	s.running, s.tasks, s.mustRebook = jobs, nil, true
}
