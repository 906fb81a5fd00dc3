// Package reflector spreads each VM's location to every endpoint.
//
// A route is passed on only if the ledger bears it out, and only if it is newer
// than every route before it. It is encoded once, into a log that all peers
// share, and no peer can delay another. When the network is behind, updates
// wait in that log and leave in batches. The ledger is mirrored, so a store that
// is slow or down holds up no route. A reflector keeps nothing on
// disk: it takes from the ledger every location that is settled, and serves
// nobody until it has.
//
//	host's UPDATE → registry (is it true?) → routes (is it new?) → log → workers → peers
//	ledger ───────↗                                 buckets → a peer that catches up
package reflector

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/network/endpoint"
	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Config says who a reflector is and whom it talks to.
type Config struct {
	Addr     netip.Addr
	Identity *pki.Identity
	Ledger   *ledger.Client

	// Mesh lists the other reflectors, and may list this one. It is needed when
	// some hosts have no session here.
	Mesh []netip.Addr

	// Keys has the TCP-MD5 key of each third party that may peer without TLS.
	Keys map[netip.Addr]string

	// LagSocket is where a rehearsal may ask for updates to leave late: see Lag.
	LagSocket string

	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// A Reflector is safe for concurrent use.
type Reflector struct {
	config   Config
	mirror   *ledger.Mirror
	metrics  *metrics
	caughtUp chan struct{} // closed once the mirror has the whole ledger

	mu       sync.Mutex
	registry registry
	routes   routes
	peers    map[netip.Addr]*peer
	joined   int // sessions so far

	probedAt time.Time
	probed   atomic.Pointer[probe] // the latest

	lister      hostLister
	rights      rightLister
	hostsListed wait.News // after hosts have registered

	// What the send workers and the peers read without the lock.
	log       atomic.Pointer[updateLog]
	lag       atomic.Pointer[lag]
	hostList  atomic.Pointer[location.HostList]
	rightList atomic.Pointer[location.RightList]
	wanted    atomic.Uint64 // the place in the log that peers are to confirm
	dropped   atomic.Pointer[drop]
	outlived  atomic.Bool // the table may have what the store has since forgotten

	rightChanges   rightChanges
	egress         egress
	quota          downloadQuota
	workers        []*sendWorker
	fills, repairs downloadQueue // see queueFor
	routesParked   chan struct{} // wakes resolve
	hostsChanged   chan struct{} // wakes spreadHosts
	auditing       sync.Mutex
}

// New makes a reflector that knows nothing yet.
func New(config Config) *Reflector {
	r := &Reflector{
		egress:       egress{nextDownload: make(chan struct{}, 1)},
		config:       config,
		caughtUp:     make(chan struct{}),
		registry:     newRegistry(),
		rights:       newRightLister(),
		routes:       routes{cluster: config.Addr},
		peers:        make(map[netip.Addr]*peer),
		workers:      newSendWorkers(),
		fills:        newDownloadQueue(),
		repairs:      newDownloadQueue(),
		routesParked: make(chan struct{}, 1),
		hostsChanged: make(chan struct{}, 1),
	}
	r.log.Store(newLog())
	r.dropped.Store(new(drop))
	r.hostList.Store(noHosts)
	r.rightList.Store(noRights)
	r.mirror = config.Ledger.Mirror(r.follow)
	r.metrics = newMetrics(r)
	return r
}

// Ready says why the reflector does not serve yet, or is nil.
func (r *Reflector) Ready() error {
	select {
	case <-r.caughtUp:
		return nil
	default:
		return errors.New("the reflector is waiting for the ledger; check that the store is up")
	}
}

// Run serves until ctx ends.
func (r *Reflector) Run(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	start := func(f func(context.Context)) { g.Go(func() error { f(ctx); return nil }) }
	start(r.mirror.Run)
	start(r.resolve)
	start(r.spreadHosts)
	for _, w := range r.workers {
		start(func(ctx context.Context) { r.sweep(ctx, w) })
	}
	g.Go(func() error { return r.sendKnocks(ctx) })
	g.Go(func() error { return r.serveLag(ctx) })

	// The ports open at once, so that thousands of handshakes are done while the
	// ledger is being read. It is admit that waits.
	g.Go(func() error { return r.listen(ctx, fleet.RoutePort, r.config.Identity.ServerTLS(), nil) })
	if len(r.config.Keys) > 0 {
		g.Go(func() error { return r.listen(ctx, evpn.Port, nil, r.config.Keys) })
	}
	g.Go(func() error {
		for r.mirror.Sync(ctx) != nil {
			if !wait.For(ctx, retryInterval) {
				return nil
			}
		}
		close(r.caughtUp)
		r.config.Log.Info("caught up with the ledger; serving")
		return r.joinMesh(ctx)
	})
	return g.Wait()
}

// follow takes in a change to the ledger.
func (r *Reflector) follow(u ledger.Update) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.registry.incarnation != "" && r.registry.incarnation != u.Incarnation {
		r.outlived.Store(true)
	}
	facts, removed := r.registry.update(u)
	r.publish(slices.DeleteFunc(facts, func(fact location.Route) bool { return fact.Deleted() && r.isForgotten(fact) }))
	if u.Reset || r.registry.dropped != r.dropped.Load().sequence {
		r.dropTombstones()
	}
	if hosts, rights := r.lister.update(u), r.rights.update(u); hosts || rights {
		wait.Wake(r.hostsChanged)
	}
	for addr := range r.config.Keys { // a move may have opened, which changes third parties' type-3 routes
		if p := r.peers[addr]; p != nil {
			wait.Wake(p.backlogged)
		}
	}
	for _, addr := range removed {
		// The session may be that of a new host at a retired one's address.
		if p := r.peers[addr]; p != nil && r.checkRegistered(p.Session) != nil {
			p.End(evpn.Rejected("%s is no longer registered", addr))
		}
	}
}

// hear takes in what a host advertises. A plain withdrawal never gets this far:
// it has no sequence, so it may be older than the route that it would remove.
func (r *Reflector) hear(from netip.Addr, claims []location.Route) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var facts []location.Route
	for _, claim := range claims {
		if !r.routes.table.Wants(claim) {
			continue
		}
		verdict := r.registry.hear(from, claim)
		r.metrics.claims.WithLabelValues(string(verdict)).Inc()
		switch verdict {
		case accepted:
			facts = append(facts, claim)
		case parked:
			wait.Wake(r.routesParked)
		}
	}
	r.publish(facts)
}

// publish sends every peer those facts that are new. The caller holds mu.
func (r *Reflector) publish(facts []location.Route) {
	if updates := r.routes.apply(facts); len(updates) > 0 {
		r.appendToLog(updates)
	}
}

// appendToLog has every peer sent the messages. The caller holds mu.
func (r *Reflector) appendToLog(messages []byte) {
	log := r.log.Load().append(messages)
	if lag := r.lag.Load(); lag != nil {
		lag.note(time.Now(), log.end())
	}
	r.log.Store(log)
	r.wakeSendWorkers()
}

// joinMesh listens to the other reflectors as an endpoint would. They have
// checked their routes already. None can go round in a circle, since a route is
// passed on only when it is new.
func (r *Reflector) joinMesh(ctx context.Context) error {
	config := endpoint.Config{Addr: r.config.Addr, Identity: r.config.Identity, Log: r.config.Log}
	for _, other := range r.config.Mesh {
		if other != r.config.Addr {
			config.Reflectors = append(config.Reflectors, other)
		}
	}
	e, err := endpoint.New(config, meshInstaller{r})
	if err == nil {
		e.Run(ctx)
	}
	return err
}

type meshInstaller struct{ r *Reflector }

func (m meshInstaller) Install(route location.Route) error {
	m.r.mu.Lock()
	defer m.r.mu.Unlock()
	if m.r.routes.table.Wants(route) && !m.r.isForgotten(route) {
		m.r.publish([]location.Route{route})
	}
	return nil
}

func (meshInstaller) Routes() ([]location.Route, error) { return nil, errors.ErrUnsupported }
