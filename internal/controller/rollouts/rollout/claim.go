package rollout

import (
	"fmt"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file sees to it that a rack's command is started once, and only while the rack is safe.

func (s *State) awaitClaim(rack *ferryv1.RolloutRack) {
	switch held, own := s.holdOn(rack); {
	case !held:
		s.noteUndrained(rack, true)
	case s.isWindingDown():
		s.giveBack(rack, s.whyWindingDown())
	case !own && s.runsCommands():
		s.enter(rack, ferryv1.RackWaiting, "") // findObstacle names the operator who has taken it over
	case s.isPastCutoff() && s.runsCommands():
		s.postpone(rack)
	case s.hasMaintenanceIn(rack, maintenance.Partial) || s.hasMaintenanceIn(rack, maintenance.Returning):
		s.notes[rack.Name].foundSafe = time.Time{} // so a claim checks it again
		if !s.runsCommands() {
			s.notes[rack.Name].lastProgress = s.now
			s.enter(rack, ferryv1.RackDraining, "it is no longer safe to power off")
		}
	}
}

// MayClaim says why a claim would be refused even if the rack were found safe.
func (s *State) MayClaim(name, claim string, v *View, now time.Time) error {
	s.look(v, now)
	rack := s.Rack(name)
	if rack == nil {
		return fmt.Errorf("rollout %s has no rack named %q", s.Order.Id, name)
	}
	repeated := rack.Stage == ferryv1.RackRunning && rack.Claim == claim
	switch _, own := s.holdOn(rack); {
	case !s.runsCommands():
		return fmt.Errorf("rollout %s was ordered without a command", s.Order.Id)
	case !s.mayBeginWork() || s.Incarnation != v.Incarnation:
		return fmt.Errorf("rollout %s starts no commands now", s.Order.Id)
	case rack.Stage != ferryv1.RackSafe && !repeated:
		return fmt.Errorf("%s is %s, and not waiting for its command", name, rack.Stage)
	case s.isPastCutoff() && !repeated:
		return fmt.Errorf("%s could not be back before the window of rollout %s ends", name, s.Order.Id)
	case rack.Doubted && s.showsMaintenance(rack), s.hasForgottenCommand(rack):
		return fmt.Errorf("%s may have had its command already", name)
	case s.earlierCommandRuns(rack) && !repeated:
		return fmt.Errorf("an earlier command for %s is still running", name)
	case !own:
		return fmt.Errorf("rollout %s no longer holds %s", s.Order.Id, name)
	}
	return nil
}

// NeedsCheck reports whether a claim has to check its rack, because the check that found it safe is no longer fresh.
func (s *State) NeedsCheck(name string, now time.Time) bool {
	return now.Sub(s.notes[name].foundSafe).Abs() > checkIsFreshFor
}

// Claim grants a rack's command, and names the hosts that it is for. The blockers are those of the claim's
// own check, if it NeedsCheck. The caller must store the record before it answers.
func (s *State) Claim(name, claim string, blockers []*ferryv1.Blocker, v *View, now time.Time) (hosts []string, err error) {
	if err := s.MayClaim(name, claim, v, now); err != nil {
		return nil, err
	}
	rack := s.Rack(name)
	if b := s.findObstacle(rack); b != nil {
		blockers = append(blockers, b)
	}
	if b := s.findRiskToControlPlane(rack, nil); b != nil {
		blockers = append(blockers, b)
	}
	if len(blockers) > 0 {
		if rack.Stage == ferryv1.RackSafe {
			notes := s.notes[name]
			notes.lastProgress = notes.lastProgress.Add(s.timeIn(rack)) // the wait for a claim was not the rack's fault
			s.enter(rack, ferryv1.RackDraining, blockers[0].Reason)
		}
		return nil, fmt.Errorf("%s is not safe to power off: %s", name, blockers[0].Reason)
	}
	if rack.Stage == ferryv1.RackSafe {
		s.enter(rack, ferryv1.RackRunning, "")
		s.noteHosts(rack)
		rack.Doubted, rack.OpenClaims = false, append(rack.OpenClaims, claim)
	}
	rack.Claim, s.heard[claim] = claim, now
	for _, h := range rack.Hosts {
		if h.LeftOut == "" {
			hosts = append(hosts, h.Name)
		}
	}
	return hosts, nil
}

// WillReopen names a host of the place that the rollout may reopen with no operator's word, if there is one.
// It does not do so while the command of that claim is running.
func (s *State) WillReopen(place, claim string, v *View) (host string) {
	s.view = v
	for _, h := range v.hostsOf(place) {
		rack := s.rackOf(h)
		if rack == nil || s.Over() || !s.runsCommands() || rack.Job == "" || rack.Stage == ferryv1.RackRunning && rack.Claim == claim {
			continue
		}
		held, own := s.holdOn(rack)
		staysClosed := held && !own || StaysClosedAfter(rack.Name, h.Holds, v.Maintenances)
		if !staysClosed {
			return h.Name
		}
	}
	return ""
}

// rackOf returns the entry whose turn is the host's, or nil.
func (s *State) rackOf(h *Host) *ferryv1.RolloutRack {
	if i := slices.IndexFunc(s.Racks, func(rack *ferryv1.RolloutRack) bool { return rack.Name == h.Rack || fleet.Lists(rack.Name, h.Name) }); i >= 0 {
		return s.Racks[i]
	}
	return nil
}

// StaysClosedAfter reports whether a host with these holds still needs an operator's word to open, once a
// rollout has reopened the rack. A maintenance whose return has been ordered ends by itself.
func StaysClosedAfter(rack string, holds []fleet.Hold, maintenances []*ferryv1.Maintenance) bool {
	return slices.ContainsFunc(holds, func(hold fleet.Hold) bool {
		lasts := func(m *ferryv1.Maintenance) bool {
			return m.Name == hold.Maintenance && m.Held && m.Stage != string(maintenance.Returning)
		}
		return hold.IsCordon() && !hold.IsClosure() || hold.Place != rack && slices.ContainsFunc(maintenances, lasts)
	})
}

func (s *State) followCommand(rack *ferryv1.RolloutRack) {
	switch {
	case !s.mayBeRenewed(rack.Claim):
		s.fail(rack, "the terminal that ran its command is gone, and the command may still be running")
		rack.ClaimLapsed = true
	default:
		s.failIfOverdue(rack)
	}
}

func (s *State) failIfOverdue(rack *ferryv1.RolloutRack) {
	if s.now.Sub(s.Due.AsTime()) > s.Order.ReturnWithin.AsDuration() {
		s.fail(rack, "its command is still running, long after the deadline")
	}
}

// Release takes in how a claim's command has ended. A late word counts until an operator has dealt with the rack.
func (s *State) Release(req *ferryv1.ReleaseRackRequest, v *View, now time.Time) {
	s.look(v, now)
	rack := s.Rack(req.Rack)
	if rack.GetClaim() == req.Claim && req.Result == ferryv1.CommandSucceeded {
		s.takeBackEnd(rack)
	}
	s.CloseClaim(req)
	wasGivenUp := rack.GetStage() == ferryv1.RackFailed
	switch {
	case !s.followsClaim(rack, req.Claim):
		return
	case req.Result == ferryv1.CommandSucceeded:
		s.enter(rack, ferryv1.RackReturning, "")
	case req.Result == ferryv1.CommandSkipped:
		rack.Claim = ""
		s.enter(rack, ferryv1.RackSafe, "")
	case rack.Stage == ferryv1.RackRunning:
		s.fail(rack, "its command failed: "+req.Reason)
	default:
		rack.Reason, rack.ClaimLapsed = clip("its command failed: "+req.Reason), false
	}
	if wasGivenUp && rack.Stage != ferryv1.RackFailed {
		s.acquit(rack)
	}
}
