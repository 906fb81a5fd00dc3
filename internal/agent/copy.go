package agent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A copier takes a move from its first page to its last.
type copier struct {
	*outgoing
	lanes    []*stream.Conn
	tracker  *memory.Tracker
	sender   *pages.Sender
	forecast precopy.Forecast

	throttled    bool   // the VM is to be throttled during hot passes
	stopThrottle func() // nil unless it is now
}

// copy sends the VM's cold pages, then its hot ones until it can be paused, and
// hands it over. It returns nil once the handover has ended the move.
func (o *outgoing) copy(opened handover.Record, lanes []*stream.Conn) error {
	tracker, err := memory.Track(o.vm.Memory())
	if err != nil {
		return err
	}
	defer tracker.Close()
	conns := make([]pages.Conn, len(lanes))
	for i, lane := range lanes {
		conns[i] = lane
	}
	c := &copier{outgoing: o, lanes: lanes, tracker: tracker, sender: pages.NewSender(o.vm.Memory(), tracker, conns)}
	defer c.sender.Close()
	defer c.unthrottle()
	go c.supervise()

	if err := c.cold(); err != nil {
		return err
	}
	rule := precopy.NewStopRule(o.spec.Policy, keeper.DeviceTime(o.spec), o.plan.path.Time(o.spec.Memory))
	c.forecast = precopy.Estimate(o.plan.profile, o.spec.Policy, o.plan.path*precopy.Goodput)
	if c.throttled = c.forecast.Slowdown > 0; c.throttled {
		rule.Throttled()
	}
	c.sender.UseDeltas(c.forecast.DeltaCache(o.plan.profile))
	for {
		if err := c.hot(rule); err != nil {
			return err
		}
		if calledOff, err := c.pause(opened, rule); !calledOff {
			return err
		}
		rule.CalledOff()
		// Let the VM answer what has queued up, so that two pauses are not
		// heard as one.
		time.Sleep(o.spec.Policy.MaxSilence)
	}
}

func (c *copier) cold() error {
	if now, _ := c.gauge.read(); now.rate == 0 {
		c.gauge.enter(agentv1.Progress_STAGE_WAITING)
	}
	if err := c.await(func(r reading) bool { return r.rate > 0 }); err != nil {
		return err
	}
	c.gauge.enter(agentv1.Progress_STAGE_COLD)
	c.tune(stream.Bulk)
	_, err := c.round(func(ctx context.Context) error {
		return c.sender.Cold(ctx, func() { c.passed(c.move, trace.Event{Phase: trace.Copying}) })
	})
	if err != nil {
		return err
	}
	return c.sender.Drain(0) // or hot pages would overtake these
}

// hot makes passes until the stop rule says that it is time to pause.
func (c *copier) hot(rule *precopy.StopRule) error {
	c.tune(stream.Hot)
	for {
		if err := c.awaitFinish(); err != nil {
			return err
		}
		if c.throttled && c.stopThrottle == nil {
			c.throttle()
		}
		took, err := c.round(c.sender.Hot)
		if err != nil {
			return err
		}
		switch rule.After(took) {
		case precopy.Pause:
			return nil
		case precopy.Throttle:
			c.throttled = true
		case precopy.GiveUp:
			return rule.Reason()
		}
	}
}

// round is one pass, which ends when it is sent and the one before is stored.
func (c *copier) round(pass func(context.Context) error) (time.Duration, error) {
	began, before := time.Now(), c.sender.Sent()
	err := pass(c.copying)
	if err == nil {
		err = c.sender.Drain(1)
	}
	round := trace.Round{Sent: c.sender.Sent() - before, Took: time.Since(began)}
	c.report.Sent = c.sender.Sent()
	expectPause(round.Took)

	// A move that waits out a burst can make thousands of tiny passes.
	const reported = 100
	c.report.Rounds = append(c.report.Rounds[:min(len(c.report.Rounds), reported-1)], round)
	c.gauge.set(func(r *reading) { r.round, r.left = r.round+1, c.plan.profile.Written(round.Took) })
	return round.Took, err
}

// expectPause hurries the agent, at either end of a move, after a pass so short
// that the pause may come next.
func expectPause(pass time.Duration) {
	if pass < 10*time.Millisecond {
		priority.SetRealtimeBriefly()
	}
}

func (c *copier) tune(class stream.Class) {
	for _, lane := range c.lanes {
		lane.Tune(class, c.plan.path/fleet.Rate(len(c.lanes)))
	}
}

// awaitFinish waits until the move has the path for its hot pages.
func (c *copier) awaitFinish() error {
	mayFinish := func(r reading) bool { return r.finish && r.rate > 0 }
	if now, _ := c.gauge.read(); !mayFinish(now) {
		c.unthrottle()
		c.gauge.enter(agentv1.Progress_STAGE_WAITING)
	}
	if err := c.await(mayFinish); err != nil {
		return err
	}
	c.gauge.enter(agentv1.Progress_STAGE_HOT)
	return nil
}

func (c *copier) await(granted func(reading) bool) error {
	began := time.Now()
	defer func() { c.report.Waited += time.Since(began) }()
	for {
		now, changed := c.gauge.read()
		if granted(now) {
			c.limit(now)
			return context.Cause(c.copying)
		}
		select {
		case <-changed:
		case <-c.copying.Done():
			return context.Cause(c.copying)
		}
	}
}

// limit holds the sender to the granted rate. A pass cannot be stopped, only
// slowed: the trickle shows that its lanes still work.
func (c *copier) limit(now reading) {
	c.sender.Limit(max(now.rate, c.plan.path/50))
}

// supervise runs beside the passes. It applies new grants, shows progress, and
// gives the move up as soon as it cannot meet its deadline.
func (c *copier) supervise() {
	const every = 100 * time.Millisecond
	tick := time.NewTicker(every)
	defer tick.Stop()
	outlook := precopy.NewOutlook(c.plan.profile, c.spec.Policy, c.plan.path)
	for {
		now, changed := c.gauge.read()
		c.limit(now)
		select {
		case <-changed:
			continue
		case <-c.copying.Done():
			return
		case <-tick.C:
		}
		sent := c.sender.Sent()
		c.gauge.set(func(r *reading) {
			r.achieved, r.sent = (sent - r.sent).Per(every), sent
			if r.round == 0 {
				r.left = max(c.plan.profile.NonZero-sent, 0)
			}
		})
		granted := now.rate
		if now.stage != agentv1.Progress_STAGE_COLD && now.stage != agentv1.Progress_STAGE_HOT {
			granted = 0
		}
		needs, has := outlook.Needs(every, sent, granted), time.Until(c.plan.deadline)
		if needs > has && now.stage != agentv1.Progress_STAGE_HANDED {
			c.giveUp(fmt.Errorf("it needs at least %v more, and its deadline is in %v", needs.Round(time.Millisecond), has.Round(time.Millisecond)))
		}
	}
}

// pause stops the VM, sends what is left of it, and hands it over if that was
// quick enough. If not, the pause is called off: the VM runs, and the move is open.
func (c *copier) pause(opened handover.Record, rule *precopy.StopRule) (calledOff bool, err error) {
	if time.Until(c.plan.deadline) < precopy.Closing(c.spec.Memory, c.spec.Policy) {
		return false, errors.New("its deadline came before its pause")
	}
	c.stopSteering()
	c.report.Pauses++
	began, before := time.Now(), c.sender.Sent()
	if err := c.vm.Pause(precopy.Watchdog(c.spec.Policy)); err != nil {
		return false, err
	}
	c.report.Pause = trace.Pause{Stop: time.Since(began)}
	c.passed(c.move, trace.Event{Phase: trace.Paused})

	var devices []byte
	var saving sync.WaitGroup
	var unsaved error
	saving.Go(func() { devices, unsaved = c.vm.SaveDevices() })
	if err = c.sender.Last(c.copying); err == nil && rule.WaitsToLand() {
		err = c.sender.Drain(0)
	}
	saving.Wait()
	if took := time.Since(began); err != nil || unsaved != nil || took > precopy.Watchdog(c.spec.Policy) {
		c.vm.Resume(c.state().label.bytes()) // it was never released
		c.log.Warn("the pause is called off", "move", c.move.ID, "after", took, "error", errors.Join(err, unsaved))
		return err == nil, err
	}
	c.report.Sent, c.report.Digest = c.sender.Sent(), c.sender.Digest()
	c.report.Pause.Sent = c.report.Sent - before
	c.report.Pause.Pages = time.Since(began) - c.report.Pause.Stop

	within := precopy.Overdue(c.spec.Policy) - time.Since(began)
	c.release(handover.NewSource(opened), stream.Message{Passes: c.sender.Passes(), Digest: c.report.Digest, Within: within, Devices: devices}, began)
	return false, nil
}
