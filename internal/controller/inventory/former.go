package inventory

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
)

// This file remembers where the VMs were before the store began again. See recovery.Former.

// history is what the inventory knows of earlier incarnations.
type history struct {
	formers map[string]recovery.Former // nil unless this process has seen a whole ledger end
	own     recovery.Recollection
	agreed  bool // every controller has the same formers
	recovery.State
}

// rememberRecords is called when an incarnation has ended, and before its records are dropped.
func (inv *Inventory) rememberRecords() {
	before := inv.history
	formers := before.formers
	if !before.Recovering() {
		formers = make(map[string]recovery.Former, len(inv.vms))
	}
	inv.history = history{formers: formers}
	if formers == nil {
		return
	}
	for name, vm := range inv.vms { // any order
		switch f, known := before.formers[name]; {
		case inv.isUnproven(vm) && known && !f.BearsOut(vm):
			formers[name] = f
		case !before.Recovering() || !inv.isUnproven(vm):
			formers[name] = recovery.FormerOf(vm)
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

func digestOf(formers map[string]recovery.Former) string {
	sum := sha256.New()
	for _, f := range fleet.InOrder(formers) {
		fmt.Fprintln(sum, f)
	}
	return hex.EncodeToString(sum.Sum(nil))
}

// Recollect takes in what the controllers have recalled under this incarnation, and returns what this
// one then recalls. It reports false if this one did not see the store begin again.
func (inv *Inventory) Recollect(incarnation string, byController map[string]recovery.Recollection) (recovery.Recollection, bool) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	h := &inv.history
	if incarnation != inv.incarnation || h.formers == nil {
		return recovery.Recollection{}, false
	}
	var learnt bool
	for _, other := range fleet.InOrder(byController) {
		for _, f := range other.Latest {
			if f.IsLaterThan(h.formers[f.VM]) {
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

// NoteRecovery takes in the ledger's State, unless the store has begun again.
func (inv *Inventory) NoteRecovery(state recovery.State) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	if h := &inv.history; state.Incarnation == inv.incarnation && !reflect.DeepEqual(h.State, state) {
		h.State, h.agreed = state, state.AllRecall(h.own.Digest)
		inv.serialFloor = max(inv.serialFloor, state.ReservedBefore)
		for _, p := range state.Permitted {
			inv.serialFloor = max(inv.serialFloor, p.Serial)
		}
		inv.notify()
	}
}

// Recovery is the State as this controller last read it. The caller must not change its lists.
func (inv *Inventory) Recovery() recovery.State {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.history.State
}

// StoreHasEverForgotten reports whether the store is known to have been wiped or restored.
func (inv *Inventory) StoreHasEverForgotten() bool { return inv.Recovery().EverForgot() }

// IsRemembered reports whether the controllers have seen that a record from an earlier incarnation is still the VM's latest.
func (inv *Inventory) IsRemembered(vm fleet.VM) bool {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	f, known := inv.history.formers[vm.Name]
	return known && f.BearsOut(vm) && inv.history.OnlyRestartedSince(vm.Incarnation)
}

// needsEveryReport reports whether the VM may be moved only once every host has vouched.
func (inv *Inventory) needsEveryReport(vm fleet.VM) bool {
	f, known := inv.history.formers[vm.Name]
	switch {
	case !vm.Reclaimed:
		return false
	case known && !f.BearsOut(vm):
		return true
	}
	h := &inv.history
	recovered := !h.Recovering() && h.Heard && (h.Completed || h.CountFound == 0)
	return !recovered && !inv.isIntact() && !(known && h.agreed)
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
	return found && inv.history.agreed
}

// Placements counts how often a record has been seen to get a new permit, or its move to change.
func (inv *Inventory) Placements() int64 {
	inv.mu.RLock()
	defer inv.mu.RUnlock()
	return inv.placements
}
