package inventory

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// After a wipe, a record rests on the word of its host, which may be a former one that lies. A move
// would lock the true host out, so it must wait for every host to report. A controller that has kept
// running can do better, because it saw where the VMs were. It may have missed the last changes, so
// that counts only once every controller remembers the same.

// A Former is where a VM was before the store began again.
type Former struct {
	VM     string `json:"vm"`
	Group  string `json:"group,omitzero"`
	Host   string `json:"host"`
	To     string `json:"to,omitzero"` // if it was moving
	Serial int64  `json:"serial"`      // of its permit
}

func formerOf(vm fleet.VM) Former {
	f := Former{VM: vm.Name, Group: vm.Group, Host: vm.Host, Serial: vm.Permit.Serial}
	if vm.Move.UnderWay() {
		f.To = vm.Move.To
	}
	return f
}

// bearsOut reports whether the record's host could have had the VM even if the store had forgotten nothing.
func (f Former) bearsOut(vm fleet.VM) bool {
	return vm.Host == f.Host || vm.Host == f.To || vm.Permit.Serial > f.Serial
}

func (f Former) isLaterThan(other Former) bool {
	return f.Serial > other.Serial || f.Serial == other.Serial && f.To == "" && other.To != ""
}

// A Recollection is what one controller tells the others of its Formers.
type Recollection struct {
	Digest string   `json:"digest"`           // of all
	Latest []Former `json:"latest,omitempty"` // those that another is the most likely to have missed
}

// history is what the inventory knows of earlier incarnations.
type history struct {
	formers map[string]Former // nil unless this process has seen a whole ledger end
	own     Recollection
	Findings
}

// Findings are what the census says of this incarnation.
type Findings struct {
	Whole  bool // the store has forgotten nothing
	Heard  bool // the heralds have had their say on that
	Agreed bool // every controller has the same formers

	EverForgot     bool  // the store has been wiped or restored, under this incarnation or an earlier one
	ReservedBefore int64 // no earlier incarnation's permit has a higher serial
	Permitted      []Permitted
	Vacated        []netip.Addr // by hosts that have been given others
}

// rememberRecords is called when an incarnation has ended, and before its records are dropped.
func (inv *Inventory) rememberRecords() {
	before := inv.history
	formers := before.formers
	if before.Whole {
		formers = make(map[string]Former, len(inv.vms))
	}
	inv.history = history{formers: formers}
	if formers == nil {
		return
	}
	for name, vm := range inv.vms { // any order
		switch f, known := before.formers[name]; {
		case inv.isUnproven(vm) && known && !f.bearsOut(vm):
			formers[name] = f
		case before.Whole || !inv.isUnproven(vm):
			formers[name] = formerOf(vm)
		}
	}
	names := slices.Sorted(maps.Keys(inv.vms))
	changed := func(name string) int64 { return inv.hosts[inv.vms[name].Host].vms[name].UnixNano() }
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(changed(b), changed(a)) })
	for _, name := range names[:min(len(names), latestRecalled)] {
		if f, known := formers[name]; known {
			inv.history.own.Latest = append(inv.history.own.Latest, f)
		}
	}
	inv.history.own.Digest = digestOf(formers)
}

func digestOf(formers map[string]Former) string {
	sum := sha256.New()
	for _, f := range fleet.InOrder(formers) {
		fmt.Fprintln(sum, f)
	}
	return hex.EncodeToString(sum.Sum(nil))
}

// Recollect takes in what the controllers have recalled under this incarnation, and returns what this
// one then recalls. It reports false if this one did not see the store begin again.
func (inv *Inventory) Recollect(incarnation string, byController map[string]Recollection) (Recollection, bool) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	h := &inv.history
	if incarnation != inv.incarnation || h.formers == nil {
		return Recollection{}, false
	}
	var learnt bool
	for _, other := range fleet.InOrder(byController) {
		for _, f := range other.Latest {
			if f.isLaterThan(h.formers[f.VM]) {
				h.formers[f.VM] = f
				learnt = true
			}
		}
	}
	if learnt {
		h.own.Digest = digestOf(h.formers)
	}
	return h.own, true
}

// NoteCensus takes in the findings, unless the store has begun again.
func (inv *Inventory) NoteCensus(incarnation string, found Findings) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	if h := &inv.history; incarnation == inv.incarnation && !reflect.DeepEqual(h.Findings, found) {
		h.Findings = found
		inv.serialFloor = max(inv.serialFloor, found.ReservedBefore)
		for _, p := range found.Permitted {
			inv.serialFloor = max(inv.serialFloor, p.Serial)
		}
		inv.notify()
	}
}

// StoreHasEverForgotten reports whether the store is known to have been wiped or restored.
func (inv *Inventory) StoreHasEverForgotten() bool {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.history.EverForgot
}

// needsEveryReport reports whether the VM may be moved only once every host has vouched.
func (inv *Inventory) needsEveryReport(vm fleet.VM) bool {
	f, known := inv.history.formers[vm.Name]
	switch {
	case !vm.Reclaimed:
		return false
	case known && !f.bearsOut(vm):
		return true
	}
	return !(inv.history.Whole && inv.history.Heard) && !(known && inv.history.Agreed)
}

// HasAllOfGroup reports whether the ledger is known to have again each VM that a group had before
// the store began again.
func (inv *Inventory) HasAllOfGroup(group string) (found bool) {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	for name, f := range inv.history.formers { // any order
		if f.Group != group {
			continue
		}
		if _, found = inv.vms[name]; !found {
			return false
		}
	}
	return found && inv.history.Agreed
}

// MoveChanges counts how often a move has been seen to open or to end.
func (inv *Inventory) MoveChanges() int {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.moveChanges
}
