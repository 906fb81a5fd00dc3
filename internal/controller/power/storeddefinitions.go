package power

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file keeps the ledger's copy of each domain's definition, and decides when a domain may boot from it.
//
// A copy counts only if the domain's present host has saved it, or is an heir: a host that was given
// the domain in order to boot it from that very copy. Any other host may have changed the definition
// unseen, and may not hold the domain back when it next boots.

// storeDefinition writes a domain's definition to the ledger, unless a later request has been
// answered or the domain has changed hosts.
func (d *Driver) storeDefinition(ctx context.Context, vm fleet.VM, definition *agentv1.Definition, request int64) error {
	d.shown.Lock()
	d.shown.latest[vm.Name] = max(d.shown.latest[vm.Name], request)
	d.shown.Unlock()
	return d.Ledger.UpdateDocument(ctx, ledgerv1.DefinitionPrefix+vm.Name, func(old []byte) ([]byte, error) {
		d.shown.Lock()
		defer d.shown.Unlock()
		if now, _ := d.Fleet.VM(vm.Name); now.Host != vm.Host || d.shown.latest[vm.Name] != request {
			return old, nil
		}
		return proto.Marshal(definition)
	})
}

// storedDefinition is nil if the ledger has none.
func (d *Driver) storedDefinition(ctx context.Context, vm fleet.VM) (*agentv1.Definition, error) {
	document, err := d.Ledger.Document(ctx, ledgerv1.DefinitionPrefix+vm.Name)
	definition := new(agentv1.Definition)
	if err != nil || proto.Unmarshal(document, definition) != nil || definition.GetDomain().GetUuid() != vm.Domain.UUID {
		return nil, err
	}
	return definition, nil
}

// addHeir must succeed before a domain's record goes to the host that is to boot it from a definition.
func (d *Driver) addHeir(ctx context.Context, vm fleet.VM, definition *agentv1.Definition, host string) error {
	if definition == nil || host == vm.Host || slices.Contains(definition.Heirs, host) {
		return nil
	}
	definition.Heirs = append(definition.Heirs, host)
	return d.storeDefinition(ctx, vm, definition, d.Fleet.Term().GetRequest())
}

// fallBackOnStored is definitionOf for a domain whose host is gone, or has no definition. loss is what the ledger's copy lacks.
func (d *Driver) fallBackOnStored(ctx context.Context, p *pursuit, isGone bool) (definition *agentv1.Definition, loss, mustStay string, err error) {
	vm := p.vm.VM
	if definition, err = d.storedDefinition(ctx, vm); definition == nil {
		return nil, "", "Ferry has no copy of its definition", err
	}
	if definition.Undefined && !p.goal.NewDisk {
		mustStay, err = refuseUndefined(p)
		return nil, "", mustStay, err
	}
	definition.Undefined = false // so that an heir may boot it
	if definition.Host != vm.Host && !slices.Contains(definition.Heirs, vm.Host) {
		mustStay = fmt.Sprintf("Ferry's copy of its definition is from before it came to its last host, %s, which may also start it again by itself; "+
			"start it on %[1]s, or keep %[1]s off until the domain is undefined there, and define and adopt it elsewhere by hand", vm.Host)
		if isGone || !p.goal.NewDisk {
			return nil, "", mustStay, nil
		}
		definition.Host = vm.Host // so the host prefers any definition that it has and does not show
	}
	if !isGone && definition.Host == vm.Host {
		if err := d.refreshFirmware(ctx, vm, definition); err != nil {
			return nil, "", "", err
		}
	}
	p.mayBeOutdated = !p.goal.NewDisk
	p.fromEarlierHost = definition.Host != vm.Host && (isGone || !vm.Stopped && !p.assigned)
	switch loss = definition.Loss; {
	case definition.LocalTpm && !definition.TpmIsPacked:
		loss = "the state of its TPM"
	case definition.LocalTpm && isGone:
		loss = "any change to the state of its TPM since it was last seen shut off"
	case isGone && p.vm.Stale && d.Fleet.Recovery().ForgotSince(vm.Incarnation):
		loss = "any change to its definition since the store's backup"
	}
	if isGone {
		mustStay, err = d.findUnsavedChange(ctx, p, definition)
	}
	return definition, loss, mustStay, err
}

// refreshFirmware gives the ledger's copy the UEFI variables and the TPM that the domain has left on its host.
func (d *Driver) refreshFirmware(ctx context.Context, vm fleet.VM, definition *agentv1.Definition) error {
	shown, err := d.Fleet.AgentOf(vm.Host).ShowDefinition(ctx, connect.NewRequest(&agentv1.ShowDefinitionRequest{Vm: vm.Name, Saved: definition.Packed}))
	if err != nil {
		return outcome.FromAgent("read the UEFI variables and the TPM of "+vm.Name, vm.Host, err)
	}
	if len(shown.Msg.Refreshed) > 0 { // or else the agent is of an earlier release
		definition.Packed = shown.Msg.Refreshed
	}
	return nil
}

// checkKeepsTPM fails if a domain would boot with an empty TPM, and its operator has not accepted that.
func checkKeepsTPM(p *pursuit) error {
	if !p.definition.GetTpmIsTransient() || p.goal.LoseState {
		return nil
	}
	return outcome.Refusef("%s is transient, so libvirt deletes the state of its TPM when it ends\n"+
		"  try: while it runs, make it persistent with virsh define; once it has ended, ferry vm start %[1]s --lose-state boots it with an empty TPM", p.vm.Name)
}

// keepFindingUnsaved saves the definitions that their hosts do not offer, until the term ends. An agent
// knows nothing of a domain that has been shut off since a release that kept no definitions.
func (d *Driver) keepFindingUnsaved() {
	savedBy := map[string]string{} // by UUID
	mayBeUnsaved := func(vm fleet.VM) bool {
		return vm.Hypervisor == fleet.Libvirt && !vm.Move.UnderWay() && savedBy[vm.Domain.UUID] != vm.Host
	}
	for wait.For(d.Ctx, findUnsavedInterval) {
		for _, vm := range d.Fleet.VMs(mayBeUnsaved) {
			if host, _ := d.Fleet.Host(vm.Host); host.Report.Answered() && host.Report.CopyOf(vm.Name) == nil && len(d.goals.pursuitsOf(vm.Name)) == 0 {
				savedBy[vm.Domain.UUID] = d.saveUnlessStored(vm).GetHost()
			}
		}
	}
}

func (d *Driver) saveUnlessStored(vm fleet.VM) *agentv1.Definition {
	ctx, cancel := context.WithTimeout(d.Ctx, leader.ReassertTimeout)
	defer cancel()
	definition, err := d.storedDefinition(ctx, vm)
	if err == nil && definition.GetHost() != vm.Host {
		definition, err = d.saveDefinition(ctx, vm, false)
	}
	if err != nil {
		slog.Debug("cannot yet save the definition of a domain that is shut off", "vm", vm.Name, "error", err)
	}
	return definition
}
