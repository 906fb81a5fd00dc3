package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

var commands = []*kind{
	{6, (*world).drain},
	{4, (*world).scheduleDrain},
	{1, (*world).planTwoWeeks},
	{2, (*world).prepareDrain},
	{2, (*world).reschedule},
	{6, (*world).returnVMs},
	{2, (*world).returnLater},
	{4, (*world).undrain},
	{2, (*world).cordon},
	{4, (*world).uncordon},
	{3, (*world).moveVM},
	{2, (*world).cancel},
	{2, (*world).pauseOrResume},
	{4, (*world).checkHost},
	{3, (*world).createVM},
	{2, (*world).deleteVM},
	{2, (*world).stopOrStartVM},
	{1, (*world).setPolicy},
	{1, (*world).createBesideCopy},
	{1, (*world).markDownOrUp},
	{1, (*world).recoverVMs},
}

// patience is an operator who waits for a window to open, or for a drain to get somewhere.
var patience = &kind{do: func(w *world, d dice) { w.pass(d.between(5*time.Second, 25*time.Second)) }}

// operatorPatience is how long a command looks for a leader.
const operatorPatience = 15 * time.Second

// A reply is how a command ended.
type reply struct {
	err error

	// sure means that the leader has answered, so that the command has had the effect that it says.
	sure bool

	// once means that no earlier try can have had any effect.
	once bool
}

func (r reply) done() bool { return r.err == nil }

func (r reply) refused() bool { return r.sure && r.once && r.err != nil }

// ask gives a command to whichever controller leads, again and again, as package client does.
func ask[Req, Resp any](w *world, method func(ferryv1.FerryServiceClient, context.Context, *Req) (*Resp, error), request *Req) (*Resp, reply) {
	r := reply{err: errRefused}
	for began, tries := time.Now(), 0; time.Since(began) < operatorPatience && w.ctx.Err() == nil; wait.For(w.ctx, 100*time.Millisecond) {
		leader := w.leader()
		if leader == nil {
			continue
		}
		if submit, isOrder := any(request).(*ferryv1.SubmitJobRequest); isOrder {
			submit.Waited = durationpb.New(time.Since(began))
		}
		tries++
		ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
		response, err := method(leader.api, ctx, request)
		cancel()
		code := connect.CodeOf(err)
		answered := err == nil || connect.IsWireError(err) && code != connect.CodeUnavailable && code != connect.CodeCanceled && code != connect.CodeDeadlineExceeded
		r = reply{err: err, sure: answered, once: tries == 1}
		if answered {
			return response, r
		}
	}
	return nil, r
}

// tell is ask, for a command that goes into the transcript and must leave an event.
func tell[Req, Resp any](w *world, method func(ferryv1.FerryServiceClient, context.Context, *Req) (*Resp, error), request *Req) (*Resp, reply) {
	message := any(request).(proto.Message)
	w.note("%s: %s %s", w.operator, strings.TrimSuffix(string(message.ProtoReflect().Descriptor().Name()), "Request"), strings.Join(strings.Fields(fmt.Sprint(message)), " "))
	before := w.commandEvents
	response, r := ask(w, method, request)
	if r.err != nil {
		w.note("    -> %s", strings.ReplaceAll(r.err.Error(), "\n", " "))
	}
	w.checkCommandWasRecorded(message, before, r)
	return response, r
}

// place favours the first racks, so that commands meet.
func (w *world) place(d dice) string {
	h := w.hosts[min(d.IntN(len(w.hosts)), d.IntN(len(w.hosts)))]
	return pick(d, h.Name, h.Name[:2], h.Name[:2])
}

// closedPlace is most often one that something holds.
func (w *world) closedPlace(d dice, byCordon bool) string {
	places := []string{w.place(d)}
	for _, h := range fleet.InOrder(w.store.hosts) {
		for _, hold := range h.Holds {
			if hold.IsCordon() == byCordon {
				places = append(places, hold.Place, hold.Place)
			}
		}
	}
	return pick(d, places...)
}

func (w *world) someVM(d dice) string {
	return pick(d, append(slices.Sorted(maps.Keys(w.store.vms)), "vm0")...)
}

func (w *world) newOrder(d dice) *ferryv1.Order {
	deadline := pick(d, 3*time.Second, 15*time.Second, 40*time.Second, 40*time.Second, 70*time.Second)
	return &ferryv1.Order{Id: fmt.Sprintf("job%05d", d.IntN(1e5)), Deadline: durationpb.New(deadline)}
}

func (w *world) newDrain(d dice) *ferryv1.Order {
	o := w.newOrder(d)
	o.Drain = w.place(d)
	o.Partial = d.oneIn(5)
	if d.oneIn(6) {
		o.Also = []string{w.place(d)}
	}
	if d.oneIn(8) {
		o.Exclude = []string{w.place(d)}
	}
	if d.oneIn(8) {
		o.Bandwidth = float64(linkRate / 8)
	}
	if w.isTight() && d.oneIn(2) {
		declareEmergency(d, o)
	}
	return o
}

func (w *world) later(d dice) *timestamppb.Timestamp {
	in := pick(d, d.between(0, 5*time.Second), d.between(5*time.Second, 30*time.Second), d.between(5*time.Second, 80*time.Second), d.between(time.Hour, 200*time.Hour))
	return timestamppb.New(w.likelyLeader().wallClock().Add(in))
}

func (w *world) drain(d dice) {
	o := w.newDrain(d)
	o.Now = d.oneIn(4)
	w.give(d, o)
}

func (w *world) scheduleDrain(d dice) {
	o := w.newDrain(d)
	o.At = w.later(d)
	w.give(d, o)
}

// planTwoWeeks schedules one rack for tonight and another for next week, and sees tonight's through.
func (w *world) planTwoWeeks(d dice) {
	times := []time.Duration{5 * time.Second, 7 * 24 * time.Hour}
	if d.oneIn(2) {
		slices.Reverse(times)
	}
	for _, in := range times {
		o := w.newOrder(d)
		o.Drain = pick(d, "r0", "r1", "r2")
		o.Deadline = durationpb.New(time.Minute)
		o.At = timestamppb.New(w.likelyLeader().wallClock().Add(in))
		w.give(d, o)
	}
	w.pass(5*time.Second + 2*stuckTimeout)
}

func (w *world) prepareDrain(d dice) {
	o := w.newDrain(d)
	o.Prepare = true
	o.Keep = durationpb.New(30 * time.Second)
	w.give(d, o)
}

func (w *world) reschedule(d dice) {
	if old := w.someOrder(d, func(o *order) bool { return o.At != nil }); old != nil {
		o := proto.CloneOf(old.Order)
		o.At = w.later(d)
		w.give(d, o)
	}
}

func (w *world) returnVMs(d dice) {
	o := w.newOrder(d)
	o.ReturnTo = w.closedPlace(d, false)
	o.Now = d.oneIn(4)
	w.give(d, o)
}

func (w *world) returnLater(d dice) {
	o := w.newOrder(d)
	o.ReturnTo = w.closedPlace(d, false)
	if d.oneIn(2) {
		o.At = w.later(d)
	} else {
		o.Prepare = true
		o.Keep = durationpb.New(30 * time.Second)
	}
	w.give(d, o)
}

func (w *world) moveVM(d dice) {
	o := w.newOrder(d)
	o.Move = []string{w.someVM(d)}
	o.To = pick(d, "", w.place(d), pick(d, w.hosts...).Name)
	w.give(d, o)
}

func (w *world) someOrder(d dice, fits func(*order) bool) *order {
	var live []*order
	for _, o := range w.orders {
		if o.live() && fits(o) {
			live = append(live, o)
		}
	}
	if len(live) == 0 {
		return nil
	}
	return pick(d, live...)
}

func (w *world) cancel(d dice) {
	if o := w.someOrder(d, func(*order) bool { return true }); o != nil {
		w.steer(&ferryv1.SteerJobRequest{Id: o.Id, Cancel: true})
	}
}

func (w *world) pauseOrResume(d dice) {
	if o := w.someOrder(d, func(o *order) bool { return o.paused || o.withheld }); o != nil && !d.oneIn(3) {
		w.steer(&ferryv1.SteerJobRequest{Id: o.Id, Paused: new(false)})
	} else if o := w.someOrder(d, func(*order) bool { return true }); o != nil {
		w.steer(&ferryv1.SteerJobRequest{Id: o.Id, Paused: new(true)})
	}
}

func (w *world) undrain(d dice) { w.undrainPlace(w.closedPlace(d, false)) }

func (w *world) undrainPlace(place string) {
	// Once no rollout is left to start a command, an operator can make sure that none runs.
	commandEnded := w.rolloutsHaveEnded && !slices.ContainsFunc(w.campaigns, func(c *campaign) bool { return len(c.running) > 0 })
	w.lifting(lift{place: place}, func() reply {
		_, r := tell(w, ferryv1.FerryServiceClient.Undrain, &ferryv1.UndrainRequest{Place: place, CommandEnded: commandEnded})
		return r
	})
}

func (w *world) cordon(d dice) {
	place := w.place(d)
	began := time.Now()
	_, r := tell(w, ferryv1.FerryServiceClient.MarkHosts, &ferryv1.MarkHostsRequest{Targets: []string{place}, Cordoned: new(true), Reason: "bad DIMM"})
	if r.done() && w.calmFor(0) && w.restored.Before(began) {
		w.checkClosed(w.hostsIn(place), "the cordon of "+place)
	}
}

func (w *world) uncordon(d dice) { w.uncordonPlace(w.closedPlace(d, true)) }

func (w *world) uncordonPlace(place string) {
	w.lifting(lift{place: place, cordon: true}, func() reply {
		_, r := tell(w, ferryv1.FerryServiceClient.MarkHosts, &ferryv1.MarkHostsRequest{Targets: []string{place}, Cordoned: new(false)})
		return r
	})
}

func (w *world) checkHost(d dice) {
	place := w.closedPlace(d, d.oneIn(4))
	answer, _ := ask(w, ferryv1.FerryServiceClient.CheckPowerOff, &ferryv1.CheckPowerOffRequest{Target: place})
	w.note("%s: is %s safe to power off? %v", w.operator, place, answer.GetSafe())
	if answer.GetSafe() {
		w.checkSafe("`host check "+place+"`", w.hostsMeantBy(place), true)
	}
}

// markDownOrUp tells the truth: an operator who does not is beyond Ferry's help.
func (w *world) markDownOrUp(dice) {
	for _, h := range w.hosts {
		if h.off != w.store.hosts[h.Name].Down {
			tell(w, ferryv1.FerryServiceClient.MarkHosts, &ferryv1.MarkHostsRequest{Targets: []string{h.Name}, Down: new(h.off)})
		}
	}
}

func (w *world) populate(s script) {
	d := newDice(uint64(s.seed), 1)
	w.spread = s.spread
	for range s.vms {
		tell(w, ferryv1.FerryServiceClient.CreateVMs, w.newVM(d, pick(d, "", w.place(d))))
	}
	w.stateStorage(s)
	w.takeBackup()
}

func (w *world) newVM(d dice, at string) *ferryv1.CreateVMsRequest {
	w.created++
	spec := &ferryv1.Spec{Name: fmt.Sprint("vm", w.created), Memory: int64(pick(d, smallVM, largeVM))}
	switch group := d.IntN(5); {
	case !w.spread:
	case group == 0:
		spec.Group = "byhost"
		spec.Policy = &ferryv1.Policy{Spread: new(true)}
	case group == 2 && w.created > 4 && d.oneIn(3):
		spec.Group = "byhost" // which the others' policy spreads
	case group == 1:
		spec.Group = "byrack"
		spec.Policy = &ferryv1.Policy{SpreadRacks: new(true)}
	}
	return &ferryv1.CreateVMsRequest{Vms: []*ferryv1.NewVM{{Spec: spec, At: at}}}
}

// createVM is a tenant's script, which does not wait for the operators.
func (w *world) createVM(d dice) {
	request := w.newVM(d, pick(d, "", "", w.place(d)))
	delay := d.between(0, 400*time.Millisecond)
	w.creating++
	w.background.Go(func() {
		wait.For(w.ctx, delay)
		_, r := ask(w, ferryv1.FerryServiceClient.CreateVMs, request)
		w.note("a tenant creates %s at %q: %v", request.Vms[0].Spec.Name, request.Vms[0].At, r.err)
		w.creating--
	})
}

// createBesideCopy boots a VM of a spread group on a host to which another is being copied.
func (w *world) createBesideCopy(d dice) {
	for _, m := range w.moves {
		if m.spec.MustSpread() {
			request := w.newVM(d, m.To)
			request.Vms[0].Spec.Group, request.Vms[0].Spec.Policy = m.spec.Group, ferryv1.PolicyOf(m.spec.Policy)
			tell(w, ferryv1.FerryServiceClient.CreateVMs, request)
			return
		}
	}
}

func (w *world) deleteVM(d dice) {
	name := w.someVM(d)
	for _, vm := range fleet.InOrder(w.store.vms) {
		if w.store.hosts[vm.Host].Cordoned && !vm.Move.UnderWay() && d.oneIn(2) {
			name = vm.Name // which a drain may have queued
		}
	}
	w.deleteNamed(name)
}

func (w *world) deleteNamed(name string) {
	w.deleted[name] = true
	tell(w, ferryv1.FerryServiceClient.DeleteVMs, &ferryv1.DeleteVMsRequest{Names: []string{name}})
}

func (w *world) stopOrStartVM(d dice) {
	for name, vm := range fleet.InOrder(w.store.vms) {
		if vm.Stopped && d.oneIn(2) {
			w.forgetHome(name)
			tell(w, ferryv1.FerryServiceClient.StartVMs, &ferryv1.StartVMsRequest{Names: []string{name}, At: pick(d, "", "", w.place(d))})
			return
		}
	}
	w.stopVM(d)
}

func (w *world) stopVM(d dice) {
	name := w.someVM(d)
	w.forgetHome(name)
	tell(w, ferryv1.FerryServiceClient.StopVMs, &ferryv1.StopVMsRequest{Names: []string{name}})
}

func (w *world) setPolicy(d dice) {
	policy := &ferryv1.Policy{MaxSilence: durationpb.New(d.between(50*time.Millisecond, 90*time.Millisecond))}
	tell(w, ferryv1.FerryServiceClient.SetPolicy, &ferryv1.SetPolicyRequest{Names: []string{w.someVM(d)}, Policy: policy})
}

// recoverVMs boots again the VMs that are lost or in doubt.
func (w *world) recoverVMs(dice) {
	list, _ := ask(w, ferryv1.FerryServiceClient.ListVMs, &ferryv1.ListVMsRequest{})
	for _, vm := range list.GetVms() {
		if vm.State == ferryv1.Lost || vm.State == ferryv1.InDoubt {
			w.recovered = append(w.recovered, vm.Spec.Name)
			tell(w, ferryv1.FerryServiceClient.RecoverVM, &ferryv1.RecoverVMRequest{Name: vm.Spec.Name, Boot: true})
		}
	}
}
