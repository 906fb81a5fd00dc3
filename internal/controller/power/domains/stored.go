package domains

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
	"github.com/tallowmere/ferry/internal/vm/libvirt/claim"
)

// This file keeps the ledger's copy of each domain's definition, and decides when a domain may boot from it.
//
// A copy counts only if the domain's present host has saved it, or is an heir: a host that was given
// the domain in order to boot it from that very copy. Any other host may have changed the definition
// unseen, and may not hold the domain back when it next boots.

// storeDefinition writes a domain's definition to the ledger, unless a later request has been
// answered or the domain has changed hosts.
func (m *Manager) storeDefinition(ctx context.Context, vm fleet.VM, definition *agentv1.Definition, request int64) error {
	m.shown.Lock()
	m.shown.latest[vm.Name] = max(m.shown.latest[vm.Name], request)
	m.shown.Unlock()
	var isLatest bool
	err := m.Ledger.UpdateDocument(ctx, ledgerv1.DefinitionPrefix+vm.Name, func(old []byte) ([]byte, error) {
		m.shown.Lock()
		defer m.shown.Unlock()
		now, _ := m.Fleet.VM(vm.Name)
		if isLatest = now.Host == vm.Host && m.shown.latest[vm.Name] == request; !isLatest {
			return old, nil
		}
		return proto.Marshal(definition)
	})
	if err != nil || !isLatest {
		return err
	}
	return m.storeKeys(ctx, vm.Name, claim.KeysOf(vm.Domain.UUID, definition.DiskKeys))
}

// storedDefinition is nil if the ledger has none.
func (m *Manager) storedDefinition(ctx context.Context, vm fleet.VM) (*agentv1.Definition, error) {
	document, err := m.Ledger.Document(ctx, ledgerv1.DefinitionPrefix+vm.Name)
	definition := new(agentv1.Definition)
	if err != nil || proto.Unmarshal(document, definition) != nil || definition.GetDomain().GetUuid() != vm.Domain.UUID {
		return nil, err
	}
	return definition, nil
}

// AddHeir must succeed before a domain's record goes to the host that is to boot it from a definition.
func (m *Manager) AddHeir(ctx context.Context, vm fleet.VM, definition *agentv1.Definition, host string) error {
	if definition == nil || host == vm.Host || slices.Contains(definition.Heirs, host) {
		return nil
	}
	definition.Heirs = append(definition.Heirs, host)
	return m.storeDefinition(ctx, vm, definition, m.Fleet.Term().GetRequest())
}

// fallBackOnStored is Find for a domain whose host is gone, or has no definition. loss is what the ledger's copy lacks.
func (m *Manager) fallBackOnStored(ctx context.Context, s *search, isGone bool) (definition *agentv1.Definition, loss, mustStay string, err error) {
	vm := s.VM.VM
	if definition, err = m.storedDefinition(ctx, vm); definition == nil {
		return nil, "", "Ferry has no copy of its definition", err
	}
	if definition.Undefined && !s.Goal.NewDisk {
		mustStay, err = refuseUndefined(s)
		return nil, "", mustStay, err
	}
	definition.Undefined = false // so that an heir may boot it
	if definition.Host != vm.Host && !slices.Contains(definition.Heirs, vm.Host) {
		mustStay = fmt.Sprintf("Ferry's copy of its definition is from before it came to its last host, %s, which may also start it again by itself; "+
			"start it on %[1]s, or keep %[1]s off until the domain is undefined there, and define and adopt it elsewhere by hand", vm.Host)
		if isGone || !s.Goal.NewDisk {
			return nil, "", mustStay, nil
		}
		definition.Host = vm.Host // so the host prefers any definition that it has and does not show
	}
	if !isGone && definition.Host == vm.Host {
		if err := m.refreshFirmware(ctx, vm, definition); err != nil {
			return nil, "", "", err
		}
	}
	s.MayBeOutdated = !s.Goal.NewDisk
	s.FromEarlierHost = definition.Host != vm.Host && (isGone || !vm.Stopped && !s.Assigned)
	switch loss = definition.Loss; {
	case definition.LocalTpm && !definition.TpmIsPacked:
		loss = "the state of its TPM"
	case definition.LocalTpm && isGone:
		loss = "any change to the state of its TPM since it was last seen shut off"
	case isGone && s.VM.Stale && m.Fleet.History.Recovery().ForgotSince(vm.Incarnation):
		loss = "any change to its definition since the store's backup"
	}
	if isGone {
		mustStay, err = m.findUnsavedChange(ctx, s, definition)
	} else if definition.Host == vm.Host {
		err = m.checkHasLastEdit(ctx, s, definition)
	}
	return definition, loss, mustStay, err
}

// refreshFirmware gives the ledger's copy the UEFI variables and the TPM that the domain has left on its host.
func (m *Manager) refreshFirmware(ctx context.Context, vm fleet.VM, definition *agentv1.Definition) error {
	shown, err := m.Fleet.AgentOf(vm.Host).ShowDefinition(ctx, connect.NewRequest(&agentv1.ShowDefinitionRequest{Vm: vm.Name, Saved: definition.Packed}))
	if err != nil {
		return outcome.FromAgent("read the UEFI variables and the TPM of "+vm.Name, vm.Host, err)
	}
	if len(shown.Msg.Refreshed) > 0 { // or else the agent is of an earlier release
		definition.Packed = shown.Msg.Refreshed
	}
	return nil
}

// keepFindingUnsaved saves the definitions that their hosts do not offer, until the term ends. An agent
// knows nothing of a domain that has been shut off since a release that kept no definitions.
func (m *Manager) keepFindingUnsaved() {
	savedBy := map[string]string{} // by UUID
	mayBeUnsaved := func(vm fleet.VM) bool {
		return vm.Hypervisor == fleet.Libvirt && !vm.Move.UnderWay() && savedBy[vm.Domain.UUID] != vm.Host
	}
	for wait.For(m.Ctx, findUnsavedInterval) {
		for _, vm := range m.Fleet.VMs(mayBeUnsaved) {
			if host, _ := m.Fleet.Host(vm.Host); host.Report.Answered() && host.Report.CopyOf(vm.Name) == nil && !m.hasGoal(vm.Name) {
				savedBy[vm.Domain.UUID] = m.saveUnlessStored(vm).GetHost()
			}
		}
	}
}

func (m *Manager) saveUnlessStored(vm fleet.VM) *agentv1.Definition {
	ctx, cancel := context.WithTimeout(m.Ctx, leader.ReassertTimeout)
	defer cancel()
	definition, err := m.storedDefinition(ctx, vm)
	if err == nil && definition.GetHost() != vm.Host {
		definition, err = m.saveDefinition(ctx, vm)
	}
	if err != nil {
		slog.Debug("cannot yet save the definition of a domain that is shut off", "vm", vm.Name, "error", err)
	}
	return definition
}
