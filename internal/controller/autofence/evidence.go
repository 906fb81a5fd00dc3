package autofence

import (
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/controller/autofence/rule"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// examine gathers the evidence about a silent host that has power. The probes come last, so that they are fresh.
func (f *Fencer) examine(name string) rule.Evidence {
	h, _ := f.Fleet.Host(name)
	e := rule.Evidence{Host: name, Rack: h.Rack, Down: h.Down}
	if !h.Report.Silent() {
		e.ReachedBy = "the controller"
		return e
	}
	if e.RunningVMs, e.Unseen = f.guestsOf(h); f.OneLink {
		e.Unseen = ""
	}

	var companions []string
	for other := range f.Fleet.AllHosts() {
		isInMaintenance := other.Cordoned && other.VMs == 0 // and so may be rebooting
		switch {
		case !other.HasAgent() || other.Name == name || other.IsOff():
		case other.Report.Answered():
			e.Answering++
		case !isInMaintenance:
			if e.Silent++; !other.Report.Silent() || other.Report.Failing.Sub(h.Report.Failing).Abs() < rule.Together {
				companions = append(companions, other.Name)
			}
		}
	}
	e.Companions = f.withPower(companions)
	e.Silent -= len(companions) - len(e.Companions)

	heard := f.Witnesses.Examine(f.Ctx, h)
	e.ReachedBy, e.OutOfReachFor, e.Neighbour, e.Outsider = heard.ReachedBy, heard.OutOfReachFor, heard.Neighbour, heard.Outsider
	return e
}

// guestsOf counts the VMs that a host was running, and names a guest that may be served by other means than the host's address.
func (f *Fencer) guestsOf(h inventory.Host) (running int, unseen string) {
	for _, vm := range f.Fleet.VMsOn(h.Name) {
		if !slices.Contains(inventory.Holders(vm), h.Name) || vm.IsShutDown() || vm.Hypervisor == fleet.External {
			continue
		}
		if running++; vm.Domain.Bridged > 0 || len(vm.NICs()) == 0 {
			unseen = vm.Name
		}
	}
	if len(h.Report.Unmanaged)+len(h.Report.OtherGuests) > 0 {
		unseen = "a guest that Ferry does not manage"
	}
	return running, unseen
}

// withPower leaves out the hosts whose status is off.
func (f *Fencer) withPower(hosts []string) []string {
	var isOff sync.Map
	wait.Do(hosts[:min(len(hosts), maxCompanions)], func(host string) {
		if f.Switches.ReadStatus(f.Ctx, host) == nil {
			isOff.Store(host, true)
		}
	})
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { _, off := isOff.Load(host); return off })
}
