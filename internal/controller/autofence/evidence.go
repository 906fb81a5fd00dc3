package autofence

import (
	"slices"
	"sync"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/autofence/rule"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/jobs/maintenance"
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
	e.RanOnlyOwnGuests, e.CalledSafe = f.Fleet.Vouching.RanOnlyOwnGuests(name), f.isCalledSafe(name)
	if e.RunningVMs, e.Unseen = f.guestsOf(h); f.OneLink {
		e.Unseen = ""
	}

	var companions, thirdParties []string
	for _, other := range f.Fleet.Hosts("") {
		switch {
		case other.Name == name, other.Down && f.Fleet.Vouching.IsFenced(other.Name):
		case !other.HasAgent():
			if other.ThirdParty && other.Down {
				e.Companions = append(e.Companions, other.Name)
			} else if other.ThirdParty {
				thirdParties = append(thirdParties, other.Name)
			}
		case other.Report.Answered():
			e.Answering++
		case other.Cordoned && other.VMs == 0 && other.KnownEmpty: // it has no guest to serve, and may be rebooting
		case !other.Report.Silent() || other.Report.Failing.Sub(h.Report.Failing).Abs() < rule.Together:
			companions = append(companions, other.Name)
		case !other.Down && !(other.Cordoned && other.VMs == 0):
			e.Silent++
		}
	}
	companions = f.withPower(companions)
	e.Silent += len(companions)
	e.Companions = slices.Concat(companions, e.Companions, f.cutOff(thirdParties))

	heard := f.Witnesses.Examine(f.Ctx, h)
	e.ReachedBy, e.OutOfReachFor, e.Neighbour, e.Outsider = heard.ReachedBy, heard.OutOfReachFor, heard.Neighbour, heard.Outsider
	return e
}

// guestsOf counts the VMs that the ledger has running on a host, and names one that may be served by other means than
// the host's address. Any domain may, since libvirt can give it an interface or a device at any time.
func (f *Fencer) guestsOf(h inventory.Host) (running int, unseen string) {
	for _, vm := range f.Fleet.VMsOn(h.Name) {
		if vm.Hypervisor == fleet.External || vm.Hypervisor == fleet.Libvirt || !vm.IsShutDown() && len(vm.NICs()) == 0 {
			unseen = vm.Name
		}
		if slices.Contains(inventory.Holders(vm), h.Name) && !vm.IsShutDown() && vm.Hypervisor != fleet.External {
			running++
		}
	}
	return running, unseen
}

func (f *Fencer) isCalledSafe(host string) bool {
	return slices.ContainsFunc(f.Jobs.Maintenances(), func(m *ferryv1.Maintenance) bool {
		return m.Held && m.Stage == string(maintenance.Safe) && slices.Contains(m.Hosts, host)
	})
}

// cutOff returns the third-party endpoints that the reflectors do not hear.
func (f *Fencer) cutOff(thirdParties []string) []string {
	if len(thirdParties) == 0 {
		return nil
	}
	_, lagging := f.Witnesses.Lagging(f.Ctx)
	return slices.DeleteFunc(thirdParties, func(name string) bool { return !slices.Contains(lagging, name) })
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
