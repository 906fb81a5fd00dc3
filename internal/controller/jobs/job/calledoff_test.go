package job

import (
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// Bug 1041. The source has died during the shutdown, and the VM's evacuation needs that room.
func TestARestartThatHasEndedKeepsNoRoom(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0", IfStuck: ferryv1.IfStuckRestart})
	s.task.planRestart("a device is passed through")
	s.task.To, s.vm.State, s.hosts["r0h0"].Silent = "r1h0", ferryv1.Unknown, true
	s.NoteRestart(Restart{Task: s.task, VM: s.vm.VM, To: "r1h0"}, "it was called off", true, s.now)
	for range 5 {
		for name, h := range s.Room(s.view(), s.now) {
			if name != "r0h0" && h.Used > 0 {
				t.Fatalf("the drain keeps %v of %s", h.Used, name)
			}
		}
		s.turn(time.Second)
	}
}
