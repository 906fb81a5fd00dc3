package job

import (
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/health"
	"github.com/tallowmere/ferry/internal/fleet"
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

// The simulation found a leader that placed such a pair of jobs over and over, without a rest.
func TestACopyThatMustGiveWayIsNotPlacedWithoutEnd(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0", Prepare: true})
	s.hosts["r2h0"].Used, s.hosts["r0h0"].Used = fleet.GiB, fleet.GiB
	other := s.vm
	other.Name, other.Host = "b", "r2h0"
	move := New(&ferryv1.Order{Id: "later", Move: []string{"b"}}, "bob", s.now)
	move.Add(other.Spec, other.Host).Incompatible = map[string]string{"r0h0": "it has another CPU"}
	s.begin(move)
	placements := 0
	for range 10 {
		v := s.view()
		v.VMs["b"] = other
		s.Reconcile(v, s.now)
		for _, action := range s.TakeActions() {
			if p, ok := action.(*Placement); ok {
				p.Plan()
				s.ApplyPlacement(p, s.now)
				placements++
			}
		}
	}
	if placements > 2 || move.Tasks[0].To != "r1h0" {
		t.Errorf("after %d placements, the move goes to %q", placements, move.Tasks[0].To)
	}
}
