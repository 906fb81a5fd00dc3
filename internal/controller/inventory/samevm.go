package inventory

import (
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/libvirt/claim"
)

// This file says which domains are the same VM: those that share a claim.Key.

// A lockedIndex is filled by package domains.
type lockedIndex struct {
	sync.Mutex
	claim.Index
}

// WithIndex calls do, which must not wait or use the inventory.
func (doms *Domains) WithIndex(do func(*claim.Index)) {
	doms.index.Lock()
	defer doms.index.Unlock()
	do(&doms.index.Index)
}

// KeysOf returns those of an adopted domain.
func (doms *Domains) KeysOf(vm fleet.VM) (keys []claim.Key) {
	doms.WithIndex(func(index *claim.Index) { keys = claim.KeysOf(vm.Domain.UUID, index.Keys(vm.Name)) })
	return keys
}

// IsSameVM takes what KeysOf has returned.
func IsSameVM(keys []claim.Key, domain *agentv1.UnmanagedDomain) bool {
	return claim.Overlap(keys, claim.KeysOf(domain.Uuid, domain.DiskKeys))
}

// A Twin is a running domain that writes a disk of an adopted one, and has another UUID.
type Twin struct {
	Name, Host string
	Of         fleet.VM
}

// RunningTwins lists those on a host that run at the same time as that domain.
func (doms *Domains) RunningTwins(host string) (twins []Twin) {
	doms.inv.mu.RLock()
	defer doms.inv.mu.RUnlock()
	h := doms.inv.hosts[host]
	if h == nil || h.report.Silent() {
		return nil
	}
	runs := func(vm fleet.VM) bool {
		owner := doms.inv.hosts[vm.Host]
		return owner != nil && !owner.Down && (owner.report.Runs(vm.Name) || slices.ContainsFunc(owner.report.Unmanaged, func(d *agentv1.UnmanagedDomain) bool { return d.Uuid == vm.Domain.UUID }))
	}
	add := func(name, uuid string, keys []claim.Key) {
		var names []string
		doms.WithIndex(func(index *claim.Index) { names = index.Find(keys) })
		for _, other := range names {
			if vm := doms.inv.vms[other]; vm.Hypervisor == fleet.Libvirt && vm.Domain.UUID != uuid && runs(vm) {
				twins = append(twins, Twin{name, host, vm})
			}
		}
	}
	for _, domain := range h.report.Unmanaged {
		add(domain.Name, domain.Uuid, domain.DiskKeys)
	}
	for _, held := range h.report.Copies {
		if vm := doms.inv.vms[held.Vm]; vm.Hypervisor == fleet.Libvirt && h.report.Runs(vm.Name) {
			add(vm.Name, vm.Domain.UUID, doms.KeysOf(vm))
		}
	}
	return twins
}
