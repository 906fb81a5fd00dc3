package rollout

import (
	"cmp"
	"errors"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// This file is for a store that has begun again, and so may have forgotten a claim, a pause or a cancellation.

// The reasons of such a rollout, and of its racks.
const (
	mayHaveForgotten   = "the store has begun again, and may have forgotten part of the rollout"
	mayHaveBeenClaimed = "the store may have forgotten that its command was started"
)

// followStore reports whether the record can be trusted. If it cannot, the rollout is paused.
func (s *State) followStore() bool {
	if s.Incarnation == s.view.Incarnation {
		return true
	}
	switch s.DoubtedUnder = cmp.Or(s.DoubtedUnder, s.view.Incarnation); {
	case s.view.Intact && s.Incarnation != "" && s.DoubtedUnder == s.view.Incarnation: // Intact speaks only of the last beginning
		if s.adoptIncarnation(); s.PausedByStore {
			s.endPause()
		}
	case s.isWindingDown():
		s.catchUpWithFleet()
	case s.Stage == ferryv1.Running:
		s.Stage, s.Reason, s.PausedByStore = ferryv1.RolloutPaused, mayHaveForgotten, true
	}
	return s.Incarnation == s.view.Incarnation
}

// adoptIncarnation also takes over the drains that were paused because of a restore.
func (s *State) adoptIncarnation() {
	s.Incarnation, s.DoubtedUnder = s.view.Incarnation, ""
	for _, rack := range s.RacksIn(ferryv1.RackDraining) {
		rack.JobPaused, s.notes[rack.Name].lastProgress = true, s.now
	}
}

// catchUpWithFleet finds the racks that have come further than the record says. Holds outlast a restore,
// and so does each host's boot.
func (s *State) catchUpWithFleet() {
	s.adoptIncarnation()
	for _, rack := range s.RacksIn(ferryv1.RackWaiting, ferryv1.RackDraining, ferryv1.RackSafe, ferryv1.RackFailed, ferryv1.RackLeftOut) {
		rack.MayReboot = rack.MayReboot || s.runsCommands() && s.holds(rack) && !s.isInService(rack) // a failed rack may have been retried
	}
	for _, rack := range s.RacksIn(ferryv1.RackWaiting, ferryv1.RackDraining, ferryv1.RackSafe) {
		held, own := s.holdOn(rack)
		inService := s.isInService(rack)
		rack.Doubted = s.runsCommands()
		switch {
		case inService && s.showsMaintenance(rack):
			s.enter(rack, ferryv1.RackReturning, "")
		case own && !inService && s.runsCommands():
			s.failForForgottenClaim(rack)
		case own && !s.view.isLive(rack.Job):
			s.beginDrain(rack)
		case !held && !s.view.isLive(rack.Job):
			s.enter(rack, ferryv1.RackWaiting, rack.Reason)
		}
	}
}

func (s *State) isInService(rack *ferryv1.RolloutRack) bool {
	held, _ := s.holdOn(rack)
	return !held || slices.ContainsFunc(s.view.hostsOf(rack.Name), func(h *Host) bool { return h.RunsVMs })
}

// failForForgottenClaim leaves it to an operator to find out whether the rack's command has run.
func (s *State) failForForgottenClaim(rack *ferryv1.RolloutRack) {
	s.enter(rack, ferryv1.RackFailed, mayHaveBeenClaimed)
	rack.Doubted, rack.ClaimForgotten, rack.MayReboot = false, true, true
}

// followHosts is for a rack that has yet to get its command. The record follows its hosts' boots, so that
// a crash will not pass for the command after a restore. A doubted rack is judged once its hosts answer.
func (s *State) followHosts(rack *ferryv1.RolloutRack) {
	if rack.Doubted && s.showsMaintenance(rack) {
		s.enter(rack, ferryv1.RackReturning, "")
		return
	}
	if s.hasForgottenCommand(rack) {
		if held, _ := s.holdOn(rack); held || s.view.isLive(rack.Job) {
			s.failForForgottenClaim(rack)
		} else {
			s.enter(rack, ferryv1.RackLeftOut, "its command was started, and the store has forgotten how that ended")
		}
		return
	}
	hosts := s.expected(rack)
	rack.Doubted = rack.Doubted && slices.ContainsFunc(hosts, func(h *ferryv1.RolloutHost) bool { return !s.view.host(h.Name).answers() })
	for _, noted := range hosts {
		if h := s.view.host(noted.Name); h.answers() && !rack.Doubted {
			noted.Boot, noted.Software = h.Boot, h.Software
		}
	}
}

// hasForgottenCommand reports whether a checkpoint shows a start of the rack's command that the record lacks. A
// part may have been split since, so any of its hosts that has had a command counts, and so does any that has changed.
func (s *State) hasForgottenCommand(rack *ferryv1.RolloutRack) bool {
	if !rack.Doubted {
		return false
	}
	ordered := s.Started.AsTime().UnixMicro()
	hasHadOne := func(before *ferryv1.RolloutHost) bool {
		h := s.view.host(before.Name)
		return differs(before.Boot, h.Boot) || differs(before.Software, h.Software) ||
			slices.ContainsFunc(s.view.Commands.Racks, func(part string) bool { return fleet.Lists(part, h.Name) && s.view.Commands.Has(ordered, part) })
	}
	return s.view.Commands.Has(ordered, rack.Name) || s.isStriped() && slices.ContainsFunc(s.expected(rack), hasHadOne)
}

// mayOnlyHaveCrashed reports whether nothing but a reboot shows that a rack has had its command.
func (s *State) mayOnlyHaveCrashed(rack *ferryv1.RolloutRack) bool {
	return rack.Doubted && !slices.ContainsFunc(s.expected(rack), func(h *ferryv1.RolloutHost) bool { return differs(h.Software, s.view.host(h.Name).Software) })
}

// keepClosedForCommand drains a rack again that has lost its hold while its command runs, or before the
// reboot that follows. That takes a loss of the store and of every controller's memory.
func (s *State) keepClosedForCommand(rack *ferryv1.RolloutRack) {
	notes := s.notes[rack.Name]
	if rack.Stage != ferryv1.RackRunning && !s.awaitsReboot(rack) {
		return
	}
	if held, _ := s.holdOn(rack); held || s.view.isLive(rack.Job) || s.now.Before(notes.notBefore) {
		return
	}
	rack.Job, rack.EarlierMoves, notes.notBefore = s.nextJobID(rack), rack.Moves, s.now.Add(retryDelay)
	order := &ferryv1.Order{Id: rack.Job, Drain: rack.Name, Partial: true, Rollout: s.Order.Id, Reason: holdReason(s.Order)}
	s.do(Action{Kind: Submit, Rack: rack.Name, Job: rack.Job, Order: order})
}

// ShowsEveryClaim reports whether a record is sure to say so if a command runs in the rack.
func ShowsEveryClaim(record *ferryv1.Rollout, rack, incarnation string) bool {
	return record.Incarnation == incarnation && !record.Rack(rack).GetClaimForgotten()
}

// DoubtSafety is for showing a record from before the store began again. Its racks may have been reopened
// and filled since. The stored record stays as it is, since the store may turn out to have lost nothing.
func DoubtSafety(shown *ferryv1.Rollout) {
	for _, rack := range shown.RacksIn(ferryv1.RackSafe) {
		rack.Stage, rack.Reason = ferryv1.RackDraining, "it was empty before the store began again; see ferry host check "+rack.Name
	}
}

// EndIfEarlierThan ends a rollout that a restore has brought back, if a caller has the record of a later
// one. Only one rollout runs at a time, so this one had ended. Its holds stay for an operator.
func (s *State) EndIfEarlierThan(later *ferryv1.Rollout, incarnation string, now time.Time) {
	if !s.Over() && s.Incarnation != incarnation && s.Started.AsTime().Before(later.Started.AsTime()) {
		DoubtSafety(s.Rollout)
		s.Stage, s.Ended, s.Estimate = ferryv1.Cancelled, timestamppb.New(now), nil
		s.Reason = "it had ended before rollout " + later.Order.Id + " began, and the store has forgotten how"
		for _, rack := range s.Racks[:min(len(s.Racks), maxLeftovers)] { // a census now would show what the later rollout has done
			s.Leftovers = append(s.Leftovers, &ferryv1.Leftover{Kind: "rack", Name: rack.Name, Reason: "the store has forgotten how this rollout left it"})
		}
	}
}

// PutBack returns the record to store, given a caller's copy of a rollout that the store has lost. The copy
// may itself be out of date, so it belongs to no incarnation.
func PutBack(saved *ferryv1.Rollout) (*ferryv1.Rollout, error) {
	if err := CheckOrder(saved.Order); err != nil {
		return nil, err
	}
	live := []string{ferryv1.Running, ferryv1.RolloutPaused, ferryv1.RolloutStopped, ferryv1.RolloutCancelling}
	isOdd := func(rack *ferryv1.RolloutRack) bool {
		return rack.Name == "" || saved.Rack(rack.Name) != rack || !rack.Since.IsValid() || !slices.Contains(ferryv1.RackStages, rack.Stage)
	}
	if !slices.Contains(live, saved.Stage) || saved.Over() || !saved.Started.IsValid() || !saved.Due.IsValid() || saved.Order.AtOnce < 1 || slices.ContainsFunc(saved.Racks, isOdd) {
		return nil, errors.New("that is not the record of a rollout under way")
	}
	Upgrade(saved)
	saved.Incarnation = ""
	return saved, nil
}
