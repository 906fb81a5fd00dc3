package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallowmere/ferry/internal/store/roster"
)

type metrics struct {
	writes prometheus.Histogram
	denied prometheus.Counter
	calls  prometheus.Counter
	shed   prometheus.Counter
}

func (m *member) registerMetrics() {
	factory := promauto.With(m.Metrics)
	m.metrics.writes = factory.NewHistogram(prometheus.HistogramOpts{
		Name:    "ferry_store_write_seconds",
		Help:    "Time to make a write durable on a majority. A move takes two.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 12),
	})
	m.metrics.denied = factory.NewCounter(prometheus.CounterOpts{
		Name: "ferry_store_denied_total",
		Help: "Writes refused because the caller's certificate does not entitle it to them.",
	})
	m.metrics.calls = factory.NewCounter(prometheus.CounterOpts{
		Name: "ferry_store_calls_total",
		Help: "Calls that this member has received from the ledger's clients.",
	})
	m.metrics.shed = factory.NewCounter(prometheus.CounterOpts{
		Name: "ferry_store_shed_total",
		Help: "Hosts' calls and handshakes that this member turned away because it was busy. The hosts try again.",
	})
	flag := func(name, help string, is func(roster.Report) bool) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if is(m.report()) {
				return 1
			}
			return 0
		})
	}
	flag("ferry_store_serving", "1 while this member votes in a cluster that has a leader.", roster.Report.Serving)
	factory.NewGauge(prometheus.GaugeOpts{Name: "ferry_store_members", Help: "How many members the store is configured to have."}).Set(float64(len(m.members)))
	flag("ferry_store_leader", "1 while this member leads.", func(r roster.Report) bool { return r.Leads && r.Serving() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ferry_store_incarnation_start_time_seconds",
		Help: "When this member's incarnation was founded; 0 while it has none.",
	}, func() float64 { return float64(m.report().Cluster.Epoch) / 1e3 })
}
