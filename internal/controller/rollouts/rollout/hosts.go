package rollout

import (
	"fmt"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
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

func (s *State) awaitHosts(rack *ferryv1.RolloutRack) {
	hosts, rebooted := s.expected(rack), 0
	for _, before := range hosts {
		if differs(before.Boot, s.view.host(before.Name).Boot) {
			rebooted++
		}
	}
	s.Reboots = s.Reboots || 2*rebooted > len(hosts)

	away := slices.DeleteFunc(hosts, func(h *ferryv1.RolloutHost) bool { return s.whyNotBack(rack, h) == "" })
	switch waited := s.timeIn(rack); {
	case len(away) == 0:
		s.finish(rack)
	case s.Stage == ferryv1.RolloutCancelling && waited > deadAfter:
		s.fail(rack, "the rollout was cancelled before its hosts were back")
	case waited > s.Order.ReturnWithin.AsDuration()+s.settleTime():
		for _, h := range away {
			h.LeftOut = fmt.Sprintf("was not back within %v: it %s", s.Order.ReturnWithin.AsDuration(), s.whyNotBack(rack, h))
		}
		s.countFailures(rack, len(away), away[0].Name+" "+away[0].LeftOut)
	default:
		ask := Action{Kind: Ask, Rack: rack.Name}
		for _, h := range away {
			if !s.view.host(h.Name).Silent { // which is polled often anyway
				ask.Hosts = append(ask.Hosts, h.Name)
			}
		}
		s.do(ask)
	}
}

// whyNotBack says, in words that follow its name, why a host should get no VMs yet. It is empty if it may.
//
// A command may return before the reboot that it has ordered. So a host that has not rebooted is back only
// if no reboot is expected, and it has stayed up for a while.
func (s *State) whyNotBack(rack *ferryv1.RolloutRack, before *ferryv1.RolloutHost) string {
	switch h := s.view.host(before.Name); {
	case !h.answers() || !h.Asked.After(rack.Since.AsTime()):
		return "does not answer"
	case h.Trouble != "":
		return h.Trouble
	case differs(before.Boot, h.Boot):
		return ""
	case s.Reboots && before.Boot != 0 && h.Boot != 0:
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
		if h := s.view.host(noted.Name); noted.LeftOut != "" && h != nil && !slices.ContainsFunc(h.Holds, fleet.Hold.IsCordon) {
			cordon.Hosts = append(cordon.Hosts, h.Name)
		}
	}
	switch {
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
	default:
		s.enter(rack, ferryv1.RackDone, "")
	}
	s.crowded = false
	s.forecast()
}

// isBeingReopened reports whether the rack's maintenance has ended, and some host's record has yet to follow.
func (s *State) isBeingReopened(rack *ferryv1.RolloutRack) bool {
	held, _ := s.holdOn(rack)
	return !held && slices.ContainsFunc(s.view.hostsOf(rack.Name), func(h *Host) bool {
		return !h.Silent && slices.ContainsFunc(h.Holds, func(hold fleet.Hold) bool { return !hold.IsCordon() && hold.Place == rack.Name })
	})
}
