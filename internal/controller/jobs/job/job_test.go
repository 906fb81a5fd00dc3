package job

import (
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
	"github.com/tallowmere/ferry/internal/fleet"
)

func TestNeitherAPauseNorAChangeOfLeaderShiftsAWindow(t *testing.T) {
	start := time.Unix(1e9, 0)
	minute := func(n time.Duration) time.Time { return start.Add(n * time.Minute) }
	j := New(&ferryv1.Order{Id: "a", Drain: "r0"}, "ann", start)
	j.Steer(&ferryv1.SteerJobRequest{Paused: new(true)}, "bob", minute(5))
	j.Steer(&ferryv1.SteerJobRequest{Paused: new(true), Bandwidth: new(float64(fleet.Gbit))}, "bob", minute(7))

	j = Restore(j.Describe(minute(7)), &maintenance.Book{})
	j.Steer(&ferryv1.SteerJobRequest{Paused: new(false)}, "ann", minute(65))
	if !j.Due.Equal(minute(20)) || j.Limit != fleet.Gbit || len(j.Interventions) != 3 {
		t.Errorf("after an hour's pause it is due in %v, capped at %v, after %v", j.Due.Sub(start), j.Limit, j.Interventions)
	}
}

func TestAForecastIsStretchedByHowSlowlyItComesTrue(t *testing.T) {
	start := time.Unix(1e9, 0)
	for left, want := range map[time.Duration]time.Duration{10: 10, 15: 30, 20: 160, 2: 2} { // in seconds
		j := New(&ferryv1.Order{Drain: "r0"}, "ann", start)
		j.Expect(prospect{left: 20 * time.Second}, start)
		now := start.Add(10 * time.Second)
		j.Expect(prospect{left: left * time.Second}, now)
		if got := j.Expected.Sub(now); got != want*time.Second {
			t.Errorf("10s after a forecast of 20s, one of %ds is shown as %v, not %ds", left, got, want)
		}
	}
}
