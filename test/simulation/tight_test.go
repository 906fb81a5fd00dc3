package simulation

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// A tight fleet is so full that drains and returns have to make their own room. Some of its VMs can
// leave only in an emergency.

const ruleOverrides rule = "overrides"

// Seeds from tightSeeds on stand for tight fleets.
const tightSeeds = 5_000_000_000

// hotGroup has the VMs that write faster than any link carries.
const hotGroup = "hot"

var (
	fillingOfFleet    = &kind{do: (*world).fillFleet}
	drainOfTightFleet = &kind{do: (*world).drainTightFleet}
)

// drawTightFleet gives an even seed the usual commands and faults, and an odd one drains that must finish.
func drawTightFleet(seed int) script {
	d := newDice(uint64(seed), 1)
	s := draw(seed - tightSeeds)
	if seed%2 == 1 {
		s.racks, s.steps = 4, nil
		for range 3 {
			s.steps = append(s.steps, step{kind: drainOfTightFleet, choice: d.Uint64()})
		}
	}
	s.seed, s.vms = seed, 0
	s.steps = slices.Insert(s.steps, 0, step{kind: fillingOfFleet, choice: d.Uint64()})
	return s
}

func (w *world) isTight() bool { return w.result.Seed >= tightSeeds && w.result.Seed < rolloutSeeds }

// fillFleet leaves one to three eighths of each host free.
func (w *world) fillFleet(d dice) {
	for _, h := range w.hosts {
		for left := hostMemory - w.recordedOn(h.Name) - smallVM*pick[fleet.Bytes](d, 1, 2, 2, 3); left > 0; {
			request := w.newVM(d, h.Name)
			spec, memory := request.Vms[0].Spec, min(left, smallVM*fleet.Bytes(1+d.IntN(4)))
			if spec.Memory = int64(memory); d.oneIn(12) {
				spec.Group, spec.Policy = hotGroup, &ferryv1.Policy{MaxSlowdown: new(0.0)}
			}
			tell(w, ferryv1.FerryServiceClient.CreateVMs, request)
			left -= memory
		}
	}
	w.takeBackup()
}

// busyCurve is how a VM of hotGroup writes.
func busyCurve() (curve []precopy.Point) {
	for span := 2 * time.Millisecond; span < 10*time.Second; span *= 2 {
		curve = append(curve, precopy.Point{Within: span, Written: min((2 * linkRate).In(span), smallVM/2)})
	}
	return curve
}

// declareEmergency lets a drain override some policies.
func declareEmergency(d dice, o *ferryv1.Order) {
	o.Reason, o.IgnoreSpread = "the host is dying", d.oneIn(2)
	o.Policy = pick(d, &ferryv1.Policy{MaxSilence: durationpb.New(time.Second)}, &ferryv1.Policy{MaxSlowdown: new(0.9)})
}

// checkOverrides is told of each VM as it is paused. Only a VM that needs an override may get one,
// only as far as an order allows, and only after a notice that says so.
func (w *world) checkOverrides(m *move) {
	given := m.grant.Policy
	if given == nil {
		if m.spec.Group == hotGroup {
			w.fail(ruleOverrides, "%s is paused, and cannot keep its policy", m.spec.Name)
		}
		return
	}
	w.count("moves beyond a policy")
	allows := func(o *order) bool {
		return given.MaxSilence <= max(o.Policy.GetMaxSilence().AsDuration(), m.spec.Policy.MaxSilence) && given.MaxSlowdown <= max(o.Policy.GetMaxSlowdown(), m.spec.Policy.MaxSlowdown)
	}
	if m.spec.Group != hotGroup || !slices.ContainsFunc(m.grantedBy, allows) || w.notices[m.ID]["overridden"] == "" {
		w.fail(ruleOverrides, "%s is paused under the policy %+v, after the notice %v", m.spec.Name, *given, w.notices[m.ID])
	}
}

// mayJoinGroup reports whether an order lets the move ignore spread, and its notice has said so.
func (w *world) mayJoinGroup(m *move) bool {
	w.count("moves that join a spread group")
	return w.notices[m.ID]["overridden"] != "" && slices.ContainsFunc(m.grantedBy, (*order).GetIgnoreSpread)
}

// makesRoomFor reports whether the move's notice has said that it makes room for that order.
func (w *world) makesRoomFor(o *order, m *move) bool {
	return len(o.Move) == 0 && w.notices[m.ID]["makes_room"] != "" && w.notices[m.ID]["job"] == o.Id
}

// harmlessFaults lose no VM.
var harmlessFaults = []func(*world, dice){(*world).killLeader, (*world).killAgent, (*world).cutHost, (*world).refuseVMs, (*world).troubleStore}

// drainTightFleet drains a place, and then reopens it. If the drain can be done, it must be, whatever
// passing faults strike. Without faults it must make the fewest extra moves.
func (w *world) drainTightFleet(d dice) {
	w.eventually("the faults end", func() error { return failUnless(w.calmFor(settleTime)) })
	request := &ferryv1.Order{Id: fmt.Sprint("tight", len(w.orders)), Drain: pick(d, w.place(d), pick(d, w.hosts...).Name, pick(d, w.hosts...).Name), Deadline: durationpb.New(100 * time.Second)}
	hosts := w.hostsIn(request.Drain)
	if slices.ContainsFunc(w.vmsOn(hosts), func(vm fleet.VM) bool { return vm.Group == hotGroup }) {
		declareEmergency(d, request)
	}
	fewest := w.fewestExtraMoves(hosts)
	if fewest < 0 {
		return
	}
	w.count(fmt.Sprint("drains that need extra moves: ", fewest))
	movesAfter := w.result.Tally["moves"] + len(w.vmsOn(hosts)) + fewest
	if d.oneIn(3) {
		w.give(d, &ferryv1.Order{Id: fmt.Sprint("ahead", len(w.orders)), Drain: request.Drain, Prepare: true, Policy: request.Policy, Reason: request.Reason})
		w.pass(d.between(0, 15*time.Second))
	}
	w.give(d, request)
	faults := d.IntN(3)
	for range faults {
		w.pass(d.between(0, 2*time.Second))
		pick(d, harmlessFaults...)(w, d)
	}
	if outcome := w.awaitOutcome(request.Id); outcome != ferryv1.Drained {
		w.fail(ruleProgress, "%s has ended %s, although %d extra moves would have made room", request.Id, outcome, fewest)
	}
	if needless := w.result.Tally["moves"] - movesAfter; faults == 0 && needless > 0 {
		w.fail(ruleRoom, "%s has made %d extra moves, and %d would have done", request.Id, fewest+needless, fewest)
	}
	w.eventually("the faults end", func() error { return failUnless(w.calmFor(0)) })
	w.undrainPlace(request.Drain)
}

func (w *world) awaitOutcome(id string) string {
	var job *ferryv1.Job
	w.eventually("the drain ends", func() error {
		response, _ := peek(w, ferryv1.FerryServiceClient.GetJob, &ferryv1.GetJobRequest{Id: id})
		job = response.GetJob()
		return failUnless(job.Over())
	})
	return job.GetOutcome()
}

// fewestExtraMoves tries every way to empty the hosts after up to two moves of other VMs. It returns -1 if none will do.
func (w *world) fewestExtraMoves(drained []string) int {
	var own, others []*fleet.VM
	free := map[string]fleet.Bytes{}
	for _, vm := range fleet.InOrder(w.store.vms) {
		if free[vm.Host] -= vm.Memory; slices.Contains(drained, vm.Host) {
			own = append(own, &vm)
		} else {
			others = append(others, &vm)
		}
	}
	all := slices.Concat(own, others)
	slices.SortStableFunc(own, func(a, b *fleet.VM) int { return int(b.Memory - a.Memory) })
	tryHosts := func(vm *fleet.VM, then func() bool) bool {
		shift := func(to string) {
			free[vm.Host] += vm.Memory
			free[to] -= vm.Memory
			vm.Host = to
		}
		return slices.ContainsFunc(w.hosts, func(to *host) bool {
			isNear := func(other *fleet.VM) bool {
				return other != vm && other.Group == vm.Group && (vm.Group == "byhost" && other.Host == to.Name || vm.Group == "byrack" && w.host(other.Host).Rack == to.Rack)
			}
			if to.Name == vm.Host || hostMemory+free[to.Name] < vm.Memory || slices.Contains(drained, to.Name) || slices.ContainsFunc(all, isNear) {
				return false
			}
			defer shift(vm.Host)
			shift(to.Name)
			return then()
		})
	}
	var fits func(extra, placed int) bool
	fits = func(extra, placed int) bool {
		if extra > 0 {
			return slices.ContainsFunc(others, func(vm *fleet.VM) bool {
				return vm.Group != hotGroup && tryHosts(vm, func() bool { return fits(extra-1, 0) })
			})
		}
		return placed == len(own) || tryHosts(own[placed], func() bool { return fits(0, placed+1) })
	}
	total := hostMemory * fleet.Bytes(len(w.hosts)-len(drained))
	for _, vm := range all {
		total -= vm.Memory
	}
	return slices.IndexFunc([]int{0, 1, 2}, func(extra int) bool { return total >= 0 && fits(extra, 0) })
}
