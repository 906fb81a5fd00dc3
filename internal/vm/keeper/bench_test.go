package keeper

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A stopwatch reports percentiles: in a pause, the mean hides what matters.
type stopwatch map[string][]time.Duration

func (s stopwatch) time(name string, f func()) {
	began := time.Now()
	f()
	s[name] = append(s[name], time.Since(began))
}

func (s stopwatch) report(b *testing.B) {
	b.ReportMetric(0, "ns/op")
	for name, times := range s {
		slices.Sort(times)
		b.ReportMetric(float64(times[len(times)/2].Microseconds()), name+"-p50-µs")
		b.ReportMetric(float64(times[len(times)*99/100].Microseconds()), name+"-p99-µs")
	}
}

func BenchmarkLaunchStaged(b *testing.B) {
	s := stopwatch{}
	for b.Loop() {
		var r *rig
		s.time("launch", func() { r = start(b, writer(fleet.GiB, 900*fleet.MBps), true) })
		must.Do(b, r.Destroy())
	}
	s.report(b)
}

// Each step starts from cold caches and sleeping threads, as it does in a move.
func BenchmarkPause(b *testing.B) {
	r, s := start(b, writer(512*fleet.MiB, 900*fleet.MBps), false), stopwatch{}
	step := func(name string, f func()) {
		time.Sleep(3 * time.Millisecond)
		s.time(name, f)
	}
	for b.Loop() {
		step("answer", func() { r.add(1) })
		step("pause", func() { must.Do(b, r.Pause(time.Second)) })
		step("release", func() { must.Do(b, r.Release(nil)) })
		step("resume", func() { must.Do(b, r.Resume(nil)) })
	}
	s.report(b)
}

// Memory is protected again so often that nearly every write takes a fault.
func BenchmarkWriterUnderTracking(b *testing.B) {
	for _, rate := range []fleet.Rate{900 * fleet.MBps, 1800 * fleet.MBps, 4000 * fleet.MBps} {
		for _, share := range []float64{0, 0.7} {
			b.Run(fmt.Sprintf("%v/stalled=%v", rate, share), func(b *testing.B) {
				r := start(b, writer(fleet.GiB, rate), false)
				tracker, err := memory.Track(r.Memory())
				must.Do(b, err)
				defer tracker.Close()
				must.Do(b, r.Throttle(share, time.Hour))
				first := r.add(0)
				for b.Loop() {
					for page := 0; page < r.Memory().Pages(); page += 4096 {
						_, err := tracker.Harvest(memory.Span{First: page, End: page + 4096}, nil)
						must.Do(b, err)
					}
				}
				last := r.add(0)
				b.ReportMetric(1-float64(last.Done-first.Done)/float64(last.Due-first.Due), "slowdown")
			})
		}
	}
}
