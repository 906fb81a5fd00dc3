package job

import (
	"maps"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// The maintenances say which hosts they hold, and the hosts' records in the ledger follow. Those
// records are what the store goes by when it refuses a move or a new VM.

// A HostEdit brings a host's record up to date. It leaves the cordons that the record has.
type HostEdit struct {
	Holds []fleet.Hold // of maintenances
	Lost  []fleet.Hold // see View.LostHolds
	Up    bool         // the host is reopened, or answers while VMs are to return to it

	recorded []fleet.Hold // what the record has now
	lifts    bool         // the record has more holds than it will have
}

// addsFirstSeal reports whether a maintenance is to seal the host, and none does yet. A cordon
// does not stand in for that seal, since it can be lifted while the maintenance goes on.
func (e HostEdit) addsFirstSeal() bool {
	seals := func(hold fleet.Hold) bool { return !hold.IsCordon() && !hold.AwaitsReturn }
	return slices.ContainsFunc(e.Holds, seals) && !slices.ContainsFunc(e.recorded, seals)
}

// Apply makes the edit.
func (e HostEdit) Apply(h *fleet.Host) {
	var holds []fleet.Hold
	for _, hold := range slices.Concat(h.AllHolds(), e.Lost) {
		if hold.IsCordon() && !slices.ContainsFunc(holds, hold.Same) {
			holds = append(holds, hold)
		}
	}
	h.SetHolds(append(holds, e.Holds...))
	h.Down = h.Down && !e.Up
}

// showHolds changes the view's hosts to what the ledger is about to say of them, and notes
// the edits that it takes. It also marks the hosts whose drain is being prepared.
func (s *State) showHolds(v *View) {
	var closed []string
	for name, h := range v.Fleet { // any order
		if h.Cordoned || len(v.LostHolds[name]) > 0 {
			closed = append(closed, name)
		}
	}
	slices.Sort(closed)
	v.sealed = map[string]fleet.Hold{}
	for _, name := range closed {
		if seal, sealed := v.Fleet[name].Seal(); sealed {
			v.sealed[name] = seal
		}
		for _, hold := range slices.Concat(v.Fleet[name].Holds, v.LostHolds[name]) {
			if !hold.IsCordon() {
				s.book.Recover(name, hold)
			}
		}
		for _, hold := range v.LostHolds[name] {
			s.undoRestoredReturn(hold)
		}
	}
	s.holdNewHosts(v)

	holds := s.book.Holds()
	v.edits = map[string]HostEdit{}
	for name, h := range v.Fleet { // any order
		if !h.Cordoned && !h.Down && len(holds[name])+len(v.LostHolds[name]) == 0 {
			continue
		}
		recorded := h.AllHolds()
		edit := HostEdit{Holds: holds[name], Lost: v.LostHolds[name], recorded: recorded}
		edit.Apply(&h.Host)
		_, sealed := h.Seal()
		returning := slices.ContainsFunc(s.running, func(j *Job) bool { return j.IsReturn() && j.Has(name) })
		edit.lifts = len(h.Holds) < len(recorded)
		edit.Up = h.Down && (edit.lifts && !h.Cordoned || returning && !sealed && !h.Silent)
		h.Down = h.Down && !edit.Up
		if differs := edit.Up || len(edit.Lost) > 0 || !slices.Equal(h.Holds, recorded); differs && !v.Forgotten[name] {
			v.edits[name] = edit
		}
	}

	for _, j := range s.running {
		// A schedule does not turn away the copies of one whose window comes before its own.
		comesFirst := func(other *Job) bool { return j.Scheduled() && other.Scheduled() && other.Due.Before(j.Opens) }
		if j.HasPlace() && j.Ahead && !slices.ContainsFunc(s.running, comesFirst) {
			v.eachHost(j, func(h *plan.Host) { h.DrainPrepared = true })
		}
	}
}

// undoRestoredReturn is for a hold that the store has lost. If that seals a host which a return from the backup had
// reopened, a later drain had ended the return.
func (s *State) undoRestoredReturn(lost fleet.Hold) {
	m := s.book.Named(lost.Maintenance)
	if m == nil || m.Stage() != maintenance.Returning || m.Held() || lost.AwaitsReturn {
		return
	}
	if j := s.jobOf(m); j != nil && j.IsReturn() && j.awaitsOperator() {
		s.release(j, func(served *maintenance.Maintenance) bool { return served == m }, JobTakenOver)
		m.Enter(maintenance.Draining, true)
	}
}

// showDraft changes the view's hosts further, to what they would be if the draft were accepted.
func (s *State) showDraft(v *View, draft *Job) {
	shut := func(h *plan.Host) { h.Cordoned = true }
	switch {
	case draft.IsReturn():
		v.eachHost(draft, func(h *plan.Host) {
			h.SetHolds(slices.DeleteFunc(h.AllHolds(), draft.ownsHold))
			h.Down = h.Down && h.Cordoned
			// Until it is time to copy, the hosts of a scheduled return may well be powered off.
			h.Silent = h.Silent && !(draft.Scheduled() && draft.Started.Before(draft.Preparation.Begins))
		})
	case draft.Ahead && !draft.Scheduled():
		v.eachHost(draft, func(h *plan.Host) { h.DrainPrepared = true })
	default:
		v.eachHost(draft, shut)
	}
	for _, other := range s.Schedules() {
		if draft.Scheduled() && other.HasPlace() && other.ID() != draft.ID() && other.overlaps(draft) {
			v.eachHost(other, shut)
		}
	}
}

// ownsHold reports whether the hold is that of one of the job's maintenances.
func (j *Job) ownsHold(hold fleet.Hold) bool {
	return slices.ContainsFunc(j.maintenances, func(m *maintenance.Maintenance) bool { return m.Name == hold.Maintenance })
}

func (v *View) eachHost(j *Job, change func(*plan.Host)) {
	for _, name := range j.hosts {
		if h := v.Fleet[name]; h != nil {
			change(h)
		}
	}
}

func (v *View) isBeingEdited(host string) bool { return v.edits[host].lifts || v.edits[host].Up }

// heldByAnother reports whether anything but the named maintenance holds the host.
func (v *View) heldByAnother(host, name string) bool {
	h := v.Fleet[host]
	return h != nil && slices.ContainsFunc(h.Holds, func(hold fleet.Hold) bool { return hold.Maintenance != name })
}

// recordHolds asks for the view's edits.
func (s *State) recordHolds(v *View) {
	if len(v.edits) > 0 {
		s.out.add(EditHosts{maps.Clone(v.edits)})
	}
}

// OpenHosts names those of the hosts to which a VM could still come. The view must show them.
func (s *State) OpenHosts(hosts []string, v *View) []string {
	s.showHolds(v)
	return slices.DeleteFunc(slices.Clone(hosts), func(name string) bool { return !v.isOpen(name) })
}

// isOpen reports whether the store would let a VM come to the host, now or once it has been
// edited. It cannot say no for a host that it has forgotten, but nothing is sent to one.
func (v *View) isOpen(name string) bool {
	h := v.Fleet[name]
	if h == nil {
		return false // it has no agent
	}
	_, wanted := h.Seal()
	_, recorded := v.sealed[name]
	return !wanted || !recorded && !v.Forgotten[name] || v.edits[name].addsFirstSeal()
}

// Lifted reports whether the hosts' records are rid of the holds that have been lifted.
func (s *State) Lifted(hosts []string, v *View) bool {
	s.showHolds(v)
	return !slices.ContainsFunc(hosts, v.isBeingEdited)
}

// KeepFor marks the holds of a place with a rollout whose command may run there. It reports whether the
// records of the hosts, which the view must show, have the mark.
func (s *State) KeepFor(rollout, place string, hosts []string, v *View) bool {
	for _, m := range s.book.Live() {
		if m.Place == place && m.Held() {
			m.KeepFor(rollout)
		}
	}
	s.showHolds(v)
	isMarked := func(hold fleet.Hold) bool { return hold.CommandOf == rollout }
	return !slices.ContainsFunc(hosts, func(host string) bool {
		return slices.ContainsFunc(v.edits[host].Holds, isMarked) && !slices.ContainsFunc(v.edits[host].recorded, isMarked)
	})
}

// RolloutOf names the rollout with which KeepFor has marked a place, if any. The view must show its hosts.
func (s *State) RolloutOf(place string, v *View) string {
	s.showHolds(v) // which brings back a maintenance that the store has lost
	for _, m := range s.book.Live() {
		if rollout := m.Hold().CommandOf; m.Place == place && m.Held() && rollout != "" {
			return rollout
		}
	}
	return ""
}
