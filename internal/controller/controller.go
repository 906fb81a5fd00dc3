// Package controller serves the operator's API, and carries out what it is
// asked while it leads.
//
// All that it must remember is in the ledger, so any controller can take over
// from any other. Its own disk matters only if the store has forgotten
// something. It is never on the path of a pause, and no promise about a
// VM rests on it: the worst that a wrong or deposed controller can do is ask
// for a move, which the two hosts then make safely or not at all.
//
// This package stands for election, checks who is calling, and hands each call to the service whose
// job it is: see term.go.
package controller

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/boundary"
	"github.com/tallowmere/ferry/internal/controller/autofence"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/confirm"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/fencing"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/jobs"
	"github.com/tallowmere/ferry/internal/controller/once"
	"github.com/tallowmere/ferry/internal/controller/page"
	"github.com/tallowmere/ferry/internal/controller/reach"
	"github.com/tallowmere/ferry/internal/controller/repair"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
)

// A Controller is one of the cluster's controllers, leading or standing by.
type Controller struct {
	// Webhooks get every event. Set them before Run.
	Webhooks []*events.Webhook

	// Reflectors are their addresses, so that a rollout knows their racks. Set them before Run.
	Reflectors []netip.Addr

	// Connects tells a path that loses packets from one that is cut. On a real network, set it to
	// AgentConnects before Run. Otherwise every silent host counts as cut off.
	Connects func(context.Context, fleet.Host) bool

	// Probes refutes a false --fenced. On a real network, set it to ProbeKernels before Run.
	// Otherwise only the agents probe.
	Probes func(context.Context, []netip.Addr) ([]bool, error)

	// FenceAgent cuts hosts' power, and checks each --fenced. Set it before Run, if there is one.
	FenceAgent fencing.Switches

	// AutoFence says when drains and rollouts use that agent. Set it before Run.
	AutoFence autofence.Settings

	self   ledger.Leader
	ledger *ledger.Client
	fleet  *inventory.Inventory // a standby keeps it too, to take over at once
	routes Routes
	backup *backup.Backup

	confirmed *confirm.Tracker
	reach     *reach.Candidate

	authority *pki.Authority // signs permits

	term       atomic.Pointer[term] // nil unless it leads and is ready
	lastRunner *jobs.Runner         // of the last term; only lead uses it
}

// New returns a controller that does nothing until Run.
func New(self ledger.Leader, authority *pki.Authority, store *ledger.Client, agents inventory.Dial, routes Routes) *Controller {
	hosts := inventory.New(store, agents)
	c := &Controller{self: self, ledger: store, fleet: hosts, routes: routes, backup: backup.New(self.Name, store, hosts), authority: authority}
	hosts.Poller.PushKey = authority.PushKey
	c.confirmed = confirm.New(routes, hosts)
	connects := func(ctx context.Context, h fleet.Host) bool { return c.Connects != nil && c.Connects(ctx, h) }
	c.reach = &reach.Candidate{Self: self, Ledger: store, Fleet: reachableFleet{hosts, c.confirmed, connects}}
	return c
}

// UseDisk lets the list of hosts, and a copy of the VMs' records, outlast a restart of the controller. Call it before Run.
func (c *Controller) UseDisk(hosts backup.Disk, records backup.Log) { c.backup.UseDisk(hosts, records) }

// UseFormerAuthorities lets routes be pushed to hosts that have been silent since before a rotation. Call it before Run.
func (c *Controller) UseFormerAuthorities(former []*pki.Authority) {
	for _, authority := range former {
		c.confirmed.FormerPushKeys = append(c.confirmed.FormerPushKeys, authority.PushKey)
	}
}

// Agents reaches each host's agent at its port, and checks that it is that host. cloneOf is the Controller's CloneOf.
func Agents(id *pki.Identity, cloneOf func(host string) string) inventory.Dial {
	return func(h fleet.Host) agentv1.AgentServiceClient {
		clone := agentv1.NameClone(func() string { return cloneOf(h.Name) })
		return boundary.Agent(h.Name, daemon.Client(id, pki.Host, h.Name), daemon.URL(h.Addr, fleet.AgentPort), clone)
	}
}

// CloneOf returns the boot of a second machine that has answered in the host's place, if there is one.
func (c *Controller) CloneOf(host string) string { return c.fleet.Poller.CloneOf(host) }

// Run follows the ledger and stands for election, until ctx ends.
func (c *Controller) Run(ctx context.Context) {
	var background sync.WaitGroup
	background.Go(func() { c.fleet.Run(ctx) })
	background.Go(func() { c.backup.Run(ctx) })
	background.Go(func() { c.reach.AnswerLeader(ctx) })
	c.ledger.Lead(ctx, c.self, c.lead)
	background.Wait()
}

// Ready says why the controller could not lead, if it could not.
func (c *Controller) Ready() error {
	if c.fleet.Incarnation() == "" {
		return errors.New("the controller has not yet read the ledger; check --store, and run `ferry store status` on a member")
	}
	return nil
}

// Handler serves the API, and the web page that reads it.
func (c *Controller) Handler() http.Handler {
	mux := http.NewServeMux()
	standby := newHandler(&term{controller: c, gate: once.New()})
	mux.HandleFunc("/"+ferryv1.FerryServiceName+"/", func(w http.ResponseWriter, r *http.Request) {
		if t, err := c.leading(); err == nil {
			t.handler.ServeHTTP(w, r)
		} else {
			standby.ServeHTTP(w, r)
		}
	})
	mux.Handle("GET /{$}", page.Handler())
	// A browser shows its certificate whichever site has made it call.
	return daemon.Only(apiQuota.Limit(http.NewCrossOriginProtection().Handler(mux)), pki.Viewer, pki.Operator)
}

// GetLeader says whether this controller leads.
func (c *Controller) GetLeader(context.Context, *ferryv1.GetLeaderRequest) (*ferryv1.GetLeaderResponse, error) {
	_, err := c.leading()
	return &ferryv1.GetLeaderResponse{Name: c.self.Name, Leading: err == nil}, nil
}

// leading returns the term under way, or the error that sends a client to
// another controller.
func (c *Controller) leading() (*term, error) {
	if t := c.term.Load(); t != nil && t.Ctx.Err() == nil {
		return t, nil
	}
	return nil, notLeading(c.self.Name)
}

// Routes is how the controller learns what endpoints have installed.
type Routes interface {
	jobs.Fabric
	confirm.Reflectors
	repair.Tables
}
