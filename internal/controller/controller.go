// Package controller serves the operator's API, and carries out what it is
// asked while it leads.
//
// All that it must remember is in the ledger, so any controller can take over
// from any other. Its own disk matters only if the store has forgotten
// something. It is never on the path of a pause, and no promise about a
// VM rests on it: the worst that a wrong or deposed controller can do is ask
// for a move, which the two hosts then make safely or not at all.
//
// This package checks requests and answers them. Package inventory knows the
// fleet, package plan decides, and package jobs drives the moves.
package controller

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/boundary"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/checkpoint"
	"github.com/tallowmere/ferry/internal/controller/confirm"
	"github.com/tallowmere/ferry/internal/controller/diskmove"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/jobs"
	"github.com/tallowmere/ferry/internal/controller/migration"
	"github.com/tallowmere/ferry/internal/controller/page"
	"github.com/tallowmere/ferry/internal/controller/reach"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/controller/routefeed"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
)

// A Controller is one of the cluster's controllers, leading or standing by.
type Controller struct {
	// Webhooks get every event. Set them before Run.
	Webhooks []*events.Webhook

	// Connects tells a path that loses packets from one that is cut. On a real network, set it to
	// AgentConnects before Run. Otherwise every silent host counts as cut off.
	Connects func(context.Context, fleet.Host) bool

	self   ledger.Leader
	ledger *ledger.Client
	fleet  *inventory.Inventory // a standby keeps it too, to take over at once
	routes Routes
	backup *backup.Backup

	disks     *diskmove.Mover
	confirmed *confirm.Tracker
	reach     *reach.Candidate

	authority *pki.Authority // signs permits

	takingDisk    sync.Mutex // held from finding that no VM has a disk until one does
	addressing    sync.Mutex // held while a host's address is changed, or put back
	savingVouched sync.Mutex

	backingFiles backingFiles
	adopting     sync.Map // see takeAdoptionTurn
	edited       sync.Map // see runsEdited

	// These are the present term's, or the last one's. They are in use before the term is ready.
	taker      atomic.Pointer[checkpoint.Taker]
	reconciler atomic.Pointer[reconciler]

	checks atomic.Int32 // how many calls are waiting for a place to be safe to power off

	term       atomic.Pointer[term] // nil unless it leads and is ready
	lastRunner *jobs.Runner         // of the last term; only lead uses it
}

// A term is one spell of leading.
type term struct {
	ctx    context.Context // ends with it, and fences writes to the ledger
	resign func()
	jobs   *jobs.Runner
	events *events.Log
	mender *routeMender

	reboots  sync.Map // by VM: the *rebootTurn that is under way
	consoles sync.Map // has each consoleSession that this term has recorded
}

// New returns a controller that does nothing until Run.
func New(self ledger.Leader, authority *pki.Authority, store *ledger.Client, agents inventory.Dial, routes Routes) *Controller {
	hosts := inventory.New(store, agents)
	c := &Controller{self: self, ledger: store, fleet: hosts, routes: routes, backup: backup.New(self.Name, store, hosts), authority: authority}
	c.disks = &diskmove.Mover{Fleet: hosts, Give: c.giveStopped}
	c.confirmed = confirm.New(routes, hosts, c.movedRoutes)
	connects := func(ctx context.Context, h fleet.Host) bool { return c.Connects != nil && c.Connects(ctx, h) }
	c.reach = &reach.Candidate{Self: self, Ledger: store, Fleet: reachableFleet{hosts, c.confirmed, connects}}
	return c
}

// UseDisk lets the list of hosts, and a copy of the VMs' records, outlast a restart of the controller. Call it before Run.
func (c *Controller) UseDisk(hosts backup.Disk, records backup.Log) { c.backup.UseDisk(hosts, records) }

// Agents reaches each host's agent at its port, and checks that it is that host.
func Agents(id *pki.Identity) inventory.Dial {
	return func(h fleet.Host) agentv1.AgentServiceClient {
		return boundary.Agent(h.Name, daemon.Client(id, pki.Host, h.Name), daemon.URL(h.Addr, fleet.AgentPort))
	}
}

// Run follows the ledger and stands for election, until ctx ends.
func (c *Controller) Run(ctx context.Context) {
	var background sync.WaitGroup
	background.Go(func() { c.fleet.Run(ctx) })
	background.Go(func() { c.backup.Run(ctx) })
	background.Go(func() { c.reach.AnswerLeader(ctx) })
	c.ledger.Lead(ctx, c.self, c.lead)
	background.Wait()
}

func (c *Controller) lead(ctx context.Context) {
	ctx, resign := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer resign()
	c.taker.Store(checkpoint.New(ctx, c.ledger, c.backup, c.fleet, c.authority))
	c.fleet.ExpireReports()
	c.confirmed.BeginTerm()
	background.Go(func() { c.fleet.Poll(ctx, c.reconnect) })
	background.Go(func() { c.keepRetractingFalseDowns(ctx) })
	background.Go(func() { c.confirmed.Watch(ctx) })

	// The last leader may have written a VM's record, and died before it raised the count.
	inherited, err := c.backup.Update(ctx, (*recovery.State).Raise)
	if err := cmp.Or(err, c.inheritVouched(ctx), c.checkpoints().InheritPlans(inherited.Count)); err != nil {
		slog.Warn("this controller was elected, but could not read which hosts have reported", "error", err)
		return
	}
	c.fleet.BeginTerm(inherited.Incarnation, inherited.Count)
	c.fleet.NoteReserved(inherited.Reserved)
	c.fleet.TakeOverClock(ctx)
	background.Go(func() { c.keepSavingVouched(ctx) })
	background.Go(c.checkpoints().Run)
	background.Go(func() { c.keepRecovering(ctx) })
	background.Go(func() { c.keepEndingAbsences(ctx) })
	background.Go(func() { c.keepFinishingDeletions(ctx) })

	eventLog, err := events.Open(ctx, c.ledger, c.self.Name)
	if err != nil {
		slog.Warn("this controller was elected, but could not read the events", "error", err)
		return
	}
	background.Go(func() { eventLog.Run(c.fleet.VM, c.Webhooks) })

	runner, err := jobs.Resume(ctx, c.ledger, c.fleet, c.authority, c.checkpoints(), eventLog, c.routes, c.disks.Reassign)
	if err != nil {
		slog.Warn("this controller was elected, but could not take over", "error", err)
		return
	}
	if c.lastRunner != nil {
		runner.InheritRefusals(c.lastRunner)
	}
	c.lastRunner = runner
	background.Go(func() {
		defer resign()
		c.reach.YieldIfOutdone(ctx, openJobs{runner, c.fleet, &c.checks})
	})
	slog.Info("leading")
	defer slog.Info("no longer leading")
	t := &term{ctx: ctx, resign: resign, jobs: runner, events: eventLog, mender: newRouteMender()}
	if err := c.startReconciler(t); err != nil {
		slog.Warn("this controller was elected, but could not read which VMs are quarantined", "error", err)
		return
	}
	background.Go(c.reconciler.Load().passes.Run)
	if err := c.resumeReboots(t, &background); err != nil {
		slog.Warn("this controller was elected, but could not read which VMs are being rebooted", "error", err)
		return
	}
	background.Go(func() { c.keepMendingRoutes(t) })
	background.Go(func() { c.disks.Run(ctx) })
	background.Go(func() { routefeed.Run(ctx, c.fleet) })
	background.Go(func() { migration.Run(ctx, c.ledger, c.fleet, c.authority, c.haveRecordRead) })
	background.Go(func() { c.keepCheckingMaintenances(t) })
	background.Go(func() { c.keepReportingDeadHosts(t) })
	c.term.Store(t)
	defer c.term.Store(nil)
	runner.Run()
}

// checkpoints is only for a controller that leads, or has led.
func (c *Controller) checkpoints() *checkpoint.Taker { return c.taker.Load() }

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
	mux.Handle("/"+ferryv1.FerryServiceName+"/", boundViewers(func(maxBytes int) http.Handler {
		_, handler := ferryv1.NewFerryServiceHandler(c, boundary.Requests(maxBytes), connect.WithInterceptors(
			connect.UnaryInterceptorFunc(boundLists), connect.UnaryInterceptorFunc(c.guard),
			connect.UnaryInterceptorFunc(c.recordEvent), connect.UnaryInterceptorFunc(c.confirmRoutes)))
		return handler
	}))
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
	if t := c.term.Load(); t != nil && t.ctx.Err() == nil {
		return t, nil
	}
	return nil, connect.NewError(connect.CodeUnavailable, errors.New(c.self.Name+" is not the leader; ask another controller"))
}
