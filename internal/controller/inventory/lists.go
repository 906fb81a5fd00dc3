package inventory

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file lists hosts and VMs. No list sorts or walks all VMs while it holds the lock, so none
// keeps the ledger's changes from a drain.

// sortedHosts returns the hosts that have names, by rack and name. The caller holds the lock, if only to read.
func (inv *Inventory) sortedHosts() []*host {
	if sorted := inv.hostOrder.Load(); sorted != nil {
		return *sorted
	}
	sorted := slices.DeleteFunc(slices.Collect(maps.Values(inv.hosts)), func(h *host) bool { return h.Name == "" })
	slices.SortFunc(sorted, func(a, b *host) int { return cmp.Or(cmp.Compare(a.Rack, b.Rack), cmp.Compare(a.Name, b.Name)) })
	inv.hostOrder.Store(&sorted)
	return sorted
}

// setRecord replaces a host's record. The caller holds the lock.
func (inv *Inventory) setRecord(h *host, record fleet.Host) {
	if h.Name != record.Name || h.Rack != record.Rack {
		inv.hostOrder.Store(nil)
	}
	h.Host, inv.History.listIsCurrent = record, false
	h.tally.Store(nil)
}

// Hosts returns the hosts of a place, by rack and name. A place is a host, a
// rack, or empty for the whole fleet: see fleet.Host.Named.
func (inv *Inventory) Hosts(place string) (hosts []Host) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	if place == "" {
		hosts = slices.Grow(hosts, len(inv.hosts))
	}
	for _, h := range inv.sortedHosts() {
		if place == "" || h.Named(place) {
			hosts = append(hosts, inv.describeHost(h))
		}
	}
	return hosts
}

// HostsWhere returns the hosts that keep accepts, by rack and name. Keep may not call the inventory,
// nor hold on to its argument.
func (inv *Inventory) HostsWhere(keep func(*Host) bool) (hosts []Host) {
	for h := range inv.AllHosts() {
		if keep(h) {
			hosts = append(hosts, *h)
		}
	}
	return hosts
}

// AllHosts yields the hosts by rack and name, and allocates nothing. The loop's body may not call
// the inventory, nor hold on to the host.
func (inv *Inventory) AllHosts() iter.Seq[*Host] {
	return func(yield func(*Host) bool) {
		inv.mu.RLock()
		defer inv.mu.RUnlock()
		var described Host
		for _, h := range inv.sortedHosts() {
			if described = inv.describeHost(h); !yield(&described) {
				return
			}
		}
	}
}

// vmOrder has the names of the VMs in order. It may also have those of deleted VMs.
type vmOrder struct {
	sorting sync.Mutex      // guards sorted, and is taken before the inventory's lock
	sorted  []string        // replaced, never changed
	added   map[string]bool // since then; the inventory's lock guards it
}

func (inv *Inventory) sortedVMs() []string {
	order := &inv.vmOrder
	order.sorting.Lock()
	defer order.sorting.Unlock()
	inv.mu.Lock()
	added, count := order.added, len(inv.vms)
	order.added = map[string]bool{}
	inv.mu.Unlock()

	old := order.sorted
	if len(old) > 2*count {
		old = nil
		inv.walk(order.sorted, func(vm *fleet.VM) bool { old = append(old, vm.Name); return true })
	} else if len(added) == 0 {
		return old
	}
	merged := make([]string, 0, len(old)+len(added))
	for _, name := range slices.Sorted(maps.Keys(added)) {
		i, listed := slices.BinarySearch(old, name)
		if merged, old = append(merged, old[:i]...), old[i:]; !listed {
			merged = append(merged, name)
		}
	}
	order.sorted = append(merged, old...)
	return order.sorted
}

// walk visits those of the named VMs that exist, and lets go of the lock after every few.
func (inv *Inventory) walk(names []string, visit func(*fleet.VM) (more bool)) {
	var vm fleet.VM
	some := func(names []string) bool {
		inv.mu.RLock()
		defer inv.mu.RUnlock()
		for _, name := range names {
			if vm = inv.vms[name]; vm.Name != "" && !visit(&vm) {
				return false
			}
		}
		return true
	}
	for names := range slices.Chunk(names, walkedAtOnce) {
		if !some(names) {
			return
		}
	}
}

// VMs returns the records that keep accepts, by name. Keep may not call the inventory. Each record
// is from some instant of the call, and a VM that is created meanwhile may be left out.
func (inv *Inventory) VMs(keep func(fleet.VM) bool) []fleet.VM {
	return inv.records(inv.sortedVMs(), keep)
}

func (inv *Inventory) records(names []string, keep func(fleet.VM) bool) (vms []fleet.VM) {
	inv.walk(names, func(vm *fleet.VM) bool {
		if keep == nil || keep(*vm) {
			vms = append(vms, *vm)
		}
		return true
	})
	return vms
}

// All yields every record as VMs does, with its VM's state. The loop's body runs without the lock.
func (inv *Inventory) All() iter.Seq2[fleet.VM, string] { return inv.After("") }

// After is like All, but yields only the VMs whose names sort after name.
func (inv *Inventory) After(name string) iter.Seq2[fleet.VM, string] {
	return func(yield func(fleet.VM, string) bool) {
		names := inv.sortedVMs()
		first, _ := slices.BinarySearch(names, name+"\x00")
		vms, states := make([]fleet.VM, 0, min(walkedAtOnce, len(names))), make([]string, 0, walkedAtOnce)
		for some := range slices.Chunk(names[first:], walkedAtOnce) {
			vms, states = vms[:0], states[:0]
			inv.walk(some, func(vm *fleet.VM) bool {
				vms, states = append(vms, *vm), append(states, inv.talliedState(vm))
				return true
			})
			for i := range vms {
				if !yield(vms[i], states[i]) {
					return
				}
			}
		}
	}
}

// VMsOn returns the records of the VMs that the hosts own or are being sent, by name.
func (inv *Inventory) VMsOn(hosts ...string) []fleet.VM {
	var names []string
	wanted := map[string]bool{}
	inv.mu.RLock()
	for _, name := range hosts {
		if wanted[name] = true; inv.hosts[name] != nil {
			names = slices.AppendSeq(names, maps.Keys(inv.hosts[name].vms))
		}
	}
	for name := range inv.underWay { // any order
		if wanted[inv.vms[name].Move.To] {
			names = append(names, name)
		}
	}
	inv.mu.RUnlock()
	slices.Sort(names)
	return inv.records(slices.Compact(names), nil)
}

// Interfaces counts the VMs' interfaces on tenants' networks.
func (inv *Inventory) Interfaces() int {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.interfaces
}

// A tally counts those of a host's VMs whose states depend only on their records and on its report.
// It is dropped when either changes.
type tally struct {
	running, stopped int
	others           map[string]bool
}

// CountStates returns how many VMs are in each state. It looks only at the VMs of hosts that have changed.
func (inv *Inventory) CountStates() map[string]int {
	inv.mu.RLock()
	hosts := slices.Collect(maps.Values(inv.hosts))
	inv.mu.RUnlock()
	counts := map[string]int{}
	for _, h := range hosts {
		inv.mu.RLock()
		t := inv.tallyOf(h)
		counts[ferryv1.Running] += t.running
		counts[ferryv1.Stopped] += t.stopped
		for name := range t.others { // any order
			counts[inv.shownState(inv.vms[name])]++
		}
		inv.mu.RUnlock()
	}
	return counts
}

// Lost returns the VMs that should run, and of which no host holds a copy. It is as cheap as CountStates.
func (inv *Inventory) Lost() (vms []fleet.VM) {
	inv.mu.RLock()
	hosts := slices.Collect(maps.Values(inv.hosts))
	inv.mu.RUnlock()
	for _, h := range hosts {
		inv.mu.RLock()
		for name := range inv.tallyOf(h).others { // any order
			if vm := inv.vms[name]; inv.shownState(vm) == ferryv1.Lost {
				vms = append(vms, vm)
			}
		}
		inv.mu.RUnlock()
	}
	slices.SortFunc(vms, func(a, b fleet.VM) int { return strings.Compare(a.Name, b.Name) })
	return vms
}

func (inv *Inventory) tallyOf(h *host) *tally {
	if t := h.tally.Load(); t != nil {
		return t
	}
	t := &tally{others: map[string]bool{}}
	for name := range h.vms { // any order
		vm := inv.vms[name]
		isPlain := vm.Incarnation == inv.incarnation && !vm.Move.UnderWay()
		switch state, held := inv.shownState(vm), h.report.CopyOf(name) != nil; {
		case isPlain && state == ferryv1.Running && !vm.Stopped && (held || !h.HasAgent()):
			t.running++
		case isPlain && state == ferryv1.Stopped && !held && !vm.Reclaimed && vm.Hypervisor != fleet.Libvirt:
			t.stopped++
		default:
			t.others[name] = true
		}
	}
	h.tally.Store(t)
	return t
}

// showsSameStates reports whether a tally that was made from an earlier report still holds.
func (r *Report) showsSameStates(earlier Report) bool {
	same := func(a, b *agentv1.Copy) bool {
		return a.DiskError == b.DiskError && a.Suspended == b.Suspended && a.Unplugged == b.Unplugged
	}
	return r.saysSameOfVMs(earlier) && slices.EqualFunc(r.Copies, earlier.Copies, same) && slices.Equal(r.Starting, earlier.Starting)
}

// talliedState is shownState for a record that the inventory has, and is quicker in a long list.
func (inv *Inventory) talliedState(vm *fleet.VM) string {
	switch {
	case inv.tallyOf(inv.hosts[vm.Host]).others[vm.Name]:
		return inv.shownState(*vm)
	case vm.Stopped:
		return ferryv1.Stopped
	}
	return ferryv1.Running
}
