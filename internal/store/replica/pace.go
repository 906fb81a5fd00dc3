package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// A Pace follows how long this process's log takes to sync. The zero Pace is ready.
type Pace struct {
	seconds float64
	syncs   uint64
	means   [5]time.Duration // of the last intervals that had a sync, newest first
}

// Measure ends an interval, and returns the median of the last few: one slow
// sync does not move it.
func (p *Pace) Measure() time.Duration {
	var metric dto.Metric
	logSyncs.Write(&metric)
	seconds, syncs := metric.Histogram.GetSampleSum(), metric.Histogram.GetSampleCount()
	if syncs > p.syncs {
		copy(p.means[1:], p.means[:])
		p.means[0] = time.Duration((seconds - p.seconds) / float64(syncs-p.syncs) * float64(time.Second))
		p.seconds, p.syncs = seconds, syncs
	}
	return slices.Sorted(slices.Values(p.means[:]))[len(p.means)/2]
}

// logSyncs is etcd's own histogram. It does not export that, but registering a
// twin returns it.
var logSyncs = func() prometheus.Histogram {
	twin := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "etcd_disk_wal_fsync_duration_seconds",
		Help: "The latency distributions of fsync called by WAL.",
	})
	if taken, ok := errors.AsType[prometheus.AlreadyRegisteredError](prometheus.Register(twin)); ok {
		return taken.ExistingCollector.(prometheus.Histogram)
	}
	return twin
}()
