package inventory

import (
	"maps"
	"time"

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

// noteBoots takes in which guests a host's report has as booting. The caller holds inv.mu.
func (inv *Inventory) noteBoots(host string, report *Report, now time.Time) {
	upBy := map[string]time.Time{}
	for vm, at := range inv.upBy[host] { // any order
		if left := min(at.Sub(now), servicesStartIn); left > 0 {
			upBy[vm] = now.Add(left)
		}
	}
	for _, held := range report.Copies {
		if held.Booting {
			upBy[held.Vm] = now.Add(fleet.LongestBoot + servicesStartIn)
		}
	}
	if delete(inv.upBy, host); len(upBy) > 0 {
		inv.upBy[host] = upBy
	}
}

// showBoots believes a host only about its own VMs.
func (inv *Inventory) showBoots(v *job.View, now time.Time) {
	for host, upBy := range inv.upBy { // any order
		for name, at := range upBy { // any order
			if vm := inv.vms[name]; vm.Host == host && !vm.Stopped && now.Before(at) {
				v.Booting[name] = vm.Group
			}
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
