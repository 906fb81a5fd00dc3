package agent

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// roomTimeout bounds the wait for other copies to leave.
const roomTimeout = 10 * time.Second

// start boots a VM that the ledger gives to this host, unless it runs already.
func (a *agent) start(ctx context.Context, name string) error {
	if r := a.roster.find(name); r != nil && r.state().gate == fleet.Running {
		return nil
	}
	record, err := a.read(ctx, name)
	if err != nil {
		return err
	}
	spec := record.VM.Spec
	if err := a.reserve(ctx, spec, false); err != nil {
		return err
	}
	// Only now is the record read for good: with the place held, no copy can
	// have run here and left since.
	if record, err = a.read(ctx, name); err == nil && !handover.MayBoot(record, spec, a.host.Name) {
		err = fmt.Errorf("the ledger does not give %s to %s as a new VM", name, a.host.Name)
	}
	if err != nil {
		a.roster.vacate(spec)()
		return err
	}
	r, err := a.launch(ctx, spec, fleet.Running, label{Label: handover.Label{}.Agree(record)})
	if err != nil {
		return err
	}
	return a.takeIn(r)
}

func (a *agent) reserve(ctx context.Context, spec fleet.Spec, moving bool) error {
	ctx, cancel := context.WithTimeout(ctx, roomTimeout)
	defer cancel()
	if err := a.roster.reserve(ctx, spec, moving); err != nil {
		return fmt.Errorf("%s has no room: %w", a.host.Name, err)
	}
	return nil
}

// launch makes a copy in the place reserved for it, and gives the place up if it
// cannot.
func (a *agent) launch(ctx context.Context, spec fleet.Spec, gate fleet.Gate, l label) (r *resident, err error) {
	defer func() {
		if err != nil {
			a.roster.vacate(spec)()
		}
	}()
	if spec.Hypervisor == fleet.External {
		return a.attach(spec, l)
	}
	port, tap, err := a.forwarder.NewTAP(spec.NIC)
	if err != nil {
		return nil, err
	}
	defer tap.Close()
	vm, err := keeper.Launch(ctx, a.keepers, spec, l.bytes(), tap, gate == fleet.Staged)
	if err != nil {
		port.Close()
		return nil, err
	}
	return a.newResident(spec, vm, port, gate, l), nil
}

// takeIn begins a copy's life under this agent.
func (a *agent) takeIn(r *resident) (err error) {
	if now := r.state(); now.gate == fleet.Running {
		// A running copy's own sequence is true, whatever the store says.
		err = r.port.Deliver()
		r.advertise(now.label.Sequence)
	}
	a.roster.seat(r)
	go r.live()
	return err
}

// adopt takes in every copy that an earlier agent left on this host.
func (a *agent) adopt() error {
	copies, err := keeper.Adopt(a.keepers.Dir)
	if err != nil {
		return err
	}
	for _, vm := range copies {
		if err := a.adoptCopy(vm); err != nil {
			return fmt.Errorf("adopt %s: %w", vm.Spec().Name, err)
		}
	}
	notes, err := filepath.Glob(filepath.Join(a.externals, "*.json"))
	for _, path := range notes {
		if err := a.adoptExternal(path); err != nil {
			a.log.Warn("an external VM is gone", "note", path, "error", err)
			os.Remove(path)
		}
	}
	return err
}

func (a *agent) adoptCopy(vm *keeper.Copy) error {
	gate, text, err := vm.State()
	if err != nil {
		return err
	}
	var l label
	if err := json.Unmarshal(text, &l); err != nil {
		return fmt.Errorf("read its label: %w", err)
	}
	if gate == fleet.Paused { // and so not released: no other copy can run
		if err := vm.Resume(text); err != nil {
			return err
		}
		gate = fleet.Running
	}
	port, err := a.forwarder.Adopt(vm.Spec().NIC, vm.TAP())
	if err != nil {
		return err
	}
	r := a.newResident(vm.Spec(), vm, port, gate, l)
	switch gate {
	case fleet.Staged:
		r.arrival = r.newArrival(handover.AdoptDestination(l.Label))
	case fleet.Released:
		r.now.moving = r.newOutgoing(l.Move)
	}
	r.log.Info("adopted", "gate", gate, "sequence", l.Sequence)
	return a.takeIn(r)
}
