package controller

import (
	"context"
	"log/slog"
	"slices"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// noteDeletion notes the hosts that are away, and may keep a record of the VM, which has been deleted.
// The caller must then call checkpointDeletions. See backup.Absence.
//
// If the record was unproven, any host that has not reported may keep a later one. The tombstones
// then cover every permit that has been issued so far.
func (c *Controller) noteDeletion(ctx context.Context, vm fleet.VM, wasUnproven bool) error {
	if !vm.Hypervisor.Abilities().Boots {
		return nil
	}
	absence := backup.Absence{VM: vm.Name, Hosts: c.hostsAway(vm)}
	var unheard []string
	if wasUnproven && c.fleet.StoreHasEverForgotten() {
		for _, h := range c.fleet.Hosts("") {
			if h.HasAgent() && !h.Vouched { // even a fenced one keeps its disk
				unheard = append(unheard, h.Name)
			}
		}
	}
	serial := vm.Permit.Serial
	if len(unheard) > 0 {
		serial = max(serial, c.fleet.HighestSerial())
	}
	for _, nic := range vm.Identities() {
		absence.Tombstones = append(absence.Tombstones, ledger.Tombstone{Name: vm.Name, NIC: nic, Sequence: vm.Sequence + 1, PermitSerial: serial})
	}
	if len(unheard) > 0 {
		absence.Hosts = append(absence.Hosts, unheard...)
		if err := c.ledger.Bury(ctx, absence.Tombstones...); err != nil {
			return err
		}
	}
	return backup.NoteAbsence(ctx, c.ledger, absence)
}

// hostsAway names the hosts in a VM's record that are declared down, or do not answer.
func (c *Controller) hostsAway(vm fleet.VM) []string {
	return slices.DeleteFunc([]string{vm.Host, vm.Move.From, vm.Move.To}, func(name string) bool {
		h, _ := c.fleet.Host(name)
		return !h.HasAgent() || !h.Down && !h.Report.Silent()
	})
}

// checkpointDeletions must follow the deletion of VMs, even if the caller has given up. A controller that
// has missed it, and outlives this one's disk, then learns from the hosts that its register is out of date.
func (c *Controller) checkpointDeletions(vms ...string) error {
	t, err := c.leading()
	if err != nil {
		return err
	}
	return c.checkpoints().Take(t.ctx, func(next *recovery.State) { next.NoteDeletion(vms) })
}

// keepEndingAbsences has the hosts that are back read what they have missed. It returns when the term ends.
func (c *Controller) keepEndingAbsences(ctx context.Context) {
	for wait.For(ctx, endAbsencesInterval) {
		if err := c.dropFinishedDeletions(ctx); err != nil {
			slog.Debug("cannot drop the finished deletions yet", "error", err)
		}
		absences, err := backup.Absences(ctx, c.ledger)
		for _, a := range absences {
			for _, host := range a.Hosts {
				if err == nil && c.hasHeardOf(ctx, a.VM, host) {
					err = backup.EndAbsence(ctx, c.ledger, a.VM, host)
				}
			}
		}
		if err != nil {
			slog.Debug("cannot tell the hosts that are back of the VMs that they have lost", "error", err)
		}
	}
}

// hasHeardOf reports whether a host is known to keep no old record of a VM.
func (c *Controller) hasHeardOf(ctx context.Context, name, hostName string) bool {
	host, known := c.fleet.Host(hostName)
	switch vm, _ := c.fleet.VM(name); {
	case !known:
		return true // an operator has removed it
	case !host.Report.Answered() || host.Down:
		return false
	case host.Report.CopyOf(name) != nil:
		return vm.Host == hostName
	}
	ctx, cancel := context.WithTimeout(ctx, reassertTimeout)
	defer cancel()
	return connect.CodeOf(c.haveRecordRead(ctx, fleet.VM{Spec: fleet.Spec{Name: name}, Host: hostName})) == connect.CodeNotFound
}
