// Package endpoint is a host's side of the fabric: it learns where every VM is and
// which hosts there are, and says which VMs are here.
//
// It has a session to each of its reflectors, and the first copy of a route to
// arrive wins. No route is ever replaced by an older one, or dropped because a
// session ended: an endpoint that hears nothing keeps forwarding as it was, and
// catches up when it can. Moving packets is left to the Installer.
package endpoint

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/pki"
)

// An Installer puts routes into effect. Calls of Install never overlap each
// other, but one of Routes may overlap them.
type Installer interface {
	// Install is given only routes that beat all before them, or the same one
	// again. A tombstone removes the route of its key.
	Install(location.Route) error

	// Routes reads back what is installed, by an earlier process too. An
	// installer that keeps nothing returns errors.ErrUnsupported.
	Routes() ([]location.Route, error)
}

// A LastingInstaller outlasts the process, and keeps more than its routes show.
type LastingInstaller interface {
	Installer

	// Tombstones returns the last tombstone that was installed for each key.
	Tombstones() ([]location.Route, error)

	// Forget removes a key from those.
	Forget(location.Key) error

	// Unanswered returns those of the installed routes whose addresses are not in effect.
	Unanswered(installed map[location.Key]location.Route) ([]location.Key, error)

	// MarkFilled notes that the table is whole, and Filled reads that back.
	MarkFilled(incarnation string) error
	Filled() (incarnation string, filled bool, err error)
}

// Config says who an endpoint is and whom it talks to.
type Config struct {
	Addr       netip.Addr
	Reflectors []netip.Addr

	// Identity is the host's. Without one the endpoint speaks plain BGP on port
	// 179, for reflectors that are not Ferry's.
	Identity *pki.Identity

	// Hosts, unless it is nil, is told which hosts are registered.
	Hosts HostFilter

	// Rights, unless it is nil, is told who may claim which virtual IP, and which hosts are third parties.
	Rights ClaimFilter

	// Table, unless it is nil, has routes that are in effect already. The endpoint takes it over.
	Table *location.Table

	Log *slog.Logger
}

// An Endpoint is safe for concurrent use.
type Endpoint struct {
	config   Config
	links    []*link
	admitted *admittedHosts
	granted  *grantedRights

	synced     chan struct{} // closed once some reflector has sent a whole table
	markSynced func()
	whole      chan struct{} // the same, but an earlier process counts too
	markWhole  func()
	download   chan struct{} // held by the one session that fills an empty table

	started           time.Time
	lastHeard         atomic.Pointer[time.Time] // when a session that had caught up last ended, or started
	startedEmpty      bool
	firstChoiceFailed chan struct{} // woken by each failure of the link that is not a standby

	mu        sync.Mutex
	installer Installer
	table     location.Table
	own       map[location.Key]location.Route // what this host advertises

	filledUnder string
	forgotten   uint32 // the highest sequence of a tombstone that the table has forgotten
}

// New makes an endpoint whose table starts as what installer already has.
func New(config Config, installer Installer) (*Endpoint, error) {
	if config.Log == nil {
		config.Log = slog.Default()
	}
	e := &Endpoint{
		config:    config,
		installer: installer,
		admitted:  newAdmittedHosts(config.Hosts),
		granted:   &grantedRights{filter: config.Rights, latest: map[netip.Addr]location.RightList{}},
		own:       make(map[location.Key]location.Route),
		synced:    make(chan struct{}),
		whole:     make(chan struct{}),
		started:   time.Now(),
		download:  make(chan struct{}, 1),
	}
	e.lastHeard.Store(&e.started)
	e.firstChoiceFailed = make(chan struct{}, 1)
	e.markSynced = sync.OnceFunc(func() { close(e.synced) })
	e.markWhole = sync.OnceFunc(func() { close(e.whole) })
	if err := e.inherit(); err != nil {
		return nil, err
	}
	// Neighbours count on different reflectors, so each reflector of a pair has
	// only half of their endpoints to hurry for.
	for i, reflector := range config.Reflectors {
		standby := i != int(config.Addr.As4()[3])%len(config.Reflectors)
		e.links = append(e.links, newLink(e, reflector, standby))
	}
	return e, nil
}

// Run keeps the sessions up until ctx ends.
func (e *Endpoint) Run(ctx context.Context) {
	var links sync.WaitGroup
	for _, l := range e.links {
		links.Go(func() { l.run(ctx) })
	}
	e.handleDatagrams(ctx)
	<-ctx.Done()
	links.Wait()
}

// Advertise installs a route and tells the reflectors. A route to this host is told
// again in every later session; that of a VM which has just left is told once. It never
// waits for the network. The route is advertised even if installing it fails.
func (e *Endpoint) Advertise(r location.Route) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if r.Host != e.config.Addr {
		e.queueOnLinks(r)
	} else if old, ok := e.own[r.Key]; !ok || r.Beats(old) {
		e.own[r.Key] = r
		e.queueOnLinks(r)
	}
	return e.learn(r)
}

// Withdraw stops advertising a VM. Tables keep its route until a newer one comes.
func (e *Endpoint) Withdraw(key location.Key) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if r, ok := e.own[key]; ok {
		delete(e.own, key)
		e.queueOnLinks(r)
	}
}

// Learn installs a route that is known to be true, unless there is a newer one.
func (e *Endpoint) Learn(r location.Route) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.learn(r)
}

// learn changes the table last, so that it never claims what is not in effect.
func (e *Endpoint) learn(routes ...location.Route) error {
	if err := e.table.ApplyAll(routes, e.installer.Install); err != nil {
		return fmt.Errorf("install a route: %w", err)
	}
	return nil
}

// Highest returns the newest route heard for key, which may be a tombstone.
func (e *Endpoint) Highest(key location.Key) (location.Route, bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.table.Get(key)
}

// HasRoutesToOldAddress reports whether a route that this host advertises has lost a tie. The ledger
// gives a sequence to one host only, so the winner leads to an address that this host once had.
func (e *Endpoint) HasRoutesToOldAddress() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	for key, own := range e.own {
		if winner, _ := e.table.Get(key); winner.Sequence == own.Sequence && !winner.Deleted() && winner.Host != own.Host {
			return true
		}
	}
	return false
}

// Len counts the routes in the table, with tombstones.
func (e *Endpoint) Len() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.table.Len()
}

// Synced is closed once some reflector has sent the whole table.
func (e *Endpoint) Synced() <-chan struct{} { return e.synced }

// Sessions counts the reflectors that the endpoint is up to date with now.
func (e *Endpoint) Sessions() (n int) {
	for _, l := range e.links {
		if l.current.Load() {
			n++
		}
	}
	return n
}
