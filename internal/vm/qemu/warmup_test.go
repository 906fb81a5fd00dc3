package qemu

import (
	"testing"
	"time"
)

func TestAWarmUpCountsOnlyForAGuestThatThenAnswersPromptly(t *testing.T) {
	const ms = time.Millisecond
	tests := []struct {
		story       string
		first, then time.Duration // how long the guest takes to send a frame, after it was given one
		want        time.Duration
		hostStalls  bool
	}{
		{"a server that is slow at first", 30 * ms, ms, 30 * ms, false},
		{"one that is slow for longer", 300 * ms, ms, 300 * ms, false},
		{"a host that stands still", 300 * ms, ms, 0, true},
		{"a guest that only sends a heartbeat", 40 * ms, 40 * ms, 0, false},
		{"a guest that had nothing to say for long", 2 * time.Second, ms, 0, false},
	}
	for _, test := range tests {
		var w warmUp
		now := time.Unix(1, 0)
		w.begin(now)
		w.guestSends(now) // a frame from before the pause answers nothing
		for wait := test.first; w.underWay(); wait = test.then {
			w.guestReceives(now)
			for passed := ms; passed < wait && !test.hostStalls; passed += witnessInterval {
				w.look(now.Add(passed))
			}
			now = now.Add(wait)
			w.guestSends(now)
		}
		if got := w.result(); got != test.want {
			t.Errorf("%s: got %v, want %v", test.story, got, test.want)
		}
	}
}
