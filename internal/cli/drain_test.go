package cli

import (
	"testing"
	"time"
)

func TestTheTimeOfAPlannedDrain(t *testing.T) {
	now := time.Date(2030, 1, 31, 21, 0, 0, 0, time.FixedZone("", 3600))
	for text, want := range map[string]time.Duration{
		"22:30": 90 * time.Minute, "02:00": 5 * time.Hour, "21:00": 24 * time.Hour, "8h": 8 * time.Hour,
		"2030-02-01 02:00": 5 * time.Hour, "2030-02-01T02:00:00Z": 6 * time.Hour,
		"2030-01-30 02:00": 0, "-1h": 0, "0": 0, "tonight": 0, "25:00": 0, "": 0, // these are errors
	} {
		if when, err := parseFutureTime(text, now); (err != nil) != (want == 0) || err == nil && when.Sub(now) != want {
			t.Errorf("%q is %v, %v; want %v from now", text, when, err, want)
		}
	}
}
