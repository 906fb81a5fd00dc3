package power

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// lastSaveTimeout is a guess. A host reads each local base image when it first describes a domain that has it.
const lastSaveTimeout = 2 * time.Minute

// saveBeforeStop stores a domain's definition, since libvirt forgets a transient domain as it ends. That
// may hold the stop up only if the ledger has no definition, or an outdated one of a transient domain.
func (d *Driver) saveBeforeStop(ctx context.Context, vm fleet.VM) error {
	if vm.Hypervisor != fleet.Libvirt {
		return nil
	}
	if host, _ := d.Fleet.Host(vm.Host); !host.Report.Answered() || host.Report.CopyOf(vm.Name) == nil {
		d.SaveArrival(ctx, vm)
		return nil
	}
	if stored, err := d.storedDefinition(ctx, vm); err == nil && stored != nil {
		if d.SaveArrival(ctx, vm); !d.isUnsavedAndTransient(ctx, vm, stored) {
			return nil
		}
	}
	saving, cancel := context.WithTimeout(ctx, lastSaveTimeout)
	defer cancel()
	if _, err := d.saveDefinition(saving, vm, false); err != nil && !outcome.IsRefusal(err) { // a host that refuses will never show one
		return outcome.Refusef("%s was left running, because Ferry has no copy of its latest definition yet: %s\n  try: again later, or virsh shutdown %[1]s on %[3]s", vm.Name, outcome.MessageOf(err), vm.Host)
	}
	return nil
}

func (d *Driver) isUnsavedAndTransient(ctx context.Context, vm fleet.VM, stored *agentv1.Definition) bool {
	if p, err := libvirt.Unpack(stored.Packed); err != nil || !p.Transient {
		return false
	}
	d.Fleet.Ask(ctx, vm.Host)
	host, _ := d.Fleet.Host(vm.Host)
	return slices.Contains(host.Report.UnsavedDefinitions, vm.Name)
}
