package inventory

import (
	"maps"

	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/fleet"
)

// ReserveForRestart says that a VM is being restarted, and keeps room for it on a host. It may be
// repeated with another host, or with none.
func (inv *Inventory) ReserveForRestart(vm, host string) {
	inv.editRestarts(vm, func() { inv.restarts[vm] = host })
}

// IsRestarting reports whether the VM is between ReserveForRestart and EndRestart.
func (inv *Inventory) IsRestarting(vm string) bool {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	_, is := inv.restarts[vm]
	return is
}

// EndRestart undoes ReserveForRestart.
func (inv *Inventory) EndRestart(vm string) {
	inv.editRestarts(vm, func() { delete(inv.restarts, vm) })
}

func (inv *Inventory) editRestarts(vm string, edit func()) {
	defer inv.notify()
	inv.mu.Lock()
	defer inv.mu.Unlock()
	before := inv.restarts[vm]
	edit()
	for _, host := range []string{before, inv.restarts[vm], inv.vms[vm].Host} {
		if host != "" {
			inv.feed.noteVM(fleet.VM{Spec: fleet.Spec{Name: vm}, Host: host})
		}
	}
}

// showRestarts counts each reservation as a VM on its host, until the VM's record does. A VM that is
// only being rebooted has one on its own host.
func (inv *Inventory) showRestarts(v *job.View) {
	reserve := func(vm fleet.VM, host string) {
		if h := v.Fleet[host]; h != nil && (vm.Host != host || vm.Stopped) {
			groups := map[string]int{}
			maps.Copy(groups, h.Groups)
			groups[vm.Group]++
			h.Used, h.UsedVCPUs, h.Groups = h.Used+vm.Memory, h.UsedVCPUs+vm.Guest.CPUs, groups
		}
	}
	for name, host := range inv.restarts { // any order
		v.Restarting[name] = inv.vms[name].Group
		reserve(inv.vms[name], host)
	}
	for name := range inv.rebooting { // any order
		if _, restarting := inv.restarts[name]; !restarting {
			reserve(inv.vms[name], inv.vms[name].Host)
		}
	}
}
