package rollout

import (
	"errors"
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// This file is for a store that has begun again, and so may have forgotten a claim, a pause or a cancellation.

// The reasons of such a rollout, and of its racks.
const (
	mayHaveForgotten   = "the store has begun again, and may have forgotten part of the rollout"
	mayHaveBeenClaimed = "the store may have forgotten that its command was started"
)

// followStore reports whether the record can be trusted. If it cannot, the rollout is paused.
func (s *State) followStore() bool {
	switch {
	case s.Incarnation == s.view.Incarnation:
	case s.view.Intact && s.Incarnation != "":
		if s.adoptIncarnation(); s.Reason == mayHaveForgotten {
			s.Stage, s.Reason = ferryv1.Running, ""
		}
	case s.isWindingDown():
		s.catchUpWithFleet()
	case s.Stage == ferryv1.Running:
		s.Stage, s.Reason = ferryv1.RolloutPaused, mayHaveForgotten
	}
	return s.Incarnation == s.view.Incarnation
}

// adoptIncarnation also takes over the drains that were paused because of a restore.
func (s *State) adoptIncarnation() {
	s.Incarnation = s.view.Incarnation
	for _, rack := range s.RacksIn(ferryv1.RackDraining) {
		rack.JobPaused, s.notes[rack.Name].lastProgress = true, s.now
	}
}

// catchUpWithFleet finds the racks that have come further than the record says. Holds outlast a restore,
// and so does each host's boot.
func (s *State) catchUpWithFleet() {
	s.adoptIncarnation()
	for _, rack := range s.RacksIn(ferryv1.RackWaiting, ferryv1.RackDraining, ferryv1.RackSafe) {
		held, own := s.holdOn(rack)
		used, _ := s.view.memoryOf(rack)
		inService := !held || used > 0
		switch {
		case inService && s.showsMaintenance(rack):
			s.enter(rack, ferryv1.RackReturning, "")
		case own && !inService && s.runsCommands():
			s.enter(rack, ferryv1.RackFailed, mayHaveBeenClaimed)
		case own && !s.view.isLive(rack.Job):
			s.beginDrain(rack)
		case !held && !s.view.isLive(rack.Job):
			s.enter(rack, ferryv1.RackWaiting, rack.Reason)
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
	saved.Incarnation = ""
	return saved, nil
}
