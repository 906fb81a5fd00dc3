package fleet

import (
	"fmt"
	"time"
)

// A VMHold keeps jobs from moving or restarting some running VMs.
type VMHold struct {
	Held
	Until  time.Time `json:"until"` // by the leading controller's wall clock, as a schedule's time is
	Reason string    `json:"reason"`
	Owner  string    `json:"owner"`
}

// Held is what a VMHold covers.
type Held struct {
	Kind HeldKind `json:"kind"`
	Name string   `json:"name"`
}

// A HeldKind says what the name of a Held is the name of.
type HeldKind string

// These are the API's words too.
const (
	HeldVM     HeldKind = "vm"
	HeldGroup  HeldKind = "group"
	HeldTenant HeldKind = "tenant"
)

// HeldAs returns all that a hold could name to cover the VM.
func (s *Spec) HeldAs() [3]Held {
	return [3]Held{{HeldVM, s.Name}, {HeldGroup, s.Group}, {HeldTenant, s.Tenant}}
}

// LastsAt reports whether there is a hold, and it has not ended by then.
func (h *VMHold) LastsAt(now time.Time) bool { return h != nil && now.Before(h.Until) }

// String names the hold for an operator: "dana's hold of tenant bank until … (quarter end)".
func (h *VMHold) String() string {
	return fmt.Sprintf("%s's hold of %s %s until %s (%s)", h.Owner, h.Kind, h.Name, h.Until.UTC().Format("Mon 2006-01-02 15:04:05 MST"), h.Reason)
}

// Cure is the command that lifts the hold.
func (h *VMHold) Cure() string {
	if h.Kind == HeldTenant {
		return "ferry vm hold --lift --tenant " + h.Name
	}
	return "ferry vm hold --lift " + h.Name
}

// VMHolds is a list of holds, with an index. It never changes.
type VMHolds struct {
	All  []VMHold
	last map[Held]*VMHold // to end
}

// IndexVMHolds takes over a list.
func IndexVMHolds(all []VMHold) VMHolds {
	holds := VMHolds{all, map[Held]*VMHold{}}
	for i, h := range all {
		if !holds.last[h.Held].LastsAt(h.Until) {
			holds.last[h.Held] = &all[i]
		}
	}
	return holds
}

// Of returns the last to end of the holds that cover a VM, or nil.
func (holds VMHolds) Of(vm *Spec) (last *VMHold) {
	for _, held := range vm.HeldAs() {
		if h := holds.last[held]; h != nil && !last.LastsAt(h.Until) {
			last = h
		}
	}
	return last
}
