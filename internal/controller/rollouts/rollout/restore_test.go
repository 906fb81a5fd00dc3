package rollout

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// restore has the store go back to a record, which an operator then resumes.
func (w *world) restore(backup *ferryv1.Rollout) {
	w.v.Incarnation += "+"
	w.lead(backup)
	w.reach(ferryv1.RolloutPaused)
	w.steer(ferryv1.SteerResume)
}

// Bug 422.
func TestARackThatCrashedBeforeARestoreStillGetsItsCommand(t *testing.T) {
	w := newWorld(t, 3, 2).start(&order{})
	w.reboot("r2")
	w.reachRack("r0", ferryv1.RackDone)
	w.restore(w.Rollout)
	w.reach(ferryv1.RolloutDone)
	w.expect("commands", w.ran, "[r0 r1 r2]")
}

// Bug 422.
func TestARackThatIsSilentAtARestoreGetsNoSecondCommand(t *testing.T) {
	w := newWorld(t, 3, 2).start(&order{})
	backup := proto.CloneOf(w.Rollout)
	w.reachRack("r0", ferryv1.RackDone)
	w.each("r0", func(h *Host) { h.Silent, h.Boot, h.Software = true, 0, 0 })
	w.restore(backup)
	w.pass(5 * time.Second)
	w.each("r0", func(h *Host) { h.Silent, h.Boot, h.Software = false, 2, 2 })
	w.until("the end", w.Over)
	w.expect("commands", w.ran, "[r0 r1 r2]")
}

// Bug 422.
func TestRestoredRecordsOfVMsDoNotHideACommand(t *testing.T) {
	w := newWorld(t, 3, 2).start(&order{})
	backup := proto.CloneOf(w.Rollout)
	w.reachRack("r0", ferryv1.RackReturning)
	w.each("r0", func(h *Host) { h.Used = 4 * fleet.GiB })
	w.restore(backup)
	w.pass(time.Hour)
	w.expect("the stage and the commands", fmt.Sprint(w.Stage, w.ran), "stopped[r0]")
}

// Bug 520.
func TestARackThatLosesItsHoldUnderItsCommandIsClosedAgain(t *testing.T) {
	w := newWorld(t, 3, 2)
	w.command = func(string) string { return "" }
	w.start(&order{}).reachRack("r0", ferryv1.RackRunning)
	w.v.Incarnation, w.v.Maintenances = "second", nil
	clear(w.v.Jobs)
	w.tick()
	w.expect("closed", w.closed(), "[r0]")
}

// Bug 529.
func TestALaterRestartOfTheStoreDoesNotEndThePauseOfARestore(t *testing.T) {
	w := newWorld(t, 3, 2).start(&order{})
	w.v.Incarnation = "restored"
	w.reach(ferryv1.RolloutPaused)
	w.v.Incarnation, w.v.Intact = "restarted", true
	w.lead(w.Rollout)
	w.pass(time.Hour)
	w.expect("the stage and the commands", fmt.Sprint(w.Stage, w.ran), "paused[]")
}

// Bug 681. The maintenance has come back from its holds, and so has no job.
func TestARackThatWasTakenOverStaysClosedAfterARestore(t *testing.T) {
	w := newWorld(t, 3, 2)
	w.command = func(string) string { return "" }
	w.start(&order{}).reachRack("r0", ferryv1.RackSafe)
	backup := proto.CloneOf(w.Rollout)
	w.v.Maintenances[0].Job, w.v.Maintenances[0].TakenOver = "", true
	w.restore(backup)
	w.steer(ferryv1.SteerCancel)
	w.until("the end", w.Over)
	w.expect("the closed racks and the commands", fmt.Sprint(w.closed(), w.ran, w.Rack("r0").Stage), "[r0] []left-out")
}

// Bug 850.
func TestARestoreRepeatsNoCommandThatHasLeftNoTrace(t *testing.T) {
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
	w.expect("commands", w.ran, "[r0 r1 r2]")
}

func TestAReleasedRecordKeepsItsDoubts(t *testing.T) {
	w := newWorld(t, 3, 2)
	w.command = func(string) string { return "" }
	w.start(&order{}).reachRack("r0", ferryv1.RackSafe)
	w.restore(proto.CloneOf(w.Rollout))
	w.expect("the doubt", []any{w.Rack("r0").ClaimForgotten}, "[true]")
	w.Rack("r0").ClaimForgotten, w.Rack("r0").Reason = false, "the store may have forgotten that its command was started"
	Upgrade(w.Rollout)
	if ShowsEveryClaim(w.Rollout, "r0", w.v.Incarnation) {
		t.Error("the record passes for complete:", w.Rack("r0"))
	}

	w = newWorld(t, 3, 2).start(&order{})
	w.v.Incarnation = "restarted"
	w.reach(ferryv1.RolloutPaused)
	w.PausedByStore, w.v.Intact = false, true
	w.Reason = "the store has begun again, and may have forgotten part of the rollout"
	Upgrade(w.Rollout)
	w.reach(ferryv1.RolloutDone)
}
