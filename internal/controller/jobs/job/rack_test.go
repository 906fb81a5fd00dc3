package job

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/controller/jobs/health"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/trace"
)

var seeds = flag.Uint64("seeds", 1, "how often to play each trouble in TestARackDrainsThroughTrouble")

// A rack plays a drain with VMs of real sizes, which no lab on one machine can hold. The
// decisions are the real ones, but hosts and links are a model: VMs write nothing, and moves
// share each link equally, up to their grants. It shows what the rules about unhealthy
// hosts cost or save (journal/noise-rules.md).
type rack struct {
	*State
	job     *Job
	elapsed time.Duration
	hosts   plan.Fleet
	vms     map[string]VM
	moves   map[string]*modelMove // by VM
	random  *rand.Rand

	// What is wrong now. A trouble sets these anew at every step.
	linkRate map[string]fleet.Rate // of a host, or of "uplink", where that is not as configured
	unheard  map[string]bool       // hosts that do not answer the controller
	dead     map[string]bool       // hosts whose agents are down, so that moves to them fail

	silentSince map[string]time.Time
	aborted     int // attempts that had sent pages
	mostCopies  int // in flight at once
}

type modelMove struct {
	task       *Task
	attempt    *attempt.Attempt
	sent       fleet.Bytes
	rate       fleet.Rate
	handedOver bool
}

const (
	rackSources = 8
	rackUplink  = 27 * fleet.Gbit // a third of the hosts' links
	rackStep    = 100 * time.Millisecond
)

var rackVMs = []fleet.Bytes{28, 20, 16, 8, 8, 4, 4, 4} // GiB, on each source

// newRack drains r0 into hosts that each have room for exactly one source's VMs.
func newRack(destinations int, seed uint64) *rack {
	r := &rack{
		State: newState(),
		job:   New(&ferryv1.Order{Id: "j", Drain: "r0"}, "ann", time.Unix(1e9, 0)),
		hosts: plan.Fleet{}, vms: map[string]VM{}, moves: map[string]*modelMove{},
		random: rand.New(rand.NewPCG(seed, 0)), silentSince: map[string]time.Time{},
	}
	var perSource fleet.Bytes
	for _, gib := range rackVMs {
		perSource += gib * fleet.GiB
	}
	for i := range rackSources {
		name := fmt.Sprint("r0h", i)
		r.hosts[name] = &plan.Host{Host: fleet.Host{Name: name, Rack: "r0", Memory: perSource, Link: 10 * fleet.Gbit, Uplink: rackUplink, Cordoned: true}, Used: perSource}
		for k, gib := range rackVMs {
			spec := fleet.Spec{Name: fmt.Sprint(name, "-", k), Memory: gib * fleet.GiB, Policy: fleet.DefaultPolicy}
			r.vms[spec.Name] = VM{VM: fleet.VM{Spec: spec, Host: name}, State: ferryv1.Running}
			r.SetProfile(r.job.Add(spec, name), precopy.Profile{Memory: spec.Memory, NonZero: spec.Memory})
		}
	}
	for i := range destinations {
		name := destination(i)
		r.hosts[name] = &plan.Host{Host: fleet.Host{Name: name, Rack: fmt.Sprint("r", 1+i%4), Memory: perSource, Link: 10 * fleet.Gbit}}
	}
	r.begin(r.job)
	r.showHolds(r.view(r.job.Started)) // which finds the hosts of r0
	for _, h := range r.hosts {
		r.holdIfClosed(h)
	}
	return r
}

func destination(i int) string { return fmt.Sprint("d", i) }

func (r *rack) drain(trouble func(*rack)) {
	for ; r.job.Outcome == ""; r.elapsed += rackStep {
		now := r.job.Started.Add(r.elapsed)
		r.linkRate, r.unheard, r.dead = map[string]fleet.Rate{}, map[string]bool{}, map[string]bool{}
		trouble(r)
		r.setRates()
		for _, vm := range slices.Sorted(maps.Keys(r.moves)) {
			r.advance(r.moves[vm], now)
		}
		for _, action := range r.reconcileWithProbes(func() *View { return r.view(now) }, now, r.probe) {
			if start, ok := action.(StartMove); ok {
				r.moves[start.Task.VM.Name] = &modelMove{task: start.Task, attempt: start.Attempt}
			}
		}
	}
}

func (r *rack) probe(p health.Probe) fleet.Rate {
	rate := p.Wanted
	for link, limit := range r.linkRate {
		if link == p.From || link == p.To || link == "uplink" && strings.Contains(p.From+p.To, "r0") {
			rate = min(rate, max(limit, 1))
		}
	}
	return rate
}

func (r *rack) view(now time.Time) *View {
	v := &View{Fleet: plan.Fleet{}, VMs: r.vms, SilentSince: r.silentSince}
	for name, h := range r.hosts {
		v.Fleet[name] = new(*h)
		if !r.unheard[name] && !r.dead[name] {
			delete(r.silentSince, name)
		} else if v.Fleet[name].Silent = true; r.silentSince[name].IsZero() {
			r.silentSince[name] = now
		}
	}
	return v
}

// setRates raises the rates of all moves together, each until its grant or one of its links stops it.
func (r *rack) setRates() {
	const increment = 50 * fleet.Mbit
	free := map[string]fleet.Rate{"uplink": rackUplink}
	for name, h := range r.hosts {
		free[name] = h.Link
	}
	maps.Copy(free, r.linkRate)
	var rising []*modelMove
	for _, vm := range slices.Sorted(maps.Keys(r.moves)) {
		if m := r.moves[vm]; !m.handedOver {
			m.rate, rising = 0, append(rising, m)
		}
	}
	copies := 0
	for _, m := range rising {
		if m.sent > 0 {
			copies++
		}
	}
	r.mostCopies = max(r.mostCopies, copies)
	for len(rising) > 0 {
		rising = slices.DeleteFunc(rising, func(m *modelMove) bool {
			from, to := m.attempt.From, m.attempt.To
			more := min(increment, m.task.Share.Rate-m.rate, free[from], free[to], free["uplink"])
			m.rate, free[from], free[to], free["uplink"] = m.rate+more, free[from]-more, free[to]-more, free["uplink"]-more
			return more < increment
		})
	}
}

// advance plays one step of a move's source.
func (r *rack) advance(m *modelMove, now time.Time) {
	a, vm := m.attempt, r.vms[m.task.VM.Name]
	switch {
	case m.handedOver:
		r.hosts[a.From].Used -= vm.Memory
		r.hosts[a.To].Used += vm.Memory
		vm.Host = a.To
		r.vms[vm.Name] = vm
		a.RecordEnd(&trace.Report{Outcome: trace.Moved, Sent: m.sent}, nil)
		delete(r.moves, vm.Name)
		return
	case a.CancelReason() != "" || r.dead[a.To]:
		if m.sent > 0 {
			r.aborted++
		}
		a.RecordEnd(&trace.Report{Outcome: trace.Aborted, Sent: m.sent, DestinationFailed: r.dead[a.To]}, nil)
		delete(r.moves, vm.Name)
		return
	}
	m.sent = min(m.sent+m.rate.In(rackStep), vm.Memory)
	p := attempt.Progress{Stage: control.Copying, Sent: m.sent, Left: vm.Memory - m.sent, Rate: m.rate}
	switch {
	case p.Left == 0 && m.task.Share.Finish:
		p.Stage, m.handedOver = control.Paused, true
	case p.Left == 0:
		p.Stage = control.Copied
	case m.sent == 0 && m.task.Share.Rate == 0:
		p.Stage = control.Staged
	}
	r.RecordProgress(m.task, a, p, now)
}

// nowAndThen strikes a random one of the first n destinations for that long, every ten seconds.
func nowAndThen(n int, span time.Duration, strike func(r *rack, host string)) func(*rack) {
	var host string
	return func(r *rack) {
		phase := r.elapsed % (10 * time.Second)
		if phase == 0 {
			host = destination(r.random.IntN(n))
		}
		if phase < span {
			strike(r, host)
		}
	}
}

// during is a trouble that begins at a random time in the first minute, and lasts that long.
func during(span time.Duration, trouble func(r *rack, since time.Duration)) func(*rack) {
	var from time.Duration
	return func(r *rack) {
		if r.elapsed == 0 {
			from = time.Duration(r.random.Int64N(int64(time.Minute)))
		}
		if since := r.elapsed - from; since >= 0 && since < span {
			trouble(r, since)
		}
	}
}

func TestARackDrainsThroughTrouble(t *testing.T) {
	stall := func(r *rack, host string) { r.linkRate[host] = 0 }
	uplink := func(fraction fleet.Rate) func(*rack, time.Duration) {
		return func(r *rack, _ time.Duration) { r.linkRate["uplink"] = fraction * rackUplink }
	}
	slowLinks := func(n int) func(*rack, time.Duration) {
		return func(r *rack, _ time.Duration) {
			for i := range n {
				r.linkRate[destination(i)] = fleet.Gbit
			}
		}
	}
	// All the destinations' agents stop together, and come back one by one.
	restart := func(over time.Duration) func(*rack) {
		return during(over, func(r *rack, since time.Duration) {
			for i := range rackSources {
				r.dead[destination(i)] = since < over*time.Duration(i+1)/rackSources
			}
		})
	}
	const roomy, tight, full = 2 * rackSources, rackSources + 1, rackSources // destinations
	tests := []struct {
		name         string
		destinations int
		trouble      func(*rack)
	}{
		{"no trouble", roomy, func(*rack) {}},
		{"a link runs at a tenth", roomy, during(time.Hour, slowLinks(1))},
		{"two links run at a tenth", roomy, during(time.Hour, slowLinks(2))},
		{"four links run at a tenth", roomy, during(time.Hour, slowLinks(4))},
		{"eight links run at a tenth", roomy, during(time.Hour, slowLinks(8))},
		{"a link runs at a tenth in a tight fleet", tight, during(time.Hour, slowLinks(1))},
		{"a source runs at a fifth", roomy, during(time.Hour, func(r *rack, _ time.Duration) { r.linkRate["r0h0"] = 2 * fleet.Gbit })},
		{"hosts stall for 3s", roomy, nowAndThen(roomy, 3*time.Second, stall)},
		{"hosts stall for 3s in a tight fleet", tight, nowAndThen(tight, 3*time.Second, stall)},
		{"hosts crawl for 3s in a tight fleet", tight, nowAndThen(tight, 3*time.Second, func(r *rack, host string) { r.linkRate[host] = 20 * fleet.Mbit })},
		{"hosts miss polls for 2s", roomy, nowAndThen(roomy, 2*time.Second, func(r *rack, host string) { r.unheard[host] = true })},
		{"the uplink is halved for a minute", roomy, during(time.Minute, uplink(0.5))},
		{"the uplink has a tenth for a minute", roomy, during(time.Minute, uplink(0.1))},
		{"agents restart over 4s in a full fleet", full, restart(4 * time.Second)},
		{"agents restart over 30s in a full fleet", full, restart(30 * time.Second)},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds {
				r := newRack(test.destinations, seed)
				r.drain(test.trouble)
				t.Logf("%s in %.0f s, with %d copies thrown away and at most %d in flight", r.job.Outcome, r.elapsed.Seconds(), r.aborted, r.mostCopies)
				if r.job.Outcome != JobDrained {
					t.Errorf("the drain ended %s", r.job.Outcome)
				}
			}
		})
	}
}
