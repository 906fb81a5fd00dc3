package job

import (
	"fmt"
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 1825. Some hosts at both ends carry about a quarter of their stated rates, and the uplink limits nothing.
func TestARackWithUnevenLinksIsForecastWithinAThird(t *testing.T) {
	t.Parallel()
	r := newRack(rackSources+1, 0)
	for _, h := range r.hosts {
		h.Uplink = 0
	}
	forecasts := map[time.Duration]time.Duration{}
	r.drain(func(r *rack) {
		r.linkRate["uplink"] = 1000 * fleet.Gbit
		for i, gbit := range [][2]fleet.Rate{{3, 2}, {2.5, 3}, {4, 2.5}, {8, 8}, {9, 9}, {8, 8}} {
			r.linkRate[fmt.Sprint("r0h", i)], r.linkRate[destination(i)] = gbit[0]*fleet.Gbit, gbit[1]*fleet.Gbit
		}
		if now := r.job.Started.Add(r.elapsed); r.elapsed < 2*time.Minute && r.elapsed%(10*time.Second) == 5*rackStep {
			f := r.Forecast(r.view(now), 0, now)
			f.Simulate()
			f.Apply()
			forecasts[r.elapsed] = r.job.Expected.Sub(now)
		}
	})
	for at := 10*time.Second + 5*rackStep; at < 2*time.Minute; at += 10 * time.Second {
		if left := r.elapsed - at; (forecasts[at] - left).Abs() > left/3 {
			t.Errorf("after %v, the forecast was %v, and %v was left", at, forecasts[at].Round(time.Second), left)
		}
	}
}

// Half of the bytes have gone in 10 s of a forecast of 20, and the last move's end has come no nearer.
func TestAnEndThatStaysFarIsBelievedOnlyAsFarAsASlowLinkExplainsIt(t *testing.T) {
	start := time.Unix(1e9, 0)
	now := start.Add(10 * time.Second)
	for leftSlow, want := range map[time.Duration]time.Duration{0: 20, 90: 90, 400: 160} { // in seconds
		j := New(&ferryv1.Order{Drain: "r0"}, "ann", start)
		j.Expect(prospect{left: 20 * time.Second}, start)
		j.Expect(prospect{left: 20 * time.Second, leftSlow: leftSlow * time.Second, done: 0.5}, now)
		if got := j.Expected.Sub(now); got != want*time.Second {
			t.Errorf("with links that need %ds, the forecast is %v, not %ds", leftSlow, got, want)
		}
	}
}
