package rollout

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

type order = ferryv1.RolloutOrder

func TestTheCanaryGoesAloneAndThenTheBudgetIsUsed(t *testing.T) {
	w := newWorld(t, 11, 2).start(&order{AtOnce: 3})
	w.reachRack("r0", ferryv1.RackDone)
	w.expect("racks closed beside the canary", w.mostClosed, "1")
	w.reach(ferryv1.RolloutDone)
	w.expect("commands", w.ran, "[r0 r1 r2 r3 r4 r5 r6 r7 r8 r9 r10]")
	w.expect("most racks closed, and those still closed", fmt.Sprint(w.mostClosed, w.closed()), "3 []")
	w.expect("the canary's destinations", fmt.Sprint(w.orders[0].Prefer, w.orders[0].Avoid), "[] [r1 r2 r3]")
	w.expect("the second rack's", fmt.Sprint(w.orders[1].Prefer, w.orders[1].Avoid), "[r0] [r2 r3 r4 r5 r6]")
}

func TestALeaderThatChangesEveryOtherSecondRunsEachCommandOnce(t *testing.T) {
	w := newWorld(t, 5, 2).start(&order{AtOnce: 2})
	w.until("the end", func() bool { w.lead(w.Rollout); w.tick(); return w.Over() })
	w.expect("the end", fmt.Sprint(w.Stage, w.ran, w.mostClosed), "done[r0 r1 r2 r3 r4] 2")
}

func TestANearlyFullFleetClosesNoMoreRacksThanItHasRoomFor(t *testing.T) {
	w := newWorld(t, 12, 1)
	for i := range w.v.Hosts {
		w.v.Hosts[i].Used = 9 * fleet.GiB
	}
	w.start(&order{AtOnce: 6, DryRun: true})
	w.expect("the last wave, and the time", fmt.Sprint(w.Racks[11].Wave, w.Estimate.AsDuration()), "12 6m0s")
}

func TestMemoryIsCopiedAheadOnlyToRacksThatAreDone(t *testing.T) {
	w := newWorld(t, 4, 2).start(&order{})
	w.reach(ferryv1.RolloutDone)
	var prepared []string
	for _, o := range w.orders {
		if o.Prepare {
			prepared = append(prepared, fmt.Sprint(o.Drain, o.Prefer))
		}
	}
	w.expect("preparations", prepared, "[r2[r0] r3[r0 r1]]")
}

func TestARefusal(t *testing.T) {
	for _, dryRun := range []bool{false, true} {
		w := newWorld(t, 3, 1).start(&order{Deadline: durationpb.New(2 * drainTime), DryRun: dryRun})
		w.expect("for a short deadline", w.Stage+" "+w.Blockers[0].Kind, "refused deadline")

		w = newWorld(t, 2, 1)
		w.refused["r0"], w.refused["r1"] = "room", "room"
		w.start(&order{DryRun: dryRun})
		w.expect("for a full fleet", fmt.Sprint(w.Stage, len(w.Blockers)), "refused3")
	}
}

func TestWhatCannotBeMadeSafeIsLeftOutAndReopened(t *testing.T) {
	for name, spoil := range map[string]func(*world){
		"a dead rack":                func(w *world) { w.each("r0", func(h *Host) { h.Silent = true }) },
		"a silent host that has VMs": func(w *world) { w.each("r0h1", func(h *Host) { h.Silent = true }) },
		"an unmanaged domain":        func(w *world) { w.each("r0h1", func(h *Host) { h.Unmanaged = "pet" }) },
		"a VM that cannot move":      func(w *world) { w.refused["r0"] = "policy" },
		"a check that never passes":  func(w *world) { w.unsafe["r0"] = true },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 2)
			spoil(w)
			w.start(&order{}).reach(ferryv1.Partial)
			w.expect("commands, leftovers and closed racks", fmt.Sprint(w.ran, w.leftovers(), w.closed()), "[r1 r2] [r0] []")
		})
	}
}

func TestHostsThatAreDeadOrDoNotReturnAreCordonedAndNamed(t *testing.T) {
	w := newWorld(t, 4, 2)
	w.each("r0h1", func(h *Host) { h.Silent, h.KnownEmpty, h.Used = true, true, 0 })
	w.command = func(rack string) string {
		if rack == "r1" {
			w.each("r1h0", func(h *Host) { h.Silent = true })
		}
		return w.reboot(rack)
	}
	w.start(&order{}).reach(ferryv1.Partial)
	w.expect("commands, leftovers and closed racks", fmt.Sprint(w.ran, w.leftovers(), w.closed()), "[r0 r1 r2 r3] [r0h1 r1h0] []")
	w.expect("cordons", fmt.Sprint(w.v.Hosts[1].Cordoned, w.v.Hosts[2].Cordoned, w.v.Hosts[3].Cordoned), "true true false")
}

func TestTooManyLostHostsStopTheRollout(t *testing.T) {
	for firstBad, want := range map[string]string{"r0": "[r0]", "r1": "[r0 r1 r2]"} {
		w := newWorld(t, 6, 2)
		w.command = func(rack string) string {
			w.each(rack, func(h *Host) { h.Silent = rack >= firstBad })
			return w.reboot(rack)
		}
		w.start(&order{}).reach(ferryv1.RolloutStopped)
		w.pass(time.Hour)
		w.expect("commands", w.ran, want)
	}
}

func TestARackStaysClosedUntilALateRebootIsOver(t *testing.T) {
	w := newWorld(t, 3, 2)
	w.command = func(rack string) string {
		w.after(map[bool]time.Duration{true: 10 * time.Second, false: 5 * time.Minute}[rack == "r0"], func() {
			w.expect("closed at the reboot", w.closed(), "["+rack+"]")
			w.reboot(rack)
		})
		return ferryv1.CommandSucceeded
	}
	w.start(&order{}).reach(ferryv1.RolloutDone)
	w.expect("the last host's boot", w.v.Hosts[5].Boot, "2")
}

func TestACommandThatFailsOrIsLostRunsAgainOnlyIfAsked(t *testing.T) {
	for _, result := range []string{ferryv1.CommandFailed, ""} {
		for action, want := range map[string]string{ferryv1.SteerResume: "partial[r0 r1 r2] [r0]", ferryv1.SteerRetry: "done[r0 r0 r1 r2] []", ferryv1.SteerCancel: "cancelled[r0] [r0]"} {
			w := newWorld(t, 3, 2)
			w.command = func(string) string { return result }
			w.start(&order{AtOnce: 2}).reach(ferryv1.RolloutStopped)
			w.command = w.reboot
			w.pass(time.Hour)
			w.steer(action)
			w.until("the end", w.Over)
			w.expect("after "+action, fmt.Sprint(w.Stage, w.ran, w.closed()), want)
		}
	}
}

func TestAFailedRackCountsAgainstTheBudget(t *testing.T) {
	w := newWorld(t, 6, 2)
	w.command = func(rack string) string {
		if rack == "r1" {
			return ferryv1.CommandFailed
		}
		return w.reboot(rack)
	}
	w.start(&order{AtOnce: 2}).reach(ferryv1.Partial)
	w.expect("commands and closed racks", fmt.Sprint(len(w.ran), w.mostClosed, w.closed()), "6 2 [r1]")
}

func TestOnlyOneFreshClaimIsGranted(t *testing.T) {
	w := newWorld(t, 3, 2).start(&order{})
	w.command = nil
	w.reachRack("r0", ferryv1.RackDraining)
	w.expect("refused while it drains", w.claim("r0", "a") != nil, "true")
	w.reachRack("r0", ferryv1.RackSafe)
	w.unsafe["r0"] = true
	w.expect("refused once the check is stale", w.claim("r0", "a") != nil, "true")
	w.unsafe["r0"] = false
	w.reachRack("r0", ferryv1.RackSafe)
	w.steer(ferryv1.SteerPause)
	w.expect("refused while paused", w.claim("r0", "a") != nil, "true")
	w.steer(ferryv1.SteerResume)
	w.expect("granted, and again to the same", fmt.Sprint(w.claim("r0", "a"), w.claim("r0", "a")), "<nil> <nil>")
	w.expect("refused to another", w.claim("r0", "b") != nil, "true")
	w.release("r0", "b", ferryv1.CommandSkipped)
	w.steer(ferryv1.SteerCancel)
	w.pass(ferryv1.ClaimLease / 2)
	w.expect("a cancellation waits for the command", fmt.Sprint(w.Stage, w.closed()), "cancelling[r0]")
	w.release("r0", "a", w.reboot("r0"))
	w.reach(ferryv1.Cancelled)
	w.expect("closed racks", w.closed(), "[]")
}

func TestARestoreRunsNoCommandTwice(t *testing.T) {
	w := newWorld(t, 5, 2).start(&order{})
	backup := proto.CloneOf(w.Rollout)
	w.reachRack("r1", ferryv1.RackDone)
	w.command = func(string) string { return "" }
	w.reachRack("r2", ferryv1.RackRunning)
	w.command, w.v.Incarnation = w.reboot, "second"
	w.lead(backup)
	w.pass(time.Hour)
	w.expect("after the restore", fmt.Sprint(w.Stage, w.ran), "paused[r0 r1 r2]")
	w.steer(ferryv1.SteerResume)
	w.reach(ferryv1.RolloutStopped)
	w.steer(ferryv1.SteerResume)
	w.reach(ferryv1.Partial)
	w.expect("commands, leftovers and closed racks", fmt.Sprint(w.ran, w.leftovers(), w.closed()), "[r0 r1 r2 r3 r4] [r0 r1 r2] [r2]")
	w.expect("the stages", fmt.Sprint(len(w.RacksIn(ferryv1.RackDone)), " done; r2 is ", w.Rack("r2").Stage), "4 done; r2 is left-out")
}

func TestARestartOfTheStoreThatLosesNothingNeedsNoOperator(t *testing.T) {
	w := newWorld(t, 3, 2).start(&order{})
	w.reachRack("r1", ferryv1.RackDraining)
	w.v.Incarnation = "second"
	w.reach(ferryv1.RolloutPaused)
	w.v.Intact = true
	w.reach(ferryv1.RolloutDone)
	w.expect("commands", w.ran, "[r0 r1 r2]")
}

func TestWithoutACommandOnlyAnOperatorReopensARack(t *testing.T) {
	w := newWorld(t, 3, 2)
	w.command = nil
	w.start(&order{Deadline: durationpb.New(time.Hour)}).reachRack("r0", ferryv1.RackSafe)
	w.undrain("r0")
	w.reach(ferryv1.Partial)
	w.expect("leftovers and closed racks", fmt.Sprint(w.leftovers(), w.closed()), "[r1 r2] [r1]")
}

func TestAnOperatorsMaintenanceIsNeverReopened(t *testing.T) {
	for _, stage := range []string{ferryv1.RackWaiting, ferryv1.RackDraining, ferryv1.RackSafe, ferryv1.RackReturning} {
		w := newWorld(t, 3, 2).start(&order{})
		w.reachRack("r1", stage)
		w.until("its drain is accepted", func() bool { return stage == ferryv1.RackWaiting || w.Rack("r1").JobAccepted })
		w.submit(&ferryv1.Order{Id: "dimm", Drain: "r1"})
		w.until("the end", w.Over)
		w.expect("closed after a drain at "+stage, w.closed(), "[r1]")
		w.expect("its command ran", slices.Contains(w.ran, "r1"), fmt.Sprint(stage == ferryv1.RackReturning))
	}
}

func TestNoTwoRacksOfTheControlPlaneAreClosedAtOnce(t *testing.T) {
	w := newWorld(t, 8, 2).start(&order{AtOnce: 3, ControlPlane: []string{"r1", "r2h0", "r3"}})
	w.until("the end", func() bool {
		if control := slices.DeleteFunc(w.closed(), func(rack string) bool { return rack < "r1" || rack > "r3" }); len(control) > 1 {
			t.Fatal("closed at once:", control)
		}
		return w.Over()
	})
	w.expect("the end", fmt.Sprint(w.Stage, w.mostClosed), "done3")
}

func TestPauseReachesTheDrains(t *testing.T) {
	w := newWorld(t, 3, 2).start(&order{})
	w.pass(3 * time.Second)
	for _, action := range []string{ferryv1.SteerPause, ferryv1.SteerResume} {
		w.steer(action)
		w.pass(2 * time.Second)
		w.expect("paused", w.v.Jobs["night.r0.1"].Paused, fmt.Sprint(action == ferryv1.SteerPause))
	}
}

func TestAFailedMemoryCheckStopsTheRollout(t *testing.T) {
	w := newWorld(t, 3, 2).start(&order{})
	w.pass(3 * time.Second)
	w.v.Damaged = []string{"db-0"}
	w.pass(time.Hour)
	w.expect("the stage and the commands", fmt.Sprint(w.Stage, w.ran), "stopped[]")
}

func TestTheEndNamesOldSoftware(t *testing.T) {
	w := newWorld(t, 2, 2)
	w.command = func(rack string) string {
		w.each(rack, func(h *Host) { h.Software = map[bool]uint32{true: 1, false: 2}[h.Name == "r1h1"] })
		return w.reboot(rack)
	}
	w.v.Guests = func() []Guest { return []Guest{{"new", "r0h0", "10.0", false}, {"old", "r0h1", "7.2", true}} }
	w.start(&order{}).reach(ferryv1.Partial)
	w.expect("leftovers", fmt.Sprint(w.leftovers(), w.Qemus), "[r1h1 old] map[10.0:1 7.2:1]")
}

// Bug 382: that rollout's command may still be running.
func TestARackThatAnEarlierRolloutLeftClosedIsLeftAlone(t *testing.T) {
	w := newWorld(t, 3, 2)
	w.submit(&ferryv1.Order{Id: "earlier.r0.1", Drain: "r0", Reason: "rollout earlier"})
	w.start(&order{}).reach(ferryv1.Partial)
	w.expect("commands and closed racks", fmt.Sprint(w.ran, w.closed()), "[r1 r2] [r0]")
}

// Bug 384.
func TestOnlyTheClaimsHolderMayCountOnARackStayingClosed(t *testing.T) {
	w := newWorld(t, 3, 2)
	w.command = func(string) string { return "" }
	w.start(&order{}).reachRack("r0", ferryv1.RackRunning)
	w.each("r0h0", func(h *Host) { h.Cordon(fleet.Hold{Place: h.Name}) })
	w.expect("for others", w.WillReopen("r0", "", w.view()), "r0h1")
	w.expect("for its holder, and with a cordon", w.WillReopen("r0", "mine", w.view())+w.WillReopen("r0h0", "", w.view()), "")
}

// Bug 386.
func TestACanaryThatCannotServeVMsStopsTheRollout(t *testing.T) {
	w := newWorld(t, 3, 2)
	w.deaf = map[string]string{"r0h1": "gets no VXLAN packets"}
	w.start(&order{}).reach(ferryv1.RolloutStopped)
	w.pass(time.Hour)
	w.expect("commands, and the deaf host's cordon", fmt.Sprint(w.ran, w.v.Hosts[1].Cordoned), "[r0] true")

	w = newWorld(t, 3, 2).start(&order{})
	w.until("r1 drains", func() bool { return w.Rack("r1").JobAccepted })
	w.v.Jobs["night.r1.1"].Moves = []*ferryv1.Task{{To: "r2h0", State: ferryv1.Committed, Attempts: []*ferryv1.Attempt{{To: "r0h0", Reason: "QEMU has crashed"}, {To: "r2h0"}}}}
	w.pass(time.Hour)
	w.expect("the stage and the commands", fmt.Sprint(w.Stage, w.ran), "stopped[r0]")
}

// Bug 387.
func TestAnEndpointThatKeepsEveryRackUnsafeCostsOneDrain(t *testing.T) {
	w := newWorld(t, 3, 2)
	w.lagging = true
	w.start(&order{}).pass(time.Hour)
	w.expect("the stage and the drains", fmt.Sprint(w.Stage, len(w.orders)), "stopped1")
	w.lagging = false
	w.steer(ferryv1.SteerResume)
	w.reach(ferryv1.RolloutDone)
}

func TestAHostThatChangesToARackWhichIsDoneIsNamed(t *testing.T) {
	w := newWorld(t, 3, 2).start(&order{})
	w.reachRack("r0", ferryv1.RackDone)
	w.each("r2h1", func(h *Host) { h.Rack = "r0" })
	w.reach(ferryv1.Partial)
	w.expect("leftovers", w.leftovers(), "[r2h1]")
}

// Bug 388. The maintenance upgrades only one of the two old agents.
func TestAHostThatCannotSayWhatItRunsIsNamed(t *testing.T) {
	w := newWorld(t, 2, 2)
	w.each("r1", func(h *Host) { h.Boot = 0 })
	w.command = func(rack string) string {
		w.each("r1h0", func(h *Host) { h.Booted = w.now })
		return w.reboot(map[string]string{"r0": "r0", "r1": "r1h0"}[rack])
	}
	w.start(&order{}).reach(ferryv1.Partial)
	w.expect("leftovers", w.leftovers(), "[r1h1]")
}

func TestACanaryThatDiesUnderItsVMsStopsTheRollout(t *testing.T) {
	w := newWorld(t, 3, 2).start(&order{})
	w.reachRack("r1", ferryv1.RackDraining)
	w.each("r0", func(h *Host) { h.Silent, h.SilentFor = true, time.Minute })
	w.pass(time.Hour)
	w.expect("the stage and the commands", fmt.Sprint(w.Stage, w.ran), "stopped[r0]")
	w.steer(ferryv1.SteerResume)
	w.reachRack("r2", ferryv1.RackDone)
}
