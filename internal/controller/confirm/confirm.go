// Package confirm finds the endpoints that could still send a moved VM's packets to a place that is
// about to lose power.
//
// An endpoint blocks the power-off unless one of these holds:
//
//   - It has confirmed the routes of the VMs that left.
//   - It runs no VM of their tenants.
//   - Its agent is silent, no host's probe reaches its kernel, and that kernel can be sent the routes
//     without the agent.
//
// In the last two cases the endpoint is passed over, and gets its tenants' routes before it runs
// another VM: see package routefeed. journal/safe-to-power-off.md has the argument.
package confirm

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/routefeed"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/location"
)

// Reflectors say what their endpoints have installed.
type Reflectors interface {
	// Unconfirmed returns when every host has installed the routes, or newer ones, or else when ctx
	// ends. It names the hosts that have not.
	Unconfirmed(ctx context.Context, routes []location.Route, hosts []fleet.Host) []string

	// Vouch has them spread routes from before the store began again, as an incarnation that has lost nothing.
	Vouch(ctx context.Context, incarnation string, routes []location.Route)
}

// A Tracker remembers what each endpoint has confirmed. It is safe for concurrent use.
type Tracker struct {
	// FormerPushKeys gives the keys of hosts that have been silent since before a rotation. Set it before the first term.
	FormerPushKeys []func(host string) [16]byte

	reflectors Reflectors
	fleet      *inventory.Inventory

	noneLastTime atomic.Bool
	rounds       rounds
	probing      atomic.Int32 // how many checks are

	mu        sync.Mutex
	confirmed map[netip.Addr]confirmation
	keyed     map[string]string    // see keyedDocument
	listening time.Time            // since when this controller has been polling the hosts
	lastSign  map[string]time.Time // by silent host: when its kernel may last have been in reach
	reached   map[string]bool      // by silent host: its last probes have found its kernel
}

type confirmation struct {
	departures uint64 // the endpoint has the routes of the departures up to this one
	at         time.Time
}

// New returns a tracker that knows of no confirmation.
func New(reflectors Reflectors, hosts *inventory.Inventory) *Tracker {
	return &Tracker{reflectors: reflectors, fleet: hosts, confirmed: map[netip.Addr]confirmation{}, reached: map[string]bool{}}
}

// BeginTerm notes that this controller has begun to lead. Hosts' silence is measured from that
// moment.
func (t *Tracker) BeginTerm() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.listening = time.Now()
}

// NoneConfirmed reports whether every endpoint lagged last time, as when no reflector answers.
func (t *Tracker) NoneConfirmed() bool { return t.noneLastTime.Load() }

// Lagging names the endpoints that lack a route which their reflectors have.
func (t *Tracker) Lagging(ctx context.Context) (asked int, names []string) {
	endpoints := slices.DeleteFunc(t.fleet.Hosts(""), inventory.Host.IsOff)
	return len(endpoints), t.ask(ctx, nil, endpoints)
}

func (t *Tracker) ask(ctx context.Context, routes []location.Route, hosts []inventory.Host) (lagging []string) {
	endpoints := make([]fleet.Host, len(hosts))
	for i, h := range hosts {
		endpoints[i] = h.Host
		endpoints[i].Down = false // the reflectors' client would not wait for it
	}
	waiting, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	lagging = t.reflectors.Unconfirmed(waiting, routes, endpoints)
	if ctx.Err() == nil {
		t.noneLastTime.Store(len(lagging) > 0 && len(lagging) == len(endpoints))
	}
	return lagging
}

// Refresh asks whether each endpoint has the routes of all moved VMs, and remembers the answers.
func (t *Tracker) Refresh(ctx context.Context) {
	_, _ = t.rounds.next(ctx, t.play) // fails only with ctx
}

// play finds the endpoints that lag, except those that are declared down.
func (t *Tracker) play(ctx context.Context, r *round) {
	departures := t.fleet.Routes.Departures() // first, so that the routes are no older
	hosts := t.fleet.Hosts("")
	endpoints := slices.DeleteFunc(slices.Clone(hosts), inventory.Host.IsOff)
	defer t.vouchMeanwhile(ctx)()
	behind := map[string]bool{}
	moved := t.fleet.Routes.MovedRoutes()
	r.asked, r.moved = len(endpoints), sync.OnceValue(func() map[uint32][]location.Route { return groupByVNI(moved) })
	for _, name := range t.ask(ctx, moved, endpoints) {
		behind[name] = true
	}
	for _, h := range hosts {
		switch {
		case h.IsOff():
			behind[h.Name] = true
		case behind[h.Name]:
			r.lagging = append(r.lagging, h)
		default:
			t.remember(h, departures)
		}
	}
	t.fleet.Routes.SetBehind(behind)
}

func (t *Tracker) remember(h inventory.Host, departures uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.confirmed[h.Addr] = confirmation{max(departures, t.confirmed[h.Addr].departures), time.Now()}
}

// recall returns the last departure that a host has confirmed, and for how long neither this
// controller nor a reflector is known to have heard from it.
func (t *Tracker) recall(h inventory.Host) (departures uint64, unheard time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := t.confirmed[h.Addr]
	if h.Report.Silent() {
		unheard = min(time.Since(h.Report.Failing), time.Since(last.at), time.Since(t.listening))
	}
	return last.departures, unheard
}

// A Result accounts for every endpoint that may lack the route of a VM that has left a place.
type Result struct {
	Blockers   []*ferryv1.Blocker
	PassedOver []*ferryv1.Laggard
}

// A check is one call of Check.
type check struct {
	*Tracker
	Result
	round *round
	place string
	hosts []inventory.Host // of the place
}

func (c *check) block(h inventory.Host, detail, cure string) {
	c.Blockers = append(c.Blockers, &ferryv1.Blocker{
		Kind: ferryv1.BlockedByRoutes, Subject: h.Name, Detail: detail, Cure: cure,
		Reason: fmt.Sprintf("%s has not confirmed the latest routes, and may still send packets to %s", h.Name, c.place),
	})
}

func (c *check) passOver(h inventory.Host, reason string) {
	c.PassedOver = append(c.PassedOver, &ferryv1.Laggard{Name: h.Name, Reason: reason})
}

// Check says which endpoints keep a place from being powered off. The inventory must already show
// every VM that has left it.
func (t *Tracker) Check(ctx context.Context, place string) (Result, error) {
	round, err := t.rounds.next(ctx, t.play)
	if err != nil || len(round.lagging) == 0 {
		return Result{}, err
	}
	asked, lagging := round.asked, round.lagging
	if asked > 1 && len(lagging) == asked { // no one endpoint is at fault, and declaring them down would only hide the cause
		return Result{Blockers: t.whyNoneConfirms(ctx, place, asked)}, nil
	}
	// A VM that comes to a lagging host from now on brings its routes. This finds the earlier ones.
	if err := t.fleet.Sync(ctx); err != nil {
		return Result{}, err
	}
	c := &check{Tracker: t, round: round, place: place, hosts: t.fleet.Hosts(place)}
	departed := t.fleet.Routes.DeparturesFrom(c.hosts)
	tenants := slices.Collect(maps.Keys(departed)) // any order
	var answering, unheard []inventory.Host
	for _, h := range lagging {
		confirmed, silence := t.recall(h)
		missed := func(vni uint32) bool { return departed[vni] > confirmed }
		switch {
		case !slices.ContainsFunc(tenants, missed):
		case !h.HasAgent(): // Ferry does not know its VMs, and its firewall may drop probes
			c.block(h, "", fmt.Sprintf("repair the sessions of %s with the reflectors; or if it is powered off, ferry host down %[1]s", h.Name))
		case t.knowsVMsOf(h) && !slices.ContainsFunc(t.fleet.Routes.TenantsOn(h.Name), missed):
			c.passOver(h, "no VM there shares a network with one that has left "+place)
		case !h.Report.Silent() && len(answering) < maxFed:
			answering = append(answering, h)
		case silence >= UnheardFor && len(unheard) < maxProbed:
			unheard = append(unheard, h)
		default:
			c.block(h, "", inventory.Revive(h.Name))
		}
	}
	c.feed(ctx, answering)
	c.probe(ctx, unheard)
	return c.Result, nil
}

// knowsVMsOf reports whether the ledger shows every VM that the host may run.
func (t *Tracker) knowsVMsOf(h inventory.Host) bool {
	return h.Vouched || !t.fleet.History.StoreHasEverForgotten()
}

// feed sends routes directly to hosts that answer the controller but not the reflectors. Each host
// gets the routes of its own tenants. A host that cannot be fed blocks the check.
func (c *check) feed(ctx context.Context, hosts []inventory.Host) {
	departures := c.fleet.Routes.Departures()
	errs := make([]error, len(hosts))
	var calls sync.WaitGroup
	for i, h := range hosts {
		calls.Go(func() { errs[i] = routefeed.CatchUp(ctx, c.fleet, h.Name) })
		calls.Go(func() { c.fleet.Poller.Ask(ctx, h.Name) }) // if it has just fallen silent, that counts from now
	}
	calls.Wait()
	for i, h := range hosts {
		if errs[i] == nil && c.knowsVMsOf(h) {
			c.remember(h, departures)
		} else {
			c.block(h, "", inventory.Revive(h.Name))
		}
	}
}
