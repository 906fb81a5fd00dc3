package job

import (
	"strings"
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

func TestAVMWhoseMovesDoNotConvergeIsRestartedOnlyIfItMayBe(t *testing.T) {
	for _, wish := range []string{ferryv1.IfStuckRestart, ""} {
		s := newStory(&ferryv1.Order{Drain: "r0", IfStuck: wish})
		s.vm.Hypervisor, s.task.VM.Hypervisor = fleet.Standin, fleet.Standin
		moves, did := 0, ""
		for ; did != "restart" && !s.task.Over(); did = s.turn(100 * time.Millisecond) {
			if strings.Contains(did, "start to") {
				moves++
				s.ends(trace.Report{Outcome: trace.Aborted, Sent: 1})
			} else if did == "profile" {
				s.task.Profiled = true
				s.PlaceAgain()
			}
		}
		if restarted := did == "restart"; restarted != (wish != "") || restarted && moves != maxSetbacks {
			t.Errorf("with --if-stuck %q, %d failed moves led to %q", wish, moves, did)
		}
	}
}

// Bug 539.
func TestNoVMIsRestartedWhileAnotherOfItsSpreadGroupIsBooting(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0", IfStuck: ferryv1.IfStuckRestart})
	s.vm.Hypervisor, s.vm.Group, s.vm.Policy.Spread, s.vm.MissedWrite = fleet.Standin, "db", true, true
	s.task.VM, s.booting = s.vm.Spec, map[string]string{"b": "db", "c": "web"}
	restarts := func() (did bool) {
		for range 100 {
			did = did || strings.Contains(s.turn(100*time.Millisecond), "restart")
		}
		return did
	}
	if restarts() {
		t.Fatal("a is shut down while b is booting")
	}
	if delete(s.booting, "b"); !restarts() {
		t.Error("a is not restarted once b is up")
	}
}

// Bug 1425.
func TestAGuestThatIgnoresItsPowerButtonLeavesItsBootSomeSlack(t *testing.T) {
	task := New(&ferryv1.Order{}, "ann", time.Time{}).Add(fleet.Spec{Name: "db", Hypervisor: fleet.Libvirt}, "r0h0")
	for left, want := range map[time.Duration]time.Duration{
		25 * time.Second: minGrace, 35 * time.Second: 25 * time.Second, time.Minute: 45 * time.Second, time.Hour: ferryv1.DefaultGrace,
	} {
		if grace, needs := task.graceWithin(left, nil); grace != want || needs != minGrace+bootTime {
			t.Errorf("with %v left, the guest has %v, want %v, and the restart needs %v", left, grace, want, needs)
		}
	}
}
