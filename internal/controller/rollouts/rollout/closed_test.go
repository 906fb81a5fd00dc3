package rollout

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

func (w *world) mayReopen(rack string, commandEnded bool) bool {
	return w.CheckMayReopen(rack, commandEnded, w.view(), w.now) == nil
}

// keepRenewing has a terminal name its claim for that long.
func (w *world) keepRenewing(claim string, span time.Duration) {
	for at := time.Second; at <= span; at += time.Second {
		w.after(at, func() { w.Renew([]string{claim}, w.now) })
	}
}

// startCommand returns a rollout whose first command runs, and the name of its place.
func startCommand(t *testing.T, o *order) (w *world, place string) {
	w = newWorld(t, 3, 2)
	w.command = func(string) string { return "" }
	w.start(o).until("a command runs", func() bool { return len(w.ran) > 0 })
	w.command = nil
	return w, w.ran[0]
}

// Bugs 2012, 2013 and 2140.
func TestOnlyProofReopensARackThatHasHadItsCommand(t *testing.T) {
	givenUp := map[string]func(w *world, place string){
		"its terminal is gone": func(*world, string) {},
		"it is left out":       func(w *world, _ string) { w.reach(ferryv1.RolloutStopped); w.steer(ferryv1.SteerResume) },
		"it is to be retried":  func(w *world, _ string) { w.reach(ferryv1.RolloutStopped); w.steer(ferryv1.SteerRetry) },
		"it succeeds too late": func(w *world, place string) {
			w.steer(ferryv1.SteerCancel)
			w.until("the end", w.Over)
			w.release(place, "mine", ferryv1.CommandSucceeded)
		},
		"it is cancelled before its reboot": func(w *world, place string) {
			w.release(place, "mine", ferryv1.CommandSucceeded)
			w.steer(ferryv1.SteerCancel)
		},
	}
	for name, giveUp := range givenUp {
		for _, stripe := range []int32{0, 2} {
			for _, byWord := range []bool{false, true} {
				w, place := startCommand(t, &order{Stripe: stripe, Deadline: durationpb.New(time.Hour)})
				giveUp(w, place)
				w.pass(time.Hour)
				w.lead(w.Rollout)
				w.cutPower(place)
				w.pass(time.Hour)
				w.expect("after a crash, if "+name, []bool{w.mayReopen(place, false), w.mayReopen(place, true)}, "[false true]")
				if byWord {
					w.NoteCommandEnded(place, "bob", w.view(), w.now)
					Upgrade(w.Rollout)
				} else {
					w.reboot(place)
				}
				w.pass(time.Minute)
				w.expect(fmt.Sprint("after a word or a reboot, if ", name), w.mayReopen(place, false), "true")
			}
		}
	}
}

// Bug 2012.
func TestNothingReopensARackWhileATerminalRunsItsCommand(t *testing.T) {
	w, place := startCommand(t, &order{Deadline: durationpb.New(10 * time.Minute)})
	w.keepRenewing("mine", time.Hour)
	w.until("the end", w.Over)
	w.reboot(place)
	w.pass(time.Minute)
	w.expect("whether it may be reopened", []bool{w.mayReopen(place, false), w.mayReopen(place, true)}, "[false false]")
}

func TestACommandThatHasFailedKeepsNoOperatorOut(t *testing.T) {
	for _, late := range []time.Duration{0, 48 * time.Hour} {
		w, place := startCommand(t, &order{})
		w.now = w.now.Add(late)
		w.pass(2 * time.Second)
		w.release(place, "mine", ferryv1.CommandFailed)
		Upgrade(w.Rollout)
		w.expect("whether it may be reopened", w.mayReopen(place, false), "true")
	}
}

func TestAnOperatorMaySayThatNoRebootWillCome(t *testing.T) {
	w, place := startCommand(t, &order{})
	w.release(place, "mine", ferryv1.CommandSucceeded)
	w.expect("whether it may be reopened", []bool{w.mayReopen(place, false), w.mayReopen(place, true)}, "[false true]")
	w.NoteCommandEnded(place, "bob", w.view(), w.now)
	w.undrain(place)
	w.pass(time.Minute)
	w.expect("its stage, and the closed racks", fmt.Sprint(w.Rack(place).Stage, w.closed()), "left-out[r1]")
}

// Bug 2141.
func TestARetryGivesWayToTheCommandThatWasGivenUp(t *testing.T) {
	for _, isBackFirst := range []bool{true, false} {
		w, place := startCommand(t, &order{Racks: []string{"r0", "r1"}})
		w.reach(ferryv1.RolloutStopped)
		w.steer(ferryv1.SteerRetry)
		w.reachRack(place, ferryv1.RackSafe)
		if isBackFirst {
			w.Renew([]string{"mine"}, w.now)
		}
		isGranted := w.claim(place, "second") == nil
		w.expect("whether a second command starts", isGranted, fmt.Sprint(!isBackFirst))
		if w.keepRenewing("mine", 10*time.Minute); isGranted {
			w.release(place, "second", w.reboot(place))
		}
		w.pass(10 * time.Minute)
		w.expect("the closed racks while the first command runs", w.closed(), "[r0]")
		w.release(place, "mine", ferryv1.CommandFailed)
		w.command = w.reboot
		w.reach(ferryv1.RolloutDone)
	}
}

func TestAReleasedRecordKeepsItsRackClosed(t *testing.T) {
	for _, wait := range []time.Duration{0, time.Minute} {
		w, place := startCommand(t, &order{})
		w.pass(wait)
		w.Rack(place).OpenClaims = nil
		Upgrade(w.Rollout)
		w.pass(time.Hour)
		w.expect("whether it may be reopened", w.mayReopen(place, false), "false")
	}
}

// Bug 2043.
func TestARackThatIsGivenBackOpensNoHostThatIsDeclaredDown(t *testing.T) {
	w := newWorld(t, 2, 2)
	w.each("r0h1", func(h *Host) { h.Down, h.Silent = true, true })
	w.start(&order{Racks: []string{"r0"}}).command = nil
	w.reachRack("r0", ferryv1.RackSafe)
	w.steer(ferryv1.SteerCancel)
	w.until("r0 is reopened", func() bool { return len(w.closed()) == 0 })
	w.expect("which hosts stay closed", []bool{w.v.Hosts[0].Cordoned, w.v.Hosts[1].Cordoned}, "[false true]")
}

// Bug 2190.
func TestACommandThatIsCutShortProvesNothing(t *testing.T) {
	w, place := startCommand(t, &order{})
	w.Release(&ferryv1.ReleaseRackRequest{Rack: place, Claim: "mine", Result: ferryv1.CommandFailed, CutShort: true}, w.view(), w.now)
	w.pass(time.Hour)
	w.expect("whether it may be reopened", []bool{w.mayReopen(place, false), w.mayReopen(place, true)}, "[false true]")
}

// Bug 2192.
func TestAHostThatIsLeftOutBeforeItsRebootStaysCordoned(t *testing.T) {
	for _, byWord := range []bool{false, true} {
		w, place := startCommand(t, &order{})
		w.release(place, "mine", w.reboot("r0h1"))
		w.pass(time.Hour)
		mayUncordon := func(place string) bool { return w.CheckMayUncordon(place, w.view()) == nil }
		w.expect("which places may be uncordoned", []bool{mayUncordon("r0"), mayUncordon("r0h0"), mayUncordon("r0h1")}, "[false false true]")
		if byWord {
			w.NoteCommandEnded("r0h0", "bob", w.view(), w.now)
		} else {
			w.reboot("r0h0")
		}
		w.pass(time.Minute)
		w.expect("after a word or a reboot", mayUncordon("r0"), "true")
	}
}

// Bug 2175.
func TestARestoreRepeatsNoCommandOfAPartThatWasSplit(t *testing.T) {
	for _, noReboot := range []bool{false, true} {
		w := newWorld(t, 3, 2).start(&order{Stripe: 2, NoReboot: noReboot})
		if noReboot { // as the command of r1h0 alone, which the record has lost
			w.v.Commands.Note(w.Started.AsTime().UnixMicro(), "r1h0")
		} else {
			w.each("r1h0", func(h *Host) { h.Boot++ })
		}
		w.v.Incarnation = "second"
		w.reach(ferryv1.RolloutPaused)
		w.steer(ferryv1.SteerResume)
		w.until("the end", w.Over)
		w.expect("the commands", w.ran, "[r0h0+r0h1 r2h0+r2h1]")
	}
}
