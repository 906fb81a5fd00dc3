package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const ruleRollout rule = "rollout"

// Seeds from rolloutSeeds on stand for runs with rollouts.
const rolloutSeeds = 8_000_000_000

const rolloutPrefix = "roll"

var rolloutCommands = []*kind{
	{do: (*world).orderRollout}, {do: (*world).steerRollout}, {do: (*world).attachTerminal}, {do: (*world).killTerminal}, patience, patience,
}

// drawRollouts puts rollouts among the first orders and faults of an ordinary run. One run in five has
// only a rollout, which must then be done.
func drawRollouts(seed int) script {
	s, d := draw(seed-rolloutSeeds), newDice(uint64(seed), 2)
	s.seed, s.steps, s.vms = seed, s.steps[:stepsPerRun/2], min(s.vms, 16)
	for i := range s.steps {
		if d.oneIn(2) {
			s.steps[i].kind = pick(d, rolloutCommands...)
		}
	}
	if s.steps[0].kind = rolloutCommands[0]; seed%5 == 0 {
		s.spread, s.steps = false, []step{{kind: &kind{do: (*world).rollOutInPeace}, choice: d.Uint64()}}
	}
	if isOverThreeWindows(seed) {
		s.racks, s.spread, s.steps = 6, false, []step{{kind: &kind{do: (*world).rollOutOverThreeWindows}, choice: d.Uint64()}}
	}
	if seed >= forgottenCommandSeeds {
		s.spread, s.steps = false, []step{{kind: &kind{do: (*world).forgetACommand}, choice: d.Uint64()}}
	}
	if seed >= lostCommandSeeds {
		s.steps[0].kind = &kind{do: (*world).loseTrackOfACommand}
	}
	return s
}

// A campaign is a rollout, as the rules remember it.
type campaign struct {
	*ferryv1.RolloutOrder
	ran      map[string]int // by rack: how often its command has been started
	running  map[string]bool
	rackOf   map[string]string // of each place that has had its command
	sizeOf   map[string]int    // likewise, in hosts
	opens    []time.Time       // its windows
	retries  int
	resumed  time.Time // when an operator last did so, and thereby answered for what had failed or been forgotten
	flawless bool      // its command never fails
}

type rolloutBook struct {
	campaigns []*campaign
	terminals []*terminal

	rolloutsHaveEnded bool
}

func (w *world) rollOutInPeace(d dice) {
	c := w.giveRollout(d, 10*time.Minute)
	c.flawless = true
	w.eventually("the rollout is done", func() error {
		found, _ := ask(w, ferryv1.FerryServiceClient.GetRollout, &ferryv1.GetRolloutRequest{Id: c.Id})
		return failUnless(found.GetRollout().GetStage() == ferryv1.RolloutDone && c.hostsDone() == len(w.hosts))
	})
}

func (w *world) orderRollout(d dice) {
	w.giveRollout(d, pick(d, 40*time.Second, 5*time.Minute, 5*time.Minute))
}

func (w *world) giveRollout(d dice, deadline time.Duration) *campaign {
	c := &campaign{ran: map[string]int{}, running: map[string]bool{}, rackOf: map[string]string{}, sizeOf: map[string]int{}, RolloutOrder: &ferryv1.RolloutOrder{
		Id: fmt.Sprint(rolloutPrefix, len(w.campaigns)), All: true, AtOnce: int32(1 + d.IntN(2)), Deadline: durationpb.New(deadline), Command: "reboot",
		HardReset: len(w.campaigns)%2 == 1,
	}}
	w.giveWindows(c)
	if w.giveStripe(c, d); isOverThreeWindows(w.result.Seed) {
		c.AtOnce = 1
	}
	w.campaigns = append(w.campaigns, c)
	// For the other rules, a rollout is a drain of every rack that may or may not be under way.
	o := &order{Order: &ferryv1.Order{Id: c.Id, Drain: "r0", Also: []string{"r1", "r2", "r3"}, Deadline: durationpb.New(deadline + 2*operatorPatience)}}
	for _, h := range w.hosts {
		o.Also, o.hosts = append(o.Also, w.racks[h.Name]...), append(o.hosts, h.Name)
	}
	o.given, o.unled, o.opened, o.answered = time.Now(), w.unled, true, true
	w.orders = append(w.orders, o)
	response, r := tell(w, ferryv1.FerryServiceClient.SubmitRollout, &ferryv1.SubmitRolloutRequest{Order: c.RolloutOrder})
	if _, refused := response.Refusal(); r.refused() || refused && r.once {
		o.ended, o.denied = o.given.Add(-time.Hour), true
	} else if r.done() && !response.Rollout.Over() {
		w.attend(d, c, response.Rollout)
	}
	return c
}

func (o *order) isRollout() bool { return strings.HasPrefix(o.Id, rolloutPrefix) }

// owns reports whether a job is the order's own, or one of its rollout's.
func (o *order) owns(job string) bool {
	return o.Id == job || o.isRollout() && strings.HasPrefix(job, o.Id+".")
}

// liveRollout returns the rollout that the leader says is under way, or nil.
func (w *world) liveRollout() (*campaign, *ferryv1.Rollout) {
	list, _ := ask(w, ferryv1.FerryServiceClient.ListRollouts, &ferryv1.ListRolloutsRequest{})
	for _, c := range w.campaigns {
		if slices.ContainsFunc(list.GetRollouts(), func(r *ferryv1.Rollout) bool { return r.Order.Id == c.Id && !r.Over() }) {
			found, _ := ask(w, ferryv1.FerryServiceClient.GetRollout, &ferryv1.GetRolloutRequest{Id: c.Id})
			return c, found.GetRollout()
		}
	}
	return nil, nil
}

func (w *world) steerRollout(d dice) {
	c, rollout := w.liveRollout()
	if rollout == nil {
		return
	}
	action := pick(d, ferryv1.SteerResume, ferryv1.SteerResume, ferryv1.SteerResume, ferryv1.SteerRetry, ferryv1.SteerPause, ferryv1.SteerCancel)
	switch {
	case action == ferryv1.SteerRetry && len(c.running) > 0:
		return // an operator first makes sure that the command has ended
	case action == ferryv1.SteerRetry:
		c.retries, c.resumed = c.retries+1, time.Now()
	case action == ferryv1.SteerResume:
		c.resumed = time.Now()
	}
	tell(w, ferryv1.FerryServiceClient.SteerRollout, &ferryv1.SteerRolloutRequest{Id: c.Id, Action: action})
}

func (w *world) attachTerminal(d dice) {
	if c, rollout := w.liveRollout(); rollout != nil {
		w.note("%s attaches a terminal to %s", w.operator, c.Id)
		w.attend(d, c, rollout)
	}
}

// killTerminal leaves the terminal's commands running.
func (w *world) killTerminal(d dice) {
	if len(w.terminals) > 0 && d.oneIn(2) {
		w.note("a terminal is killed")
		pick(d, w.terminals...).kill()
	}
}

// A terminal is the API as one attendant reaches it.
type terminal struct {
	ferryv1.FerryServiceClient
	w     *world
	alive context.Context
	kill  context.CancelFunc
}

func call[Req, Resp any](ctx context.Context, t *terminal, method func(ferryv1.FerryServiceClient, context.Context, *Req) (*Resp, error), request *Req) (*Resp, error) {
	if leader := t.w.leader(); leader != nil && t.alive.Err() == nil {
		return method(leader.api, ctx, request)
	}
	return nil, errRefused
}

func (t *terminal) GetRollout(ctx context.Context, r *ferryv1.GetRolloutRequest) (*ferryv1.GetRolloutResponse, error) {
	return call(ctx, t, ferryv1.FerryServiceClient.GetRollout, r)
}

func (t *terminal) RestoreRollout(ctx context.Context, r *ferryv1.RestoreRolloutRequest) (*ferryv1.RestoreRolloutResponse, error) {
	return call(ctx, t, ferryv1.FerryServiceClient.RestoreRollout, r)
}

func (t *terminal) ClaimRack(ctx context.Context, r *ferryv1.ClaimRackRequest) (*ferryv1.ClaimRackResponse, error) {
	return call(ctx, t, ferryv1.FerryServiceClient.ClaimRack, r)
}

func (t *terminal) ReleaseRack(ctx context.Context, r *ferryv1.ReleaseRackRequest) (*ferryv1.ReleaseRackResponse, error) {
	return call(ctx, t, ferryv1.FerryServiceClient.ReleaseRack, r)
}

func (w *world) attend(d dice, c *campaign, rollout *ferryv1.Rollout) {
	t := &terminal{w: w}
	t.alive, t.kill = context.WithCancel(w.ctx)
	w.terminals = append(w.terminals, t)
	run := func(rack, _ string, hosts []string) error {
		if t.alive.Err() != nil {
			return t.alive.Err()
		}
		w.checkCommandMayStart(c, rack, hosts)
		return w.rebootRack(d, c, rack, hosts)
	}
	w.background.Go(func() { _, _ = client.Attendant{API: t, Run: run}.Attend(t.alive, rollout) })
}

func (w *world) checkCommandMayStart(c *campaign, rack string, hosts []string) {
	w.note("%s starts its command for %s: %v", c.Id, rack, hosts)
	w.count("commands of rollouts")
	w.checkSafe("the grant of "+rack+"'s command", hosts, true)
	c.rackOf[rack], c.sizeOf[rack] = w.store.hosts[fleet.Parts(rack)[0]].Rack, len(hosts)
	switch c.ran[rack]++; {
	case w.leavesWindow(c, 0):
		w.fail(ruleWindow, "%s starts its command for %s outside its windows", c.Id, rack)
	case c.ran[rack] > 1+c.retries && (w.restored.IsZero() || c.resumed.IsZero()):
		w.fail(ruleRollout, "%s has run its command twice for %s, and nobody has asked for that", c.Id, rack)
	case !c.resumed.IsZero() || w.lifted[lift{place: c.firstRunning()}] != (time.Time{}):
	case c.exceedsBudget(rack, hosts), len(c.running) > 0 && len(c.ran) == 2:
		w.fail(ruleRollout, "%s runs its command for %s beside %v, in spite of its budget or its canary", c.Id, rack, c.running)
	}
}

func (c *campaign) firstRunning() (first string) {
	for rack := range c.running {
		if first == "" || rack < first {
			first = rack
		}
	}
	return first
}

// rebootRack is the command. It may return before its hosts have gone down.
func (w *world) rebootRack(d dice, c *campaign, rack string, hosts []string) error {
	if !c.flawless && d.oneIn(8) {
		return errors.New("exit status 1")
	}
	delay, dark, returnsEarly := d.between(0, 2*time.Second), d.between(time.Second, 8*time.Second), d.oneIn(3)
	if isOverThreeWindows(w.result.Seed) {
		dark = 17 * time.Second
	}
	w.active++
	c.running[rack] = true
	reboot := func() {
		wait.For(w.ctx, delay)
		if !returnsEarly { // or else an operator may have reopened the rack
			w.checkStillEmpty(rack, hosts)
		}
		for _, name := range hosts {
			w.host(name).powerOff()
			w.host(name).agentWasStopped = !c.HardReset
		}
		wait.For(w.ctx, dark)
		for _, name := range hosts {
			w.host(name).off = false
			w.host(name).startAgent()
		}
		delete(c.running, rack)
		w.active, w.troubled = w.active-1, time.Now()
	}
	if returnsEarly {
		w.background.Go(reboot)
	} else {
		reboot()
	}
	return nil
}

func (w *world) checkStillEmpty(rack string, hosts []string) {
	for _, name := range hosts {
		if h := w.host(name); h.runsVMs() && h.lie == honest {
			w.fail(ruleRollout, "%s has a VM while the command for %s runs", name, rack)
		}
	}
}

// rolloutMayLift reports whether a hold may be a rollout's to end. Its drain takes over an operator's
// preparation or return, whose name the maintenance then keeps.
func (w *world) rolloutMayLift(held heldHost) bool {
	return held.maintenance != "" && len(w.campaigns) > 0 && slices.ContainsFunc(w.orders, func(o *order) bool {
		return o.isRollout() && o.owns(held.maintenance) || slices.Contains(o.Places(), held.place) && (o.onlyPrepares() || o.ReturnTo != "")
	})
}

// endRollouts is for when the faults have stopped. A rollout that is cancelled must come to an end.
func (w *world) endRollouts() error {
	if len(w.campaigns) == 0 {
		return nil
	}
	if c, _ := w.liveRollout(); c != nil {
		ask(w, ferryv1.FerryServiceClient.SteerRollout, &ferryv1.SteerRolloutRequest{Id: c.Id, Action: ferryv1.SteerCancel})
		return errors.New(c.Id + " is under way")
	}
	w.rolloutsHaveEnded = w.calmFor(settleTime) // or a terminal may yet put one back
	return failUnless(w.rolloutsHaveEnded)
}
