package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// These runs drain a rack that has VMs which cannot move live, and then evacuate a dead host. Labels
// change, tenants take room and faults strike meanwhile.

const (
	ruleLabels rule = "labels"
	ruleBoots  rule = "boots"
)

// Seeds from dyingSeeds on stand for these runs.
const dyingSeeds = 12_000_000_000

var dyingHosts = &kind{do: (*world).loseHosts}

func drawDyingHosts(seed int) script {
	d := newDice(uint64(seed), 1)
	return script{seed: seed, racks: pick(d, 4, 5), steps: []step{{kind: dyingHosts, choice: d.Uint64()}}}
}

type bootBook struct {
	unlabelled     []string // the hosts of which an operator has been told that they lack the label
	restartNotices []*ferryv1.Event
	everUnlabelled []string
	windowEnds     time.Time
}

func isHot(vm string) bool { return strings.HasPrefix(vm, "hot") }

// profileOf says that a hot VM rewrites its memory a hundred times a second, and that any other is idle, but for hotGroup.
func profileOf(vm fleet.Spec) precopy.Profile {
	p := precopy.Profile{Memory: vm.Memory, NonZero: vm.Memory, OnDisk: onDisk(vm)}
	if isHot(vm.Name) {
		p.Curve = []precopy.Point{{Within: 10 * time.Millisecond, Written: vm.Memory}}
	} else if vm.Group == hotGroup {
		p.Curve = busyCurve()
	}
	return p
}

func (w *world) loseHosts(d dice) {
	w.pass(2 * time.Second)
	for _, h := range w.hosts {
		w.label(h.Name, h.Rack == "r0" || h.Rack == "r1" || d.oneIn(2))
	}
	var vms []string
	for i := range 4 + d.IntN(5) {
		spec := &ferryv1.Spec{Name: fmt.Sprint(pick(d, "hot", "calm"), i), Memory: int64(pick(d, smallVM, largeVM)), Policy: &ferryv1.Policy{IfStuck: new(ferryv1.IfStuckRestart)}}
		if d.oneIn(2) {
			spec.Policy.Require = map[string]string{"pool": "a"}
		}
		if i < 2 {
			spec.Group, spec.Policy.Spread = "pair", new(true)
		}
		vms = append(vms, spec.Name)
		tell(w, ferryv1.FerryServiceClient.CreateVMs, &ferryv1.CreateVMsRequest{Vms: []*ferryv1.NewVM{{Spec: spec, At: "r0"}}})
	}
	isCrowded := w.drainStuckVMs(d, vms)
	w.evacuate(d, w.host(w.store.vms[pick(d, vms...)].Host), isCrowded)
}

func (w *world) label(host string, labelled bool) {
	request := &ferryv1.LabelHostsRequest{Place: host, Labels: map[string]string{"pool": ""}}
	if labelled {
		request.Labels["pool"] = "a"
		w.unlabelled = slices.DeleteFunc(w.unlabelled, func(other string) bool { return other == host })
	}
	if !labelled {
		w.everUnlabelled = append(w.everUnlabelled, host)
	}
	if _, r := tell(w, ferryv1.FerryServiceClient.LabelHosts, request); r.done() && !labelled {
		w.unlabelled = append(w.unlabelled, host)
	}
}

// lostItsDestination returns the notice of a restart from whose destination an operator has taken the VM's label.
// In a full fleet, that VM can only boot where it was, or stay stopped.
func (w *world) lostItsDestination(vm string) *ferryv1.Event {
	for _, notice := range w.restartNotices {
		if notice.Subjects[0] == vm && w.store.vms[vm].Policy.Require != "" && slices.Contains(w.everUnlabelled, notice.Details["to"]) {
			return notice
		}
	}
	return nil
}

// checkLabels is told of each VM that the ledger gives to a host.
func (w *world) checkLabels(vm fleet.VM) {
	if vm.Policy.Require != "" && slices.Contains(w.unlabelled, vm.Host) {
		w.fail(ruleLabels, "%s has come to %s, which lacks its label", vm.Name, vm.Host)
	}
}

func (w *world) strikeControlPlane(d dice) {
	pick(d, (*world).killLeader, (*world).killLeader, (*world).cutController, (*world).troubleStore)(w, d)
}

// drainStuckVMs reports whether tenants have taken room meanwhile. Otherwise r1 has enough, and the drain must finish.
func (w *world) drainStuckVMs(d dice, vms []string) (isCrowded bool) {
	const window = 4 * time.Minute
	w.windowEnds, isCrowded = time.Now().Add(window), d.oneIn(3)
	w.give(d, &ferryv1.Order{Id: "dying", Drain: "r0", Deadline: durationpb.New(window)})
	w.orders[0].certain = false // the rule `progress` knows nothing of labels, nor of slow shutdowns
	for range 6 {
		switch w.pass(d.between(0, 1500*time.Millisecond)); d.IntN(5) {
		case 0:
			w.strikeControlPlane(d)
		case 1:
			w.killAgent(d)
		case 2, 3:
			w.label(pick(d, w.hosts[2*hostsPerRack:]...).Name, d.oneIn(3))
		}
		for i := 0; isCrowded && i < 8; i++ {
			w.createVM(d)
		}
	}
	var job *ferryv1.Job
	for !job.Over() && w.broken == "" && time.Now().Before(w.windowEnds.Add(time.Minute)) {
		w.pass(time.Second)
		response, _ := peek(w, ferryv1.FerryServiceClient.GetJob, &ferryv1.GetJobRequest{Id: "dying"})
		job = response.GetJob()
	}
	if job.GetOutcome() != ferryv1.Drained && !isCrowded {
		w.fail(ruleProgress, "the drain has ended %q, although r1 had room", job.GetOutcome())
	}
	w.eventually("the faults end", func() error { return failUnless(w.calmFor(settleTime) && w.creating == 0) })
	for _, task := range job.GetMoves() {
		if task.State == ferryv1.Lost && w.lostItsDestination(task.Vm) != nil {
			vms = slices.DeleteFunc(slices.Clone(vms), func(vm string) bool { return vm == task.Vm })
		}
	}
	w.checkAllRun(vms, "the drain")
	return isCrowded
}

func (w *world) checkAllRun(vms []string, after string) {
	for _, vm := range vms {
		if !slices.ContainsFunc(w.hosts, func(h *host) bool { return slices.Contains(h.running(), vm) }) {
			w.fail(ruleBoots, "%s runs nowhere after %s", vm, after)
		}
	}
}

// shutDownSlowly is a guest that takes its time, and goes on whatever becomes of its agent and of the caller.
func (h *host) shutDownSlowly(ctx context.Context, c *vmCopy) error {
	w, name := h.w, c.spec.Name
	w.count("restarts")
	w.checkIsNotHeld(c.spec, "shut down")
	switch {
	case !isHot(name):
		w.fail(ruleBoots, "%s is shut down, although it can move live", name)
	case !slices.ContainsFunc(w.restartNotices, func(notice *ferryv1.Event) bool { return notice.Subjects[0] == name }):
		w.fail(ruleEvents, "%s is shut down, and the ledger has no notice of that", name)
	case time.Now().After(w.windowEnds):
		w.fail(ruleWindow, "%s is shut down after its window", name)
	}
	ended := make(chan struct{})
	w.background.Go(func() {
		defer close(ended)
		for wait.For(w.ctx, w.dice.between(0, 3*time.Second)) && !h.reachesStore() {
		}
		if h.copies[name] == c {
			w.note("%s has shut down on %s", name, h.Name)
			h.shutDown(c)
		}
	})
	select {
	case <-ended:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (w *world) evacuate(d dice, dead *host, isCrowded bool) {
	vms := dead.running()
	w.active++
	w.note("FAULT %s is dead", dead.Name)
	dead.powerOff()
	if d.oneIn(2) {
		w.strikeControlPlane(d)
	}
	request := &ferryv1.EvacuateHostRequest{Host: dead.Name, Fenced: true}
	done, r := tell(w, ferryv1.FerryServiceClient.EvacuateHost, request)
	if !r.done() || len(done.Left) > 0 {
		w.eventually("the other faults end", func() error { return failUnless(w.active == 1 && w.leader() != nil) })
		done, r = tell(w, ferryv1.FerryServiceClient.EvacuateHost, request)
	}
	if !r.done() || len(done.Left) > 0 && !isCrowded && !strings.Contains(fmt.Sprint(done.Left), "labelled") {
		w.fail(ruleProgress, "the evacuation has left %v: %v", done.GetLeft(), r.err)
	}
	w.count("evacuations")
	w.checkAllRun(slices.DeleteFunc(vms, func(vm string) bool {
		return slices.ContainsFunc(done.GetLeft(), func(b *ferryv1.Blocker) bool { return b.Subject == vm })
	}), "the evacuation")
	dead.powerOn()
	w.active--
	w.troubled = time.Now()
}
