package simulation

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// The other runs demand an outcome only once their faults have ended. A sick fleet's never do.

const ruleHealth rule = "health"

// Seeds from sickSeeds on stand for sick fleets.
const sickSeeds = 2_000_000_000

var drainOfSickFleet = &kind{do: (*world).drainSickFleet}

func drawSickFleet(seed int) script {
	d := newDice(uint64(seed), 1)
	return script{seed: seed, racks: pick(d, 4, 5), vms: pick(d, 8, 12, 20), steps: []step{{kind: drainOfSickFleet, choice: d.Uint64()}}}
}

// drainSickFleet drains r0 while other hosts are dead, flapping or slow. If the sound hosts plainly
// have room, the drain must finish, and use none but them.
func (w *world) drainSickFleet(d dice) {
	w.pass(2 * time.Second)
	w.active++
	illness, cure := context.WithCancel(w.ctx)
	defer func() {
		cure()
		w.pass(5 * time.Second)
		w.active--
		w.troubled = time.Now()
	}()
	var sick []*host
	for _, i := range d.Perm(len(w.hosts) - hostsPerRack)[:1+d.IntN(3)] {
		h := w.hosts[hostsPerRack+i]
		for _, vm := range h.running() { // an empty host looks like the best destination
			w.deleteNamed(vm)
		}
		sick = append(sick, h)
	}
	for _, h := range sick {
		w.afflict(illness, d, h)
	}
	w.pass(d.between(20*time.Second, 40*time.Second))
	if d.oneIn(3) {
		n := w.likelyLeader()
		w.note("FAULT %s is killed", n.name)
		n.process.kill()
		defer n.start()
	}

	w.give(d, &ferryv1.Order{Id: "sick", Drain: "r0", Deadline: durationpb.New(ampleTime + settleTime)})
	o := w.orders[len(w.orders)-1]
	free := w.freeMemory(o)
	for _, h := range sick {
		delete(free, h.Name)
	}
	vms := w.vmsOn(o.hosts)
	if slices.ContainsFunc(vms, func(fleet.VM) bool { return !takeRoom(free, largeVM) }) {
		return
	}
	w.count("drains of a sick fleet")
	if outcome := w.awaitOutcome(o.Id); outcome != ferryv1.Drained {
		w.fail(ruleProgress, "the drain has ended %s, although the sound hosts had room", outcome)
	}
	for _, h := range sick {
		for _, vm := range vms {
			if w.movedTo[vm.Name+" "+h.Name] {
				w.fail(ruleHealth, "%s has moved to %s, which is sick, although the sound hosts had room", vm.Name, h.Name)
			}
		}
	}
}

// afflict gives a host a fault that lasts, or keeps returning, until ctx ends.
func (w *world) afflict(ctx context.Context, d dice, h *host) {
	cut := func(n int) func() {
		return func() {
			for _, counter := range []*int{&h.cutFromControllers, &h.cutFromStore, &h.cutFromHosts, &h.cutFromReflectors} {
				*counter += n
			}
		}
	}
	boot := func() {
		h.off = false
		h.startAgent()
	}
	type fault struct {
		what       string
		begin, end func()
		length     time.Duration
	}
	f := pick(d,
		fault{"is dead", h.powerOff, boot, fleet.Forever},
		fault{"is slow", func() { h.slowLink = linkRate / 20 }, func() { h.slowLink = 0 }, fleet.Forever},
		fault{"is cut off", cut(1), cut(-1), d.between(2500*time.Millisecond, 4*time.Second)},
		fault{"loses power", h.powerOff, boot, d.between(0, 4*time.Second)},
		fault{"loses its agent", h.killAgent, h.startAgent, d.between(0, time.Second)},
	)
	respite := d.between(2*time.Second, 8*time.Second)
	w.background.Go(func() {
		for wait.For(ctx, respite) {
			w.note("FAULT %s %s", h.Name, f.what)
			f.begin()
			wait.For(ctx, f.length)
			f.end()
			w.healed.Tell()
		}
	})
}

// carries is what the host's link lets through of a rate.
func (h *host) carries(rate fleet.Rate) fleet.Rate {
	if h.slowLink > 0 {
		return min(rate, h.slowLink)
	}
	return rate
}

func (m *move) rate() fleet.Rate { return m.from.carries(m.to.carries(m.grant.Rate)) }

func (a *agent) MeasurePath(ctx context.Context, req *connect.Request[agentv1.MeasurePathRequest]) (*connect.Response[agentv1.MeasurePathResponse], error) {
	to := a.h.w.host(req.Msg.To)
	if !a.h.reaches(to) {
		return nil, refuse("cannot connect to %s", to.Name)
	}
	rate := float64(a.h.carries(to.carries(linkRate)))
	if rate < req.Msg.WantedRate {
		wait.For(ctx, 400*time.Millisecond)
	}
	return connect.NewResponse(&agentv1.MeasurePathResponse{Rate: rate}), nil
}
