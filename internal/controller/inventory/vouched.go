package inventory

import "slices"

// A Vouched lists the hosts that have vouched for their VMs under one incarnation of the store.
// One leader leaves it for the next, which cannot ask a host that has since been powered off.
type Vouched struct {
	Incarnation string   `json:"incarnation"`
	Hosts       []string `json:"hosts"` // in order
}

// Vouched lists the hosts that have vouched to this controller, or to an earlier leader.
func (inv *Inventory) Vouched() Vouched {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	vouched := Vouched{Incarnation: inv.incarnation}
	for name, h := range inv.hosts { // any order
		if inv.hasVouchedToAnyLeader(h) {
			vouched.Hosts = append(vouched.Hosts, name)
		}
	}
	slices.Sort(vouched.Hosts)
	return vouched
}

// InheritVouched takes over an earlier leader's list, which counts only under its own incarnation.
func (inv *Inventory) InheritVouched(vouched Vouched) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	inv.inherited = vouched
}

// Fence takes an operator's word that hosts are powered off. They run no VM, and can boot only
// those that the ledger gives them, which is as good as having vouched.
func (inv *Inventory) Fence(incarnation string, hosts []string) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	if inv.inherited.Incarnation == incarnation {
		hosts = slices.Concat(hosts, inv.inherited.Hosts)
	}
	inv.inherited = Vouched{incarnation, slices.Compact(slices.Sorted(slices.Values(hosts)))}
}

func (inv *Inventory) hasVouchedToAnyLeader(h *host) bool {
	if inv.hasVouched(h) {
		return true
	}
	_, listed := slices.BinarySearch(inv.inherited.Hosts, h.Name)
	return listed && !h.forgotten && !inv.hasFalseAddress(h) && inv.inherited.Incarnation == inv.incarnation
}
