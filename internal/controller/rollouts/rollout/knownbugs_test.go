package rollout

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/system/knownbug"
)

func TestARestoreRepeatsNoCommandThatHasLeftNoTrace(t *testing.T) {
	bug := knownbug.Expect(t, 850, `^the command ran twice for r0`)
	defer bug.End()
	w := newWorld(t, 3, 2)
	w.command = func(string) string { return ferryv1.CommandSucceeded }
	backup := proto.CloneOf(w.start(&order{NoReboot: true}).Rollout)
	w.reachRack("r0", ferryv1.RackDone)
	w.v.Incarnation = "second"
	w.lead(backup)
	w.pass(time.Hour)
	w.expect("after the restore", []any{w.Stage, w.ran}, "[paused [r0]]")
	w.steer(ferryv1.SteerResume)
	w.until("the rollout ends or stops", func() bool { return w.Over() || w.Stage == ferryv1.RolloutStopped })
	if slices.Contains(w.ran[1:], "r0") {
		bug.Errorf("the command ran twice for r0: %v", w.ran)
	}
}

// The controller adds the control machines' addresses to each order. These two are no hosts, and stand in r1 and r2.
func TestNoTwoRacksAreClosedAtOnceThatMayHoldControlMachines(t *testing.T) {
	bug := knownbug.Expect(t, 851, `^r1 and r2 are closed at once`)
	defer bug.End()
	w := newWorld(t, 8, 2)
	wish := &order{Id: "night", All: true, AtOnce: 3, ControlPlane: []string{"192.0.2.1", "192.0.2.2"}}
	if _, err := New(wish, "ann", w.view(), w.now); err != nil {
		t.Log("the order is refused:", err)
		return
	}
	w.start(wish).until("the end", func() bool {
		if slices.Contains(w.closed(), "r1") && slices.Contains(w.closed(), "r2") {
			bug.Fatal("r1 and r2 are closed at once")
		}
		return w.Over()
	})
}
