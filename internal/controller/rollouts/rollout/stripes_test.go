package rollout

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

func (w *world) parts() (names []string) {
	for _, part := range w.Racks {
		names = append(names, fmt.Sprint(part.Name, ":", part.Wave))
	}
	return names
}

// mostOfARack plays a rollout to its end, and returns the most hosts that one rack has had closed.
func (w *world) mostOfARack() (most int) {
	w.until("the end", func() bool {
		closed := map[string]int{}
		for _, name := range fleet.Parts(w.closed()...) {
			rack, _, _ := strings.Cut(name, "h")
			closed[rack]++
			most = max(most, closed[rack])
		}
		return w.Over()
	})
	return most
}

func TestAStripeClosesAFewHostsOfEveryRackAfterItsCanary(t *testing.T) {
	w := newWorld(t, 3, 5)
	w.start(&order{Stripe: 2})
	w.expect("the parts and their waves", w.parts()[:6], "[r0h0+r0h1:1 r0h2+r0h3:2 r0h4:3 r1h0+r1h1:2 r1h2+r1h3:3 r1h4:4]")
	w.reachRack("r0h0+r0h1", ferryv1.RackReturning)
	w.expect("the most closed beside the canary", w.mostClosed, "1")
	w.expect("the most hosts of a rack", w.mostOfARack(), "2")
	w.expect("the stage, the commands and the most parts closed", fmt.Sprint(w.Stage, len(w.ran), w.mostClosed), "done9 3")
}

func TestPartsTakeTurnsIfTheirVMsAreTooMany(t *testing.T) {
	w := newWorld(t, 8, 2)
	for i := range w.v.Hosts {
		w.v.Hosts[i].VMs = 0.4 * mostMovesPerSecond * int(drainTime/time.Second)
	}
	most := 0
	w.start(&order{Stripe: 1}).until("the end", func() bool {
		most = max(most, len(slices.DeleteFunc(w.RacksIn(ferryv1.RackDraining), func(part *ferryv1.RolloutRack) bool { return !w.v.isLive(part.Job) })))
		return w.Over()
	})
	w.expect("the stage, and the most drains at once", fmt.Sprint(w.Stage, most), "done3")
}

func BenchmarkAStepOfAThousandParts(b *testing.B) {
	w := newWorld(b, 100, 40)
	w.start(&order{Stripe: 4}).reachRack("r50h12+r50h13+r50h14+r50h15", ferryv1.RackDraining)
	for b.Loop() {
		w.Step(w.view(), w.now)
	}
}

func TestAtOnceLimitsTheRacksOfAStripe(t *testing.T) {
	w := newWorld(t, 4, 4)
	w.start(&order{Stripe: 2, AtOnce: 2}).reach(ferryv1.RolloutDone)
	w.expect("the most parts closed", w.mostClosed, "2")
}

func TestNoOtherPartGetsItsCommandWhileTheCanaryIsOnTrial(t *testing.T) {
	w := newWorld(t, 2, 4)
	w.unsafe["r0h1"] = true
	w.start(&order{Stripe: 1}).reachRack("r0h1", ferryv1.RackDraining)
	w.pass(2 * drainTime)
	w.expect("the commands", w.ran, "[r0h0]")
	w.Proven = true
	w.reachRack("r1h0", ferryv1.RackDone)
}

func TestAPartPrefersItsOwnRack(t *testing.T) {
	w := newWorld(t, 2, 4)
	w.start(&order{Stripe: 1}).reachRack("r1h0", ferryv1.RackSafe)
	w.Proven = true
	w.reach(ferryv1.RolloutDone)
	for host, want := range map[string]string{"r1h0": "[]", "r1h2": "[r1h0 r1h1]"} {
		i := slices.IndexFunc(w.orders, func(o *ferryv1.Order) bool { return o.Drain == host })
		w.expect("the hosts that the drain of "+host+" prefers", w.orders[i].Prefer, want)
	}
}

func TestNoTwoControlMachinesAreInOneStripe(t *testing.T) {
	w := newWorld(t, 3, 4)
	control := []string{"r0h2", "r0h3", "r1h0", "r2h0"}
	w.start(&order{Stripe: 2, ControlPlane: control}).until("the end", func() bool {
		closed := slices.DeleteFunc(fleet.Parts(w.closed()...), func(host string) bool { return !slices.Contains(control, host) })
		if len(closed) > 1 {
			t.Fatal("closed at once:", closed)
		}
		return w.Over()
	})
	w.expect("the stage", w.Stage, ferryv1.RolloutDone)
}

func TestOneHostHoldsUpNoOtherOfItsPart(t *testing.T) {
	for name, c := range map[string]struct {
		thwart    func(*world)
		leftovers string
	}{
		"it is dead":          {func(w *world) { w.each("r1h1", func(h *Host) { h.Silent = true }) }, "[r1h1]"},
		"an operator has it":  {func(w *world) { w.submit(&ferryv1.Order{Id: "dimm", Drain: "r1h1"}) }, "[r1h1]"},
		"its VMs cannot move": {func(w *world) { w.refused["r1h0+r1h1+r1h2"], w.refused["r1h1"] = "policy", "policy" }, "[r1h1]"},
		"it is removed":       {func(w *world) { w.v.Hosts = slices.Delete(w.v.Hosts, 4, 5) }, "[]"},
	} {
		w := newWorld(t, 2, 3)
		c.thwart(w.start(&order{Stripe: 3}))
		w.until("the end", w.Over)
		ran := slices.Sorted(slices.Values(fleet.Parts(w.ran...)))
		w.expect("the commands and the leftovers if "+name, fmt.Sprint(ran, w.leftovers()), "[r0h0 r0h1 r0h2 r1h0 r1h2] "+c.leftovers)
	}
}

func TestThePiecesOfAPartShareItsBandwidth(t *testing.T) {
	w := newWorld(t, 2, 3)
	w.refused["r1h0+r1h1+r1h2"] = "policy"
	most := 0.0
	w.start(&order{Stripe: 3, Bandwidth: 6e6}).until("the end", func() bool {
		caps := 0.0
		for _, job := range w.v.Jobs {
			if job.Outcome == "" && strings.HasPrefix(job.Order.Drain, "r1") {
				caps += job.Order.Bandwidth
			}
		}
		most = max(most, caps)
		return w.Over()
	})
	w.expect("the stage, and the most that the drains of r1 could use", fmt.Sprintf("%s %.0f", w.Stage, most), "done 3000000")
}

func TestTheWaitForAFirstCheckIsNotHeldAgainstAPart(t *testing.T) {
	w := newWorld(t, 2, 2)
	w.start(&order{Stripe: 1}).reachRack("r0h0", ferryv1.RackDraining)
	w.pass(drainTime / 2)
	w.checksWait = true
	w.pass(time.Hour)
	w.checksWait, w.lagging = false, true
	w.pass(10 * time.Second)
	w.expect("the stage, and the part's setbacks", fmt.Sprint(w.Stage, w.Rack("r0h0").Setbacks), "running0")
	w.reach(ferryv1.RolloutStopped)
}

func TestAFailedPartHoldsUpOnlyItsOwnRack(t *testing.T) {
	w := newWorld(t, 3, 6)
	w.command = func(part string) string {
		if part == "r1h0+r1h1" {
			return ferryv1.CommandFailed
		}
		return w.reboot(part)
	}
	w.start(&order{Stripe: 2}).reach(ferryv1.RolloutStopped)
	w.expect("the parts that are done, and closed", fmt.Sprint(len(w.RacksIn(ferryv1.RackDone)), w.closed()), "6 [r1h0+r1h1]")
	w.steer(ferryv1.SteerResume)
	w.until("the end", w.Over)
	w.expect("leftovers", w.leftovers(), "[r1h0+r1h1]")
}

func TestFailuresStopAStripe(t *testing.T) {
	for failsFrom, want := range map[int]string{1: "1", 2: "4"} { // the canary, or all that follow it
		w := newWorld(t, 3, 6)
		w.command = func(part string) string {
			if len(w.ran) >= failsFrom {
				w.each(part, func(h *Host) { h.Silent = true })
			}
			return w.reboot(part)
		}
		w.start(&order{Stripe: 2}).reach(ferryv1.RolloutStopped)
		w.pass(time.Hour)
		w.expect("the commands", len(w.ran), want)
	}
}

func TestAHostOfAClosedPartIsSafeOnlyForItsCommand(t *testing.T) {
	w := newWorld(t, 2, 4)
	w.command = func(string) string { return "" }
	w.start(&order{Stripe: 2}).reachRack("r0h0+r0h1", ferryv1.RackRunning)
	for _, place := range []string{"r0h1", "r0h0+r0h1"} {
		w.expect("whether "+place+" will be reopened, without the claim and with it", fmt.Sprint(w.WillReopen(place, "", w.view()) != "", w.WillReopen(place, "mine", w.view()) != ""), "true false")
	}
}

func TestADryRunForecastsTheOtherOrder(t *testing.T) {
	for given, want := range map[*order]string{{AtOnce: 2}: "2 8 5", {Stripe: 2}: "0 2 5"} {
		w := newWorld(t, 8, 8)
		given.DryRun = true
		w.start(given).CompareOrders(given, w.view(), w.now, func(orders []*ferryv1.Order) []*ferryv1.Job { return []*ferryv1.Job{w.admit(orders[0])} })
		w.expect("its stripe, racks and waves", fmt.Sprint(w.OtherOrder.Stripe, w.OtherOrder.AtOnce, w.OtherOrder.Waves), want)
	}
}

func TestOnlyAScheduleThatIsNearHoldsUpARack(t *testing.T) {
	for opensIn, want := range map[time.Duration]string{time.Hour: "[r0]", 24 * time.Hour: "[r0 r1]"} {
		w := newWorld(t, 2, 2)
		w.v.Maintenances = []*ferryv1.Maintenance{{Name: "later", Place: "r1h0", Opens: timestamppb.New(w.now.Add(opensIn))}}
		w.start(&order{}).until("the end", w.Over)
		w.expect(fmt.Sprint("the commands, with a schedule in ", opensIn), w.ran, want)
	}
}

func TestMaxFillKeepsRacksFromClosingTogether(t *testing.T) {
	for maxFill, want := range map[float64]string{0: "3", 0.5: "1"} {
		w := newWorld(t, 8, 2)
		w.start(&order{AtOnce: 3, MaxFill: maxFill})
		w.expect("the racks of the second wave", len(slices.DeleteFunc(w.parts(), func(part string) bool { return !strings.HasSuffix(part, ":2") })), want)
	}
}
