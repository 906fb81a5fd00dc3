package job

import (
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// Bug 1021. A drain begins after a return within its place has committed, and before the store shows that.
func TestAHostThatAVMHasAlreadyLeftIsNotItsHome(t *testing.T) {
	s, _ := newReturnStory()
	s.turn(0)
	s.commit(s.task) // as when the destination runs the VM, and cannot reach the store
	s.turn(time.Second)

	s.hosts["r1h0"].Rack = "r0"
	s.begin(New(&ferryv1.Order{Id: "drain", Drain: "r0"}, "bob", s.now), "r0h0", "r1h0")
	s.turn(time.Second)
	s.ends(trace.Report{Outcome: trace.Moved})
	s.turn(time.Second)
	if home := s.book.HomeOf("a"); home != "r1h0" {
		t.Errorf("the drain found the VM running on r1h0, and would return it to %q", home)
	}
}

// Bug 1026. The leader may die before the store has the undrain, and the rack then stays held.
func TestNoVMBootsOnAHostUntilTheStoreHasItsUndrain(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0"})
	s.turn(0)
	s.ends(trace.Report{Outcome: trace.Moved})
	s.turn(time.Second)
	if lifted, err := s.Undrain("r0", s.view()); len(lifted) != 1 {
		t.Fatalf("the undrain lifted %v: %v", lifted, err)
	}
	if s.Room(s.view(), s.now)["r0h0"].Open() {
		t.Error("r0h0 takes new VMs, although its record still has the hold")
	}
	s.hosts["r0h0"].SetHolds(nil)
	if !s.Room(s.view(), s.now)["r0h0"].Open() {
		t.Error("r0h0 takes no VMs after its undrain")
	}
}
