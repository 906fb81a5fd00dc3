package controller

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/audit"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/pki"
)

const (
	// reassertTimeout bounds the wait for an agent to read a record again. It is a
	// guess, and outlasts an election in the store.
	reassertTimeout = 5 * time.Second

	// hostsAskedAtOnce keeps an audit of a large fleet from slowing the controller
	// so much that hosts seem silent. It is what one tick of polling asks.
	hostsAskedAtOnce = 100
)

// auditRecords checks the records against each other, and repairs what it can.
func (c *Controller) auditRecords(ctx context.Context) (found []*ferryv1.WrongRecord, err error) {
	tombstones, err := c.ledger.Tombstones(ctx)
	if err != nil {
		return nil, err
	}
	// With the tombstones read first, a VM that is deleted meanwhile is in neither list.
	if err := c.fleet.Sync(ctx); err != nil {
		return nil, err
	}
	deletedAt := make(map[location.Key]uint32, len(tombstones))
	for _, t := range tombstones {
		deletedAt[location.KeyOf(t.NIC)] = t.Sequence
	}
	for _, p := range audit.Records(c.fleet.VMs(func(fleet.VM) bool { return true }), deletedAt) {
		wrong := &ferryv1.WrongRecord{Vm: p.VM, Problem: p.Description, Remedy: p.Remedy}
		if p.Drifted {
			p.Above = c.renewal(ctx, p.VM)
		}
		if p.Remedy == "" {
			wrong.Remedy, wrong.Repaired = outcomeOf(c.raise(ctx, p.VM, p.Above))
		}
		found = append(found, wrong)
	}
	return found, nil
}

// renewal is the sequence above which a drifted record must rise: see handover.ErrDrifted.
func (c *Controller) renewal(ctx context.Context, name string) uint32 {
	vm := c.currentVMs(ctx, name)[name]
	host, _ := c.fleet.Host(vm.Host)
	return handover.Renewal(vm.VM, host.Report.CopyOf(name).GetSequence())
}

// auditCopies finds the VMs that run on a host to which the ledger does not give them.
func (c *Controller) auditCopies(ctx context.Context) (found []*ferryv1.WrongRecord, err error) {
	hosts := slices.DeleteFunc(c.fleet.Hosts(""), func(h inventory.Host) bool { return !h.HasAgent() || h.Down })
	for names := range slices.Chunk(inventory.Names(hosts), hostsAskedAtOnce) {
		c.fleet.Ask(ctx, names...)
	}
	if err := c.fleet.Sync(ctx); err != nil {
		return nil, err
	}
	for _, name := range inventory.Names(hosts) {
		host, _ := c.fleet.Host(name)
		for _, held := range host.Report.Copies {
			record, _ := c.fleet.VM(held.Vm)
			if !runs(host, held.Vm) || !audit.Misplaced(record, name) {
				continue
			}
			wrong, err := c.auditCopy(ctx, held.Vm, name)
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

// runs reports whether a host has just said that it runs a VM.
func runs(host inventory.Host, vm string) bool {
	return !host.Report.Silent() && host.Report.CopyOf(vm).GetGate() == string(fleet.Running)
}

// auditCopy looks closely at a copy that seems to be misplaced, and returns nil
// if the VM was only moving.
func (c *Controller) auditCopy(ctx context.Context, vm, hostName string) (*ferryv1.WrongRecord, error) {
	before, err := c.ledger.VM(ctx, vm)
	if err != nil {
		return nil, err
	}
	c.fleet.Ask(ctx, hostName)
	host, _ := c.fleet.Host(hostName)
	if after, err := c.ledger.VM(ctx, vm); err != nil || after != before || !runs(host, vm) || !audit.Misplaced(before.VM, hostName) {
		return nil, err
	}

	wrong := &ferryv1.WrongRecord{Vm: vm, Problem: fmt.Sprintf("%s says that it runs %s, but the ledger gives it to %s", hostName, vm, before.VM.Host)}
	if !before.Exists {
		wrong.Problem = fmt.Sprintf("%s says that it runs %s, but the ledger has no such VM", hostName, vm)
	}
	// The host's own claim succeeds if it has the better permit. The ledger says whether it did.
	if c.reassert(ctx, vm, hostName) == nil {
		if now, err := c.ledger.VM(ctx, vm); err == nil && now.VM.Host == hostName {
			wrong.Remedy = hostName + " has claimed it"
			wrong.Repaired = true
			return wrong, nil
		}
	}
	wrong.Remedy, wrong.Repaired = outcomeOf(c.takeFromRevokedHost(ctx, vm, before, host))
	return wrong, nil
}

// takeFromRevokedHost gives a record to the host that says that it runs the VM.
// That host's word is enough only once an operator has shut the record's owner
// out, or else any host could get any VM by lying to an audit.
func (c *Controller) takeFromRevokedHost(ctx context.Context, name string, entry ledger.Entry, to inventory.Host) (done string, err error) {
	vm := entry.VM
	if !entry.Exists {
		return "", fmt.Errorf("%s; if the store has lost the record, restore a backup", strayCure(name, to.Name))
	}
	revoked, err := c.ledger.Revocations(ctx)
	if err != nil {
		return "", err
	}
	c.fleet.Ask(ctx, vm.Host)
	owner, registered := c.fleet.Host(vm.Host)
	wasRevoked := revoked.Generation(pki.Peer{Role: pki.Host, Name: vm.Host}) > 0
	if !wasRevoked || registered && !(owner.Down && owner.Report.Silent()) {
		return "", fmt.Errorf("%s; otherwise one of %s and %s is wrong or has been broken into: see \"A host has been broken into\" in the runbook", strayCure(name, to.Name), to.Name, vm.Host)
	}
	if err := c.authority.VerifyPermit(vm); err != nil {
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
	return c.rewrite(ctx, entry, c.vouchFor(vm))
}

// raise puts a VM's sequence above the one given, so that its route replaces any other.
func (c *Controller) raise(ctx context.Context, name string, above uint32) (done string, err error) {
	entry, err := c.ledger.VM(ctx, name)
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
	if vm.Hypervisor == fleet.External || c.checkRunsNowhereElse(ctx, vm, false) == nil {
		vm = c.vouchFor(vm)
	}
	return c.rewrite(ctx, entry, vm)
}

// vouchFor gives a record a new permit, after which no other host can overrule it.
func (c *Controller) vouchFor(vm fleet.VM) fleet.VM {
	vm.Reclaimed = false
	vm.AbortPresumed = false
	vm.Permit = c.permitToRun(vm)
	return vm
}

// rewrite replaces a record by vm, and tells its host.
func (c *Controller) rewrite(ctx context.Context, old ledger.Entry, vm fleet.VM) (done string, err error) {
	if _, swapped, err := c.ledger.Swap(ctx, old, vm); err != nil {
		return "", err
	} else if !swapped {
		return "", fmt.Errorf("the record of %s changed meanwhile; audit again", vm.Name)
	}
	// The reflectors announce the new route from the record, whatever the agent does.
	if err := c.reassert(ctx, vm.Name, vm.Host); err != nil {
		slog.Warn("a host has yet to hear of its VM's new sequence", "vm", vm.Name, "host", vm.Host, "error", err)
	}
	return fmt.Sprintf("advertised again as %s@%d", vm.Host, vm.Sequence), nil
}

// reassert has a host compare its copy of a VM with the ledger.
func (c *Controller) reassert(ctx context.Context, vm, hostName string) error {
	if host, _ := c.fleet.Host(hostName); !host.HasAgent() {
		return nil
	}
	agent, err := c.fleet.Agent(hostName)
	if err != nil {
		return err
	}
	if t, err := c.leading(); err == nil {
		defer t.jobs.Unprepare(ctx, vm, "the VM's route is being repaired")()
	}
	ctx, cancel := context.WithTimeout(ctx, reassertTimeout)
	defer cancel()
	_, err = agent.Reassert(ctx, connect.NewRequest(&agentv1.ReassertRequest{Vm: vm}))
	return err
}

// raiseSurvivors advertises again each VM that shared an address with a deleted
// one. The deletion has removed that address from every endpoint.
func (c *Controller) raiseSurvivors(ctx context.Context, deleted *audit.Addresses) {
	survives := func(vm fleet.VM) bool {
		other, shared := deleted.Find(vm.NICs()...)
		return shared != "" && other.Name != vm.Name
	}
	for _, vm := range c.fleet.VMs(survives) {
		deletedAt, err := c.highestTombstone(ctx, vm.Spec)
		if err == nil {
			_, err = c.raise(ctx, vm.Name, deletedAt)
		}
		if err != nil {
			slog.Warn("cannot advertise a VM that shared an address with a deleted one; run `ferry audit`", "vm", vm.Name, "error", err)
		}
	}
}

// highestTombstone is the highest sequence at which a VM with one of this VM's MACs was deleted, or zero.
func (c *Controller) highestTombstone(ctx context.Context, vm fleet.Spec) (sequence uint32, err error) {
	for _, nic := range vm.Identities() {
		tombstone, err := c.ledger.Tombstone(ctx, nic)
		if err != nil {
			return 0, err
		}
		sequence = max(sequence, tombstone.Sequence)
	}
	return sequence, nil
}

// outcomeOf turns the result of a repair into the API's fields.
func outcomeOf(done string, err error) (remedy string, repaired bool) {
	if err != nil {
		return err.Error(), false
	}
	return done, true
}
