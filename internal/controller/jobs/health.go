package jobs

import (
	"cmp"
	"context"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/jobs/health"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
)

// This file feeds package health with polls and probes, and keeps its records in the ledger.

// healthPrefix begins the key of a host's record. A host that has not failed has none.
const healthPrefix = "health/"

// ratePrefix begins the key of a link that a job has found slow.
const ratePrefix = "rate/"

// loadHealth skips a damaged record, which the host's next failure replaces.
func (r *Runner) loadHealth() error {
	documents, err := r.ledger.Documents(r.term, healthPrefix)
	for _, d := range documents {
		if record := (&ferryv1.HostHealth{}); proto.Unmarshal(d.Value, record) == nil {
			r.health.Restore(strings.TrimPrefix(d.Key, healthPrefix), shifted(record, -ledger.Ahead(r.term)), time.Now())
		}
	}
	rates, errRates := r.ledger.Documents(r.term, ratePrefix)
	for _, d := range rates {
		if record := (&ferryv1.MeasuredRate{}); proto.Unmarshal(d.Value, record) == nil {
			r.health.RestoreRate(record)
		}
	}
	return cmp.Or(err, errRates)
}

func (r *Runner) saveHealth() {
	messages := map[string]proto.Message{}
	r.with(func(_ *job.State, now time.Time) {
		for host, record := range r.health.TakeChanged(now) {
			messages[healthPrefix+host] = shifted(record, ledger.Ahead(r.term))
		}
		for link, record := range r.health.TakeChangedRates() {
			messages[ratePrefix+link] = record
		}
	})
	if len(messages) > 0 {
		_ = await(r.term, r.term, r.records.put(messages)) // so that writes do not pile up while the store is down
	}
}

// AddHealth gives each host its record of health, if it has one.
func (r *Runner) AddHealth(hosts []*ferryv1.Host) []*ferryv1.Host {
	r.with(func(_ *job.State, now time.Time) {
		for _, h := range hosts {
			h.Health = r.health.Describe(h.Name, now)
		}
	})
	return hosts
}

func (r *Runner) probe(p health.Probe) {
	ctx, cancel := context.WithTimeout(r.term, probeTimeout)
	defer cancel()
	var rate fleet.Rate
	to, _ := r.fleet.Host(p.To)
	if agent, err := r.fleet.Agent(p.From); err == nil {
		request := &agentv1.MeasurePathRequest{To: p.To, Addr: to.Addr.String(), WantedRate: float64(p.Wanted)}
		if answer, err := agent.MeasurePath(ctx, connect.NewRequest(request)); err == nil {
			rate = fleet.Rate(answer.Msg.Rate)
		}
	}
	r.post(func(s *job.State) { s.RecordProbe(p, rate, time.Now()) })
	r.wakeLoop()
}
