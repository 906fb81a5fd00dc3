package deletion

import (
	"context"
	"log/slog"
	"slices"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// hostsAway names the hosts in a VM's record that are declared down, or do not answer.
func (r *Deleter) hostsAway(vm fleet.VM) []string {
	return slices.DeleteFunc([]string{vm.Host, vm.Move.From, vm.Move.To}, func(name string) bool {
		h, _ := r.Fleet.Host(name)
		return !h.HasAgent() || !h.Down && !h.Report.Silent()
	})
}

// KeepEndingAbsences tells each host that is back about the VMs that were deleted or reassigned
// while it was away. It returns when the term ends.
func (r *Deleter) KeepEndingAbsences(ctx context.Context) {
	for wait.For(ctx, endAbsencesInterval) {
		absences, err := backup.Absences(ctx, r.Ledger)
		for _, a := range absences {
			for _, host := range a.Hosts {
				if err == nil && r.hasHeardOf(ctx, a.VM, host) {
					err = backup.EndAbsence(ctx, r.Ledger, a.VM, host)
				}
			}
		}
		if err != nil {
			slog.Debug("cannot tell the hosts that are back of the VMs that they have lost", "error", err)
		}
	}
}

// hasHeardOf reports whether a host is known to keep no old record of a VM.
func (r *Deleter) hasHeardOf(ctx context.Context, name, hostName string) bool {
	host, known := r.Fleet.Host(hostName)
	switch vm, _ := r.Fleet.VM(name); {
	case !known:
		return true // an operator has removed it
	case !host.Report.Answered() || host.Down:
		return false
	case host.Report.CopyOf(name) != nil:
		return vm.Host == hostName
	}
	ctx, cancel := context.WithTimeout(ctx, leader.ReassertTimeout)
	defer cancel()
	return connect.CodeOf(r.HaveRecordRead(ctx, fleet.VM{Spec: fleet.Spec{Name: name}, Host: hostName})) == connect.CodeNotFound
}
