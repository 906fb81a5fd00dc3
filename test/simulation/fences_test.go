package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/fencing"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/liveness"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// In these runs the controllers have a fence agent, and no operator helps. Hosts die or only seem to,
// while a drain or a rollout needs them, and faults strike the control plane.

const ruleFence rule = "fence"

// Seeds from fenceSeeds on stand for these runs.
const fenceSeeds = 14_000_000_000

const fenceStoryCount = 7

var fenceStories = [fenceStoryCount]func(*world, dice){
	(*world).loseHostDuringDrain, (*world).loseHostDuringRollout, (*world).seemToLoseHosts, (*world).seemToLoseHosts,
	(*world).loseRackInPowerCut, (*world).loseRackInPowerCutOfRollout, (*world).loseTooManyHosts,
}

func TestDeadHostsAreFencedAndNoOthers(t *testing.T) {
	total := tally{}
	for _, r := range playAll(t, build(t), seedsFrom(fenceSeeds+*firstSeed, *steps/100), func(result) bool { return false }) {
		if total.add(r.Tally); r.Failure != "" {
			t.Errorf("seed %d: %s", r.Seed, r.Failure)
		}
	}
	if t.Log(total); total["hosts switched off"] == 0 || total["hosts found off"] == 0 || total["fences refused"] == 0 {
		t.Error("the runs have proved nothing")
	}
}

func drawFences(seed int) script {
	d := newDice(uint64(seed), 1)
	return script{seed: seed, racks: 4, steps: []step{{kind: &kind{do: fenceStories[seed%len(fenceStories)]}, choice: d.Uint64()}}}
}

// A fenceBook is the hosts' power switches, and what the rule remembers.
type fenceBook struct {
	hung     map[string]bool // by host: it has power, and its kernel has stopped
	serving  map[string]bool // by host: it is cut off, and its VMs serve others that are cut off with it
	cutting  map[string]int  // by host: the fence agents that are switching it off
	fenced   map[string]bool
	fenceCap *int
}

func (w *world) hasFenceAgent() bool {
	return w.result.Seed >= fenceSeeds && w.result.Seed < stillSeeds
}

func newFenceBook(seed int) fenceBook {
	book := fenceBook{hung: map[string]bool{}, serving: map[string]bool{}, cutting: map[string]int{}, fenced: map[string]bool{}}
	if seed%len(fenceStories) == len(fenceStories)-1 {
		book.fenceCap = new(1 + seed/len(fenceStories)%2)
	}
	return book
}

type switches struct{ w *world }

func (switches) CheckKnows(string) error { return nil }

func (s switches) ReadStatus(ctx context.Context, host string) error {
	if !wait.For(ctx, s.w.dice.between(0, time.Second)) {
		return ctx.Err()
	} else if !s.w.host(host).off || s.w.hung[host] {
		return fencing.ErrPoweredOn
	}
	return nil
}

func (s switches) CheckOff(ctx context.Context, host string) error {
	err := s.ReadStatus(ctx, host)
	if err == nil {
		s.w.noteFence(host, "hosts found off")
	}
	return err
}

func (s switches) PowerOff(ctx context.Context, host string) error {
	w, h := s.w, s.w.host(host)
	w.cutting[host]++
	defer func() { w.cutting[host]-- }()
	if !wait.For(ctx, w.dice.between(0, time.Second)) {
		return ctx.Err()
	}
	if w.note("%s is switched off", host); len(h.running()) > 0 && (h.cutFromHosts == 0 || w.serving[host]) {
		w.fail(ruleFence, "%s is switched off while its VMs serve", host)
	}
	w.noteFence(host, "hosts switched off")
	h.powerOff()
	delete(w.hung, host)
	return s.ReadStatus(ctx, host)
}

// fenceMayLift reports whether the hold is a fence's own cordon, and its fence agent has ended.
func (w *world) fenceMayLift(host string, hold fleet.Hold) bool {
	return hold.IsClosure() && w.cutting[host] == 0
}

func (w *world) noteFence(host, what string) {
	w.count(what)
	if w.fenced[host] = true; w.fenceCap != nil && len(w.fenced) > *w.fenceCap {
		w.fail(ruleFence, "%v are fenced, and the limit is %d", slices.Sorted(maps.Keys(w.fenced)), *w.fenceCap)
	}
}

// Probe exists only in these runs. In the others, no silent host is ever passed over.
func (a *agent) Probe(ctx context.Context, req *connect.Request[agentv1.ProbeRequest]) (*connect.Response[agentv1.ProbeResponse], error) {
	w := a.h.w
	if !w.hasFenceAgent() {
		return a.UnimplementedAgentServiceHandler.Probe(ctx, req)
	}
	response := &agentv1.ProbeResponse{BeneathTcp: req.Msg.BeneathTcp}
	for _, addr := range req.Msg.Addrs {
		h := w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return h.Addr.String() == addr })]
		response.Answered = append(response.Answered, !h.off && h.cutFromHosts == 0 && a.h.cutFromHosts == 0)
	}
	wait.For(ctx, liveness.Window)
	return connect.NewResponse(response), ctx.Err()
}

// fillForFences gives each host one or two VMs, and returns their names.
func (w *world) fillForFences(d dice) (vms []string) {
	w.pass(2 * time.Second)
	for _, h := range w.hosts {
		for range 1 + d.IntN(2) {
			spec := &ferryv1.Spec{Name: fmt.Sprint("vm", len(vms)), Memory: int64(smallVM)}
			vms = append(vms, spec.Name)
			tell(w, ferryv1.FerryServiceClient.CreateVMs, &ferryv1.CreateVMsRequest{Vms: []*ferryv1.NewVM{{Spec: spec, At: h.Name}}})
		}
	}
	w.active++ // the rules that demand an outcome know nothing of hosts that stay away
	return vms
}

// kill ends a host for good. It hangs, loses power, or only loses its link.
func (w *world) kill(d dice, h *host) {
	way := pick(d, "hangs", "hangs", "loses power", "loses its link")
	if w.note("FAULT %s %s", h.Name, way); way == "loses its link" {
		h.isolate(1)
		return
	}
	h.powerOff()
	w.hung[h.Name] = way == "hangs"
}

func (h *host) isolate(by int) {
	h.cutFromControllers, h.cutFromStore = h.cutFromControllers+by, h.cutFromStore+by
	h.cutFromHosts, h.cutFromReflectors = h.cutFromHosts+by, h.cutFromReflectors+by
}

// harassControlPlane strikes it a few times, over about that span.
func (w *world) harassControlPlane(d dice, span time.Duration) {
	for range 4 {
		if w.pass(d.between(0, span/2)); d.oneIn(2) {
			pick(d, (*world).strikeControlPlane, (*world).strikeControlPlane, (*world).cutPowerOfControlPlane)(w, d)
		}
	}
}

func (w *world) cutPowerOfControlPlane(d dice) {
	w.strike(d, "the control plane loses power", func() {
		w.store.down++
		for _, n := range w.nodes {
			n.process.kill()
		}
	}, func() {
		w.store.down--
		w.takeBackup()
		w.beginAgain(w.backup)
		for _, n := range w.nodes {
			n.start()
		}
	})
}

const fenceWindow = 15 * time.Minute

func (w *world) drainForFences(d dice, place string, exclude ...string) {
	w.give(d, &ferryv1.Order{Id: "drain", Drain: place, Exclude: exclude, Deadline: durationpb.New(fenceWindow)})
	w.orders[0].certain = false
}

// awaitUnattended gives the leader time to do by itself what try asks for.
func (w *world) awaitUnattended(what string, try func() error) {
	for until := time.Now().Add(fenceWindow); w.broken == ""; w.pass(time.Second) {
		if err := try(); err == nil {
			return
		} else if time.Now().After(until) {
			w.fail(ruleFence, "waited in vain until %s: %v", what, err)
		}
	}
}

func (w *world) isDrained() error {
	response, err := peek(w, ferryv1.FerryServiceClient.GetJob, &ferryv1.GetJobRequest{Id: "drain"})
	if job := response.GetJob(); job.GetOutcome() != ferryv1.Drained {
		return errors.Join(err, fmt.Errorf("the drain is %q: %v", job.GetOutcome(), job.GetMoves()))
	}
	return nil
}

func (w *world) allRun(vms []string) func() error {
	return func() error {
		for _, vm := range vms {
			if !slices.ContainsFunc(w.hosts, func(h *host) bool { return h.cutFromHosts == 0 && slices.Contains(h.running(), vm) }) {
				return fmt.Errorf("%s runs nowhere", vm)
			}
		}
		return nil
	}
}

// repairAll is the operator's next morning.
func (w *world) repairAll() {
	w.eventually("the other faults end", func() error { return failUnless(w.active == 1 && w.leader() != nil) })
	clear(w.hung)
	clear(w.serving)
	for _, h := range w.hosts {
		h.cutFromControllers, h.cutFromStore, h.cutFromHosts, h.cutFromReflectors = 0, 0, 0, 0
		h.powerOn()
	}
	w.active, w.troubled = w.active-1, time.Now()
	for _, host := range slices.Sorted(maps.Keys(w.fenced)) {
		tell(w, ferryv1.FerryServiceClient.MarkHosts, &ferryv1.MarkHostsRequest{Targets: []string{host}, Down: new(false)})
		w.uncordonPlace(host)
	}
}

func (w *world) loseHostDuringDrain(d dice) {
	vms := w.fillForFences(d)
	w.kill(d, w.host(pick(d, "r0h0", "r0h1")))
	w.pass(d.between(0, 5*time.Second))
	excluded := w.host(pick(d, "r1h0", "r2h1", "r3h0", "r3h1"))
	before := excluded.running()
	w.drainForFences(d, "r0", excluded.Name)
	if w.result.Seed/fenceStoryCount%2 == 0 {
		w.closeOtherRacksDuringFence()
	}
	w.harassControlPlane(d, time.Minute)
	w.awaitUnattended("the drain ends", w.isDrained)
	w.awaitUnattended("every VM runs", w.allRun(vms))
	if len(excluded.running()) > len(before) {
		w.fail(ruleFence, "%s is excluded, and has got some of %v", excluded.Name, excluded.running())
	}
	w.repairAll()
}

// closeOtherRacksDuringFence leaves the first evacuation no room, as a rollout's own racks may.
func (w *world) closeOtherRacksDuringFence() {
	racks := []string{"r1", "r2", "r3"}
	w.pass(20 * time.Second)
	tell(w, ferryv1.FerryServiceClient.MarkHosts, &ferryv1.MarkHostsRequest{Targets: racks, Cordoned: new(true)})
	w.pass(2 * time.Minute)
	for _, rack := range racks {
		w.uncordonPlace(rack)
	}
}

func (w *world) loseHostDuringRollout(d dice) {
	vms := w.fillForFences(d)
	dead := pick(d, w.hosts...)
	w.kill(d, dead)
	w.pass(d.between(5*time.Second, 10*time.Second))
	c := w.giveRollout(d, time.Hour)
	c.flawless = true
	for range 2 {
		w.pass(d.between(0, time.Minute))
		w.killLeader(d)
	}
	w.awaitUnattended("every rack has had its command", func() error { return failUnless(len(c.ran)*hostsPerRack == len(w.hosts) && len(c.running) == 0) })
	w.awaitUnattended("every VM runs", w.allRun(vms))
	w.repairAll()
}

// seemToLoseHosts has faults after which VMs go on serving. The rule is checked as a host is switched off.
func (w *world) seemToLoseHosts(d dice) {
	vms := w.fillForFences(d)
	w.drainAfter(d, func(h *host) {
		cutOff := func(hosts ...*host) {
			for _, h := range hosts {
				h.isolate(1)
				w.serving[h.Name] = true
				w.pass(d.between(0, 5*time.Second))
			}
		}
		ways := []string{"loses its agent", "loses the controllers", "is cut off with its rack", "is cut off with another", "is cut off with most", "flaps"}
		way := ways[(2*(w.result.Seed/fenceStoryCount)+w.result.Seed%fenceStoryCount)%len(ways)] // so that twenty seeds have them all
		w.count("a host " + way)
		switch w.note("FAULT %s %s", h.Name, way); way {
		case "loses its agent":
			h.killAgent()
		case "loses the controllers":
			h.cutFromControllers++
			h.cutFromStore++
			h.cutFromReflectors++
		case "is cut off with its rack":
			cutOff(w.hosts[:hostsPerRack]...)
		case "is cut off with another":
			cutOff(h, pick(d, w.hosts[hostsPerRack:]...))
		case "is cut off with most":
			cutOff(append([]*host{h}, w.hosts[2*hostsPerRack:]...)...)
		case "flaps":
			h.killAgent()
			w.serving[h.Name] = true
			w.background.Go(func() {
				for w.serving[h.Name] && w.ctx.Err() == nil {
					h.cutFromHosts = 1
					wait.For(w.ctx, 45*time.Second)
					h.cutFromHosts = 0
					wait.For(w.ctx, 5*time.Second)
				}
			})
		}
	})
	w.harassControlPlane(d, 2*time.Minute)
	w.pass(3 * time.Minute)
	w.checkAllRun(vms, "faults that ended no VM")
	w.repairAll()
}

func (w *world) drainAfter(d dice, fault func(*host)) {
	fault(w.host(pick(d, "r0h0", "r0h1")))
	w.drainForFences(d, "r0")
}

// loseRackInPowerCut cuts the power of the control plane, and of a rack to which the drain's VMs were to go.
func (w *world) loseRackInPowerCut(d dice) {
	w.fillForFences(d)
	w.drainForFences(d, "r0")
	response, _ := peek(w, ferryv1.FerryServiceClient.GetJob, &ferryv1.GetJobRequest{Id: "drain"})
	w.cutPowerForGood(d, w.host(pick(d, response.GetJob().GetMoves()...).To).Rack)
	w.awaitUnattended("the drain ends", func() error {
		for _, h := range w.hosts[:hostsPerRack] {
			if len(h.running()) > 0 {
				return errors.Join(fmt.Errorf("%s still runs %v", h.Name, h.running()), w.isDrained())
			}
		}
		return nil
	})
	w.repairAll()
}

// loseRackInPowerCutOfRollout is loseRackInPowerCut, during the first drain of a rollout. Every other rack must have its turn.
func (w *world) loseRackInPowerCutOfRollout(d dice) {
	w.fillForFences(d)
	c := w.giveRollout(d, time.Hour)
	c.flawless = true
	w.awaitUnattended("a VM moves", func() error { return failUnless(len(w.moves) > 0 || len(c.ran) > 0) })
	dead := "r3"
	if len(w.moves) > 0 {
		dead = w.moves[0].to.Rack
	}
	w.cutPowerForGood(d, dead)
	w.awaitUnattended("every other rack has had its command", func() error {
		_, rollout := w.liveRollout()
		if len(c.ran) < 3 || len(c.running) > 0 {
			return fmt.Errorf("only %v have: %v", c.ran, rollout)
		}
		return nil
	})
	w.repairAll()
}

func (w *world) cutPowerForGood(d dice, rack string) {
	w.note("FAULT %s loses power for good", rack)
	w.cutPowerOfControlPlane(d)
	for w.store.down == 0 && w.active > 1 {
		time.Sleep(time.Millisecond)
	}
	for _, name := range w.hostsIn(rack) {
		w.host(name).powerOff()
	}
}

// loseTooManyHosts drains three dead hosts in turn, and may restore the store to before the first fence. The
// limit is checked as a host is fenced.
func (w *world) loseTooManyHosts(d dice) {
	w.fillForFences(d)
	w.takeBackup()
	early := w.backup
	for _, name := range []string{"r0h0", "r1h0", "r2h0"} {
		w.kill(d, w.host(name))
		w.eventually("the other faults end", func() error { return failUnless(w.active == 1 && w.leader() != nil) })
		w.pass(10 * time.Second)
		w.give(d, &ferryv1.Order{Id: "drain-" + name, Drain: name, Partial: true, Deadline: durationpb.New(5 * time.Minute)})
		w.orders[len(w.orders)-1].certain = false
		w.harassControlPlane(d, time.Minute)
		if w.pass(5 * time.Minute); d.oneIn(3) {
			w.beginAgain(early)
		}
	}
	if len(w.fenced) == 0 {
		w.fail(ruleFence, "no host was fenced, and the limit is %d", *w.fenceCap)
	}
	w.repairAll()
}
