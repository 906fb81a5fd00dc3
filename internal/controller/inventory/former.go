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

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
)

// History is the part of the inventory that knows what the store may have forgotten.
type History struct {
	inv *Inventory

	history       history
	quarantine    recovery.Quarantine
	trueAddrs     map[string]netip.Addr // by host: see ExpectHosts
	hostList      fleet.Edition         // the last list of hosts that the recovery has taken in
	listed        []fleet.Host          // what ExpectHosts last returned
	listIsCurrent bool
	placements    int64 // see Placements
}

// This file remembers where the VMs were before the store began again. See recovery.Former.

// history is what the inventory knows of earlier incarnations.
type history struct {
	formers map[string]recovery.Former // nil unless this process has seen a whole ledger end
	own     recovery.Recollection
	agreed  bool // every controller has the same formers
	recovery.State
}

// rememberRecords is called when an incarnation has ended, and before its records are dropped.
func (past *History) rememberRecords() {
	before := past.history
	formers := before.formers
	if !before.Recovering() {
		formers = make(map[string]recovery.Former, len(past.inv.vms))
	}
	past.history = history{formers: formers}
	if formers == nil {
		return
	}
	for name, vm := range past.inv.vms { // any order
		switch f, known := before.formers[name]; {
		case past.inv.Vouching.isUnproven(vm) && known && !f.BearsOut(vm):
			formers[name] = f
		case !before.Recovering() || !past.inv.Vouching.isUnproven(vm):
			formers[name] = recovery.FormerOf(vm)
		}
	}
	names := slices.Sorted(maps.Keys(past.inv.vms))
	changed := func(name string) int64 { return past.inv.hosts[past.inv.vms[name].Host].vms[name].UnixNano() }
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(changed(b), changed(a)) })
	for _, name := range names[:min(len(names), latestRecalled)] {
		if f, known := formers[name]; known {
			past.history.own.Latest = append(past.history.own.Latest, f)
		}
	}
	past.history.own.Digest = digestOf(formers)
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
func (past *History) Recollect(incarnation string, byController map[string]recovery.Recollection) (recovery.Recollection, bool) {
	past.inv.mu.Lock()
	defer past.inv.mu.Unlock()
	h := &past.history
	if incarnation != past.inv.incarnation || h.formers == nil {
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
func (past *History) NoteRecovery(state recovery.State) {
	past.inv.mu.Lock()
	defer past.inv.mu.Unlock()
	if h := &past.history; state.Incarnation == past.inv.incarnation && !reflect.DeepEqual(h.State, state) {
		h.State, h.agreed = state, state.AllRecall(h.own.Digest)
		past.inv.Permits.serialFloor = max(past.inv.Permits.serialFloor, state.ReservedBefore)
		for _, p := range state.Permitted {
			past.inv.Permits.serialFloor = max(past.inv.Permits.serialFloor, p.Serial)
		}
		past.inv.notify()
	}
}

// Recovery is the State as this controller last read it. The caller must not change its lists.
func (past *History) Recovery() recovery.State {
	past.inv.mu.RLock()
	defer past.inv.mu.RUnlock()
	return past.history.State
}

// StoreHasEverForgotten reports whether the store is known to have been wiped or restored.
func (past *History) StoreHasEverForgotten() bool { return past.Recovery().EverForgot() }

// IsRemembered reports whether the controllers have seen that a record from an earlier incarnation is still the VM's latest.
func (past *History) IsRemembered(vm fleet.VM) bool {
	past.inv.mu.RLock()
	defer past.inv.mu.RUnlock()
	f, known := past.history.formers[vm.Name]
	return known && f.BearsOut(vm) && past.history.OnlyRestartedSince(vm.Incarnation)
}

// needsEveryReport reports whether the VM may be moved only once every host has vouched.
func (past *History) needsEveryReport(vm fleet.VM) bool {
	f, known := past.history.formers[vm.Name]
	switch {
	case !vm.Reclaimed:
		return false
	case known && !f.BearsOut(vm):
		return true
	}
	h := &past.history
	recovered := !h.Recovering() && h.Heard && (h.Completed || h.CountFound == 0)
	return !recovered && !past.inv.Vouching.isIntact() && !(known && h.agreed)
}

// HasAllOfGroup reports whether the ledger is known to have again each VM that a group had before
// the store began again.
func (past *History) HasAllOfGroup(group string) (found bool) {
	past.inv.mu.RLock()
	defer past.inv.mu.RUnlock()
	for name, f := range past.history.formers { // any order
		if f.Group != group {
			continue
		}
		if _, found = past.inv.vms[name]; !found {
			return false
		}
	}
	return found && past.history.agreed
}

// Placements counts how often a record has been seen to get a new permit, or its move to change.
func (past *History) Placements() int64 {
	past.inv.mu.RLock()
	defer past.inv.mu.RUnlock()
	return past.placements
}
