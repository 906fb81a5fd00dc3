package agent

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/network/endpoint"
	"github.com/tallowmere/ferry/internal/network/forwarder"
)

// metrics counts what the host does, for Prometheus and for the controller.
type metrics struct {
	moves      *prometheus.CounterVec
	pauses     prometheus.Histogram
	sent       prometheus.Counter
	mismatches prometheus.Counter
	bytes      *prometheus.CounterVec
	frames     *prometheus.CounterVec
	drops      *prometheus.CounterVec

	mu       sync.Mutex
	counters map[string]uint64 // the forwarder's
	in, out  fleet.Rate        // tenants'
}

func newMetrics(registry *prometheus.Registry) *metrics {
	with := promauto.With(registry)
	m := &metrics{
		moves:      with.NewCounterVec(prometheus.CounterOpts{Name: "ferry_agent_moves_total", Help: "Moves from this host, by outcome."}, []string{"outcome"}),
		pauses:     with.NewHistogram(prometheus.HistogramOpts{Name: "ferry_agent_pause_seconds", Help: "How long VMs stood still in moves from this host.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 11)}),
		sent:       with.NewCounter(prometheus.CounterOpts{Name: "ferry_agent_sent_bytes_total", Help: "Memory sent by moves that have ended."}),
		mismatches: with.NewCounter(prometheus.CounterOpts{Name: "ferry_agent_memory_mismatches_total", Help: "Moves from this host that failed a check of memory, before or after the commit."}),
		bytes:      with.NewCounterVec(prometheus.CounterOpts{Name: "ferry_agent_tenant_bytes_total", Help: "Tenants' traffic on the host's link, in and out."}, []string{"direction"}),
		frames:     with.NewCounterVec(prometheus.CounterOpts{Name: "ferry_agent_frames_total", Help: "Tenants' frames, by what the forwarder did with them. Those handed over are also counted as redirected."}, []string{"action"}),
		drops:      with.NewCounterVec(prometheus.CounterOpts{Name: "ferry_agent_dropped_frames_total", Help: "Tenants' frames that the forwarder dropped, by reason."}, []string{"reason"}),
	}
	// A series that first appears at 1 shows no increase.
	for _, outcome := range []trace.Outcome{trace.Moved, trace.Aborted, trace.Refused, trace.InDoubt, trace.Lost} {
		m.moves.WithLabelValues(string(outcome))
	}
	return m
}

func measureCopies(registry *prometheus.Registry, vms *localvm.Host) {
	gauge := func(name, help string, counts func(localvm.State) bool) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() (n float64) {
			for _, vm := range vms.All() {
				if counts(vm.State()) {
					n++
				}
			}
			return n
		})
	}
	gauge("ferry_agent_vms_running", "VMs that run on this host.", func(s localvm.State) bool { return s.Gate == fleet.Running })
	gauge("ferry_agent_vms_disk_error", "Guests here that are stopped because their storage is full or failing.", func(s localvm.State) bool { return s.DiskFault != "" })
	gauge("ferry_agent_vms_in_doubt", "Paused copies here that wait for an operator.", func(s localvm.State) bool { return s.InDoubt })
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "ferry_agent_vms_stopped", Help: "VMs that are shut down on this host."}, func() float64 {
		return float64(len(slices.DeleteFunc(vms.KeptVMs(), func(vm fleet.VM) bool { return !vm.Stopped })))
	})
}

func measureCompression(registry *prometheus.Registry, budget *compress.Budget) {
	opts := prometheus.CounterOpts{Name: "ferry_agent_compression_seconds_total", Help: "CPU time that moves from this host have spent on compressing. Its rate stays within compression-cores."}
	promauto.With(registry).NewCounterFunc(opts, func() float64 { return budget.Spent().Seconds() })
}

func measureEndpoint(registry *prometheus.Registry, e *endpoint.Endpoint) {
	gauge := func(name, help string, read func() int) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	gauge("ferry_agent_reflector_sessions", "Sessions with reflectors that are up; there should be two.", e.Sessions)
	gauge("ferry_agent_routes", "Routes in this host's table, with tombstones.", e.Len)
}

// forwarded is the series for one of the forwarder's counts.
func (m *metrics) forwarded(name string) prometheus.Counter {
	switch reason, dropped := strings.CutPrefix(name, forwarder.Dropped); {
	case dropped:
		return m.drops.WithLabelValues(reason)
	case name == forwarder.BytesIn:
		return m.bytes.WithLabelValues("in")
	case name == forwarder.BytesOut:
		return m.bytes.WithLabelValues("out")
	}
	return m.frames.WithLabelValues(name)
}

// observe counts the moves that end, and those that fail the whole-memory check.
func (m *metrics) observe(e trace.Event) {
	if e.Mismatch {
		m.mismatches.Inc()
	}
	report := e.Report
	if report == nil {
		return
	}
	m.moves.WithLabelValues(string(report.Outcome)).Inc()
	m.sent.Add(float64(report.Sent))
	if report.AbortedAsNotIdentical() {
		m.mismatches.Inc()
	}
	if longest := max(report.Pause.Total, report.CalledOff.Total); longest > 0 {
		m.pauses.Observe(longest.Seconds())
	}
}

// follow reads the forwarder's counts until ctx ends.
func (m *metrics) follow(ctx context.Context, kernel Kernel) {
	for last := time.Now(); ctx.Err() == nil; time.Sleep(countersEvery) {
		counters, err := kernel.Counters()
		if err != nil {
			continue
		}
		// The kernel forwards while the agent stalls, so this may be far more than countersEvery.
		span := time.Since(last)
		last = last.Add(span)
		m.mu.Lock()
		gain := func(name string) uint64 { return max(counters[name], m.counters[name]) - m.counters[name] }
		for name := range counters {
			m.forwarded(name).Add(float64(gain(name)))
		}
		if m.counters != nil {
			m.in, m.out = fleet.Bytes(gain(forwarder.BytesIn)).Per(span), fleet.Bytes(gain(forwarder.BytesOut)).Per(span)
		}
		m.counters = counters
		m.mu.Unlock()
	}
}

// traffic returns the rates of tenants' traffic into and out of the host.
func (m *metrics) traffic() (in, out fleet.Rate) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.in, m.out
}
