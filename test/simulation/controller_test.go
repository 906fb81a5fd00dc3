package simulation

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/boundary"
	"github.com/tallowmere/ferry/internal/controller"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/network/reflector"
	"github.com/tallowmere/ferry/internal/pki"
)

// A node is a machine that runs a real controller.
type node struct {
	w              *world
	name           string
	machine        int
	process        *process
	real           *controller.Controller
	api            ferryv1.FerryServiceClient
	hosts, records file // on its disk
	restarted      bool

	clockAhead time.Duration
	jumpedBy   time.Duration // at jumpedAt
	jumpedAt   time.Time

	cutFromStore, cutFromHosts int // how many faults make it so
}

func newNode(w *world, index int) *node {
	n := &node{w: w, name: fmt.Sprint("controller", index), machine: 1 + index}
	fromOperator := route{
		w: w, open: func() bool { return true }, server: func() *process { return n.process },
		annotate: func(ctx context.Context) context.Context {
			return daemon.WithCaller(ctx, pki.Grant{Peer: pki.Peer{Role: pki.Operator, Name: w.operator}})
		},
	}
	n.api = ferryv1.NewFerryServiceClient(fromOperator.client(), "http://"+n.name)
	n.start()
	return n
}

type file []byte

func (f *file) Load() ([]byte, error) { return *f, nil }

func (f *file) Save(data []byte) error {
	*f = data
	return nil
}

func (f *file) Append(data []byte) error { return f.Save(append(*f, data...)) }

// start runs a controller that remembers only what is on its disk.
func (n *node) start() {
	if n.process.alive() {
		return
	}
	p := n.w.newProcess(n.machine)
	store := n.w.store.clientForController(n.name, func() bool { return p.alive() && n.cutFromStore == 0 })
	self := ledger.Leader{Name: n.name, Addr: netip.AddrFrom4([4]byte{192, 0, 2, byte(n.machine)})}
	real := controller.New(self, n.w.authority, store, func(h fleet.Host) agentv1.AgentServiceClient { return n.dial(p, h) }, reflectors{n.w})
	real.UseDisk(&n.hosts, &n.records)
	if n.w.hasFenceAgent() {
		real.FenceAgent, real.AutoFence.AtMost = switches{n.w}, n.w.fenceCap
	}
	p.handler = real.Handler()
	n.restarted = n.process != nil
	n.process = p
	n.real = real
	n.w.background.Go(func() {
		enterMachine(n.machine)
		real.Run(p.ctx)
	})
}

// A dispatch is when a controller sent a request to an agent.
type dispatch struct {
	from *node
	at   time.Time // with the controller's wall clock
}

type dispatchKey struct{}

func (n *node) dial(p *process, record fleet.Host) agentv1.AgentServiceClient {
	h := n.w.host(record.Name)
	r := route{
		w: n.w, server: func() *process { return h.agent },
		open: func() bool { return p.alive() && n.cutFromHosts == 0 && h.cutFromControllers == 0 && !h.off },
		annotate: func(ctx context.Context) context.Context {
			return context.WithValue(ctx, dispatchKey{}, &dispatch{n, time.Now()})
		},
	}
	return boundary.Agent(h.Name, r.client(), "http://"+h.Name)
}

func (n *node) leads() bool {
	if !n.process.alive() {
		return false
	}
	answer, _ := n.real.GetLeader(n.w.ctx, &ferryv1.GetLeaderRequest{})
	return answer.Leading
}

// wallClock is the time that the machine shows. It has no monotonic reading.
// Whichever machine the caller is on, its monotonic clock is the same.
func (n *node) wallClock() time.Time {
	return n.w.began.Round(0).Add(time.Since(n.w.began) + n.clockAhead)
}

func (n *node) jumpClock(by time.Duration) {
	n.clockAhead += by
	n.jumpedBy = by
	n.jumpedAt = time.Now()
	setClock(n.machine, int64(n.clockAhead))
}

// reflectors know only which endpoints are in touch with them.
type reflectors struct{ w *world }

func (r reflectors) Unconfirmed(ctx context.Context, _ []location.Route, hosts []fleet.Host) (lagging []string) {
	for {
		time.Sleep(r.w.dice.between(time.Millisecond, 20*time.Millisecond))
		if r.w.onConfirmation != nil {
			r.w.onConfirmation()
		}
		lagging = nil
		for _, record := range hosts {
			if h := r.w.host(record.Name); !h.agent.alive() || h.cutFromReflectors > 0 {
				lagging = append(lagging, h.Name)
			} else {
				h.missedRoutes = nil
			}
		}
		if len(lagging) == 0 || ctx.Err() != nil {
			return lagging
		}
		select {
		case <-r.w.healed.Next():
		case <-ctx.Done():
		}
	}
}

func (reflectors) Audit(_ context.Context, hosts []fleet.Host) (reflector.Findings, error) {
	return reflector.Findings{Audited: len(hosts)}, nil
}

func (reflectors) Vouch(context.Context, string, []location.Route) {}

// Pace lets few VMs be paused each second, so that moves have to wait for their turns.
func (reflectors) Pace(context.Context, float64) float64 { return 10 }
