package repair

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/pki"
)

// auditRecords checks the records against each other, and repairs what it can.
func (m *Mender) auditRecords(ctx context.Context) (found []*ferryv1.WrongRecord, err error) {
	tombstones, err := m.Ledger.Tombstones(ctx)
	if err != nil {
		return nil, err
	}
	// With the tombstones read first, a VM that is deleted meanwhile is in neither list.
	if err := m.Fleet.Sync(ctx); err != nil {
		return nil, err
	}
	deletedAt := make(map[location.Key]uint32, len(tombstones))
	for _, t := range tombstones {
		deletedAt[location.KeyOf(t.NIC)] = t.Sequence
	}
	for _, p := range audit.Records(m.Fleet.VMs(func(fleet.VM) bool { return true }), deletedAt) {
		wrong := &ferryv1.WrongRecord{Vm: p.VM, Problem: p.Description, Remedy: p.Remedy}
		if p.Drifted {
			p.Above = m.renewal(ctx, p.VM)
		}
		if p.Remedy == "" {
			wrong.Remedy, wrong.Repaired = outcomeOf(m.raise(ctx, p.VM, p.Above))
		}
		found = append(found, wrong)
	}
	return found, nil
}

// renewal is the sequence above which a drifted record must rise: see handover.ErrDrifted.
func (m *Mender) renewal(ctx context.Context, name string) uint32 {
	vm := m.CurrentVMs(ctx, name)[name]
	host, _ := m.Fleet.Host(vm.Host)
	return handover.Renewal(vm.VM, host.Report.CopyOf(name).GetSequence())
}

// auditCopies finds the VMs that run on a host to which the ledger does not give them, or under an old keeper.
func (m *Mender) auditCopies(ctx context.Context) (found []*ferryv1.WrongRecord, err error) {
	hosts := slices.DeleteFunc(m.Fleet.Hosts(""), func(h inventory.Host) bool { return !h.HasAgent() || h.Down })
	for names := range slices.Chunk(inventory.Names(hosts), leader.HostsAskedAtOnce) {
		m.Fleet.Poller.Ask(ctx, names...)
	}
	if err := m.Fleet.Sync(ctx); err != nil {
		return nil, err
	}
	for _, name := range inventory.Names(hosts) {
		host, _ := m.Fleet.Host(name)
		for _, held := range host.Report.Copies {
			if held.OldKeeper {
				found = append(found, &ferryv1.WrongRecord{
					Vm: held.Vm, Problem: fmt.Sprintf("%s runs on %s under a keeper that is too old to be replaced safely, and could die with it", held.Vm, name),
					Remedy: fmt.Sprintf("run `ferry move %s` or `ferry vm reboot %[1]s`, which starts a new keeper", held.Vm),
				})
			}
			record, _ := m.Fleet.VM(held.Vm)
			if !host.Report.Runs(held.Vm) || !audit.Misplaced(record, name) {
				continue
			}
			wrong, err := m.auditCopy(ctx, held.Vm, name)
			if err != nil {
				return nil, err
			}
			if wrong != nil {
				found = append(found, wrong)
			}
		}
	}
	return found, nil
}

// auditCopy looks closely at a copy that seems to be misplaced, and returns nil
// if the VM was only moving.
func (m *Mender) auditCopy(ctx context.Context, vm, hostName string) (*ferryv1.WrongRecord, error) {
	before, err := m.Ledger.VM(ctx, vm)
	if err != nil {
		return nil, err
	}
	m.Fleet.Poller.Ask(ctx, hostName)
	host, _ := m.Fleet.Host(hostName)
	if after, err := m.Ledger.VM(ctx, vm); err != nil || after != before || !host.Report.Runs(vm) || !audit.Misplaced(before.VM, hostName) {
		return nil, err
	}

	wrong := &ferryv1.WrongRecord{Vm: vm, Problem: fmt.Sprintf("%s says that it runs %s, but the ledger gives it to %s", hostName, vm, before.VM.Host)}
	if !before.Exists {
		wrong.Problem = fmt.Sprintf("%s says that it runs %s, but the ledger has no such VM", hostName, vm)
	}
	// The host's own claim succeeds if it has the better permit. The ledger says whether it did.
	if m.reassert(ctx, vm, hostName) == nil {
		if now, err := m.Ledger.VM(ctx, vm); err == nil && now.VM.Host == hostName {
			wrong.Remedy = hostName + " has claimed it"
			wrong.Repaired = true
			return wrong, nil
		}
	}
	wrong.Remedy, wrong.Repaired = outcomeOf(m.takeFromRevokedHost(ctx, vm, before, host))
	return wrong, nil
}

// takeFromRevokedHost gives a record to the host that says that it runs the VM.
// That host's word is enough only once an operator has shut the record's owner
// out, or else any host could get any VM by lying to an audit.
func (m *Mender) takeFromRevokedHost(ctx context.Context, name string, entry ledger.Entry, to inventory.Host) (done string, err error) {
	vm := entry.VM
	if !entry.Exists {
		return "", fmt.Errorf("%s; if the store has lost the record, restore a backup", StrayCure(name, to.Name))
	}
	revoked, err := m.Ledger.Revocations(ctx)
	if err != nil {
		return "", err
	}
	m.Fleet.Poller.Ask(ctx, vm.Host)
	owner, registered := m.Fleet.Host(vm.Host)
	wasRevoked := revoked.Generation(pki.Peer{Role: pki.Host, Name: vm.Host}) > 0
	if !wasRevoked || registered && !(owner.Down && owner.Report.Silent()) {
		return "", fmt.Errorf("%s; otherwise one of %s and %s is wrong or has been broken into: see \"A host has been broken into\" in the runbook", StrayCure(name, to.Name), to.Name, vm.Host)
	}
	if err := m.Authority.VerifyPermit(vm); err != nil {
		return "", fmt.Errorf("%w, so %s may have changed it; delete the VM and create it again", err, vm.Host)
	}
	claimed := min(int64(to.Report.CopyOf(vm.Name).GetSequence()), int64(vm.Sequence)+handover.MaxDrift)
	vm.Host = to.Name
	vm.Move = fleet.Move{}
	vm.Incarnation = entry.Incarnation
	vm.Sequence, err = audit.Outbid(vm, uint32(claimed))
	if err != nil {
		return "", err
	}
	return m.rewrite(ctx, entry, m.vouchFor(vm))
}

// raise puts a VM's sequence above the one given, so that its route replaces any other.
func (m *Mender) raise(ctx context.Context, name string, above uint32) (done string, err error) {
	defer m.Jobs.Unprepare(ctx, name, "the VM's route is being repaired")() // a preparation may last for hours
	entry, err := m.Ledger.VM(ctx, name)
	switch {
	case err != nil:
		return "", err
	case !entry.Exists:
		return "", fmt.Errorf("%s has just been deleted; audit again", name)
	case entry.VM.Move.UnderWay():
		return "", fmt.Errorf("%s is moving; audit again when the move has ended", name)
	case entry.VM.Incarnation != entry.Incarnation && entry.VM.Hypervisor != fleet.External:
		return "", fmt.Errorf("no host has claimed %s since the store was restored; start the agent of %s, and audit again", name, entry.VM.Host)
	}
	vm := entry.VM
	vm.Sequence, err = audit.Outbid(vm, above)
	if err != nil {
		return "", err
	}
	// The route that is outbid may be the true one, of a host that has yet to claim the VM.
	if vm.Hypervisor == fleet.External || m.proof.CheckRunsNowhereElse(ctx, vm, false) == nil {
		vm = m.vouchFor(vm)
	}
	return m.rewrite(ctx, entry, vm)
}

// vouchFor gives a record a new permit, after which no other host can overrule it.
func (m *Mender) vouchFor(vm fleet.VM) fleet.VM {
	vm.Reclaimed = false
	vm.AbortPresumed = false
	vm.Permit = m.PermitToRun(vm)
	return vm
}

// rewrite replaces a record by vm, and tells its host.
func (m *Mender) rewrite(ctx context.Context, old ledger.Entry, vm fleet.VM) (done string, err error) {
	if _, swapped, err := m.Ledger.Swap(ctx, old, vm); err != nil {
		return "", err
	} else if !swapped {
		return "", fmt.Errorf("the record of %s changed meanwhile; audit again", vm.Name)
	}
	// The reflectors announce the new route from the record, whatever the agent does.
	if err := m.reassert(ctx, vm.Name, vm.Host); err != nil {
		slog.Warn("a host has yet to hear of its VM's new sequence", "vm", vm.Name, "host", vm.Host, "error", err)
	}
	return fmt.Sprintf("advertised again as %s@%d", vm.Host, vm.Sequence), nil
}

// reassert has a host compare its copy of a VM with the ledger.
func (m *Mender) reassert(ctx context.Context, vm, hostName string) error {
	if host, _ := m.Fleet.Host(hostName); !host.HasAgent() {
		return nil
	}
	defer m.Jobs.Unprepare(ctx, vm, "the VM's route is being repaired")()
	ctx, cancel := context.WithTimeout(ctx, leader.ReassertTimeout)
	defer cancel()
	_, err := m.Fleet.AgentOf(hostName).Reassert(ctx, connect.NewRequest(&agentv1.ReassertRequest{Vm: vm}))
	return err
}

// RaiseSurvivors advertises again each VM that shared an address with a deleted
// one. The deletion has removed that address from every endpoint.
func (m *Mender) RaiseSurvivors(ctx context.Context, deleted *audit.Addresses) {
	survives := func(vm fleet.VM) bool {
		other, shared := deleted.Find(vm.NICs()...)
		return shared != "" && other.Name != vm.Name
	}
	for _, vm := range m.Fleet.VMs(survives) {
		deletedAt, err := m.HighestTombstone(ctx, vm.Spec)
		if err == nil {
			_, err = m.raise(ctx, vm.Name, deletedAt)
		}
		if err != nil {
			slog.Warn("cannot advertise a VM that shared an address with a deleted one; run `ferry audit`", "vm", vm.Name, "error", err)
		}
	}
}

// outcomeOf turns the result of a repair into the API's fields.
func outcomeOf(done string, err error) (remedy string, repaired bool) {
	if err != nil {
		return err.Error(), false
	}
	return done, true
}
