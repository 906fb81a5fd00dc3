package job

import (
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/health"
)

// turnUnplaced reconciles and answers probes, but only returns the placement that is asked for.
func (s *story) turnUnplaced() (asked *Placement) {
	for range 3 {
		s.now = s.now.Add(placementInterval)
		s.Reconcile(s.view(), s.now)
		for _, action := range s.TakeActions() {
			switch a := action.(type) {
			case ProbePath:
				s.RecordProbe(a.Probe, 0, s.now)
			case *Placement:
				asked = a
			}
		}
	}
	return asked
}

func TestAPlacementThatTakesLongHoldsUpNoGoodMove(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0"})
	s.task.To = "r2h0"
	if s.PlaceAgain(); s.turnUnplaced() == nil || s.task.Attempt == nil {
		t.Errorf("the move is %s", s.task.State)
	}
}

func TestNoMoveStartsForAHostThatHasClosedSinceItsPlacementBegan(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0"})
	p := s.turnUnplaced()
	s.hosts["r1h0"].Cordoned = true
	p.Plan()
	s.ApplyPlacement(p, s.now)
	planned := s.task.To
	if did := s.turn(0); planned != "r1h0" || did != "start to r2h0" {
		t.Errorf("the plan was %s, and the turn did %q", planned, did)
	}
}

func TestAPlacementIsDroppedIfAMoveHasTakenTheRoomThatItFrees(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0"})
	s.task.To = "r1h0"
	s.health.BackOffPath(health.Path{From: "r0h0", To: "r1h0"}, "it has failed", s.now) // for two of the three turns
	p := s.turnUnplaced()
	p.Plan()
	if s.ApplyPlacement(p, s.now); p.moves[0].To != "r2h0" || s.task.Attempt == nil || s.task.To != "r1h0" || !s.placer.isUrgent {
		t.Errorf("the plan was %s, and the move goes to %s", p.moves[0].To, s.task.To)
	}
}

// A plan takes the host from a copy that must give way to another job, and names no blocker for it.
// The simulation found a leader that then asked for the same plan over and over.
func TestACopyThatMustGiveWayIsNotPlacedWithoutEnd(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0", Prepare: true})
	placements := 0
	for range 10 {
		s.Reconcile(s.view(), s.now)
		for _, action := range s.TakeActions() {
			if p, ok := action.(*Placement); ok {
				p.Plan()
				p.moves[0].To = ""
				s.ApplyPlacement(p, s.now)
				placements++
			}
		}
	}
	if placements != 1 || !s.task.Blocked() {
		t.Errorf("after %d placements, is the copy blocked? %t", placements, s.task.Blocked())
	}
}
