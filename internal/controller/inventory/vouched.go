package inventory

import "slices"

// A Vouched lists the hosts that have vouched for their VMs under one incarnation of the store.
// One leader leaves it for the next, which cannot ask a host that has since been powered off.
type Vouched struct {
	Incarnation string   `json:"incarnation"`
	Hosts       []string `json:"hosts"` // in order

	// Empty has the hosts that are KnownEmpty, in order.
	Empty []string `json:"empty,omitzero"`

	// Intact means that the checkpoints and the routes have shown the store to have lost nothing.
	Intact bool `json:"intact,omitzero"`

	// Fenced has the hosts that have not reported since they were fenced, under any incarnation. It
	// is true for a host that was fenced during a recovery, and so may keep records that the store lacks.
	Fenced map[string]bool `json:"fenced,omitempty"`
}

// Vouched lists the hosts that have vouched to this controller, or to an earlier leader.
func (inv *Inventory) Vouched() Vouched {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	vouched := Vouched{Incarnation: inv.incarnation, Intact: inv.isIntact(), Fenced: map[string]bool{}}
	for name, h := range inv.hosts { // any order
		if inRecovery, fenced := inv.inherited.Fenced[name]; fenced && h.Name != "" {
			vouched.Fenced[name] = inRecovery
		}
		if inv.hasVouchedToAnyLeader(h) {
			vouched.Hosts = append(vouched.Hosts, name)
		}
		if inv.isKnownEmpty(h) {
			vouched.Empty = append(vouched.Empty, name)
		}
	}
	slices.Sort(vouched.Hosts)
	slices.Sort(vouched.Empty)
	return vouched
}

// InheritVouched takes over an earlier leader's list, which counts only under its own incarnation.
func (inv *Inventory) InheritVouched(vouched Vouched) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	inv.inherited = vouched
	inv.inheritEmpty(vouched)
}

// Fence takes an operator's word that hosts are powered off. They run no VM, and can boot only
// those that the ledger gives them, which is as good as having vouched.
func (inv *Inventory) Fence(incarnation string, hosts []string) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	v := inv.inheritedUnder(incarnation)
	v.Hosts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(v.Hosts, hosts))))
	if v.Fenced == nil {
		v.Fenced = map[string]bool{}
	}
	for _, name := range hosts {
		v.Fenced[name] = v.Fenced[name] || inv.history.Recovering()
	}
}

// Fenced reports whether a host has been down since it was fenced, and whether it may keep records
// that the store has forgotten.
func (inv *Inventory) Fenced(name string) (poweredOff, mayKeepRecords bool) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.isFenced(name), inv.inherited.Fenced[name]
}

func (inv *Inventory) isFenced(name string) bool {
	_, fenced := inv.inherited.Fenced[name]
	h := inv.hosts[name]
	return fenced && h != nil && h.Down && !h.report.Answered()
}

// IsFenced reports whether an operator has said that the host is powered off, and it has not answered since.
func (inv *Inventory) IsFenced(name string) bool {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.isFenced(name)
}

// inheritedUnder drops what holds only for another incarnation.
func (inv *Inventory) inheritedUnder(incarnation string) *Vouched {
	if inv.inherited.Incarnation != incarnation {
		inv.inherited = Vouched{Incarnation: incarnation, Fenced: inv.inherited.Fenced}
	}
	return &inv.inherited
}

// NoteIntact says that the routes agree with a State that SeemsIntact.
func (inv *Inventory) NoteIntact(incarnation string) {
	defer inv.notify()
	inv.mu.Lock()
	defer inv.mu.Unlock()
	if incarnation == inv.incarnation {
		inv.inheritedUnder(incarnation).Intact = true
	}
}

// IsIntact reports whether the store is known to have begun again without a loss. A host that has
// not reported since then holds up no more than it would have done without the restart.
func (inv *Inventory) IsIntact() bool {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.isIntact()
}

func (inv *Inventory) isIntact() bool {
	return inv.inherited.Intact && inv.inherited.Incarnation == inv.incarnation && inv.history.SeemsIntact()
}

func (inv *Inventory) hasVouchedToAnyLeader(h *host) bool {
	if inv.hasVouched(h) {
		return true
	}
	_, listed := slices.BinarySearch(inv.inherited.Hosts, h.Name)
	return listed && !h.forgotten && !inv.hasFalseAddress(h) && inv.inherited.Incarnation == inv.incarnation
}
