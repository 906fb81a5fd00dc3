package reflector

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	claims                      *prometheus.CounterVec
	refused, ended, interrupted prometheus.Counter
}

func newMetrics(r *Reflector) *metrics {
	factory := promauto.With(r.config.Metrics)
	gauge := func(name, help string, read func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			r.mu.Lock()
			defer r.mu.Unlock()
			return float64(read())
		})
	}
	gauge("ferry_reflector_routes", "Routes in the table, with tombstones.", r.routes.table.Len)
	gauge("ferry_reflector_parked_routes", "VMs with an advertised route that the ledger does not bear out yet.", func() int { return len(r.registry.parked) })
	gauge("ferry_reflector_peers", "Sessions that are up.", func() int { return len(r.peers) })
	gauge("ferry_reflector_peers_behind", "Peers that are catching up, or have not yet been sent every update.", func() (n int) {
		for _, p := range r.peers {
			if !p.caughtUp.Load() || p.sent.Load() < r.log.Load().end() {
				n++
			}
		}
		return n
	})
	m := &metrics{
		claims:      factory.NewCounterVec(prometheus.CounterOpts{Name: "ferry_reflector_claims_total", Help: "New routes that peers advertised, by the ledger's verdict."}, []string{"verdict"}),
		refused:     factory.NewCounter(prometheus.CounterOpts{Name: "ferry_reflector_sessions_refused_total", Help: "Connections that did not become sessions."}),
		ended:       factory.NewCounter(prometheus.CounterOpts{Name: "ferry_reflector_sessions_ended_total", Help: "Sessions that have ended."}),
		interrupted: factory.NewCounter(prometheus.CounterOpts{Name: "ferry_reflector_catchups_interrupted_total", Help: "Sessions that ended while the peer was being sent the table."}),
	}
	for _, v := range []verdict{accepted, parked, rejected} {
		m.claims.WithLabelValues(string(v))
	}
	return m
}
