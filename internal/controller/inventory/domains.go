package inventory

import (
	"fmt"
	"slices"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Domains is the part of the inventory that knows the domains that libvirt runs without Ferry.
type Domains struct {
	inv *Inventory

	edited map[string]uint32 // by domain: the sequence that NoteEdited was given
	index  lockedIndex
}

// Unmanaged returns a blocker for each such domain of a host, and for any other guest that a search has found there.
func (doms *Domains) Unmanaged(host string) []*ferryv1.Blocker {
	doms.inv.mu.RLock()
	defer doms.inv.mu.RUnlock()
	return doms.unmanaged(doms.inv.hosts[host])
}

func (doms *Domains) unmanaged(h *host) (blockers []*ferryv1.Blocker) {
	if h == nil || h.report.Silent() {
		return nil
	}
	for _, domain := range h.report.Unmanaged {
		b := &ferryv1.Blocker{
			Kind: ferryv1.BlockedByDomain, Subject: domain.Name,
			Reason: fmt.Sprintf("libvirt runs the domain %s on %s, and Ferry does not manage it", domain.Name, h.Name),
			Cure:   fmt.Sprintf("ferry vm adopt %s --at %s; or move it or shut it down with virsh", domain.Name, h.Name),
		}
		if vm, adopted := doms.recordOf(domain); adopted && vm.Host != h.Name {
			b.Reason = fmt.Sprintf("the domain %s has been started on %s, or moved there, behind Ferry's back: the ledger has it on %s", domain.Name, h.Name, vm.Host)
		} else if adopted && doms.mayBeReleased(domain) {
			b.Reason += ": its record is from before the store began again, and it may have been released since"
			b.Cure = fmt.Sprintf("ferry vm adopt %s --at %s; or ferry vm release %[1]s, and move it or shut it down with virsh", domain.Name, h.Name)
		}
		blockers = append(blockers, b)
	}
	for _, guest := range h.report.OtherGuests {
		blockers = append(blockers, &ferryv1.Blocker{
			Kind: ferryv1.BlockedByHost, Subject: h.Name,
			Reason: fmt.Sprintf("process %d on %s (%s) runs a guest, and Ferry does not manage it", guest.Pid, h.Name, guest.Program),
			Cure:   "move that guest or shut it down; if a libvirt in a container runs it, name that libvirt's socket in the agent's `libvirt` setting, and adopt it",
		})
	}
	return blockers
}

// recordOf returns the record of a domain that has been adopted before.
func (doms *Domains) recordOf(domain *agentv1.UnmanagedDomain) (fleet.VM, bool) {
	vm := doms.inv.vms[domain.Name]
	return vm, vm.Hypervisor == fleet.Libvirt && vm.Domain.UUID == domain.Uuid
}

// Strayed returns the records of the adopted domains that libvirt runs on a host to which the ledger does not give them.
func (doms *Domains) Strayed(host string) (vms []fleet.VM) {
	doms.inv.mu.RLock()
	defer doms.inv.mu.RUnlock()
	if h := doms.inv.hosts[host]; h != nil && !h.report.Silent() {
		for _, domain := range h.report.Unmanaged {
			if vm, adopted := doms.recordOf(domain); adopted && vm.Host != host {
				vms = append(vms, vm)
			}
		}
	}
	return vms
}

// mayBeReleased is for a domain that has a record. If that is from before the store began again, the store may
// have lost a release, after which a host runs the domain just as it does one that libvirt has started again.
func (doms *Domains) mayBeReleased(domain *agentv1.UnmanagedDomain) bool {
	return doms.inv.stale[domain.Name] && !domain.Joined && !domain.Adopted
}

// HasRestarted reports whether Ferry may take the domain back with no order.
func (doms *Domains) HasRestarted(vm fleet.VM) bool {
	doms.inv.mu.RLock()
	defer doms.inv.mu.RUnlock()
	return doms.hasRestarted(vm)
}

func (doms *Domains) hasRestarted(vm fleet.VM) bool {
	h := doms.inv.hosts[vm.Host]
	return h != nil && !h.report.Silent() && slices.ContainsFunc(doms.restarted(h), func(other fleet.VM) bool { return other.Name == vm.Name })
}

// FormerName finds the record by which a host keeps a domain off its bridges, if the domain has been renamed since.
func (doms *Domains) FormerName(host, name, uuid string) (old string, found bool) {
	doms.inv.mu.RLock()
	defer doms.inv.mu.RUnlock()
	if h := doms.inv.hosts[host]; h != nil {
		for other := range fleet.InOrder(h.vms) {
			if vm := doms.inv.vms[other]; other != name && vm.Hypervisor == fleet.Libvirt && vm.Domain.UUID == uuid && vm.Attached() {
				return other, true
			}
		}
	}
	return "", false
}

// restarted lists a host's adopted domains that have ended, and that libvirt now runs there again. A
// domain of another host is left to an operator, or any host could take a stopped VM's addresses.
func (doms *Domains) restarted(h *host) (vms []fleet.VM) {
	for _, domain := range h.report.Unmanaged {
		vm, adopted := doms.recordOf(domain)
		if state := doms.inv.state(vm); adopted && vm.Host == h.Name && !doms.mayBeReleased(domain) && (state == ferryv1.Stopped || state == ferryv1.Lost) {
			vms = append(vms, vm)
		}
	}
	return vms
}

// lostInMoves lists a host's domains that were lost in a move which is still open. The host lets libvirt
// start none of them until the ledger shows that it has no other copy.
func (doms *Domains) lostInMoves(h *host) (vms []fleet.VM) {
	for _, leftover := range h.report.Leftovers {
		vm := doms.inv.vms[leftover.Name]
		if vm.Hypervisor != fleet.Libvirt || !vm.Move.UnderWay() {
			continue
		}
		if state := doms.inv.state(vm); vm.Host == h.Name && state == ferryv1.Lost || vm.Move.To == h.Name && state == ferryv1.InDoubt {
			vms = append(vms, vm)
		}
	}
	return vms
}

// LeftoverBlocker is for what a move has left of a domain on a host.
func LeftoverBlocker(host string, leftover *agentv1.Leftover) *ferryv1.Blocker {
	b := &ferryv1.Blocker{
		Kind: ferryv1.BlockedByCopy, Subject: leftover.Name,
		Reason: fmt.Sprintf("a move has left a paused copy or the definition of the domain %s on %s", leftover.Name, host),
		Cure: fmt.Sprintf("Ferry clears that up once libvirtd answers there, and the ledger shows whose the domain is: see ferry vm list %s. "+
			"If it is no longer Ferry's, run virsh undefine --keep-nvram --keep-tpm %[1]s on %s", leftover.Name, host),
	}
	if leftover.Hook != "" {
		if leftover.Ending {
			b.Kind = ferryv1.BlockedByHook
		}
		b.Reason = fmt.Sprintf("%s is not done with a move of the domain %s: %s", host, leftover.Name, leftover.Hook)
		b.Cure = fmt.Sprintf("mend what the hook reports; Ferry calls it until it succeeds. To give the call up, remove move-hook/%s in the data directory of that host's agent", leftover.Uuid)
	}
	if leftover.Ending {
		b.Cure = "wait a few seconds, and check again"
	}
	return b
}

// RunsUnmanaged reports whether libvirt runs a domain of that name on the host, without Ferry.
func (r Report) RunsUnmanaged(name string) bool {
	return slices.ContainsFunc(r.Unmanaged, func(domain *agentv1.UnmanagedDomain) bool { return domain.Name == name })
}

// NoteEdited says that libvirt has started a domain again, and that Ferry has failed to take it back
// because an interface has changed. Each leader finds that out for itself.
func (doms *Domains) NoteEdited(vm fleet.VM) {
	doms.inv.mu.Lock()
	defer doms.inv.mu.Unlock()
	doms.edited[vm.Name] = vm.Sequence
}

// RunsEdited reports whether the domain still runs as NoteEdited was told.
func (doms *Domains) RunsEdited(vm fleet.VM) bool {
	doms.inv.mu.RLock()
	defer doms.inv.mu.RUnlock()
	return doms.runsEdited(vm)
}

func (doms *Domains) runsEdited(vm fleet.VM) bool {
	sequence, failed := doms.edited[vm.Name]
	return failed && sequence == vm.Sequence && doms.hasRestarted(vm)
}

// resized lists the domains that have gained or lost memory while they ran.
func (doms *Domains) resized(h *host) (vms []fleet.VM) {
	for _, c := range h.report.Copies {
		if vm := doms.inv.vms[c.Vm]; vm.Host == h.Name && h.report.PluggedMemory(vm) != vm.Memory && h.report.Asked.After(h.vms[c.Vm]) {
			vms = append(vms, vm)
		}
	}
	return vms
}
