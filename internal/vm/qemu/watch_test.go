package qemu

import (
	"testing"
	"time"
)

// Package guesttap tests the timing itself.
func TestAWarmUpCountsOnlyIfItEndsSoonOnAHostThatRuns(t *testing.T) {
	const ms = time.Millisecond
	tests := []struct {
		story             string
		measuredAt, every time.Duration // when the guest has answered promptly, and how often the keeper looks
		want              time.Duration
	}{
		{"a server that is slow at first", 50 * ms, lookInterval, 30 * ms},
		{"one that is slow for longer", 300 * ms, lookInterval, 30 * ms},
		{"a host that stands still", 300 * ms, 300 * ms, 0},
		{"a guest that had nothing to say for long", 2 * time.Second, lookInterval, 0},
	}
	for _, test := range tests {
		began := time.Unix(1, 0)
		w := warmUp{began, began}
		var got, measured time.Duration
		for passed, ended := test.every, false; !ended; passed += test.every {
			if passed >= test.measuredAt {
				measured = 30 * ms
			}
			got, ended = w.look(began.Add(passed), measured)
		}
		if got != test.want {
			t.Errorf("%s: got %v, want %v", test.story, got, test.want)
		}
	}
}
