package job

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
)

// A maintenance's stage is worked out anew from its jobs at every turn, so the two cannot
// disagree for longer than that, whatever a restored store has kept of either.

// jobOf returns the job that decides the maintenance's stage, or nil. That is its latest, but
// one that moves VMs comes before one that does not.
func (s *State) jobOf(m *maintenance.Maintenance) (found *Job) {
	for _, j := range s.Live() {
		switch {
		case !j.serves(m):
		case found == nil || found.Ahead && !j.Ahead:
			found = j
		case found.Ahead == j.Ahead && j.serial >= found.serial:
			found = j
		}
	}
	return found
}

// drainsNow reports whether the job keeps its places closed, and is trying to empty them.
func (j *Job) drainsNow(now time.Time) bool {
	return j.IsDrain() || j.HasPlace() && j.waitsForWindow() && j.inWindow(now)
}

func (s *State) reviewMaintenances(now time.Time) {
	for _, m := range s.book.Live() {
		switch j := s.jobOf(m); {
		case j != nil && j.IsReturn():
			m.Enter(maintenance.Returning, m.Held() && j.Ahead)
		case j != nil && j.drainsNow(now):
			m.Enter(maintenance.Draining, true)
		case m.Held() && m.Stage() == maintenance.Returning:
			m.Enter(maintenance.Draining, true) // the return was called off, and a check will say more
		case m.Held():
		case j == nil && m.Stage() == maintenance.Returning:
			s.book.End(m, maintenance.Done)
		case j == nil:
			s.book.End(m, maintenance.Cancelled)
		case j.Scheduled() && now.Before(j.Preparation.Begins):
			m.Enter(maintenance.Scheduled, false)
		default:
			m.Enter(maintenance.Preparing, false)
		}
	}
}

// noteEnd is for a job that has just ended. Only a check makes a place safe, but a drain
// that has failed need not wait for one.
func (s *State) noteEnd(j *Job) {
	for _, m := range j.maintenances {
		neverBegan := m.Stage() == maintenance.Scheduled || m.Stage() == maintenance.Preparing
		switch {
		case j.Outcome == JobPartial && m.Stage() == maintenance.Draining:
			m.Enter(maintenance.Partial, true)
		case j.Outcome == JobExpired && neverBegan && m.Job() == j.ID():
			s.book.End(m, maintenance.Expired)
		}
	}
}

// release takes maintenances away from a job that only copies ahead, or from a return. A
// preparation or a schedule that is left without any ends with that outcome.
func (s *State) release(j *Job, from func(*maintenance.Maintenance) bool, outcome Outcome) {
	if !slices.ContainsFunc(j.maintenances, from) {
		return
	}
	j.serve(slices.DeleteFunc(slices.Clone(j.maintenances), from))
	switch {
	case j.Ahead && len(j.maintenances) == 0:
		j.Preparation.Ending = outcome
	case j.HasPlace():
		j.narrowToPlaces()
	}
	s.out.add(SaveJob{j})
}

// narrowToPlaces is for a drain that has lost some of its places. Its order lists them as
// dropped, or its outcome would be taken to hold for them too.
func (j *Job) narrowToPlaces() {
	places := j.Places()
	j.Order = proto.CloneOf(j.Order)
	j.Order.Dropped = append(j.Order.Dropped, slices.DeleteFunc(j.Order.Places(), func(place string) bool { return slices.Contains(places, place) })...)
	j.Order.Drain = places[0]
	j.Order.Also = places[1:]
	for _, t := range j.Tasks {
		if t.Attempt == nil && !t.Over() && !t.MakesRoom && !j.Has(t.From) {
			t.SetState(TaskSkipped, "")
		}
	}
}

// Undrain lifts the holds of the place's maintenances, and names those. Each ends, unless its
// VMs are still to return.
func (s *State) Undrain(place string, v *View) (lifted []string, err error) {
	s.showHolds(v) // which brings back a maintenance that the store has lost
	held := slices.DeleteFunc(s.book.Live(), func(m *maintenance.Maintenance) bool { return m.Place != place || !m.Held() })
	for _, j := range s.Live() {
		if j.IsDrain() && slices.ContainsFunc(held, j.serves) {
			b := stillDraining(place, j)
			return nil, fmt.Errorf("%s\n  try: %s", b.Reason, b.Cure)
		}
	}
	for _, m := range held {
		lifted = append(lifted, m.Name)
		if m.Stage() == maintenance.Returning {
			m.Enter(maintenance.Returning, false)
		} else {
			s.book.End(m, maintenance.Done)
		}
	}
	for _, j := range s.Live() {
		if j.Ahead {
			s.release(j, (*maintenance.Maintenance).Ended, JobCancelled)
		}
	}
	return lifted, nil
}

// awaitsCheck reports whether only a check can say what a maintenance's stage is.
func (s *State) awaitsCheck(m *maintenance.Maintenance, now time.Time) bool {
	j := s.jobOf(m)
	return (m.Stage() == maintenance.Draining || m.Stage() == maintenance.Partial) && (j == nil || !j.drainsNow(now))
}

// PlacesToCheck names the places that are held and not known to be safe, and that no job drains.
func (s *State) PlacesToCheck(now time.Time) (places []string) {
	for _, m := range s.book.Live() {
		if s.awaitsCheck(m, now) && !slices.Contains(places, m.Place) {
			places = append(places, m.Place)
		}
	}
	return places
}

// SafePlaces names the places that are said to be safe to power off, or would be but for a rollout.
func (s *State) SafePlaces() (places []string) {
	for _, m := range s.book.Live() {
		if m.IsClear() && !slices.Contains(places, m.Place) {
			places = append(places, m.Place)
		}
	}
	return places
}

// NoteCheck takes in all that kept a place from being safe to power off, in a check that began at that time.
func (s *State) NoteCheck(place string, blockers []*ferryv1.Blocker, reopens bool, began, now time.Time) {
	for _, m := range s.book.Live() {
		if m.Place == place && (m.IsClear() || s.awaitsCheck(m, now)) && !began.Before(s.lastEnd) {
			m.NoteCheck(blockers, reopens)
		}
	}
}

// NoteReopening takes in whether a rollout will reopen one of the SafePlaces.
func (s *State) NoteReopening(place string, reopens bool) {
	for _, m := range s.book.Live() {
		if m.Place == place && m.IsClear() {
			m.NoteCheck(nil, reopens)
		}
	}
}

// Maintenances describes the maintenances that have not ended, oldest first.
func (s *State) Maintenances(now time.Time) (list []*ferryv1.Maintenance) {
	for _, m := range s.book.Live() {
		described := m.Summary()
		if j := s.jobOf(m); j != nil {
			described.Job = j.ID()
			described.Paused = j.Paused
			described.AtRisk = j.atRisk().GetReason()
			if !j.Ahead || j.Scheduled() {
				described.Opens = byPresentClock(j.Opens, now)
				described.Closes = byPresentClock(j.Due, now)
			}
		}
		list = append(list, described)
	}
	return list
}

// recordHome gives a home to a VM that a drain is about to take away.
func (s *State) recordHome(j *Job, vm string, v *View) {
	here := v.VMs[vm].Host
	if i := slices.IndexFunc(j.maintenances, func(m *maintenance.Maintenance) bool { return m.Has(here) }); i >= 0 {
		by := j.maintenances[i]
		s.book.Leave(by, vm, here, func(host string) bool {
			own := by // or another of the job's, which is emptying that host as well
			if k := slices.IndexFunc(j.maintenances, func(m *maintenance.Maintenance) bool { return m.Has(host) }); k >= 0 && !by.Has(host) {
				own = j.maintenances[k]
			}
			return v.heldByAnother(host, own.Name) || s.isReturningTo(host)
		})
	}
}

// hasLeft reports whether a move has taken the VM from the host, which its record may not show yet.
func (s *State) hasLeft(vm, host string) bool {
	t := s.moving[vm]
	return t != nil && t.State == TaskCommitted && t.From == host
}

func (s *State) isReturningTo(host string) bool {
	return slices.ContainsFunc(s.Live(), func(j *Job) bool { return j.IsReturn() && j.Has(host) })
}

// whyNotHome says why a return must leave the task's VM where it is. It is empty for any
// other task.
func (s *State) whyNotHome(t *Task, v *View) string {
	if !t.Parent.IsReturn() || t.MakesRoom {
		return ""
	}
	home := v.Fleet[t.Within]
	switch {
	case s.book.HomeOf(t.VM.Name) != t.Within:
		return "an operator has moved the VM by hand"
	case home == nil:
		return "its home, " + t.Within + ", has left the fleet"
	case v.VMs[t.VM.Name].Host != t.Within && !home.Labels.Has(v.VMs[t.VM.Name].Policy.Require):
		return "its home, " + t.Within + ", lacks the label " + home.Labels.Lacks(v.VMs[t.VM.Name].Policy.Require)
	}
	for _, hold := range home.Holds {
		if !t.Parent.ownsHold(hold) {
			return fmt.Sprintf("its home, %s, is still held by %v", t.Within, hold)
		}
	}
	return ""
}
