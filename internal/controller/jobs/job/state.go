package job

import (
	"maps"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/health"
	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// A State is the running jobs and the moves that are under way.
type State struct {
	running    []*Job // oldest first
	waiting    []*Job // accepted, and not yet recorded in the ledger or not yet due to copy
	lastSerial int64

	guessesTime bool // see GuessTime

	book    *maintenance.Book
	lastEnd time.Time        // of any drain: a check that began before it may be out of date
	moving  map[string]*Task // by VM: the tasks that have an attempt

	leftPaused map[string]string // by group: see NoteLeftPaused

	unprepared map[string]int // by VM: how many callers of Unprepare are not done yet

	health    *health.Tracker
	placer    placer
	out       outbox
	newMoveID func() string
}

// NewState returns a state without jobs. newMoveID must never repeat itself.
func NewState(book *maintenance.Book, hosts *health.Tracker, newMoveID func() string) *State {
	return &State{book: book, moving: map[string]*Task{}, unprepared: map[string]int{}, health: hosts, placer: placer{health: hosts}, newMoveID: newMoveID}
}

// Accept adds a job that has been admitted, and puts it in charge of its maintenances. Nothing
// is done for it until Start.
func (s *State) Accept(j *Job, now time.Time) {
	if j.serial == 0 {
		s.lastSerial++
		j.serial = s.lastSerial
	}
	j.byGuessedClock = s.guessesTime && j.Order.At == nil
	for _, m := range j.maintenances {
		if earlier := s.jobOf(m); earlier != nil && j.Scheduled() && slices.Contains(s.running, earlier) && earlier.Ahead {
			j.Preparation.Begins = now // or the copies that exist would be thrown away
		}
		if m.Ended() {
			m.Enter(maintenance.Scheduled, false) // it has ended while the job was being planned
		}
		m.AddHosts(j.hostsByPlace[m.Place]...)
		m.SetJob(j.ID(), j.Order.GetReason())
		if len(j.Order.GetExclude()) > 0 {
			m.Exclude(j.Order.Exclude, j.excluded)
		}
		s.book.Add(m)
	}
	s.waiting = append(s.waiting, j)
	s.reviewMaintenances(now)
}

// Resume adds a job that an earlier leader accepted. Call it for the oldest job first.
func (s *State) Resume(j *Job, now time.Time) {
	s.lastSerial = max(s.lastSerial, j.serial)
	if j.Order.At == nil { // a record's times have no monotonic reading
		for _, t := range []*time.Time{&j.Started, &j.Opens, &j.Due} {
			*t = now.Add(t.Sub(now))
		}
	}
	j.resumed = now
	s.waiting = append(s.waiting, j)
	s.Start(j, now)
}

// Start runs a job once the ledger has it. A schedule goes on waiting until it is due to copy.
func (s *State) Start(j *Job, now time.Time) {
	if !slices.Contains(s.waiting, j) {
		return
	}
	for _, earlier := range s.Live() {
		// A schedule whose window is open is a drain like any other, and another drain does not end it.
		alsoDrains := earlier.drainsNow(now) && j.IsDrain()
		replaced := earlier.Ahead && !alsoDrains || earlier.IsReturn() && j.IsDrain()
		if replaced && earlier != j && earlier.serial <= j.serial {
			s.release(earlier, j.serves, JobTakenOver)
		}
	}
	if j.waitsForWindow() && now.Before(j.Preparation.Begins) {
		return
	}
	if slices.ContainsFunc(s.running, func(earlier *Job) bool { return earlier.Ahead }) {
		s.PlaceAgain() // the job may need the room that a preparation holds
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(other *Job) bool { return other == j })
	s.running = append(s.running, j)
	if !s.health.AllHealthy() {
		s.PlaceAgain() // a host may have fallen sick since the job was planned
	}
}

// Live returns the jobs that have not ended, with those that wait.
func (s *State) Live() []*Job { return slices.Concat(s.running, s.waiting) }

// IsBusy reports whether any job runs.
func (s *State) IsBusy() bool { return len(s.running) > 0 }

// TakeChanged returns the maintenances that the ledger has yet to be given.
func (s *State) TakeChanged() []*ferryv1.Maintenance { return s.book.TakeChanged() }

// PruneMaintenances forgets the oldest of those that have ended, and names them.
func (s *State) PruneMaintenances() []string { return s.book.Prune() }

// ForgetHomes is for VMs that an operator has placed by hand, or whose names have gone to others.
func (s *State) ForgetHomes(vms []string) {
	for _, name := range vms {
		s.book.ForgetHome(name)
	}
}

// TakeActions returns what has to be done since it was last called, in order.
func (s *State) TakeActions() []Action {
	actions := s.out
	s.out = nil
	return actions
}

// Scope is the part of the fleet that the running jobs and moves concern.
func (s *State) Scope() Scope {
	scope := Scope{VMs: slices.Sorted(maps.Keys(s.moving)), Destinations: map[string]string{}}
	for vm, t := range s.moving { // any order
		scope.Destinations[vm] = t.Attempt.To
	}
	for _, j := range s.running {
		scope.Include(j)
	}
	for _, m := range s.book.Live() {
		if m.Held() {
			scope.Places = append(scope.Places, m.Place)
		}
	}
	return scope
}

// Bookings works out what the running jobs have claimed.
func (s *State) Bookings(v *View) Bookings {
	b := Bookings{Next: s.nextTasks(), Moving: s.moving}
	for _, j := range s.running {
		for _, t := range j.Tasks {
			startsNext := b.Next[t.VM.Name] == t && s.moving[t.VM.Name] == nil
			if (startsNext || t.Attempt != nil) && needsRoom(t, v) {
				b.Tasks = append(b.Tasks, t)
			}
		}
	}
	for _, t := range fleet.InOrder(s.moving) {
		if !slices.Contains(s.running, t.Parent) && needsRoom(t, v) {
			b.Tasks = append(b.Tasks, t)
		}
	}
	return b
}

// needsRoom reports whether memory has to be set aside for the task's VM at a destination.
func needsRoom(t *Task, v *View) bool {
	vm, exists := v.VMs[t.VM.Name]
	if !exists || vm.State == ferryv1.Lost || vm.Stopped || t.Attempt != nil && t.Attempt.Orphaned() {
		return false
	}
	// Once its move has settled, a VM counts at its destination by itself.
	atSource := vm.Host == t.From
	hostsKnown := v.Fleet[t.From] != nil && (t.To == "" || v.Fleet[t.To] != nil)
	return atSource && hostsKnown
}

// nextTasks picks, for each VM, the one task that may move it next.
func (s *State) nextTasks() map[string]*Task {
	next := map[string]*Task{}
	for _, j := range s.running {
		for _, t := range j.Tasks {
			if ahead := next[t.VM.Name]; !t.Over() && (ahead == nil || j.Overtakes(ahead.Parent)) {
				next[t.VM.Name] = t
			}
		}
	}
	return next
}

// SetProfile takes in the answer to FetchProfiles.
func (s *State) SetProfile(t *Task, p precopy.Profile) {
	t.SetProfile(p)
	t.Profiled = true
	s.PlaceAgain()
}

// PlaceAgain makes the next turn check every queued task's destination.
func (s *State) PlaceAgain() { s.placer.dueAt = time.Time{} }

// PacePlacement puts off the next routine placement, by more the longer this turn took.
// Searching a full fleet can be slow, and must leave the loop time to share the links.
func (s *State) PacePlacement(took time.Duration) {
	s.placer.dueAt = s.placer.dueAt.Add(placementRestFactor * took)
}
