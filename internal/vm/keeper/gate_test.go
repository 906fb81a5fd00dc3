package keeper

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestGate(t *testing.T) {
	tests := []struct {
		name, events string
		from, want   fleet.Gate
		wantLabel    string
	}{
		{"a release in time holds for ever", "pause release wait die", fleet.Running, fleet.Released, "release"},
		{"the watchdog opens a paused gate", "pause wait", fleet.Running, fleet.Running, ""},
		{"a release after it is refused", "pause wait release", fleet.Running, fleet.Running, ""},
		{"so is one that a frozen keeper reads late", "pause freeze release", fleet.Running, fleet.Running, ""},
		{"the agent's death does not wait for it", "pause die", fleet.Running, fleet.Running, ""},
		{"an abort resumes a released copy", "pause release resume", fleet.Running, fleet.Running, "resume"},
		{"an earlier agent's death does not cut a pause short", "die pause", fleet.Running, fleet.Paused, ""},
		{"nothing but resume opens a staged copy", "release wait die", fleet.Staged, fleet.Staged, ""},
	}
	for _, test := range tests {
		g, now := gate{state: test.from}, time.Unix(1, 0)
		for event := range strings.FieldsSeq(test.events) {
			switch event {
			case "pause":
				g.pause(now.Add(time.Second))
			case "release":
				g.release(now, []byte(event))
			case "resume":
				g.resume([]byte(event))
			case "die":
				g.abandon()
			case "wait", "freeze":
				now = now.Add(time.Second)
			}
			if event != "freeze" && g.overdue(now) {
				g.resume(g.label)
			}
		}
		if g.state != test.want || string(g.label) != test.wantLabel {
			t.Errorf("%s: the gate is %s with %q, want %s with %q", test.name, g.state, g.label, test.want, test.wantLabel)
		}
	}
}

func TestAThrottleKeepsToItsShareAndItsLease(t *testing.T) {
	for _, share := range []float64{0.01, 0.2, 0.7, maxShare} {
		for _, lateness := range []time.Duration{1, 50 * time.Microsecond, 3 * time.Millisecond} {
			var th throttle
			var stalled time.Duration
			start := time.Unix(1, 0)
			th.set(share, start.Add(10*time.Second))
			for now := start; th.wait(now) < fleet.Forever; {
				now = now.Add(max(th.wait(now), 0) + rand.N(lateness))
				if th.wait(now) <= 0 {
					th.flip(now)
					if !th.stalled {
						stalled += th.stall
					}
				}
			}
			got := stalled.Seconds() / 10
			if th.stalled || got > share+0.001 || lateness == 1 && got < share-0.001 {
				t.Errorf("share %v, up to %v late: stalled for %.3f of the lease, and at its end %t", share, lateness, got, th.stalled)
			}
		}
	}
}
