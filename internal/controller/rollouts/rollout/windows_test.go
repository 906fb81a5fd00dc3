package rollout

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// A world begins at 01:46:40 UTC, and a rack takes it about 45 s.
var shortWindows = []string{"01:50-01:52", "02:00-02:02", "02:10-02:12", "02:20-02:22", "02:30-02:32", "02:40-02:42"}

// finishInWindows fails if a rack is closed outside a window, or a drain could pause a VM there.
func (w *world) finishInWindows() {
	w.t.Helper()
	seen := len(w.orders)
	w.until("the end", func() bool {
		wall := w.now.Add(-w.v.ClockAhead)
		opens, closes := w.windows.Next(wall)
		if wall.Before(opens) && len(w.closed()) > 0 {
			w.t.Fatalf("%v are closed at %v", w.closed(), wall.UTC())
		}
		for _, order := range w.orders[seen:] {
			if deadline := order.Deadline.AsDuration(); wall.Before(opens) || deadline <= 0 || wall.Add(deadline).After(closes) {
				w.t.Fatalf("at %v, %v is ordered", wall.UTC(), order)
			}
		}
		seen = len(w.orders)
		if w.now.Unix()%50 == 0 {
			w.lead(w.Rollout)
		}
		return w.Over()
	})
}

func TestARolloutFinishesOverSeveralWindows(t *testing.T) {
	for _, ahead := range []time.Duration{0, -time.Minute} {
		for atOnce := range int32(2) {
			w := newWorld(t, 6, 2)
			w.v.ClockAhead = ahead
			w.start(&order{Windows: shortWindows, TimeZone: "UTC", AtOnce: atOnce + 1}).tick()
			w.expect("the wait", w.NextWindow.AsTime().Add(-ahead).Format(time.TimeOnly), "01:50:00")
			w.finishInWindows()
			w.expect("the stage and the commands", fmt.Sprint(w.Stage, w.ran), "done[r0 r1 r2 r3 r4 r5]")
			if took := w.now.Sub(w.Started.AsTime()); took < 10*time.Minute || took > 40*time.Minute {
				t.Errorf("%d at once took %v", atOnce+1, took)
			}
		}
	}
}

func TestARackThatNobodyClaimsIsReopenedBeforeTheWindowEnds(t *testing.T) {
	w := newWorld(t, 2, 2).start(&order{Windows: shortWindows, TimeZone: "UTC"})
	w.command = nil
	w.after(8*time.Minute, func() {
		w.expect("between the windows", []any{w.Rack("r0").Stage, w.Rack("r0").Setbacks, len(w.orders)}, "[waiting 0 1]")
		w.command = w.reboot
	})
	w.finishInWindows()
	w.expect("the stage", w.Stage, ferryv1.RolloutDone)
}

func TestNoCommandStartsAfterTheCutoff(t *testing.T) {
	w := newWorld(t, 2, 2).start(&order{Windows: shortWindows, TimeZone: "UTC"})
	w.command = nil
	w.reachRack("r0", ferryv1.RackSafe)
	w.now = w.now.Add(time.Minute) // with no leader
	if w.claim("r0", "mine") == nil {
		t.Error("the claim is granted")
	}
}

func TestADrainThatNoLongerFitsWaitsForTheNextWindow(t *testing.T) {
	w := newWorld(t, 3, 2).start(&order{Windows: shortWindows, TimeZone: "UTC"})
	w.reachRack("r0", ferryv1.RackReturning)
	w.refused["r1"], w.refused["r2"] = "deadline", "deadline"
	w.pass(5 * time.Minute)
	w.expect("the orders and the setbacks", []any{len(w.orders), w.Rack("r1").Setbacks}, "[3 0]")
	delete(w.refused, "r1")
	w.until("the end", w.Over)
	w.expect("what was done, and what fits no window", fmt.Sprint(w.ran, w.leftovers()), "[r0 r1] [r2]")
}

func TestARetryWaitsForTheWindowWithItsRackClosed(t *testing.T) {
	w := newWorld(t, 2, 2)
	w.command = func(string) string { return ferryv1.CommandFailed }
	w.start(&order{Windows: shortWindows, TimeZone: "UTC"}).reach(ferryv1.RolloutStopped)
	w.pass(3 * time.Minute)
	w.command = w.reboot
	w.steer(ferryv1.SteerRetry)
	w.pass(3 * time.Minute)
	w.expect("between the windows", fmt.Sprint(w.closed(), w.ran), "[r0] [r0]")
	w.reach(ferryv1.RolloutDone)
}

func TestARolloutStopsIfItsRebootsFillTheWindow(t *testing.T) {
	w := newWorld(t, 2, 2)
	w.command = func(rack string) string {
		w.after(100*time.Second, func() { w.reboot(rack); w.release(rack, "mine", ferryv1.CommandSucceeded) })
		for second := range 100 {
			w.after(time.Duration(second)*time.Second, func() { w.Renew([]string{"mine"}, w.now) })
		}
		return ""
	}
	w.start(&order{Windows: shortWindows, TimeZone: "UTC"}).reach(ferryv1.RolloutStopped)
	w.expect("the commands", w.ran, "[r0]")
	w.command = w.reboot
	w.steer(ferryv1.SteerResume)
	w.reach(ferryv1.RolloutDone)
}

func TestARolloutBeginsAtItsTime(t *testing.T) {
	w := newWorld(t, 2, 2)
	at := w.now.Add(time.Hour)
	w.start(&order{At: timestamppb.New(at), Deadline: durationpb.New(10 * time.Minute)}).pass(time.Hour - time.Second)
	w.expect("before its time", []any{len(w.orders), w.NextWindow.AsTime().Equal(at)}, "[0 true]")
	w.reach(ferryv1.RolloutDone)
}

func TestARolloutIsRefusedIfItsWindowsAreTooFew(t *testing.T) {
	w := newWorld(t, 6, 2).start(&order{Windows: []string{"01:50-01:52"}, TimeZone: "UTC", Deadline: durationpb.New(36 * time.Hour)})
	w.expect("the answer", w.Stage+": "+w.Reason, "refused: the drains alone would take 3m0s, and the windows before the deadline leave them 2m0s")
}

func TestEveryDrainHasTheRolloutsLimits(t *testing.T) {
	w := newWorld(t, 4, 2).start(&order{AtOnce: 2, Bandwidth: 8e9, Exclude: []string{"r1", "r2h0"}, IfStuck: "restart", Reason: "CVE"})
	w.reach(ferryv1.RolloutDone)
	w.expect("the commands", w.ran, "[r0 r2h1 r3]")
	for _, o := range w.orders {
		if o.Bandwidth != 4e9 || o.IfStuck != "restart" || !slices.Equal(o.Exclude, w.Order.Exclude) {
			t.Error("a drain has the order", o)
		}
	}
}
