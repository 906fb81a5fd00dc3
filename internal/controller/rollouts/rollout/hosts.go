package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file decides when a rack's hosts are back.

// noteHosts records a rack's hosts as they are before their maintenance. It leaves out those that are dead.
func (s *State) noteHosts(rack *ferryv1.RolloutRack) {
	rack.Hosts = nil
	for _, h := range s.view.hostsOf(rack.Name) {
		noted := &ferryv1.RolloutHost{Name: h.Name, Boot: h.Boot, Software: h.Software}
		if !h.answers() {
			noted.LeftOut = "did not answer when its rack's turn came"
		}
		rack.Hosts = append(rack.Hosts, noted)
	}
}

// differs reports whether two hashes are known, and differ.
func differs(before, now uint32) bool { return before != 0 && now != 0 && before != now }

// hasRebooted goes by the host's clock only if the maintenance has brought the first agent that reports its boot.
func (s *State) hasRebooted(rack *ferryv1.RolloutRack, before *ferryv1.RolloutHost) bool {
	h := s.view.host(before.Name)
	return differs(before.Boot, h.Boot) || before.Boot == 0 && h.Booted.After(cmp.Or(rack.Began, s.Started).AsTime())
}

// hasCrashed reports whether a host's latest boot need not be the one that its command has asked for, which
// may then be still to come. An operator who reopens the rack answers for that.
func (s *State) hasCrashed(rack *ferryv1.RolloutRack, before *ferryv1.RolloutHost) bool {
	if !s.view.host(before.Name).UncleanBoot || !s.hasRebooted(rack, before) {
		return false
	}
	held, _ := s.holdOn(rack)
	return held && rack.Claim != "" && s.Order.ExpectsReboots() && !s.Order.HardReset
}

// expected returns those of a rack's hosts that are not left out, and are still in the fleet.
func (s *State) expected(rack *ferryv1.RolloutRack) []*ferryv1.RolloutHost {
	return slices.DeleteFunc(slices.Clone(rack.Hosts), func(h *ferryv1.RolloutHost) bool { return h.LeftOut != "" || s.view.host(h.Name) == nil })
}

// showsMaintenance reports whether most of a rack's hosts have rebooted, or run other software than they did.
func (s *State) showsMaintenance(rack *ferryv1.RolloutRack) bool {
	hosts, changed := s.expected(rack), 0
	for _, before := range hosts {
		if h := s.view.host(before.Name); differs(before.Boot, h.Boot) || differs(before.Software, h.Software) {
			changed++
		}
	}
	return 2*changed > len(hosts)
}

// awaitsReboot reports whether a rack has had its command, and some host has yet to show the reboot that follows.
func (s *State) awaitsReboot(rack *ferryv1.RolloutRack) bool {
	return rack.GetStage() == ferryv1.RackReturning && rack.Claim != "" && s.Reboots &&
		slices.ContainsFunc(s.expected(rack), func(h *ferryv1.RolloutHost) bool { return !s.hasRebooted(rack, h) })
}

func (s *State) awaitHosts(rack *ferryv1.RolloutRack) {
	hosts, rebooted := s.expected(rack), 0
	for _, before := range hosts {
		if s.hasRebooted(rack, before) {
			rebooted++
		}
	}
	mayHaveCrashed := rebooted == 1 && s.Order.NoReboot
	s.Reboots = s.Reboots || 2*rebooted > len(hosts) && !mayHaveCrashed

	away := slices.DeleteFunc(hosts, func(h *ferryv1.RolloutHost) bool { return s.whyNotBack(rack, h) == "" })
	allowed := s.Order.ReturnWithin.AsDuration() + s.settleTime()
	rack.Reason = ""
	if i := slices.IndexFunc(away, func(h *ferryv1.RolloutHost) bool { return s.hasCrashed(rack, h) }); i >= 0 {
		allowed += deadAfter // its paths are tried only once the wait is over
		rack.Reason = clip(fmt.Sprintf("%s has booted with no shutdown, so its reboot may be yet to come; if not, ferry undrain %s (a command that cuts the power needs --hard-reset)", away[i].Name, rack.Name))
	}
	switch waited := s.timeIn(rack); {
	case s.earlierCommandRuns(rack):
		rack.Reason = "an earlier command for it is still running"
		s.failIfOverdue(rack)
		rack.MayReboot = rack.MayReboot || s.Reboots
	case len(away) == 0:
		s.finish(rack)
	case s.Stage == ferryv1.RolloutCancelling && waited > deadAfter:
		s.fail(rack, "the rollout was cancelled before its hosts were back")
		rack.MayReboot = rack.MayReboot || rack.Claim != "" && s.Reboots
	case waited > allowed:
		for _, h := range away {
			h.MayReboot = rack.Claim != "" && s.Reboots && s.view.host(h.Name).answers() && !s.hasRebooted(rack, h)
			h.LeftOut = clip(fmt.Sprintf("was not back within %v: it %s", s.Order.ReturnWithin.AsDuration(), s.whyNotBack(rack, h)))
		}
		s.countFailures(rack, len(away), away[0].Name+" "+away[0].LeftOut)
	default:
		s.examine(rack, away)
	}
}

// examine asks the hosts that are not up yet for their reports, and tries the paths of the others.
func (s *State) examine(rack *ferryv1.RolloutRack, hosts []*ferryv1.RolloutHost) {
	ask, try := Action{Kind: Ask, Rack: rack.Name}, Action{Kind: TryPaths, Rack: rack.Name}
	for _, h := range hosts {
		if s.whyNotUp(rack, h) == "" {
			try.Hosts = append(try.Hosts, h.Name)
		} else if !s.view.host(h.Name).Silent { // which is polled often anyway
			ask.Hosts = append(ask.Hosts, h.Name)
		}
	}
	for _, a := range []Action{ask, try} {
		if len(a.Hosts) > 0 {
			s.do(a)
		}
	}
}

// NotePaths takes in what TryPaths has found to fail, by host.
func (s *State) NotePaths(a Action, troubles map[string]string) {
	notes := s.notes[a.Rack]
	if notes.paths == nil {
		notes.paths = map[string]string{}
	}
	for _, host := range a.Hosts {
		notes.paths[host] = troubles[host]
	}
}

// whyNotBack says, in words that follow its name, why a host should get no VMs yet. It is empty if it may.
func (s *State) whyNotBack(rack *ferryv1.RolloutRack, before *ferryv1.RolloutHost) string {
	trouble, tried := s.notes[rack.Name].paths[before.Name]
	if !tried {
		trouble = "has not had its paths tried"
	}
	return cmp.Or(s.whyNotUp(rack, before), trouble)
}

// whyNotUp is the part of whyNotBack that the host's own report shows.
//
// A command may return before the reboot that it has ordered. So a host that has not rebooted is back only
// if no reboot is expected, and it has stayed up for a while.
func (s *State) whyNotUp(rack *ferryv1.RolloutRack, before *ferryv1.RolloutHost) string {
	switch h := s.view.host(before.Name); {
	case !h.answers() || !h.Asked.After(rack.Since.AsTime()):
		return "does not answer"
	case h.Trouble != "":
		return h.Trouble
	case s.hasCrashed(rack, before) && h.Asked.Sub(rack.Since.AsTime()) < s.Order.ReturnWithin.AsDuration():
		return "has crashed, and may be about to reboot"
	case s.hasRebooted(rack, before):
		return ""
	case s.Reboots && h.Boot == 0:
		return "cannot say whether it has rebooted"
	case s.Reboots && s.runsCommands() && len(s.RacksIn(ferryv1.RackDone)) == 0:
		return "has not rebooted (a command that reboots nothing needs --no-reboot)"
	case s.Reboots:
		return "has not rebooted"
	case h.Asked.Sub(rack.Since.AsTime()) < s.settleTime():
		return "may be about to reboot"
	}
	return ""
}

// settleTime is zero if an operator has said that the maintenance is over.
func (s *State) settleTime() time.Duration {
	switch {
	case !s.runsCommands():
		return 0
	case len(s.RacksIn(ferryv1.RackDone)) == 0:
		return canarySettleTime
	}
	return usualSettleTime
}

// finish cordons the hosts that are left out, reopens the others, and then takes the rack for done.
func (s *State) finish(rack *ferryv1.RolloutRack) {
	cordon := Action{Kind: Cordon, Rack: rack.Name}
	for _, noted := range rack.Hosts {
		if h := s.view.host(noted.Name); noted.LeftOut != "" && h != nil && !s.isCordonedByName(h) {
			cordon.Hosts = append(cordon.Hosts, h.Name)
		}
	}
	switch held, _ := s.holdOn(rack); {
	case len(cordon.Hosts) > 0:
		s.do(cordon)
		return
	case s.mustReopen(rack):
		s.reopen(rack)
		return
	case s.isBeingReopened(rack):
		return
	case len(s.expected(rack)) == 0:
		s.enter(rack, ferryv1.RackLeftOut, "none of its hosts came back")
	case (held || s.everyHostIsTakenOver(rack)) && s.runsCommands() && !s.hasMaintenanceIn(rack, maintenance.Returning):
		s.noteTakeover(rack)
	default:
		s.enter(rack, ferryv1.RackDone, "")
	}
	forgetCommands(rack)
	s.crowded = false
	s.forecast()
}

// isCordonedByName reports whether a host has the rollout's cordon, or another that `ferry uncordon RACK` leaves.
func (s *State) isCordonedByName(h *Host) bool {
	return slices.ContainsFunc(h.Holds, func(hold fleet.Hold) bool {
		return hold.IsCordon() && !hold.IsClosure() && hold.Place == h.Name && (hold.Owner == s.User || hold.Owner != "")
	})
}

// everyHostIsTakenOver reports whether each host of the rack has been drained by itself, as a command may do.
func (s *State) everyHostIsTakenOver(rack *ferryv1.RolloutRack) bool {
	return !slices.ContainsFunc(s.expected(rack), func(h *ferryv1.RolloutHost) bool {
		return !slices.ContainsFunc(s.view.Maintenances, func(m *ferryv1.Maintenance) bool { return m.Place == h.Name && m.Held })
	})
}

const wasTakenOver = "it has had its command, but another drain has taken it over"

// noteTakeover is for a rack that is back, and that the rollout may not reopen. One such rack is an operator's
// business. If it is the canary or the second, the command may be the cause, so the rack counts against the budget.
func (s *State) noteTakeover(rack *ferryv1.RolloutRack) {
	stage := ferryv1.RackLeftOut
	if len(s.RacksIn(ferryv1.RackDone)) == 0 || slices.ContainsFunc(s.Racks, (*ferryv1.RolloutRack).GetTakenOver) {
		stage = ferryv1.RackFailed
	}
	s.enter(rack, stage, wasTakenOver)
	rack.TakenOver = true
}

// isBeingReopened reports whether the rack's maintenance has ended, and some host's record has yet to follow.
func (s *State) isBeingReopened(rack *ferryv1.RolloutRack) bool {
	held, _ := s.holdOn(rack)
	return !held && slices.ContainsFunc(s.view.hostsOf(rack.Name), func(h *Host) bool {
		return !h.Silent && slices.ContainsFunc(h.Holds, func(hold fleet.Hold) bool { return !hold.IsCordon() && hold.Place == rack.Name })
	})
}
