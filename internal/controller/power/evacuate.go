package power

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/events"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
)

// evacuationPrefix is followed by the dead host's name.
const evacuationPrefix = "evacuation/"

// An evacuation lists the VMs that ran on a dead host, and have yet to be booted elsewhere. A
// failed boot can leave its VM stopped, so only this list distinguishes such a VM from a VM that
// its operator has stopped.
type evacuation struct {
	VMs         map[string]owedBoot `json:"vms"`
	Incarnation string              `json:"incarnation"`
	UnderWay    bool                `json:"under_way,omitzero"` // the next leader goes on with it
}

type owedBoot struct {
	MAC      fleet.MAC `json:"mac"`
	Sequence uint32    `json:"sequence"` // of the record that the last try has left
}

// Evacuate boots a fenced host's VMs on other hosts. It continues if the caller gives up.
func (d *Driver) Evacuate(call context.Context, host string) (*ferryv1.EvacuateHostResponse, error) {
	ended := d.evacuations.DoChan(host, func() (any, error) { return d.evacuate(d.Detach(call), host) })
	select {
	case result := <-ended:
		return result.Val.(*ferryv1.EvacuateHostResponse), result.Err
	case <-call.Done():
		return nil, call.Err()
	}
}

func (d *Driver) resumeEvacuations(background *sync.WaitGroup) error {
	documents, err := d.Ledger.Documents(d.Ctx, evacuationPrefix)
	for _, document := range documents {
		var e evacuation
		if json.Unmarshal(document.Value, &e) != nil || !e.UnderWay || e.Incarnation != d.Fleet.Incarnation() {
			continue // a fence holds under one incarnation, so the operator has to repeat it
		}
		background.Go(func() {
			host := strings.TrimPrefix(document.Key, evacuationPrefix)
			if _, err := d.Evacuate(d.Ctx, host); err != nil && d.Ctx.Err() == nil {
				slog.Warn("cannot finish an evacuation that an earlier leader began", "host", host, "error", err)
			}
		})
	}
	return err
}

func (d *Driver) evacuate(ctx context.Context, host string) (*ferryv1.EvacuateHostResponse, error) {
	var earlier evacuation
	document, err := d.Ledger.Document(ctx, evacuationPrefix+host)
	if err != nil {
		return nil, err
	}
	_ = json.Unmarshal(document, &earlier) // there is usually none
	for name := range earlier.VMs {        // any order
		_ = awaitEnds(ctx, d.goals.pursuitsOf(name)) // of an earlier leader; the VM's state says how they ended
	}

	response := &ferryv1.EvacuateHostResponse{}
	e := evacuation{VMs: map[string]owedBoot{}, Incarnation: d.Fleet.Incarnation(), UnderWay: true}
	var vms []fleet.VM
	for _, vm := range d.Fleet.VMs(func(vm fleet.VM) bool {
		return vm.Host == host || vm.Move.UnderWay() && vm.Move.To == host || earlier.VMs[vm.Name].MAC == vm.MAC
	}) {
		owed := earlier.VMs[vm.Name]
		switch isOwed := owed.MAC == vm.MAC && (earlier.UnderWay || owed.Sequence == vm.Sequence); {
		case vm.Hypervisor == fleet.External:
		case isOwed || slices.Contains(inventory.Holders(vm), host) && !vm.IsShutDown():
			vms, e.VMs[vm.Name] = append(vms, vm), owedBoot{vm.MAC, vm.Sequence}
		case vm.Host == host:
			response.Stopped = append(response.Stopped, vm.Name)
		}
	}
	if err := d.saveEvacuation(ctx, host, e); err != nil {
		return nil, err
	}

	slices.SortStableFunc(vms, func(a, b fleet.VM) int { // those for which the fewest hosts will do come first
		return cmp.Or(cmp.Compare(len(b.Policy.Require), len(a.Policy.Require)), cmp.Compare(b.Memory, a.Memory))
	})
	var mu sync.Mutex
	placed := make([]chan struct{}, len(vms)+1)
	for i := range placed {
		placed[i] = make(chan struct{})
	}
	close(placed[0])
	_ = leader.ForEach(vms, func(i int, vm fleet.VM) error {
		mayBoot := vm.Host == host || earlier.VMs[vm.Name].Sequence == vm.Sequence && !vm.Move.UnderWay()
		now, err := d.evacuateVM(ctx, vm, host, mayBoot, turn{placed[i], sync.OnceFunc(func() { close(placed[i+1]) })})
		mu.Lock()
		defer mu.Unlock()
		if delete(e.VMs, vm.Name); err == nil {
			response.Vms = append(response.Vms, ferryv1.VMOf(now.VM, now.State))
		} else if now, exists := d.Fleet.VM(vm.Name); exists {
			e.VMs[vm.Name] = owedBoot{vm.MAC, now.Sequence}
			reason, cure, _ := strings.Cut(outcome.MessageOf(err), "\n  try: ")
			reason, detail, _ := strings.Cut(reason, "\n  ")
			response.Left = append(response.Left, &ferryv1.Blocker{Kind: ferryv1.BlockedByHost, Subject: vm.Name, Reason: reason, Detail: detail, Cure: cure})
		}
		return nil
	})
	slices.SortFunc(response.Vms, func(a, b *ferryv1.VM) int { return cmp.Compare(a.Spec.Name, b.Spec.Name) })
	slices.SortFunc(response.Left, func(a, b *ferryv1.Blocker) int { return cmp.Compare(a.Subject, b.Subject) })
	e.UnderWay = false
	return response, d.saveEvacuation(ctx, host, e)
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
func (d *Driver) evacuateVM(ctx context.Context, vm fleet.VM, host string, mayBoot bool, t turn) (now inventory.VM, err error) {
	defer t.end()
	p := newPursuit(lifecycle.Goal{VM: vm.Name, Running: true, Evacuates: true})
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

func (d *Driver) saveEvacuation(ctx context.Context, host string, e evacuation) error {
	var document []byte
	if len(e.VMs) > 0 {
		document, _ = json.Marshal(e) // of plain fields, so it cannot fail
	}
	if err := d.Ledger.PutDocument(ctx, evacuationPrefix+host, document); err != nil {
		return fmt.Errorf("record the evacuation of %s: %w", host, err)
	}
	return nil
}
