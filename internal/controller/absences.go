package controller

import (
	"context"
	"log/slog"
	"slices"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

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
