package inventory

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/lifecycle"
	"github.com/tallowmere/ferry/internal/controller/work"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Work is the part of the inventory that knows what this leader is doing to each VM.
type Work struct {
	inv      *Inventory
	claims   work.Table
	unbooted map[string]bool // VMs whose records allow a boot that their hosts have not confirmed
	ahead    sync.Map        // by id: the moves that only copy ahead of a drain
}

// A Claim is a work.Claim that has begun.
type Claim struct {
	work  *Work
	claim work.Claim
}

// Begin opens a claim on a VM, which lasts until its End.
func (w *Work) Begin(claim work.Claim) *Claim {
	c := &Claim{w, claim}
	c.edit(func() { w.claims.Add(&c.claim) })
	return c
}

// End ends the claim, and frees its room.
func (c *Claim) End() { c.edit(func() { c.work.claims.Remove(&c.claim) }) }

// KeepRoomOn moves a restart's room to another host.
func (c *Claim) KeepRoomOn(host string) { c.edit(func() { c.claim.Host = host }) }

// KeepGrowth keeps room for a reboot's VM that is going to boot larger than its record says. The zero Growth undoes that.
func (c *Claim) KeepGrowth(growth lifecycle.Growth) { c.edit(func() { c.claim.Growth = growth }) }

func (c *Claim) edit(edit func()) {
	c.work.inv.mu.Lock()
	defer c.work.inv.mu.Unlock()
	c.work.noteChange(&c.claim)
	edit()
	c.work.noteChange(&c.claim)
}

// noteChange marks as outdated whatever depends on the claim. The caller holds the lock.
func (w *Work) noteChange(c *work.Claim) {
	inv := w.inv
	switch vm, known := inv.vms[c.VM]; {
	case c.Kind == work.Changing && known:
		h := inv.host(vm.Host)
		h.vms[c.VM] = time.Now()
		h.pulse.changed.Store(true)
		h.tally.Store(nil)
	case c.Kind == work.HandingOver:
		inv.host(c.Record.Host).stopsChanged = time.Now()
	case c.Kind == work.Rebooting, c.Kind == work.Restarting:
		for _, host := range []string{c.Host, c.Growth.Host, vm.Host} {
			if host != "" {
				inv.Views.feed.noteVM(fleet.VM{Spec: fleet.Spec{Name: c.VM}, Host: host})
			}
		}
		inv.notify()
	}
}

// IsRestarting reports whether a drain is restarting the VM.
func (w *Work) IsRestarting(vm string) bool {
	w.inv.mu.RLock()
	defer w.inv.mu.RUnlock()
	return w.claims.Has(vm, work.Restarting)
}

// FreeRoomOfRestart frees the room of a restart that has been called off, and has yet to end.
func (w *Work) FreeRoomOfRestart(vm string) {
	w.inv.mu.Lock()
	defer w.inv.mu.Unlock()
	if !w.claims.Has(vm, work.Restarting) {
		return
	}
	for _, c := range slices.Concat(w.claims[work.Restarting][vm], w.claims[work.Rebooting][vm]) {
		w.noteChange(c)
		c.Host, c.Growth = "", lifecycle.Growth{}
	}
}

// SetBooted says whether a VM's host has booted it since it was last given a record to boot under.
func (w *Work) SetBooted(name string, booted bool) {
	inv := w.inv
	inv.mu.Lock()
	defer inv.mu.Unlock()
	if vm, known := inv.vms[name]; known {
		h := inv.host(vm.Host)
		h.tally.Store(nil)
		if booted && h.report.Answered() && vm.Hypervisor != fleet.External { // its next poll may be a second away
			h.ownGuestsOnly = !h.report.hasOtherGuests()
		}
	}
	w.unbooted[name] = true
	if booted {
		delete(w.unbooted, name)
		inv.arrived[name] = time.Now()
	}
}

// BootingOn names the VMs that are being started or deleted on a host, or may have been started
// there since it last reported.
func (w *Work) BootingOn(host string) (names []string) {
	w.inv.mu.RLock()
	defer w.inv.mu.RUnlock()
	h := w.inv.hosts[host]
	if h == nil {
		return nil
	}
	for name, changed := range h.vms { // any order
		vm := w.inv.vms[name]
		isStarting := w.claims.MayBoot(name) || slices.Contains(h.report.Starting, name)
		if vm.Hypervisor != fleet.External && (isStarting || !vm.Stopped && changed.After(h.report.Asked)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (w *Work) isChanging(vm string) bool { return w.claims.Has(vm, work.Changing) }

// show adds the restarts to a view, and counts the room that claims keep as used.
func (w *Work) show(v *job.View) {
	for name := range w.claims[work.Restarting] { // any order
		v.Restarting[name] = w.inv.vms[name].Group
		w.showRoom(v, name)
	}
	for name := range w.claims[work.Rebooting] { // any order
		if !w.claims.Has(name, work.Restarting) {
			w.showRoom(v, name)
		}
	}
}

func (w *Work) showRoom(v *job.View, name string) {
	vm := w.inv.vms[name]
	for _, room := range w.claims.RoomOf(vm) {
		h := v.Fleet[room.Host]
		if h == nil {
			continue
		}
		h.Used, h.UsedVCPUs = h.Used+room.Memory, h.UsedVCPUs+room.CPUs
		if room.Whole {
			groups := map[string]int{}
			maps.Copy(groups, h.Groups)
			groups[vm.Group]++
			h.Used, h.UsedVCPUs, h.Groups = h.Used+vm.Memory, h.UsedVCPUs+vm.Guest.CPUs, groups
		}
	}
}

// SetCopyingAhead says whether a move only copies ahead of a drain. Its VM does not count
// as moving meanwhile, since nothing will come of the move until a later job says so.
func (w *Work) SetCopyingAhead(move string, ahead bool) {
	if ahead {
		w.ahead.Store(move, true)
	} else {
		w.ahead.Delete(move)
	}
}

func (w *Work) copiesAhead(move string) bool {
	_, ahead := w.ahead.Load(move)
	return ahead
}
