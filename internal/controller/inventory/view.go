package inventory

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Views is the part of the inventory that shows the fleet to jobs, and tells them what has changed.
type Views struct {
	inv *Inventory

	feed  feed
	boots map[string]map[string]boot // by host and VM
}

// View shows the hosts of the scope's places, and every other host that offers memory, has had
// VMs or is closed. It shows the scope's VMs and all that are moving, but none that is External.
func (views *Views) View(scope job.Scope) *job.View {
	views.inv.mu.RLock()
	defer views.inv.mu.RUnlock()
	v := job.NewView()
	vms := views.showPlaces(v, scope.Places)
	for name := range views.inv.hosts {
		views.showHost(v, name, nil)
	}
	views.showVMs(v, slices.AppendSeq(append(vms, scope.VMs...), maps.Keys(views.inv.underWay)), scope.Destinations)
	return v
}

// A feed is what has changed since the jobs last looked.
type feed struct {
	hosts map[string]bool // true if what is known of the host's VMs may have changed too; nil stands for everything
	vms   map[string]bool
	trust trust
}

// trust is all that bears on the state of every host and VM at once.
type trust struct {
	someAreStale, intact, recovering, everForgot bool
	missingHosts                                 int
}

func (f *feed) noteHost(name string, withVMs bool) {
	if f.hosts != nil {
		f.hosts[name] = f.hosts[name] || withVMs
	}
}

// noteVM is for a record that has come or gone. A controller that no longer leads stops collecting them.
func (f *feed) noteVM(vm fleet.VM) {
	if f.hosts == nil || len(f.vms) >= maxFeed {
		*f = feed{}
		return
	}
	f.vms[vm.Name] = true
	f.noteHost(vm.Host, false)
}

// saysSameOfVMs reports whether a report adds nothing to an earlier one but its time, which the jobs' sweep sees to.
func (r *Report) saysSameOfVMs(earlier Report) bool {
	same := func(a, b *agentv1.Copy) bool { return a.Vm == b.Vm && a.Gate == b.Gate && a.InDoubt == b.InDoubt }
	return !earlier.Asked.IsZero() && r.Silent() == earlier.Silent() && r.Incarnation == earlier.Incarnation && slices.EqualFunc(r.Copies, earlier.Copies, same)
}

// ChangeAll makes the next call of Changes show everything.
func (views *Views) ChangeAll() {
	defer views.inv.notify()
	views.inv.mu.Lock()
	defer views.inv.mu.Unlock()
	views.feed = feed{}
}

// Changes is View, for what has changed since its last call and for what is asked for besides. It is for one caller.
func (views *Views) Changes(in job.Interest) *job.View {
	views.inv.mu.RLock() // no other reader uses the feed
	defer views.inv.mu.RUnlock()
	changed := views.feed
	views.feed = feed{map[string]bool{}, map[string]bool{}, trust{len(views.inv.stale) > 0, views.inv.Vouching.isIntact(), views.inv.History.history.Recovering(), views.inv.History.history.EverForgot(), len(views.inv.History.trueAddrs)}}
	v := job.NewView()
	if v.Partial = changed.hosts != nil && changed.trust == views.feed.trust; !v.Partial {
		changed = feed{hosts: map[string]bool{}, vms: views.inv.underWay}
	}
	if in.AllHosts || !v.Partial {
		in.Hosts = slices.Collect(maps.Keys(views.inv.hosts))
	}
	for _, name := range in.Hosts {
		changed.noteHost(name, !v.Partial)
	}
	vms := slices.AppendSeq(append(views.showPlaces(v, in.Places), in.VMs...), maps.Keys(changed.vms))
	for name, withVMs := range changed.hosts {
		views.showHost(v, name, in.Watches)
		if h := views.inv.hosts[name]; h != nil && withVMs {
			watched := in.Watches(name, h.Rack)
			for vm := range h.vms {
				if watched || in.Follows(vm) {
					vms = append(vms, vm)
				}
			}
		}
	}
	views.showVMs(v, vms, in.Destinations)
	return v
}

// showPlaces shows the hosts of some places, and names their VMs.
func (views *Views) showPlaces(v *job.View, places []string) (vms []string) {
	if len(places) == 0 {
		return nil
	}
	wanted := map[string]bool{}
	for _, place := range places {
		wanted[place] = true
	}
	for name, h := range views.inv.hosts {
		if (wanted[name] || wanted[h.Rack]) && h.HasAgent() {
			views.show(h, v)
			vms = slices.AppendSeq(vms, maps.Keys(h.vms))
			v.Unmanaged[name] = views.inv.Domains.unmanaged(h)
		}
	}
	return vms
}

// showHost shows a host, unless no job could have a use for it. watches may be nil.
func (views *Views) showHost(v *job.View, name string, watches func(host, rack string) bool) {
	switch h := views.inv.hosts[name]; {
	case v.Fleet[name] != nil:
	case h != nil && h.HasAgent() && (h.Memory > 0 || h.heldVMs || h.Cordoned || len(views.inv.Holds.missingHolds(h)) > 0 || watches != nil && watches(name, h.Rack)):
		views.show(h, v)
	default:
		v.GoneHosts = append(v.GoneHosts, name)
	}
}

func (views *Views) showVMs(v *job.View, names []string, destinations map[string]string) {
	views.inv.Work.show(v)
	views.showBoots(v, time.Now())
	unheard, silentPlaces := sync.OnceValue(views.inv.Vouching.firstUnvouched), map[string]string{}
	for _, name := range names {
		if _, shown := v.VMs[name]; shown {
			continue
		}
		if to, moves := destinations[name]; moves && views.inv.hosts[to] != nil {
			report := &views.inv.hosts[to].report
			held := report.CopyOf(name)
			v.Destinations[name] = attempt.Destination{
				Silent: report.Silent(), HasCopy: held != nil, Gate: fleet.Gate(held.GetGate()), Discarded: report.Discarded, PolledAt: report.Asked,
			}
		}
		vm, known := views.inv.vms[name]
		if !known || vm.Hypervisor == fleet.External {
			v.GoneVMs = append(v.GoneVMs, name)
			continue
		}
		described := views.inv.describe(vm)
		if views.inv.History.needsEveryReport(vm) {
			described.MayRunOn = unheard().Name
		} else {
			described.MayRunOn = views.inv.Permits.unheardDestination(vm)
		}
		if host := described.MayRunOn; host != "" {
			if silentPlaces[host] == "" {
				silentPlaces[host] = views.inv.silentPlaceOf(host)
			}
			described.MayRunIn = silentPlaces[host]
		}
		described.HostIsFenced = views.inv.Vouching.isFenced(vm.Host)
		described.PoweredOff = described.HostIsFenced && !vm.Move.UnderWay()
		v.VMs[name] = described
	}
}

func (views *Views) show(h *host, v *job.View) {
	shown := &plan.Host{Host: h.Host, Used: h.used, UsedVCPUs: h.usedVCPUs, Groups: h.groups, In: h.report.TenantIn, Out: h.report.TenantOut, CutOff: h.report.CutOff}
	shown.LinkMTU, shown.Labels = h.report.LinkMTU, views.inv.labels[h.Name]
	shown.Residents, shown.LacksVectorCodecs = views.inv.withoutHeld(h.residents), h.report.LacksVectorCodecs
	v.Fleet[h.Name] = shown
	if h.report.Silent() {
		shown.Silent = true
		v.SilentSince[h.Name] = h.report.Failing
	} else if !h.report.LacksRoutes.IsZero() {
		shown.Silent = true
		shown.LacksRoutes = true
		v.SilentSince[h.Name] = h.report.LacksRoutes
	}
	if views.inv.Vouching.unsure(h) {
		shown.Silent = true
		shown.LacksRoutes = false // which would let it send
		v.Unsure[h.Name] = Unheard(h.Name)
	}
	if h.forgotten {
		v.Forgotten[h.Name] = true
	} else if missing := views.inv.Holds.missingHolds(h); len(missing) > 0 {
		v.LostHolds[h.Name] = missing
	}
	if rack := h.report.RefusedRack; rack != "" && rack != h.Rack && views.inv.History.history.EverForgot() {
		shown.Memory = 0 // its record may be from a backup, and the host in a rack that is being drained
	}
	if namesake := views.inv.hosts[h.Rack]; namesake != nil && namesake.Name != "" {
		shown.Memory = 0 // or it would take the VMs that are sent to that host
	}
}
