package inventory

import (
	"maps"
	"slices"
	"sync"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// View shows the hosts of the scope's places, and every other host that offers memory, has had
// VMs or is closed. It shows the scope's VMs and all that are moving, but none that is External.
func (inv *Inventory) View(scope job.Scope) *job.View {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	v := &job.View{
		Fleet: plan.Fleet{}, VMs: make(map[string]VM, len(scope.VMs)), Destinations: map[string]attempt.Destination{},
		Unmanaged:   map[string][]*ferryv1.Blocker{},
		SilentSince: map[string]time.Time{}, Unsure: map[string]*ferryv1.Blocker{}, Forgotten: map[string]bool{}, LostHolds: map[string][]fleet.Hold{},
	}
	wanted := map[string]bool{}
	for _, place := range scope.Places {
		wanted[place] = true
	}
	vms := slices.Clone(scope.VMs)
	for name, h := range inv.hosts {
		inPlace := wanted[name] || wanted[h.Rack]
		if !h.HasAgent() || !inPlace && h.Memory == 0 && !h.heldVMs && !h.Cordoned && len(h.lostHolds) == 0 {
			continue
		}
		inv.show(h, v)
		if inPlace {
			vms = slices.AppendSeq(vms, maps.Keys(h.vms))
			v.Unmanaged[name] = inv.unmanaged(h)
		}
	}
	unheard := sync.OnceValue(inv.firstUnvouched)
	for _, name := range slices.AppendSeq(vms, maps.Keys(inv.underWay)) {
		vm, known := inv.vms[name]
		if _, shown := v.VMs[name]; known && !shown && vm.Hypervisor != fleet.External {
			described := inv.describe(vm)
			if inv.needsEveryReport(vm) {
				described.MayRunOn = unheard().Name
			} else {
				described.MayRunOn = inv.unheardDestination(vm)
			}
			described.PoweredOff = inv.isFenced(vm.Host) && !vm.Move.UnderWay()
			v.VMs[name] = described
		}
	}
	for vm, name := range scope.Destinations {
		if h := inv.hosts[name]; h != nil {
			held := h.report.CopyOf(vm)
			v.Destinations[vm] = attempt.Destination{
				Silent: h.report.Silent(), HasCopy: held != nil, Gate: fleet.Gate(held.GetGate()), Discarded: h.report.Discarded, PolledAt: h.report.Asked,
			}
		}
	}
	return v
}

func (inv *Inventory) show(h *host, v *job.View) {
	shown := &plan.Host{Host: h.Host, Used: h.used, UsedVCPUs: h.usedVCPUs, Groups: h.groups, In: h.report.TenantIn, Out: h.report.TenantOut, CutOff: h.report.CutOff}
	shown.LinkMTU = h.report.LinkMTU
	v.Fleet[h.Name] = shown
	if h.report.Silent() {
		shown.Silent = true
		v.SilentSince[h.Name] = h.report.Failing
	} else if !h.report.LacksRoutes.IsZero() {
		shown.Silent = true
		shown.LacksRoutes = true
		v.SilentSince[h.Name] = h.report.LacksRoutes
	}
	if inv.unsure(h) {
		shown.Silent = true
		shown.LacksRoutes = false // which would let it send
		v.Unsure[h.Name] = Unheard(h.Name)
	}
	if h.forgotten {
		v.Forgotten[h.Name] = true
	} else if len(h.lostHolds) > 0 {
		v.LostHolds[h.Name] = h.lostHolds
	}
	if rack := h.report.RefusedRack; rack != "" && rack != h.Rack && inv.history.EverForgot() {
		shown.Memory = 0 // its record may be from a backup, and the host in a rack that is being drained
	}
	if namesake := inv.hosts[h.Rack]; namesake != nil && namesake.Name != "" {
		shown.Memory = 0 // or it would take the VMs that are sent to that host
	}
}
