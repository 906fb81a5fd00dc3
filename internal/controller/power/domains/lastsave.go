package domains

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// SaveBeforeStop stores a domain's definition, since libvirt forgets a transient domain as it ends. That
// may hold the stop up only if the ledger has no definition, or an outdated one of a transient domain.
// A forced stop makes do with an outline, and does not wait for storage that has stalled.
func (m *Manager) SaveBeforeStop(ctx context.Context, vm fleet.VM, forced bool) error {
	if vm.Hypervisor != fleet.Libvirt {
		return nil
	}
	if host, _ := m.Fleet.Host(vm.Host); !host.Report.Answered() || host.Report.CopyOf(vm.Name) == nil {
		m.SaveArrival(ctx, vm)
		return nil
	}
	if stored, err := m.storedDefinition(ctx, vm); err == nil && stored != nil {
		if m.SaveArrival(ctx, vm); !m.isUnsavedAndTransient(ctx, vm, stored) {
			return nil
		}
	}
	if forced {
		if outline, stalled := m.outlineOf(ctx, vm); stalled {
			return m.storeOutline(ctx, vm, outline)
		}
	}
	saving, cancel := context.WithTimeout(ctx, lastSaveTimeout)
	defer cancel()
	_, err := m.saveDefinition(saving, vm)
	if err == nil || outcome.IsRefusal(err) { // a host that refuses will never show one
		return nil
	}
	cure := "ferry vm stop " + vm.Name + " --force"
	if forced {
		if outline, _ := m.outlineOf(ctx, vm); outline != nil {
			return m.storeOutline(ctx, vm, outline)
		}
		cure = "check libvirtd and the agent on " + vm.Host
	}
	return outcome.Refusef("%s was left running, because Ferry has no copy of its latest definition yet, as when its storage is slow or has stalled: %s\n  try: again later, or %s", vm.Name, outcome.MessageOf(err), cure)
}

// outlineOf returns as much of a definition as its host can show without asking any storage, or nil.
func (m *Manager) outlineOf(ctx context.Context, vm fleet.VM) (outline *agentv1.Definition, storageHasStalled bool) {
	ctx, cancel := context.WithTimeout(ctx, libvirt.CallTimeout)
	defer cancel()
	shown, err := m.Fleet.AgentOf(vm.Host).ShowDefinition(ctx, connect.NewRequest(&agentv1.ShowDefinitionRequest{Vm: vm.Name, Outline: true}))
	if err != nil || shown.Msg.Definition == nil {
		return nil, false
	}
	return shown.Msg.Definition, shown.Msg.StorageHasStalled
}

// storeOutline keeps the stored definition if that says the same. Otherwise the outline takes over its
// image log, which still shows whether QEMU has switched images since.
func (m *Manager) storeOutline(ctx context.Context, vm fleet.VM, outline *agentv1.Definition) error {
	stored, errStored := m.storedDefinition(ctx, vm)
	now, err := libvirt.Unpack(outline.Packed)
	if err := cmp.Or(errStored, err); err != nil {
		return err
	}
	if was, err := libvirt.Unpack(stored.GetPacked()); err == nil && stored.Host == vm.Host {
		if was.Definition == now.Definition && was.Transient == now.Transient {
			if !was.Transient {
				return nil
			}
			was.Includes = now.Includes
			now, outline = was, stored
		}
		if now.Log = cmp.Or(now.Log, was.Log); now.Transient {
			now.Log.Revision = libvirt.Revision{} // which tells of edits that the outline has
		}
	}
	outline.Packed, outline.Host, outline.Heirs = now.Pack(), vm.Host, nil
	return m.storeDefinition(ctx, vm, outline, m.Fleet.Term().GetRequest())
}

func (m *Manager) isUnsavedAndTransient(ctx context.Context, vm fleet.VM, stored *agentv1.Definition) bool {
	if p, err := libvirt.Unpack(stored.Packed); err != nil || !p.Transient {
		return false
	}
	m.Fleet.Poller.Ask(ctx, vm.Host)
	host, _ := m.Fleet.Host(vm.Host)
	return slices.Contains(host.Report.UnsavedDefinitions, vm.Name)
}
