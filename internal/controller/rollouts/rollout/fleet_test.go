package rollout

import (
	"fmt"
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// These tests show that a rollout goes by the fleet, and not only by its own record.

// Bug 650.
func TestACanaryStaysClosedUntilALateRebootIsOver(t *testing.T) {
	for _, isOfLastRelease := range []bool{false, true} {
		w := newWorld(t, 3, 2)
		w.command = func(rack string) string {
			w.after(15*time.Minute, func() {
				w.expect("closed at the reboot", fmt.Sprint(w.closed(), w.CheckMayReopen(rack, false, w.view(), w.now) != nil), "["+rack+"] true")
				w.reboot(rack)
			})
			return ferryv1.CommandSucceeded
		}
		if w.start(&order{}); isOfLastRelease {
			w.Reboots = false
			w.lead(w.Rollout)
		}
		w.reach(ferryv1.RolloutDone)
		w.expect("the last host's boot", w.v.Hosts[5].Boot, "2")
	}
}

// Bug 650.
func TestACommandThatRebootsNothingMustSaySo(t *testing.T) {
	for saysSo, want := range map[bool]string{true: "done[r0 r1] false", false: "stopped[r0] true"} {
		w := newWorld(t, 2, 2)
		w.command = func(string) string { return ferryv1.CommandSucceeded }
		w.start(&order{NoReboot: saysSo}).pass(time.Hour)
		w.expect("the stage, the commands, and whether r0h0 is closed", fmt.Sprint(w.Stage, w.ran, w.v.Hosts[0].Cordoned), want)
	}
}

// Bug 530.
func TestAHostThatTheRebootMissedIsNamed(t *testing.T) {
	w := newWorld(t, 3, 2)
	w.command = func(rack string) string {
		return w.reboot(map[string]string{"r0": "r0h0", "r1": "r1", "r2": "r2"}[rack])
	}
	w.start(&order{NoReboot: true}).until("the end", w.Over)
	w.expect("leftovers", w.leftovers(), "[r0h1]")
}

// Bug 525.
func TestNoRackOfTheControlPlaneGetsItsCommandWhileAnotherIsOut(t *testing.T) {
	for name, takeOut := range map[string]func(*world){
		"drained":         func(w *world) { w.submit(&ferryv1.Order{Id: "dimm", Drain: "r0"}) },
		"off":             func(w *world) { w.each("r0", func(h *Host) { h.Silent = true }) },
		"cordoned":        func(w *world) { w.each("r0", func(h *Host) { h.Cordoned = true }) },
		"short of a host": func(w *world) { w.each("r0h0", func(h *Host) { h.Silent = true }) },
	} {
		w := newWorld(t, 4, 2)
		takeOut(w)
		w.start(&order{Racks: []string{"r1", "r2"}, ControlPlane: []string{"r0", "r1"}}).until("the end", w.Over)
		w.expect("commands while r0 is "+name, w.ran, map[bool]string{true: "[r1 r2]", false: "[r2]"}[name == "short of a host"])
	}
}

// Bug 527.
func TestARetryThatIsGivenUpLeavesItsRackClosed(t *testing.T) {
	for name, thwart := range map[string]func(*world){
		"its hosts are off": func(w *world) { w.each("r0", func(h *Host) { h.Silent = true }) },
		"it is cancelled":   func(w *world) { w.steer(ferryv1.SteerCancel) },
	} {
		w := newWorld(t, 3, 2)
		w.command = func(string) string { return ferryv1.CommandFailed }
		w.start(&order{}).reach(ferryv1.RolloutStopped)
		w.steer(ferryv1.SteerRetry)
		thwart(w)
		w.pass(time.Hour)
		w.expect("if "+name, fmt.Sprint(w.Rack("r0").Stage, w.closed()), "failed[r0]")
	}
}

// Bug 528.
func TestAFailureCountsInSpiteOfAPause(t *testing.T) {
	for _, pausedAt := range []string{ferryv1.RackReturning, ferryv1.RackDone} {
		w := newWorld(t, 3, 2)
		w.command = func(rack string) string {
			w.each(rack+"h0", func(h *Host) { h.Silent = true })
			return w.reboot(rack)
		}
		w.start(&order{}).reachRack("r0", pausedAt)
		w.steer(ferryv1.SteerPause)
		w.pass(time.Hour)
		w.expect("during the pause", w.Stage, "paused")
		w.steer(ferryv1.SteerResume)
		w.pass(time.Hour)
		w.expect("after a pause at "+pausedAt, fmt.Sprint(w.Stage, w.ran), "stopped[r0]")
		w.steer(ferryv1.SteerResume)
		w.reachRack("r1", ferryv1.RackReturning)
	}
}

// Bug 531.
func TestACommandThatDrainsItsRackClosesNoOther(t *testing.T) {
	w := newWorld(t, 4, 2)
	w.command = func(rack string) string {
		w.submit(&ferryv1.Order{Id: "inner-" + rack, Drain: rack})
		return w.reboot(rack)
	}
	w.start(&order{}).pass(time.Hour)
	w.expect("the stage and the closed racks", fmt.Sprint(w.Stage, w.closed()), "stopped[r0]")
}

// Bug 526.
func TestARackIsNotSafeOnceAReturnIsOrdered(t *testing.T) {
	w := newWorld(t, 2, 2)
	w.command = nil
	w.start(&order{}).reachRack("r0", ferryv1.RackSafe)
	w.v.Maintenances[0].Stage = "returning"
	w.pass(time.Hour)
	w.expect("its stage", w.Rack("r0").Stage, ferryv1.RackDraining)
	w.undrain("r0")
	w.reachRack("r0", ferryv1.RackDone)
}

// Bug 480.
func TestASlowDrainIsGivenUpOnlyIfItStandsStill(t *testing.T) {
	for name, advance := range map[string]func(*ferryv1.Progress){
		"one large VM":         func(p *ferryv1.Progress) { p.Done += 0.001 },
		"a stopped VM's disks": func(p *ferryv1.Progress) { p.CopiesStoppedDisks = true },
		"retries":              func(p *ferryv1.Progress) { p.Sent++ },
	} {
		w := newWorld(t, 2, 2)
		w.delay = 10 * time.Minute
		w.start(&order{Racks: []string{"r0"}}).until("the end", func() bool {
			if job := w.v.Jobs[w.Rack("r0").Job]; job != nil && !job.Over() {
				advance(job.Progress)
			}
			return w.Over()
		})
		w.expect("done, with "+name, w.Stage == ferryv1.RolloutDone, fmt.Sprint(name != "retries"))
	}
}

// Bug 680.
func TestACommandThatDrainsEachOfItsHostsClosesNoOtherRack(t *testing.T) {
	w := newWorld(t, 4, 2)
	w.command = func(rack string) string {
		w.each(rack, func(h *Host) { w.submit(&ferryv1.Order{Id: "inner-" + h.Name, Drain: h.Name}) })
		return w.reboot(rack)
	}
	w.start(&order{}).pass(time.Hour)
	w.expect("the stage and the closed places", fmt.Sprint(w.Stage, w.closed()), "stopped[r0h0 r0h1]")
}

// Bug 686.
func TestNoRackOfTheControlPlaneBecomesSafeWhileAnotherIsOut(t *testing.T) {
	w := newWorld(t, 4, 2)
	w.command = nil
	w.start(&order{Racks: []string{"r0"}, ControlPlane: []string{"r0", "r1"}}).reachRack("r0", ferryv1.RackDraining)
	w.pass(drainTime - 5*time.Second)
	w.submit(&ferryv1.Order{Id: "dimm", Drain: "r1"})
	w.pass(15 * time.Second)
	w.expect("while r1 is closed", w.Rack("r0").Stage, ferryv1.RackDraining)
	w.undrain("r1")
	w.reachRack("r0", ferryv1.RackSafe)
}

// Bug 687.
func TestOneCrashDoesNotMakeARolloutWaitForReboots(t *testing.T) {
	w := newWorld(t, 3, 1)
	w.command = func(rack string) string {
		if rack == "r0" {
			w.reboot(rack)
		}
		return ferryv1.CommandSucceeded
	}
	w.start(&order{NoReboot: true}).reach(ferryv1.RolloutDone)
}

// Bug 689.
func TestACrashDuringTheCommandDoesNotPassForItsReboot(t *testing.T) {
	for name, end := range map[string]func(*world){
		"the reboot comes":       func(w *world) { w.reboot("r0") },
		"an operator reopens it": func(w *world) { w.undrain("r0") },
		"no reboot comes":        func(w *world) { w.pass(ferryv1.DefaultReturnWithin - 5*time.Minute) },
	} {
		w := newWorld(t, 2, 2)
		w.command = w.cutPower // the crash; the command has only asked for a reboot
		w.start(&order{Racks: []string{"r0"}}).reachRack("r0", ferryv1.RackReturning)
		w.pass(5 * time.Minute)
		w.expect("the closed racks before "+name, w.closed(), "[r0]")
		end(w)
		w.pass(time.Minute)
		w.expect("the stage and the closed racks once "+name, fmt.Sprint(w.Stage, w.closed()), "done[]")
	}
}

func TestACommandThatSaysItResetsItsHostsIsNotHeldUp(t *testing.T) {
	w := newWorld(t, 2, 2)
	w.command = w.cutPower
	w.start(&order{HardReset: true}).pass(5 * time.Minute)
	w.expect("the stage", w.Stage, ferryv1.RolloutDone)
}
