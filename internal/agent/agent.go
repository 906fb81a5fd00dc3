// Package agent is the daemon on every host. It starts VMs, and carries out
// both sides of their moves.
//
// It holds nothing that matters: VMs live under their keepers, forwarding in the
// kernel, and ownership in the ledger. An agent may be killed at any instant,
// and the next one picks up from there. It is the shell around the deciding in
// packages handover and precopy.
//
// One goroutine lives each copy's life (resident.go). To follow a move, read
// send.go, copy.go, release.go and check.go on the source, and receive.go and
// arrive.go on the destination.
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/network/endpoint"
	"github.com/tallowmere/ferry/internal/network/forwarder"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/memory"
	"github.com/tallowmere/ferry/internal/vm/qemu"
)

// Config is what an agent needs beyond the settings of every daemon.
type Config struct {
	Rack         string
	Memory       fleet.Bytes
	Link, Uplink fleet.Rate
	Reflectors   []netip.Addr

	// Run is a directory that need not outlive the host's uptime.
	Run string

	// For rehearsals. No caller can set these on a running agent.
	Witness  string        // a directory where hypervisors record when they ran
	Observer string        // a unix socket that is told of every phase
	Hold     []trace.Phase // at which the agent waits for the observer
}

const (
	// storeTimeout bounds one call to the store. It outlasts an election.
	storeTimeout = 2 * time.Second

	// retryEvery is the wait before the store is tried again.
	retryEvery = 100 * time.Millisecond
)

// An agent is the parts of one host. Each is safe for concurrent use.
type agent struct {
	// ctx ends when the agent stops. Copies and moves live by it, and not by
	// the calls that began them.
	ctx context.Context

	host      fleet.Host
	id        *pki.Identity
	log       *slog.Logger
	ledger    *ledger.Client
	records   records // the ledger too
	forwarder *forwarder.Forwarder
	endpoint  *endpoint.Endpoint
	keepers   keeper.Config
	externals string // a directory
	roster    *roster
	observer  *observer
	metrics   *metrics

	sent      *recent[*outgoing] // moves from here, by id
	discarded *recent[bool]      // moves whose copy was destroyed here without running

	// incarnation is the store's, once the host is registered under it.
	incarnation atomic.Value
}

// Run is the agent, until ctx ends. It leaves VMs running and packets flowing.
func Run(ctx context.Context, node *daemon.Node, config Config) error {
	// A copy keeps several goroutines busy, and Go would let them hold up a
	// handover for 10ms at a time. With threads to spare, the kernel decides.
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), 16))
	priority.SetLowLatency()

	group, ctx := errgroup.WithContext(ctx)
	a, err := open(ctx, node, config)
	if err != nil {
		return err
	}
	defer a.ledger.Close()

	// The port is the lock: a second agent must not adopt the first one's VMs.
	moves, err := node.Listen(fleet.CopyPort)
	if err != nil {
		return err
	}
	defer moves.Close()
	if err := a.plugIn(config.Reflectors); err != nil {
		return err
	}
	// Nobody is answered before this. "I hold no such copy" must be true.
	if err := a.adopt(); err != nil {
		return err
	}

	mux := http.NewServeMux()
	mux.Handle(agentv1.NewAgentServiceHandler(api{a}))
	group.Go(func() error { return node.Serve(ctx, fleet.AgentPort, daemon.Only(mux, pki.Controller)) })
	group.Go(func() error { return a.accept(moves) })
	group.Go(func() error { return a.followStore() })
	go a.endpoint.Run(ctx)
	go a.followPeers()
	go a.metrics.follow(ctx, a.forwarder)
	node.Check(a.healthy)
	measureEndpoint(node.Metrics, a.endpoint)
	return group.Wait()
}

func open(ctx context.Context, node *daemon.Node, config Config) (*agent, error) {
	if err := memory.Supported(); err != nil {
		return nil, err
	}
	a := &agent{
		ctx:       ctx,
		host:      fleet.Host{Name: node.Name, Rack: config.Rack, Addr: node.Addr, Memory: config.Memory, Link: config.Link, Uplink: config.Uplink, Accelerator: qemu.Accelerator()},
		id:        node.Identity,
		log:       node.Log,
		keepers:   keeper.Config{Dir: filepath.Join(config.Run, "keepers"), Witness: config.Witness},
		externals: filepath.Join(config.Run, "externals"),
		roster:    newRoster(config.Memory),
		observer:  observe(ctx, config.Observer, config.Hold),
		sent:      new(recent[*outgoing]),
		discarded: new(recent[bool]),
	}
	for _, dir := range []string{a.keepers.Dir, a.externals} {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, fmt.Errorf("make the agent's run directory: %w (choose another with --run)", err)
		}
	}
	a.incarnation.Store("")
	a.metrics = newMetrics(node.Metrics, a.roster)
	a.ledger = ledger.Open(node.Identity, node.Store)
	a.records = a.ledger
	return a, nil
}

// plugIn takes over the host's forwarding as the last agent left it.
func (a *agent) plugIn(reflectors []netip.Addr) (err error) {
	if a.forwarder, err = forwarder.Open(a.host.Addr); err != nil {
		return err
	}
	a.endpoint, err = endpoint.New(endpoint.Config{Addr: a.host.Addr, Reflectors: reflectors, Identity: a.id, Log: a.log}, a.forwarder)
	return err
}

// followStore registers the host under each incarnation of the store, and has
// every copy check its record.
func (a *agent) followStore() error {
	for known := ""; ; {
		next, err := a.ledger.NextIncarnation(a.ctx, known)
		if err != nil {
			return nil
		}
		if err := a.ledger.RegisterHost(a.ctx, a.host); err != nil {
			a.log.Warn("cannot register this host", "error", err)
			time.Sleep(retryEvery)
			continue
		}
		known = next
		a.incarnation.Store(known)
		for _, r := range a.roster.all() {
			// The ledger may have forgotten a move that was opened before. One that is
			// waiting for its turn would keep its VM from claiming its record.
			if now := r.state(); now.moving != nil && now.gate == fleet.Running && now.label.Incarnation != known {
				now.moving.giveUp(errors.New("the store has been restored since the move began"))
			}
			r.nudge()
		}
	}
}

func (a *agent) healthy() error {
	switch {
	case a.incarnation.Load() == "":
		return errors.New("the host has not registered with the store; check --store, and that a majority of its members are up")
	case a.endpoint.Sessions() == 0:
		return errors.New("the host has no session with a reflector; check --reflectors, and that one of them is up")
	}
	return nil
}
