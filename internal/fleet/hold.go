package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A Hold is one reason for which a host is closed. Holds may overlap, and the host opens
// only when the last is lifted.
type Hold struct {
	Maintenance string    `json:"maintenance,omitzero"` // its name; empty for a cordon
	Place       string    `json:"place"`                // the rack or host that the operator named
	Owner       string    `json:"owner"`
	Reason      string    `json:"reason,omitzero"`
	Since       time.Time `json:"since"`

	// AwaitsReturn means that the maintenance's VMs may be copied to the host, and moved there.
	AwaitsReturn bool `json:"awaits_return,omitzero"`

	RolloutMarks
}

// RolloutMarks say what rollouts have to do with a maintenance. Its holds carry them, because holds
// outlast a restore, which may lose the records of the maintenance and of the rollout.
type RolloutMarks struct {
	Rollout   string `json:"rollout,omitzero"`    // the rollout that ordered the maintenance
	TakenOver bool   `json:"taken_over,omitzero"` // another order has joined it, so it is not that rollout's to end
	CommandOf string `json:"command_of,omitzero"` // the rollout whose command may run on its hosts
}

// With adds the marks that only other has. No mark is ever taken off a maintenance.
func (m RolloutMarks) With(other RolloutMarks) RolloutMarks {
	return RolloutMarks{
		Rollout:   cmp.Or(m.Rollout, other.Rollout),
		TakenOver: m.TakenOver || other.TakenOver,
		CommandOf: cmp.Or(m.CommandOf, other.CommandOf),
	}
}

// IsCordon reports whether the hold is `ferry cordon`'s, and no maintenance's.
func (h Hold) IsCordon() bool { return h.Maintenance == "" }

// ClosureOwner owns the cordon under which a host's power is cut. No certificate can have that name.
const ClosureOwner = "the fence agent"

// IsClosure reports whether the hold is a fence's cordon. Unlike any other cordon, that ends by itself.
func (h Hold) IsClosure() bool { return h.IsCordon() && h.Owner == ClosureOwner }

// Same reports whether two values are versions of one hold.
func (h Hold) Same(other Hold) bool {
	return h.Maintenance == other.Maintenance && h.Place == other.Place && h.Owner == other.Owner
}

// IsKeptBy reports whether other is a version of the hold that has lost none of its marks.
func (h Hold) IsKeptBy(other Hold) bool {
	return h.Same(other) && other.With(h.RolloutMarks) == other.RolloutMarks
}

// String names the hold for an operator: "dana's cordon of r0h1 (bad DIMM)".
func (h Hold) String() string {
	owner := cmp.Or(h.Owner, "somebody")
	text := fmt.Sprintf("%s's cordon of %s", owner, h.Place)
	if !h.IsCordon() {
		text = fmt.Sprintf("%s's maintenance %s of %s", owner, h.Maintenance, h.Place)
	}
	if h.Reason != "" {
		text += " (" + h.Reason + ")"
	}
	return text
}

// Cure is the command that lifts the hold.
func (h Hold) Cure() string {
	if h.IsCordon() {
		return "ferry uncordon " + h.Place
	}
	return "ferry undrain " + h.Place
}

// AllHolds returns a copy of the host's holds. A record from before holds had owners has
// one anonymous cordon, if it is cordoned.
func (h Host) AllHolds() []Hold {
	if h.Cordoned && len(h.Holds) == 0 {
		return []Hold{{Place: h.Name}}
	}
	return slices.Clone(h.Holds)
}

// SetHolds replaces the host's holds, and closes or opens it to match.
func (h *Host) SetHolds(holds []Hold) {
	h.Cordoned = len(holds) > 0
	h.Holds = append([]Hold(nil), holds...)
}

// Cordon adds a cordon. Repeating one keeps its date, and its reason unless there is a new one.
func (h *Host) Cordon(cordon Hold) {
	holds := h.AllHolds()
	if i := slices.IndexFunc(holds, cordon.Same); i >= 0 {
		holds[i].Reason = cmp.Or(cordon.Reason, holds[i].Reason)
	} else {
		holds = append(holds, cordon)
	}
	h.SetHolds(holds)
}

// Uncordon lifts the cordons of a place. Naming a rack leaves a cordon that named the host itself.
func (h *Host) Uncordon(place string) {
	h.SetHolds(slices.DeleteFunc(h.AllHolds(), func(hold Hold) bool {
		return hold.IsCordon() && (hold.Place == place || h.Name == place || hold.Owner == "")
	}))
}

// Seal returns a hold that keeps every VM off the host, if there is one. The store then
// refuses to create a VM there, or to open a move to it. That is what keeps a host safe to
// power off, whatever a controller still has queued.
func (h Host) Seal() (seal Hold, sealed bool) {
	for _, hold := range h.AllHolds() {
		if !hold.AwaitsReturn {
			return hold, true
		}
	}
	return Hold{}, false
}

// Named reports whether an operator who names the place means this host too. A host that
// was closed as part of a rack stays part of it, whatever rack its agent has named since.
func (h Host) Named(place string) bool {
	return Lists(place, h.Name) || h.Rack == place || slices.ContainsFunc(h.Holds, func(hold Hold) bool { return hold.Place == place })
}
