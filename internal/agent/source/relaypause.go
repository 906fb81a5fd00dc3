package source

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/domain/throttle"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// This file is a relayer's hot passes and its pause.
//
// QEMU pauses its guest once the rest fits in its downtime, and the relayer lets it come that far
// only during the move's turn. A QEMU that waits for leave converges before that turn. Any other
// cannot begin a second pass without the risk of a pause, and so converges within its turns.

// convergeAndPause begins another migration after each pause that is called off. That repeats QEMU's
// first pass on this host, and sends only the pages that have changed.
func (r *relayer) convergeAndPause() (last lastPass, err error) {
	r.checking.Lock()
	defer r.checking.Unlock()
	r.reached(trace.Event{Phase: trace.Converging})
	if r.rule == nil {
		grant := r.progress.grant()
		r.rule = precopy.NewDowntimeRule(cmp.Or(grant.Profile.Devices, r.vm.Allowance().Devices)+grant.Profile.Disks, grant.Path.Time(r.spec.Memory))
		r.rule.Follow(precopy.Estimate(grant.Profile, grant.PolicyFor(r.spec.Policy), grant.Path*precopy.Goodput))
	}
	for {
		if err = r.migrateAgain(); err == nil {
			err = r.converge()
		}
		if err == nil || r.qemu != nil && r.qemu.Relay != nil && (r.qemu.Paused() || r.qemu.findUnheardPause()) {
			last, err = r.pause(err)
		}
		if !errors.Is(err, keeper.ErrNotPaused) || r.copying.Err() != nil {
			return last, r.explain(err)
		}
		r.restAfterLatePause()
	}
}

func (r *relayer) restAfterLatePause() {
	r.endMigration()
	r.supervisor.inPause.Store(false)
	rest := r.rule.CalledOff
	if r.checks.Blame(r.checkTook, r.rule.Rehearsed(), r.policy()) {
		rest = r.rule.PutOff
	}
	r.rule.NoteSilence(r.stats.Pause.Total)
	wait.For(r.copying, rest())
}

func (r *relayer) policy() fleet.Policy { return r.progress.grant().PolicyFor(r.spec.Policy) }

func (r *relayer) migrateAgain() error {
	if r.qemu != nil {
		return nil
	}
	if err := r.rule.CheckPausesLeft(); err != nil {
		return err
	}
	r.progress.enter(control.Copied)
	if err := r.startMigration(); err != nil {
		return err
	}
	return r.round(r.followFirstPass)
}

// A convergence is the hot passes of one migration.
type convergence struct {
	*relayer
	throttle domainThrottle
	downtime time.Duration // that the rule allows; zero while it wants more passes
	took     time.Duration // by this pass so far, without its waits
	fitAt    time.Time     // when the domain was last found fit to pause; zero after a wait
	warnedAt time.Time     // when the destination was last told that the pause is near
}

// converge returns once QEMU has paused the guest.
func (r *relayer) converge() error {
	q, c := r.qemu, &convergence{relayer: r, throttle: domainThrottle{qemu: r.memory.Pid}}
	defer c.throttle.end()
	r.rule.Obey(r.policy())
	r.supervisor.tune(stream.Hot)
	wait.For(q.running, time.Until(q.began.Add(domain.FirstMeasure)))
	for !q.Paused() {
		if err := c.step(); err != nil && !(errors.Is(err, context.Canceled) && q.Paused() && r.copying.Err() == nil) {
			return err
		}
	}
	return nil
}

// step waits for a while, or sends a part of a pass.
func (c *convergence) step() error {
	q := c.qemu
	now, _ := c.progress.read()
	grant, policy := now.Grant, now.Grant.PolicyFor(c.spec.Policy)
	timeLeft := timeToPause(grant, policy)
	wantsPause := q.MayPause() || c.downtime > 0
	switch {
	case q.running.Err() != nil:
		return context.Cause(q.running)
	case now.preparing():
		return errors.New("the drain was called off, and libvirt's jobs cannot wait for the next")
	case !grant.MayFinish():
		c.rest()
		return c.awaitGrant(q.running, control.Copied, func(p Progress) bool { return p.Grant.MayFinish() || p.preparing() })
	case timeLeft < 0:
		return errors.New("the move's deadline came before its pause")
	case wantsPause && !mayPauseSoon(now):
		if c.awaitTurn(); q.MayPause() {
			return nil
		}
	case c.fitAt.IsZero(), wantsPause && !q.isAllowed() && time.Since(c.fitAt) > fitLasts:
		return c.awaitFit() // after which the grant may be another
	case wantsPause:
		c.setLimits(policy)
		if err := c.allowPause(); err != nil {
			return err
		}
		fallthrough
	default:
		if now.Stage != control.Converging && (wantsPause || now.Stage != control.Ready) {
			c.progress.enter(control.Converging)
		}
	}
	return c.advance(grant, policy, timeLeft)
}

// rest comes before a wait in which no pass is made.
func (c *convergence) rest() {
	c.throttle.end()
	c.fitAt = time.Time{}
}

func (c *convergence) awaitFit() error {
	if err := c.files.awaitReady(c.qemu.running); err != nil {
		return err
	}
	err := c.qemu.AwaitFitToPause()
	if c.fitAt = time.Now(); c.qemu.Paused() { // by an earlier leave
		return nil
	}
	return cmp.Or(context.Cause(c.qemu.sending), err)
}

// setLimits lowers the downtime only for another policy. Each change is a call that a pause could wait behind.
func (c *convergence) setLimits(policy fleet.Policy) {
	limits := domain.Limits{Downtime: c.downtime, Watchdog: precopy.Watchdog(policy)}
	if limits.Watchdog != c.qemu.limits.Watchdog || limits.Downtime > c.qemu.limits.Downtime {
		c.qemu.setLimits(limits)
	}
}

// mayPauseSoon reports whether a pause may begin at any time within pauseLag.
func mayPauseSoon(p Progress) bool {
	soon := time.Now().Add(pauseLag)
	return p.Grant.HasTurn(time.Now()) && p.Grant.HasTurn(soon) && p.trustsDestination(soon)
}

func (c *convergence) awaitTurn() {
	rest := c.rule.HeldBack()
	if c.qemu.MayPause() { // so no pass follows
		rest = turnPoll
		c.rest()
	}
	if now, _ := c.progress.read(); now.Stage != control.Ready {
		c.progress.enter(control.Ready)
	}
	ctx, stop := c.progress.while(c.qemu.running, func(p Progress) bool { return p.Grant.MayFinish() && !mayPauseSoon(p) })
	defer stop()
	wait.For(ctx, rest)
}

func (c *convergence) allowPause() error {
	q := c.qemu
	if time.Since(c.warnedAt) > expectPauseEvery && (c.downtime > 0 || c.took < shortPass) {
		c.warnedAt = time.Now()
		c.peer.link.Send(stream.Message{PauseIsNear: true})
		priority.SetRealtimeBriefly()
	}
	if q.isAllowed() {
		return nil
	}
	c.peer.link.Send(stream.Message{DevicesFollow: true})
	c.reached(trace.Event{Phase: trace.Pausing})
	q.mu.Lock()
	q.allowed = true
	q.mu.Unlock()
	return q.AllowPause()
}

// advance reads on in QEMU's stream, and sends what that names.
func (c *convergence) advance(grant control.Grant, policy fleet.Policy, timeLeft time.Duration) error {
	c.rule.Obey(policy)
	if err := c.throttle.set(c.qemu.running, c.rule.Slowdown()); err != nil {
		return err
	}
	c.stats.Throttle = max(c.stats.Throttle, c.rule.Slowdown())
	pages := 0
	if c.qemu.MayPause() {
		pages = max(int(grant.Rate.In(readAhead)/fleet.PageSize), 1)
	}
	began := time.Now()
	read, passes, err := c.qemu.Advance(pages)
	if err != nil || c.qemu.Paused() {
		return err
	}
	c.supervisor.inHotPass.Store(true)
	err = c.sendNamed(true)
	c.supervisor.inHotPass.Store(false)
	if c.took += time.Since(began); err != nil {
		return err
	}
	least := time.Duration(passes) * shortestQEMUPass
	if pages > 0 {
		least = max(least, (mostReadSpeedUp * max(grant.Path, grant.Rate)).Time(read))
	}
	c.qemu.restFor(least - time.Since(began))
	if passes > 0 {
		c.noteRound(c.took)
		c.rule.SetTimeLeft(timeLeft)
		c.downtime, err = c.rule.After(c.took, policy)
		c.took = 0
	}
	return err
}

// restFor saves rests up until they are worth a timer.
func (q *relayedMigration) restFor(rest time.Duration) {
	if q.owedRest = max(q.owedRest+rest, 0); q.owedRest > readAhead {
		began := time.Now()
		wait.For(q.running, q.owedRest)
		q.owedRest -= time.Since(began)
	}
}

func (q *relayedMigration) isAllowed() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.allowed
}

// notePause returns the first time that it was given, on the monotonic clock.
func (q *relayedMigration) notePause(at time.Time) time.Time {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.pausedAt.IsZero() {
		q.pausedAt = time.Now().Add(-max(time.Since(at), 0))
	}
	return q.pausedAt
}

// findUnheardPause is for a migration that has failed. libvirt may have frozen or died before it told of QEMU's pause.
func (q *relayedMigration) findUnheardPause() bool {
	since := q.StarvedSince()
	found := q.isAllowed() && since != nil && time.Since(*since) > q.limits.Watchdog
	if found {
		q.notePause(*since)
	}
	return found
}

// pause sends what is left of a guest that QEMU has paused, unless the migration has failed already.
// If that fails or takes too long, the pause is called off.
func (r *relayer) pause(err error) (lastPass, error) {
	q, policy, before := r.qemu, r.policy(), r.Sent()
	last := lastPass{pausedAt: q.notePause(time.Now()), policy: policy}
	r.supervisor.inPause.Store(true)
	r.stats.Pauses++
	r.checkTook = 0
	r.reached(trace.Event{Phase: trace.Paused})
	if err == nil {
		last.took, err = r.sendLastPages(policy)
	}
	if err == nil {
		last.paused, err = r.sendDevices(last.pausedAt)
	}
	if err == nil && time.Since(last.pausedAt) > q.limits.Watchdog {
		err = keeper.ErrNotPaused
	}
	r.stats.Sent, r.stats.Wire = r.Sent(), r.supervisor.wireSinceAhead()
	r.stats.Pause = trace.Pause{Sent: r.stats.Sent - before, Unsent: q.unsent}
	if err := r.endLastPass(q.migration, last.pausedAt, cmp.Or(q.cause(err), context.Cause(q.sending))); err != nil {
		if last.paused.DevicesAt > 0 && errors.Is(err, keeper.ErrNotPaused) {
			err = errLoadBegun
		}
		return lastPass{}, err
	}
	r.stats.Digest = last.paused.Digest
	last.paused.Due = last.pausedAt.Add(precopy.Overdue(policy))
	if r.checks.MustOverlap() && r.checks.Fits(r.rule.Rehearsed(), policy) {
		last.checked = r.checkBesideHandover(last.pausedAt.Add(q.limits.Watchdog))
	}
	return last, nil
}

// sendLastPages reads the whole memory too if the pause has the time, and otherwise the suspect pages.
// That repairs the writes to them that QEMU has missed.
func (r *relayer) sendLastPages(policy fleet.Policy) (took time.Duration, err error) {
	if err := r.qemu.AwaitLastPage(); err != nil {
		return 0, err
	}
	began := time.Now()
	r.supervisor.inHotPass.Store(true)
	defer r.supervisor.inHotPass.Store(false)
	if err := r.sendNamed(false); err != nil {
		return 0, err
	}
	if !r.checks.MustOverlap() && r.checks.Fits(r.rule.Rehearsed(), policy) {
		checkBegan := time.Now()
		err = r.repair(r.whole)
		r.checkTook = time.Since(checkBegan)
	} else if suspects := r.qemu.suspects.spans(); len(suspects) > 0 {
		err = r.repair(suspects) // which no later pause can do without, so it excuses no late one
	}
	return time.Since(began), err
}

// A domainThrottle renews the lease of a domain's stalls, however long a pass takes.
type domainThrottle struct {
	qemu    int
	share   atomic.Value // a float64
	failure atomic.Pointer[error]
	stop    func() // nil unless the guest is being stalled
}

// set stalls the guest for that share of the time, until ctx ends.
func (t *domainThrottle) set(ctx context.Context, share float64) error {
	if failure := t.failure.Load(); failure != nil {
		return *failure
	}
	if t.share.Store(share); t.stop != nil || share == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	t.stop = func() { cancel(); renewing.Wait() }
	renewing.Go(func() {
		stalls := throttle.Throttle{QEMU: t.qemu}
		defer stalls.End()
		for ok := true; ok; ok = wait.For(ctx, throttle.Lease/5) {
			if err := stalls.Set(t.share.Load().(float64)); err != nil {
				t.failure.Store(&err)
			}
		}
	})
	return nil
}

func (t *domainThrottle) end() {
	if t.stop != nil {
		t.stop()
		t.stop = nil
	}
}
