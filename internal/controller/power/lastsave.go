package power

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// lastSaveTimeout is a guess. A host reads each local base image when it first describes a domain that has it.
const lastSaveTimeout = 2 * time.Minute

// saveBeforeStop stores a domain's definition, since libvirt forgets a transient domain as it ends. That
// may hold the stop up only if the ledger has no definition, or an outdated one of a transient domain.
// A forced stop makes do with an outline, and does not wait for storage that has stalled.
func (d *Driver) saveBeforeStop(ctx context.Context, vm fleet.VM, forced bool) error {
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
	if forced {
		if outline, stalled := d.outlineOf(ctx, vm); stalled {
			return d.storeOutline(ctx, vm, outline)
		}
	}
	saving, cancel := context.WithTimeout(ctx, lastSaveTimeout)
	defer cancel()
	_, err := d.saveDefinition(saving, vm, false)
	if err == nil || outcome.IsRefusal(err) { // a host that refuses will never show one
		return nil
	}
	cure := "ferry vm stop " + vm.Name + " --force"
	if forced {
		if outline, _ := d.outlineOf(ctx, vm); outline != nil {
			return d.storeOutline(ctx, vm, outline)
		}
		cure = "check libvirtd and the agent on " + vm.Host
	}
	return outcome.Refusef("%s was left running, because Ferry has no copy of its latest definition yet, as when its storage is slow or has stalled: %s\n  try: again later, or %s", vm.Name, outcome.MessageOf(err), cure)
}

// outlineOf returns as much of a definition as its host can show without asking any storage, or nil.
func (d *Driver) outlineOf(ctx context.Context, vm fleet.VM) (outline *agentv1.Definition, storageHasStalled bool) {
	ctx, cancel := context.WithTimeout(ctx, libvirt.CallTimeout)
	defer cancel()
	shown, err := d.Fleet.AgentOf(vm.Host).ShowDefinition(ctx, connect.NewRequest(&agentv1.ShowDefinitionRequest{Vm: vm.Name, Outline: true}))
	if err != nil || shown.Msg.Definition == nil {
		return nil, false
	}
	return shown.Msg.Definition, shown.Msg.StorageHasStalled
}

// storeOutline leaves the stored definition alone if that says the same. Otherwise the outline takes over its
// image log, which still shows whether QEMU has switched images since.
func (d *Driver) storeOutline(ctx context.Context, vm fleet.VM, outline *agentv1.Definition) error {
	stored, errStored := d.storedDefinition(ctx, vm)
	now, err := libvirt.Unpack(outline.Packed)
	if err := cmp.Or(errStored, err); err != nil {
		return err
	}
	if was, err := libvirt.Unpack(stored.GetPacked()); err == nil && stored.Host == vm.Host {
		if was.Definition == now.Definition && was.Transient == now.Transient {
			return nil
		}
		now.Log = cmp.Or(now.Log, was.Log)
	}
	outline.Packed, outline.Host, outline.Heirs = now.Pack(), vm.Host, nil
	return d.storeDefinition(ctx, vm, outline, d.Fleet.Term().GetRequest())
}

func (d *Driver) isUnsavedAndTransient(ctx context.Context, vm fleet.VM, stored *agentv1.Definition) bool {
	if p, err := libvirt.Unpack(stored.Packed); err != nil || !p.Transient {
		return false
	}
	d.Fleet.Ask(ctx, vm.Host)
	host, _ := d.Fleet.Host(vm.Host)
	return slices.Contains(host.Report.UnsavedDefinitions, vm.Name)
}
