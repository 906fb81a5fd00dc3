package inventory

import (
	"cmp"
	"maps"
	"time"

	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/fleet"
)

// ReserveForRestart says that a VM is being restarted, and keeps room for it on a host. It may be
// repeated with another host, or with none.
func (inv *Inventory) ReserveForRestart(vm, host string) {
	inv.editRestarts(vm, func() { inv.restarts[vm] = host })
}

// FreeRoomOfRestart is for a restart that has been called off, and has yet to end.
func (inv *Inventory) FreeRoomOfRestart(vm string) {
	inv.editRestarts(vm, func() {
		if _, is := inv.restarts[vm]; is {
			inv.restarts[vm] = ""
			delete(inv.growths, vm)
		}
	})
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

// ReserveGrowth keeps room for a VM that is going to boot larger than its record says. The zero Growth undoes that.
func (inv *Inventory) ReserveGrowth(vm string, growth lifecycle.Growth) {
	inv.editRestarts(vm, func() {
		if delete(inv.growths, vm); growth.Host != "" {
			inv.growths[vm] = growth
		}
	})
}

func (inv *Inventory) editRestarts(vm string, edit func()) {
	defer inv.notify()
	inv.mu.Lock()
	defer inv.mu.Unlock()
	before := []string{inv.restarts[vm], inv.growths[vm].Host}
	edit()
	for _, host := range append(before, inv.restarts[vm], inv.growths[vm].Host, inv.vms[vm].Host) {
		if host != "" {
			inv.feed.noteVM(fleet.VM{Spec: fleet.Spec{Name: vm}, Host: host})
		}
	}
}

// A boot is what a host has said of a guest that it has booted.
type boot struct {
	since  time.Time // zero once the host has said that the guest is up
	upBy   time.Time
	wasOwn bool // the VM's record has named that host
}

// noteBoots takes in which guests a host's report has as booting. Once such a guest has begun to move, no
// host can tell when it is up, so it gets as long as any boot may take. The caller holds inv.mu.
func (inv *Inventory) noteBoots(host string, report *Report, now time.Time) {
	const longest = fleet.LongestBoot + servicesStartIn
	boots := map[string]boot{}
	for name, b := range inv.boots[host] { // any order
		vm, held := inv.vms[name], report.CopyOf(name)
		switch moves := held.GetMove() != "" || held == nil && vm.Move.ID != ""; {
		case b.since.IsZero(), held.GetBooting():
		case moves:
			b.upBy = b.since.Add(longest)
		default:
			b.since, b.upBy = time.Time{}, now.Add(min(b.upBy.Sub(now), servicesStartIn))
		}
		if b.wasOwn = b.wasOwn || vm.Host == host || vm.Move.From == host; now.Before(b.upBy) {
			boots[name] = b
		}
	}
	for _, held := range report.Copies {
		if held.Booting {
			boots[held.Vm] = boot{cmp.Or(boots[held.Vm].since, now), now.Add(longest), inv.vms[held.Vm].Host == host}
		}
	}
	if delete(inv.boots, host); len(boots) > 0 {
		inv.boots[host] = boots
	}
}

// showBoots believes a host only about VMs that are or were its own.
func (inv *Inventory) showBoots(v *job.View, now time.Time) {
	for host, boots := range inv.boots { // any order
		for name, b := range boots { // any order
			if vm := inv.vms[name]; (vm.Host == host || b.wasOwn && vm.Move.ID != "") && !vm.Stopped && now.Before(b.upBy) {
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
	for name, grown := range inv.growths { // any order
		vm := inv.vms[name]
		if grown.Host != cmp.Or(inv.restarts[name], vm.Host) {
			reserve(vm, grown.Host)
		}
		if h := v.Fleet[grown.Host]; h != nil {
			h.Used, h.UsedVCPUs = h.Used+max(grown.Memory-vm.Memory, 0), h.UsedVCPUs+max(grown.CPUs-vm.Guest.CPUs, 0)
		}
	}
}
