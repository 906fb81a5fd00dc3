package rollout

import (
	"fmt"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// This file decides whether an operator may reopen a rack that has had its command. That takes proof that
// the command can do no more: its terminal's report, a reboot of every host, or the operator's own word.
// No lapse of time is such proof, and nor is the rack's stage, or the rollout's end.

// Renew notes that the holders of these claims were running their commands at that time.
func (s *State) Renew(claims []string, at time.Time) {
	for _, claim := range claims {
		if at.After(s.heard[claim]) {
			s.heard[claim] = at
		}
	}
}

// isRenewed reports whether a terminal has named the claim within a lease.
func (s *State) isRenewed(claim string) bool {
	at, isHeard := s.heard[claim]
	return isHeard && s.now.Sub(at) <= ferryv1.ClaimLease
}

// mayBeRenewed also gives the terminal a lease in which to find a new leader.
func (s *State) mayBeRenewed(claim string) bool {
	return s.isRenewed(claim) || s.now.Sub(s.resumed) <= ferryv1.ClaimLease
}

// earlierCommandRuns reports whether the terminal of a command that was given up for lost has come back.
func (s *State) earlierCommandRuns(rack *ferryv1.RolloutRack) bool {
	return slices.ContainsFunc(rack.OpenClaims, func(claim string) bool { return claim != rack.Claim && s.isRenewed(claim) })
}

// CheckMayReopen says why a place must stay closed, if this rollout's command is the reason. With
// commandEnded, the operator answers for a command that no terminal says it is running.
func (s *State) CheckMayReopen(place string, commandEnded bool, v *View, now time.Time) error {
	s.look(v, now)
	switch rack := s.Rack(place); {
	case rack == nil:
	case rack.Stage == ferryv1.RackRunning, s.holds(rack) && slices.ContainsFunc(rack.OpenClaims, s.isRenewed):
		return fmt.Errorf("%s stays closed while rollout %s runs its command there\n  try: wait for the command, or end it in the terminal that runs it", place, s.Order.Id)
	case commandEnded:
	case s.awaitsReboot(rack), s.holds(rack) && s.commandMayAct(rack):
		return StaysClosed(place, "has had the command of rollout "+s.Order.Id+", and stays closed until its hosts have rebooted")
	}
	return nil
}

// CheckMayUncordon says why a place must stay cordoned, if the rollout has left out a host there whose reboot may be yet to come.
func (s *State) CheckMayUncordon(place string, v *View) error {
	s.view = v
	if hosts := s.hostsYetToReboot(place); len(hosts) > 0 {
		return StaysClosed(hosts[0].Name, "has had the command of rollout "+s.Order.Id+", and stays closed until it has rebooted")
	}
	return nil
}

func (s *State) hostsYetToReboot(place string) (hosts []*ferryv1.RolloutHost) {
	for _, rack := range s.Racks {
		for _, noted := range rack.Hosts {
			if !noted.MayReboot {
				continue
			}
			if h := s.view.host(noted.Name); h != nil && h.Named(place) && h.Cordoned && !s.hasRebooted(rack, noted) {
				hosts = append(hosts, noted)
			}
		}
	}
	return hosts
}

// StaysClosed is the refusal that an operator's word can overrule. The reason follows the place's name.
func StaysClosed(place, reason string) error {
	return fmt.Errorf("%s %s\n  try: make sure that the command has ended and that no reboot is to come, and then run ferry undrain %[1]s --command-ended", place, reason)
}

// holds reports whether a maintenance that the rollout has ordered still holds the rack, whoever has joined it since.
func (s *State) holds(rack *ferryv1.RolloutRack) bool {
	return slices.ContainsFunc(s.view.Maintenances, func(m *ferryv1.Maintenance) bool {
		return m.Place == rack.Name && m.Held && m.Rollout == s.Order.Id
	})
}

// commandMayAct reports whether nothing proves that the rack's commands can do no more.
func (s *State) commandMayAct(rack *ferryv1.RolloutRack) bool {
	isInDoubt := len(rack.OpenClaims) > 0 || rack.MayReboot
	return slices.ContainsFunc(rack.OpenClaims, s.mayBeRenewed) || isInDoubt && !s.HasRebooted(rack.Name, s.view)
}

// HasRebooted reports whether each host of a rack has rebooted since the record noted it. A crash does not
// count, since the reboot that a command asks for may follow it.
func (s *State) HasRebooted(name string, v *View) bool {
	s.view = v
	rack := s.Rack(name)
	return rack != nil && !slices.ContainsFunc(s.expected(rack), func(h *ferryv1.RolloutHost) bool {
		return !s.hasRebooted(rack, h) || v.host(h.Name).UncleanBoot && !s.Order.HardReset
	})
}

// NoteCommandEnded takes an operator's word that CheckMayReopen has accepted. The rollout then leaves the rack to that operator.
func (s *State) NoteCommandEnded(place, user string, v *View, now time.Time) {
	s.look(v, now)
	for _, h := range s.hostsYetToReboot(place) {
		h.MayReboot = false
	}
	rack := s.Rack(place)
	if rack == nil || !s.awaitsReboot(rack) && !(s.holds(rack) && s.commandMayAct(rack)) {
		return
	}
	rack.Reason, rack.ClaimForgotten = clip(user+" has said that its command has ended, and that no reboot is to come"), false
	if rack.Stage == ferryv1.RackReturning {
		s.leaveClosed(rack)
	}
	forgetCommands(rack)
}

// forgetCommands is for a rack whose commands can do no more.
func forgetCommands(rack *ferryv1.RolloutRack) { rack.OpenClaims, rack.MayReboot = nil, false }

// CloseClaim is the part of Release that holds however late a report is, even once another rollout has begun.
func (s *State) CloseClaim(req *ferryv1.ReleaseRackRequest) {
	rack := s.Rack(req.Rack)
	i := slices.Index(rack.GetOpenClaims(), req.Claim)
	if i < 0 {
		return
	}
	rack.OpenClaims, rack.MayReboot = slices.Delete(rack.OpenClaims, i, i+1), rack.MayReboot || req.CutShort
	if !s.followsClaim(rack, req.Claim) {
		rack.MayReboot = rack.MayReboot || req.Result == ferryv1.CommandSucceeded && s.Reboots
		if rack.Claim == req.Claim {
			rack.Reason, rack.ClaimLapsed = "its command had been given up for lost, and its terminal has since reported: "+req.Result, false
		}
	}
}

// followsClaim reports whether the claim's end still decides the rack's stage.
func (s *State) followsClaim(rack *ferryv1.RolloutRack, claim string) bool {
	return !s.Over() && rack.GetClaim() == claim && (rack.Stage == ferryv1.RackRunning || rack.Stage == ferryv1.RackFailed)
}
