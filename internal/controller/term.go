package controller

import (
	"cmp"
	"compress/gzip"
	"context"
	"io"
	"log/slog"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/boundary"
	"github.com/tallowmere/ferry/internal/controller/autofence"
	"github.com/tallowmere/ferry/internal/controller/checkpoint"
	"github.com/tallowmere/ferry/internal/controller/deletion"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/fencing"
	"github.com/tallowmere/ferry/internal/controller/follower"
	"github.com/tallowmere/ferry/internal/controller/history"
	"github.com/tallowmere/ferry/internal/controller/hosts"
	"github.com/tallowmere/ferry/internal/controller/jobs"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/migration"
	"github.com/tallowmere/ferry/internal/controller/once"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/power"
	"github.com/tallowmere/ferry/internal/controller/poweroff"
	"github.com/tallowmere/ferry/internal/controller/proof"
	"github.com/tallowmere/ferry/internal/controller/provision"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/controller/repair"
	"github.com/tallowmere/ferry/internal/controller/rollouts"
	"github.com/tallowmere/ferry/internal/controller/routefeed"
	"github.com/tallowmere/ferry/internal/controller/settings"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A term has the services that answer the API during one term as the leader. A standby's term has
// no services, and guard sends its callers away.
type term struct {
	*leader.Term
	*hosts.Registry
	*provision.Creator
	*power.Driver
	*settings.Editor
	*deletion.Deleter
	*repair.Mender
	*poweroff.Checker
	*rollouts.Roller

	controller *Controller
	proof      *proof.Prover
	gate       *once.Gate
	places     fencing.Places // see awaitFences
	handler    http.Handler
	fencer     *autofence.Fencer
	history    *history.Archive
	telling    sync.Mutex // see tellOfSchedules
	consoles   sync.Map   // has each consoleSession that this term has recorded
}

func (c *Controller) lead(ctx context.Context) {
	ctx, resign := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer resign()

	shared := &leader.Term{Ctx: ctx, Resign: resign, Ledger: c.ledger, Fleet: c.fleet, Authority: c.authority, Backup: c.backup}
	shared.Checkpoints = checkpoint.New(ctx, c.ledger, c.backup, c.fleet, c.authority)
	c.fleet.Poller.ExpireReports()
	c.confirmed.BeginTerm()
	t, err := c.newTerm(shared)
	if err == nil {
		err = c.takeOver(t, &background)
	}
	if err != nil {
		slog.Warn("this controller was elected, but could not take over", "error", err)
		return
	}

	for _, run := range []func(){t.Mender.Run, t.KeepCheckingMaintenances, t.KeepReportingDeadHosts, t.KeepLiftingClosures, t.KeepRolling, t.Domains.KeepDefinitions, t.keepTellingOfSchedules, t.fencer.Run} {
		background.Go(run)
	}
	background.Go(func() { t.KeepRetractingFalseDowns(ctx) })
	background.Go(func() { t.KeepEndingAbsences(ctx) })
	background.Go(func() { t.KeepFinishingDeletions(ctx) })
	background.Go(func() { t.KeepDeliveringNotices(ctx) })
	background.Go(func() { t.Disks.Run(ctx) })
	background.Go(follower.Follower{Term: shared, Creator: t.Creator, Deleter: t.Deleter, Power: t.Driver}.Run)
	background.Go(func() { routefeed.Run(ctx, c.fleet) })
	background.Go(func() { migration.Run(ctx, c.ledger, c.fleet, c.authority, t.HaveRecordRead) })
	background.Go(func() {
		defer resign()
		c.reach.YieldIfOutdone(ctx, openJobs{t.Jobs, c.fleet, t.Checker})
	})
	slog.Info("leading")
	defer slog.Info("no longer leading")
	c.term.Store(t)
	defer c.term.Store(nil)
	t.Jobs.Run()
}

func (c *Controller) newTerm(shared *leader.Term) (t *term, err error) {
	t = &term{Term: shared, controller: c, gate: once.New(), proof: &proof.Prover{Term: shared, FindLiveKernel: c.findLiveKernel, FenceAgent: c.FenceAgent}}
	t.Mender, err = repair.New(shared, t.proof, c.routes)
	t.Registry = hosts.New(shared, t.proof)
	t.Driver = power.New(shared, t.proof, t.Mender)
	t.Creator = provision.New(shared, t.proof, t.Mender, t.Driver)
	t.Editor = settings.New(shared, t.proof, t.Mender)
	t.Deleter = deletion.New(shared, t.proof, t.Mender, t.Driver)
	t.Checker = poweroff.New(shared, c.confirmed, t.Registry)
	t.BeforeRemoval = append(t.BeforeRemoval, t.CheckMayRemove, t.Disks.Survey.NoteRemoval)
	t.Roller = rollouts.New(shared, t.Registry, t.Checker, append(c.ledger.Members(), c.Reflectors...))
	t.fencer = &autofence.Fencer{Term: shared, Settings: c.AutoFence, Switches: c.FenceAgent, Witnesses: c.confirmed, Orders: t, Rollouts: t.Roller}
	t.MayYetFence = t.fencer.MayYetFence
	t.handler = newHandler(t)
	return t, err
}

// takeOver reads what earlier leaders have left, and starts the work that this needs.
func (c *Controller) takeOver(t *term, background *sync.WaitGroup) error {
	ctx := t.Ctx
	background.Go(func() { c.fleet.Poller.Poll(ctx, c.reconnect) })
	background.Go(func() { c.confirmed.Watch(ctx) })
	background.Go(func() { c.confirmed.KeepPushing(ctx) })
	background.Go(func() { c.confirmed.KeepListingKeyedHosts(ctx, c.ledger) })

	// The last leader may have written a VM's record, and died before it raised the count.
	inherited, err := c.backup.Update(ctx, (*recovery.State).Raise)
	if err := cmp.Or(err, t.proof.InheritVouched(ctx), t.Checkpoints.InheritPlans(inherited.Count)); err != nil {
		return err
	}
	// The ledger may have lost the racks' cordons, or be from before those had a record.
	if err := cmp.Or(c.ledger.PutCordons(ctx, c.fleet.Holds.Cordons()), c.fleet.Sync(ctx)); err != nil {
		return err
	}
	c.fleet.BeginTerm(inherited.Incarnation, inherited.Count)
	c.fleet.Permits.NoteReserved(inherited.Reserved)
	c.fleet.Clock.TakeOverClock(ctx)
	background.Go(t.Checkpoints.Run)
	background.Go(func() { t.proof.KeepSavingVouched(ctx) })
	background.Go(func() { t.proof.KeepRecovering(ctx, t.RestoreAddresses) })

	if t.Events, err = events.Open(ctx, c.ledger, c.self.Name); err != nil {
		return err
	}
	t.history = history.New(c.ledger, t.Events)
	background.Go(func() { t.history.Run(ctx) })
	background.Go(func() { t.Events.RecordWipe(c.fleet.History.StoreHasEverForgotten) })
	background.Go(func() { t.Events.Run(c.fleet.VM, c.Webhooks) })
	if t.Jobs, err = jobs.Resume(ctx, c.ledger, c.fleet, c.authority, t.Checkpoints, t.Events, c.routes, t.Disks.Reassign); err != nil {
		return err
	}
	if c.lastRunner != nil {
		t.Jobs.InheritRefusals(c.lastRunner)
	}
	c.lastRunner, t.Jobs.Restart, t.Jobs.Arrived = t.Jobs, t.Restart, t.Domains.SaveArrival
	if err := t.ResumeRollouts(); err != nil {
		return err
	}
	return t.Driver.Resume(background)
}

// reconnect is called when a poll finds a domain or an external VM without its copy. If the term is
// not ready, it does nothing, and a later poll calls it again.
func (c *Controller) reconnect(ctx context.Context, vm fleet.VM) {
	switch t, err := c.leading(); {
	case err != nil:
	case vm.Hypervisor == fleet.Libvirt:
		t.FollowDomain(ctx, vm)
	default:
		t.Reconnect(ctx, vm)
	}
}

// quickGzip packs long lists several times faster than the default level does.
var quickGzip = connect.WithCompression("gzip", func() connect.Decompressor { return new(gzip.Reader) }, func() connect.Compressor {
	packer, _ := gzip.NewWriterLevel(io.Discard, gzip.BestSpeed) // which is a valid level
	return packer
})

func newHandler(t *term) http.Handler {
	var interceptors []connect.Interceptor
	for _, intercept := range []connect.UnaryInterceptorFunc{boundLists, t.guard, hideCommands, t.actOnce, t.awaitFences, t.recordEvent, t.ConfirmRoutes, t.begin} {
		interceptors = append(interceptors, intercept)
	}
	return boundViewers(func(maxBytes int) http.Handler {
		_, handler := ferryv1.NewFerryServiceHandler(t, boundary.Requests(maxBytes), quickGzip, knownFieldsOnly, connect.WithInterceptors(interceptors...))
		return handler
	})
}

// GetLeader is the one call that a standby answers too.
func (t *term) GetLeader(ctx context.Context, req *ferryv1.GetLeaderRequest) (*ferryv1.GetLeaderResponse, error) {
	return t.controller.GetLeader(ctx, req)
}

// notLeading is the error that sends a client to another controller.
func notLeading(self string) error {
	return outcome.Errorf(connect.CodeUnavailable, "%s is not the leader; ask another controller", self)
}
