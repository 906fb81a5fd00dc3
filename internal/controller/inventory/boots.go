package inventory

import (
	"cmp"
	"time"

	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A boot is what a host has said of a guest that it has booted.
type boot struct {
	since  time.Time // zero once the host has said that the guest is up
	upBy   time.Time
	wasOwn bool // the VM's record has named that host
}

// noteBoots takes in which guests a host's report has as booting. Once such a guest has begun to move, no
// host can tell when it is up, so it gets as long as any boot may take. The caller holds inv.mu.
func (views *Views) noteBoots(host string, report *Report, now time.Time) {
	const longest = fleet.LongestBoot + servicesStartIn
	boots := map[string]boot{}
	for name, b := range views.boots[host] { // any order
		vm, held := views.inv.vms[name], report.CopyOf(name)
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
			boots[held.Vm] = boot{cmp.Or(boots[held.Vm].since, now), now.Add(longest), views.inv.vms[held.Vm].Host == host}
		}
	}
	if delete(views.boots, host); len(boots) > 0 {
		views.boots[host] = boots
	}
}

// showBoots believes a host only about VMs that are or were its own.
func (views *Views) showBoots(v *job.View, now time.Time) {
	for host, boots := range views.boots { // any order
		for name, b := range boots { // any order
			if vm := views.inv.vms[name]; (vm.Host == host || b.wasOwn && vm.Move.ID != "") && !vm.Stopped && now.Before(b.upBy) {
				v.Booting[name] = vm.Group
			}
		}
	}
}
