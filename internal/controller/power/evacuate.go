package power

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Evacuate boots a fenced host's VMs on other hosts, but on none of those to avoid. It continues if the caller gives up.
func (d *Driver) Evacuate(call context.Context, host string, avoid ...string) (*ferryv1.EvacuateHostResponse, error) {
	ended := d.evacuations.DoChan(host, func() (any, error) { return d.evacuate(d.Detach(call), host, avoid) })
	select {
	case result := <-ended:
		return result.Val.(*ferryv1.EvacuateHostResponse), result.Err
	case <-call.Done():
		return nil, call.Err()
	}
}

func (d *Driver) resumeEvacuations(background *sync.WaitGroup) error {
	documents, err := d.Ledger.Documents(d.Ctx, lifecycle.EvacuationPrefix)
	for _, document := range documents {
		var e lifecycle.Evacuation
		if json.Unmarshal(document.Value, &e) != nil || !e.UnderWay {
			continue
		}
		background.Go(func() {
			host := strings.TrimPrefix(document.Key, lifecycle.EvacuationPrefix)
			var err error
			if e.Incarnation == d.Fleet.Incarnation() {
				_, err = d.Evacuate(d.Ctx, host, e.Avoid...)
			} else { // the fence may have ended, so the operator has to repeat the command
				err = d.closeEvacuation(d.Ctx, host, e)
			}
			if err != nil && d.Ctx.Err() == nil {
				slog.Warn("cannot finish an evacuation that an earlier leader began", "host", host, "error", err)
			}
		})
	}
	return err
}

// closeEvacuation ends an evacuation that a restart of the store has cut short. It leaves a boot owed only to
// the VMs that have not had one, and only until their next.
func (d *Driver) closeEvacuation(ctx context.Context, host string, cutShort lifecycle.Evacuation) error {
	for name := range cutShort.VMs { // any order
		_ = awaitEnds(ctx, d.goals.pursuitsOf(name)) // the VM's state says how they ended
	}
	if err := d.Fleet.Sync(ctx); err != nil {
		return err
	}
	return d.owner.EditEvacuation(ctx, host, func(e *lifecycle.Evacuation) {
		if e.Incarnation != cutShort.Incarnation {
			return // it has been repeated
		}
		for name, owed := range e.VMs { // any order
			vm, _ := d.Fleet.Describe(name)
			if vm.MAC == owed.MAC && (vm.Stopped || vm.State == ferryv1.Lost) && !d.Fleet.History.Recovery().ForgotSince(e.Incarnation) {
				e.VMs[name] = lifecycle.OwedBoot{MAC: owed.MAC, Sequence: vm.Sequence}
			}
		}
		e.UnderWay = false
	})
}

func (d *Driver) evacuate(ctx context.Context, host string, avoid []string) (*ferryv1.EvacuateHostResponse, error) {
	if err := d.proof.CheckNothingIsForgotten(ctx, "the host "+host); err != nil {
		return nil, err
	}
	var earlier lifecycle.Evacuation
	document, err := d.Ledger.Document(ctx, lifecycle.EvacuationPrefix+host)
	if err != nil {
		return nil, err
	}
	_ = json.Unmarshal(document, &earlier) // there is usually none
	for name := range earlier.VMs {        // any order
		_ = awaitEnds(ctx, d.goals.pursuitsOf(name)) // of an earlier leader; the VM's state says how they ended
	}
	lost, err := d.lossesOf(ctx, host)
	if err := cmp.Or(err, d.Fleet.Sync(ctx)); err != nil {
		return nil, err
	}

	response := &ferryv1.EvacuateHostResponse{}
	var vms []fleet.VM
	if err := d.owner.EditEvacuation(ctx, host, func(e *lifecycle.Evacuation) {
		earlier, *e = *e, lifecycle.Evacuation{VMs: map[string]lifecycle.OwedBoot{}, Incarnation: d.Fleet.Incarnation(), UnderWay: true, Avoid: avoid}
		vms, response.Stopped = d.listToEvacuate(host, earlier, lost)
		for _, vm := range vms {
			e.VMs[vm.Name] = lifecycle.OwedBoot{MAC: vm.MAC, Sequence: vm.Sequence}
		}
	}); err != nil {
		return nil, err
	}

	left := map[string]lifecycle.OwedBoot{}
	slices.SortStableFunc(vms, func(a, b fleet.VM) int { // those for which the fewest hosts will do come first
		return cmp.Or(cmp.Compare(len(b.Policy.Require), len(a.Policy.Require)), cmp.Compare(b.Memory, a.Memory))
	})
	var mu sync.Mutex
	placed := make([]chan struct{}, len(vms)+1)
	for i := range placed {
		placed[i] = make(chan struct{})
	}
	close(placed[0])
	booted := make(chan string, len(vms))
	var striking sync.WaitGroup
	striking.Go(func() { d.strikeOut(ctx, host, booted) })
	_ = leader.ForEach(vms, func(i int, vm fleet.VM) error {
		mayBoot := vm.Host == host || earlier.VMs[vm.Name].IsOwedTo(vm) && !vm.Move.UnderWay()
		now, err := d.evacuateVM(ctx, vm, host, avoid, mayBoot, turn{placed[i], sync.OnceFunc(func() { close(placed[i+1]) })})
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			response.Vms = append(response.Vms, ferryv1.VMOf(now.VM, now.State))
			booted <- vm.Name
		} else if now, exists := d.Fleet.VM(vm.Name); exists {
			left[vm.Name] = lifecycle.OwedBoot{MAC: vm.MAC, Sequence: now.Sequence}
			reason, cure, _ := strings.Cut(outcome.MessageOf(err), "\n  try: ")
			reason, detail, _ := strings.Cut(reason, "\n  ")
			response.Left = append(response.Left, &ferryv1.Blocker{Kind: ferryv1.BlockedByHost, Subject: vm.Name, Reason: reason, Detail: detail, Cure: cure})
		}
		return nil
	})
	close(booted)
	striking.Wait()
	slices.SortFunc(response.Vms, func(a, b *ferryv1.VM) int { return cmp.Compare(a.Spec.Name, b.Spec.Name) })
	slices.SortFunc(response.Left, func(a, b *ferryv1.Blocker) int { return cmp.Compare(a.Subject, b.Subject) })
	return response, d.owner.EditEvacuation(ctx, host, func(e *lifecycle.Evacuation) {
		maps.DeleteFunc(left, func(name string, owed lifecycle.OwedBoot) bool { return e.VMs[name].MAC != owed.MAC }) // it was stopped meanwhile
		e.VMs, e.UnderWay = left, false
	})
}

// strikeOut takes VMs off an evacuation's list as they boot. If the evacuation is cut short, a guest that has
// since shut itself down could not otherwise be told from one whose boot has failed.
func (d *Driver) strikeOut(ctx context.Context, host string, booted <-chan string) {
	for name := range booted {
		names := []string{name}
		for range len(booted) {
			names = append(names, <-booted)
		}
		_ = d.owner.EditEvacuation(ctx, host, func(e *lifecycle.Evacuation) { // or else the evacuation's last write does
			maps.DeleteFunc(e.VMs, func(name string, _ lifecycle.OwedBoot) bool { return slices.Contains(names, name) })
		})
	}
}

// lossesOf returns the VMs that a host had lost while it still answered. A restore may have undone their boots since.
func (d *Driver) lossesOf(ctx context.Context, host string) (map[string]lifecycle.Run, error) {
	var losses lifecycle.Losses
	document, err := d.Ledger.Document(ctx, lifecycle.LossesPrefix+host)
	if json.Unmarshal(document, &losses) != nil || d.Fleet.History.Recovery().ForgotSince(losses.Incarnation) {
		return nil, err
	}
	return losses.VMs, err
}

// listToEvacuate returns the VMs that a dead host ran or is owed a boot of, and names its others.
func (d *Driver) listToEvacuate(host string, earlier lifecycle.Evacuation, lost map[string]lifecycle.Run) (vms []fleet.VM, stopped []string) {
	// A backup does not show which VMs have been booted and stopped again since.
	wasCutShort := earlier.UnderWay && !d.Fleet.History.Recovery().ForgotSince(earlier.Incarnation)
	for _, vm := range d.Fleet.VMs(func(vm fleet.VM) bool {
		return vm.Host == host || vm.Move.UnderWay() && vm.Move.To == host || earlier.VMs[vm.Name].MAC == vm.MAC
	}) {
		owed := earlier.VMs[vm.Name]
		switch isOwed := owed.MAC == vm.MAC && wasCutShort || owed.IsOwedTo(vm); {
		case vm.Hypervisor == fleet.External:
		case isOwed || slices.Contains(inventory.Holders(vm), host) && !vm.IsShutDown() && (lost[vm.Name] != lifecycle.RunOf(vm) || vm.Move.UnderWay()):
			vms = append(vms, vm)
		case vm.Host == host:
			stopped = append(stopped, vm.Name)
		}
	}
	return vms, stopped
}

// takeOverRestart calls off a drain's restart that is still waiting for a dead host to shut its VM down, and
// frees the room that it keeps.
func (d *Driver) takeOverRestart(name string) {
	if vm, _ := d.Fleet.VM(name); d.Fleet.Work.IsRestarting(name) && !vm.Stopped && d.preflight.IsGone(vm.Host) {
		d.goals.callOff(name, nil)
		d.Fleet.Work.FreeRoomOfRestart(name)
	}
}

// giveUpStagedCopy has the destination of a dead host's move give up its copy. After a preparation, it
// would wait a minute for its source.
func (d *Driver) giveUpStagedCopy(ctx context.Context, vm fleet.VM) {
	if vm.Move.UnderWay() && d.preflight.IsGone(vm.Move.From) && !d.preflight.IsGone(vm.Move.To) {
		ctx, cancel := context.WithTimeout(ctx, leader.ReassertTimeout)
		defer cancel()
		request := &agentv1.ConfirmAbsentRequest{Vm: vm.Name, DeadMove: vm.Move.ID}
		_, _ = d.Fleet.AgentOf(vm.Move.To).ConfirmAbsent(ctx, connect.NewRequest(request)) // the boot's own checks go by its next report
	}
}

// A turn makes concurrent boots choose their hosts in a fixed order.
type turn struct {
	comes <-chan struct{}
	end   func()
}

// await waits for the turn, and returns the function that ends it. It stops waiting after
// fitHostsTimeout, in case an earlier boot hangs. The zero turn needs no wait.
func (t turn) await(ctx context.Context) (end func()) {
	if t.comes == nil {
		return func() {}
	}
	select {
	case <-t.comes:
	case <-time.After(fitHostsTimeout):
	case <-ctx.Done():
	}
	return t.end
}

// evacuateVM boots one of a dead host's VMs elsewhere. Without mayBoot, as for a VM that was moving
// to the dead host, it only checks that the VM runs.
func (d *Driver) evacuateVM(ctx context.Context, vm fleet.VM, host string, avoid []string, mayBoot bool, t turn) (now inventory.VM, err error) {
	defer t.end()
	p := newPursuit(lifecycle.Goal{Kind: lifecycle.Evacuate, VM: vm.Name, Avoid: strings.Join(avoid, " ")})
	if !mayBoot {
		t.end()
		if err = d.observe(ctx, p); err == nil && p.vm.Stopped {
			err = outcome.Failf("%s is stopped on %s\n  try: ferry vm start %[1]s", vm.Name, p.vm.Host)
		} else if err == nil {
			err = d.awaitCopy(ctx, p)
		}
		return p.vm, err
	}
	if p.turn = t; vm.Move.UnderWay() { // its destination may have yet to give up its copy
		p.giveUpAt = time.Now().Add(persistFor)
		t.end()
	}
	now, err = d.reach(ctx, p)
	if ctx.Err() == nil {
		d.Events.Add(bootEvent("vm.evacuate", vm, host, now.Host, err))
	}
	return now, err
}

// bootEvent is the outcome of a boot on another host.
func bootEvent(kind string, vm fleet.VM, from, to string, err error) *ferryv1.Event {
	event := &ferryv1.Event{Author: events.Ferry, Kind: kind, Subjects: []string{vm.Name}, Outcome: events.Done, Details: map[string]string{"tenant": vm.Tenant, "from": from, "to": to}}
	if err != nil {
		event.Outcome, event.Reason = events.Failed, outcome.MessageOf(err)
		delete(event.Details, "to")
	}
	return event
}
