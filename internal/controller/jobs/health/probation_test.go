package health

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// poll plays a history for the first so many of a fleet's hosts, a second for each letter, and
// returns when it ends. The other hosts always answer.
//
//	.  answers          x  is silent        c  has crashed      h  is held, and silent
//	l  answers late     H  is held          s  has been restarted on purpose
func poll(tracker *Tracker, history string, afflicted, hosts int) time.Time {
	now, run := start, uint64(1)
	for _, event := range history {
		if event == 'c' || event == 's' {
			run++
		}
		for i := range hosts {
			p := Poll{Host: fmt.Sprint("h", i), Asked: now, Ended: now, Answered: true, Run: 1}
			if i < afflicted {
				p.Answered, p.Run, p.AfterStop, p.Held = event != 'x' && event != 'h', run, event == 's', event == 'h' || event == 'H'
			}
			if i < afflicted && event == 'l' {
				p.Ended = now.Add(600 * time.Millisecond)
			}
			tracker.NotePoll(p)
		}
		now = now.Add(time.Second)
		tracker.PardonSharedFailures(now)
		tracker.Prune(now)
	}
	return now
}

func calm(seconds int) string { return strings.Repeat(".", seconds) }

func TestProbation(t *testing.T) {
	tests := []struct {
		name, history string
		want          plan.Health
	}{
		{"no failure", "....", plan.Sound},
		{"one absence", ".xxx" + calm(25), plan.Suspect},
		{"is soon over", ".xxx" + calm(35), plan.Sound},
		{"but the next counts double", ".x" + calm(600) + "x" + calm(55), plan.Failing},
		{"and ends too", ".x..x" + calm(65), plan.Sound},
		{"the third counts fourfold", ".x..x..x" + calm(115), plan.Failing},
		{"no probation lasts much over an hour", strings.Repeat(".x.", 100) + calm(65*60), plan.Sound},
		{"old failures are forgotten", ".x..x" + calm(3*3600) + "x.", plan.Suspect},
		{"time without power does not serve a crash's probation", ".c." + strings.Repeat("h", 100) + "H" + calm(20), plan.Suspect},
		{"but time afterwards does", ".c." + strings.Repeat("h", 100) + "H" + calm(35), plan.Sound},
		{"a crash between two polls", ".c...", plan.Suspect},
		{"a crash and its absence are one failure", ".xxc...", plan.Suspect},
		{"an upgrade", ".xxs..s...", plan.Sound},
		{"an upgrade excuses no earlier failure", ".x..xs...", plan.Suspect},
		{"one late answer", ".l...", plan.Sound},
		{"two late answers", ".l...l...", plan.Suspect},
		{"a minute of them", strings.Repeat(".l", 30) + calm(55), plan.Suspect},
		{"counts no more than two", strings.Repeat(".l", 30) + calm(65), plan.Sound},
		{"late answers that are far apart", ".l" + calm(100) + "l...", plan.Sound},
		{"a maintenance", ".HhhHhhH...", plan.Sound},
		{"a host that goes on flapping in its maintenance", ".x." + strings.Repeat("hHHHHHHHHHHHHHHHHHH", 3) + ".", plan.Failing},
		{"but its reboot does not count", ".x.Hhhc.", plan.Suspect},
		{"a host that is reopened before it has booted", ".Hhhxxxc...", plan.Sound},
		{"a failure after a maintenance", ".Hhc.x...", plan.Suspect},
		{"a host that is only starting", "xx...", plan.Sound},
	}
	for _, test := range tests {
		tracker := NewTracker()
		now := poll(tracker, test.history, 1, 4)
		if got := tracker.Health("h0", now); got != test.want || (tracker.Reason("h0", now) == "") != (got == plan.Sound) {
			t.Errorf("%s: the health is %d (%s), want %d", test.name, got, tracker.Reason("h0", now), test.want)
		}

		next := NewTracker()
		for host, record := range tracker.TakeChanged(now) {
			next.Restore(host, record, now)
		}
		if got := next.Health("h0", now); got != test.want {
			t.Errorf("%s: to the next leader the health is %d, want %d", test.name, got, test.want)
		}
	}
}

func TestNoHostIsBlamedForTheControllersOwnTrouble(t *testing.T) {
	for _, test := range []struct{ silent, hosts, blamed int }{
		{6, 6, 0}, {4, 6, 0}, {2, 6, 2}, {1, 2, 1}, {40, 4000, 40}, {200, 4000, 0},
	} {
		tracker := NewTracker()
		now := poll(tracker, ".xx...", test.silent, test.hosts)
		if saved := len(tracker.TakeChanged(now)); saved != test.blamed || len(tracker.records) != test.blamed {
			t.Errorf("%d of %d hosts fell silent at once, and %d have a record", test.silent, test.hosts, len(tracker.records))
		}
	}
}

func TestFailedMovesCountOnlyFromTwoSoundSources(t *testing.T) {
	for sources, want := range map[string]plan.Health{"h1 h1 h1": plan.Sound, "h0 h1": plan.Sound, "h1 h2": plan.Suspect, "h1 h2 h1 h2": plan.Suspect} {
		tracker := NewTracker()
		now := poll(tracker, ".x..", 1, 4)
		for source := range strings.FieldsSeq(sources) {
			tracker.NoteFailedMove(Path{source, "h3"}, now)
		}
		if got := tracker.Health("h3", now); got != want {
			t.Errorf("after failed moves from %s the health is %d, want %d", sources, got, want)
		}
	}
}

func TestOnlyADestinationThatTwoHostsFindSlowIsMarked(t *testing.T) {
	hosts := plan.Fleet{}
	for _, name := range []string{"r0h0", "r0h1", "r1h0", "r1h1", "r2h0"} {
		hosts[name] = &plan.Host{Host: fleet.Host{Name: name, Rack: name[:2], Link: 10 * fleet.Gbit}}
	}
	for slow, marked := range map[string]bool{"none": false, "r1h0": true, "r1": true, "r0h0": false, "r0": false, "all": false} {
		tracker, now := NewTracker(), start
		answer := func(probes ...Probe) {
			for _, p := range probes {
				rate := p.Wanted
				if slow == "all" || strings.HasPrefix(p.From, slow) != strings.HasPrefix(p.To, slow) {
					rate = 100 * fleet.Mbit
				}
				tracker.NoteProbe(p, rate, now)
			}
		}
		_, first := tracker.MayBegin(hosts["r0h0"], "r1h0", 10*fleet.Gbit, now)
		answer(*first)
		for len(tracker.inquiries) > 0 {
			answer(tracker.WitnessProbes(hosts, now)...)
		}
		if ok, _ := tracker.MayBegin(hosts["r0h0"], "r1h0", 10*fleet.Gbit, now); !ok || tracker.IsSlow("r1h0") != marked {
			t.Errorf("with %s slow, a move may begin: %t, and r1h0 is marked: %t", slow, ok, tracker.IsSlow("r1h0"))
		}

		now = now.Add(time.Hour)
		tracker.Prune(now)
		if answer(tracker.WitnessProbes(hosts, now)...); tracker.IsSlow("r1h0") != marked {
			t.Errorf("with %s slow, the verdict has not lasted", slow)
		}
		slow, now = "none", now.Add(longestRetest)
		if answer(tracker.WitnessProbes(hosts, now)...); tracker.IsSlow("r1h0") {
			t.Error("the mark has outlasted the repair")
		}
	}
}

func TestMeasuredRates(t *testing.T) {
	for _, test := range []struct {
		carried    fleet.Rate
		span, idle time.Duration
		want       float64
	}{
		{0.9, 5 * time.Second, 0, 0},
		{0.5, 500 * time.Millisecond, 0, 0},
		{0.5, 1500 * time.Millisecond, 0, 0.5},
		{0.5, 5 * time.Second, time.Minute, 0},
		{0, 5 * time.Second, 0, 1 - gaugeStep}, // a link without any rate would take for ever
	} {
		tracker, now := NewTracker(), start
		for ; now.Sub(start) < test.span; now = now.Add(100 * time.Millisecond) {
			tracker.NoteRate(Path{"a", "b"}, plan.Expectation{Rate: fleet.Gbit, FromRack: "r0", ToRack: "r1"}, test.carried*fleet.Gbit, 100*time.Millisecond, now)
		}
		a := &plan.Host{Host: fleet.Host{Rack: "r0"}}
		if tracker.ShowRates(plan.Fleet{"a": a}, now.Add(test.idle)); a.ShortOut != (plan.Shortfall{Link: test.want, Uplink: test.want}) {
			t.Errorf("%+v: the shortfall is %+v", test, a.ShortOut)
		}
	}
}

func TestAHostThatReceivedNothingStillHasARate(t *testing.T) {
	tracker, a := NewTracker(), &plan.Host{Host: fleet.Host{Link: fleet.Gbit}}
	tracker.MarkSlow("a", 0, start)
	if tracker.ShowRates(plan.Fleet{"a": a}, start); a.ShortIn.Link != float64(1-minLinkRate/a.Link) || a.Link != fleet.Gbit {
		t.Errorf("the link lacks %v of %v", a.ShortIn.Link, a.Link)
	}
}

func TestRacksThatFailTogetherAreNotPardoned(t *testing.T) {
	for _, test := range []struct {
		name    string
		crashes bool
		afflict func(rack, host int) bool
		want    plan.Health
	}{
		{"two racks are cut off", false, func(rack, _ int) bool { return rack < 2 }, plan.Suspect},
		{"a pod is cut off", false, func(rack, _ int) bool { return rack < 10 }, plan.Suspect},
		{"most of the fleet loses power", true, func(rack, _ int) bool { return rack < 60 }, plan.Suspect},
		{"the controller misses a host of each rack", false, func(_, host int) bool { return host == 0 }, plan.Sound},
	} {
		tracker, now := NewTracker(), start
		for second := range 6 {
			for i := range 4000 {
				p := Poll{Host: fmt.Sprint("h", i), Rack: fmt.Sprint("r", i/40), Asked: now, Ended: now, Answered: true, Run: 1}
				if test.afflict(i/40, i%40) {
					if p.Answered = second != 1; second > 1 && test.crashes {
						p.Run++
					}
				}
				tracker.NotePoll(p)
			}
			now = now.Add(time.Second)
			tracker.PardonSharedFailures(now)
		}
		if got := tracker.Health("h0", now); got != test.want {
			t.Errorf("%s: the health is %v, want %v", test.name, got, test.want)
		}
	}
}
