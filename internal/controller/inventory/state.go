package inventory

import (
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// State says how a VM is now, in the API's words, however old the given record is.
func (inv *Inventory) State(vm fleet.VM) string {
	_, state := inv.Latest(vm)
	return state
}

// Latest returns a VM's present record with its state. An earlier record must not be judged by later
// reports: a VM that has moved since would pass for lost. A VM that has been deleted is unknown.
func (inv *Inventory) Latest(earlier fleet.VM) (fleet.VM, string) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	if vm, known := inv.vms[earlier.Name]; known {
		return vm, inv.shownState(vm)
	}
	return earlier, ferryv1.Unknown
}

func (inv *Inventory) state(vm fleet.VM) string {
	h := inv.hosts[vm.Host]
	if h == nil {
		return ferryv1.Unknown
	}
	switch {
	case inv.hasFreshReport(h, vm) && h.report.CopyOf(vm.Name).GetInDoubt():
		return ferryv1.InDoubt
	case inv.Work.isChanging(vm.Name):
		return ferryv1.Unknown
	case inv.lacks(h, vm) && vm.Hypervisor == fleet.External:
		return ferryv1.Disconnected
	case vm.IsShutDown() && !inv.hasFreshReport(h, vm), inv.isAbsent(vm):
		return inv.stateWithoutCopy(vm)
	case vm.Move.UnderWay() && !inv.Work.copiesAhead(vm.Move.ID):
		return ferryv1.Moving
	case h.HasAgent() && !h.report.Answered() || inv.stale[vm.Name] || fleet.Gate(h.report.CopyOf(vm.Name).GetGate()) == fleet.GateUnknown:
		return ferryv1.Unknown
	case h.report.Asked.After(inv.arrived[vm.Name]) && h.report.CopyOf(vm.Name) == nil:
		return ferryv1.Unknown // it would be lost, but the host has yet to vouch, or to report since the last command
	case inv.Work.unbooted[vm.Name] && vm.Move.ID == "" && h.report.CopyOf(vm.Name) == nil:
		return ferryv1.Unknown // the record only lets the host boot it
	case h.report.CopyOf(vm.Name).GetDiskError():
		return ferryv1.DiskError
	case h.report.CopyOf(vm.Name).GetSuspended():
		return ferryv1.Suspended
	case h.report.CopyOf(vm.Name).GetUnplugged():
		return ferryv1.Unplugged
	}
	return ferryv1.Running
}

// stateWithoutCopy is the state of a VM that runs on no host which its record names.
func (inv *Inventory) stateWithoutCopy(vm fleet.VM) string {
	other, mayRun := inv.Vouching.mayAlsoRun(vm)
	switch {
	case vm.IsShutDown() && !mayRun:
		return ferryv1.Stopped
	case !vm.IsShutDown() && (!mayRun || other.Down): // booting a lost VM then takes --fenced
		return ferryv1.Lost
	}
	return ferryv1.Unknown
}

// hasFreshReport reports whether the host has answered since the VM's record last changed.
func (inv *Inventory) hasFreshReport(h *host, vm fleet.VM) bool {
	return h != nil && !h.report.Silent() && inv.Vouching.hasVouched(h) && h.report.Asked.After(inv.hosts[vm.Host].vms[vm.Name])
}

// lacks reports whether the host is known to hold no copy of the VM.
func (inv *Inventory) lacks(h *host, vm fleet.VM) bool {
	return inv.hasFreshReport(h, vm) && h.report.CopyOf(vm.Name) == nil && !slices.Contains(h.report.Starting, vm.Name)
}

// isAbsent reports whether the hosts that the VM's record names are known to hold no copy.
func (inv *Inventory) isAbsent(vm fleet.VM) bool {
	return inv.lacks(inv.hosts[vm.Host], vm) && (!vm.Move.UnderWay() || inv.destinationLacks(vm))
}

// destinationLacks reports whether the destination of the VM's open move is known to
// hold no copy, or does not answer and is powered off by the operator's word.
func (inv *Inventory) destinationLacks(vm fleet.VM) bool {
	to := inv.hosts[vm.Move.To]
	return inv.lacks(to, vm) || to != nil && to.Down && to.report.Silent()
}

// shownState is the VM's state as an operator sees it, which includes quarantine. A server behind a
// third-party speaker has no agent, so its restored record is unknown until the routes have been
// checked.
func (inv *Inventory) shownState(vm fleet.VM) string {
	switch h := inv.hosts[vm.Host]; {
	case inv.Domains.runsEdited(vm):
		return ferryv1.Unplugged
	case vm.Incarnation == inv.incarnation:
	case inv.History.quarantine.Check(vm) != nil:
		return ferryv1.Quarantined
	case h != nil && h.ThirdParty && inv.History.history.Forgot && inv.History.quarantine.CheckedUnder != inv.incarnation:
		return ferryv1.Unknown
	}
	return inv.state(vm)
}
