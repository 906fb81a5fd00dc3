package rollout

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// Extend gives the rollout a later deadline, counted from its start. It changes nothing if the rollout has that
// already, or has ended. The order stays as it was given.
func (s *State) Extend(deadline time.Duration, now time.Time) error {
	switch has := s.Length(); {
	case s.Over() || deadline == has:
	case s.Stage == ferryv1.RolloutCancelling:
		return fmt.Errorf("rollout %s has been cancelled", s.Order.Id)
	case !now.Before(s.Due.AsTime()):
		return fmt.Errorf("the deadline of rollout %s has passed, and it is giving its racks back; order another for those that are left", s.Order.Id)
	case deadline < has:
		return fmt.Errorf("the deadline of rollout %s is already %v, and cannot be shortened; try: ferry cancel %[1]s", s.Order.Id, has.Round(time.Second))
	case deadline > longestDeadline:
		return fmt.Errorf("a rollout's deadline can be at most %v", longestDeadline)
	default:
		s.Due = timestamppb.New(s.Due.AsTime().Add(deadline - has))
	}
	return nil
}

// extendDrains passes a later deadline on to the drains that are running. None may outlast its window's cutoff.
func (s *State) extendDrains() {
	if s.Length() <= s.Order.Deadline.AsDuration() || s.isWindingDown() {
		return
	}
	for _, rack := range s.RacksIn(ferryv1.RackDraining) {
		if rack.JobAccepted && s.view.isLive(rack.Job) && s.notes[rack.Name].extended != (extension{rack.Job, s.Length()}) {
			s.do(Action{Kind: ExtendJob, Rack: rack.Name, Job: rack.Job, Due: s.now.Add(s.drainDeadline()), length: s.Length()})
		}
	}
}

// An extension is a drain, and the rollout's deadline when that was last passed on to it.
type extension struct {
	job    string
	length time.Duration
}

// NoteExtended follows an ExtendJob that has succeeded.
func (s *State) NoteExtended(a Action) {
	if notes := s.notes[a.Rack]; notes != nil {
		notes.extended = extension{a.Job, a.length}
	}
}
