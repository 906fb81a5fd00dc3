package recovery

import (
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// This file lets VMs move after a wipe, before every host has reported.
//
// After a wipe, a record rests on the word of the host that claimed it, which may be a lying former
// host. Moving the VM would lock out its true host, so normally a move must wait for every host to
// report. But a controller that has kept running remembers where the VMs were. It may have missed
// the last changes, so its memory counts only once every controller remembers the same.

// A Former is where a VM was before the store began again.
type Former struct {
	VM     string `json:"vm"`
	Group  string `json:"group,omitzero"`
	Host   string `json:"host"`
	To     string `json:"to,omitzero"` // if it was moving
	Serial int64  `json:"serial"`      // of its permit
}

// FormerOf returns what to remember of a record.
func FormerOf(vm fleet.VM) Former {
	f := Former{VM: vm.Name, Group: vm.Group, Host: vm.Host, Serial: vm.Permit.Serial}
	if vm.Move.UnderWay() {
		f.To = vm.Move.To
	}
	return f
}

// BearsOut reports whether the record's host could have had the VM even if the store had forgotten nothing.
func (f Former) BearsOut(vm fleet.VM) bool {
	return vm.Host == f.Host || vm.Host == f.To || vm.Permit.Serial > f.Serial
}

// IsLaterThan compares two memories of one VM.
func (f Former) IsLaterThan(other Former) bool {
	return f.Serial > other.Serial || f.Serial == other.Serial && f.To == "" && other.To != ""
}

// A Recollection is what one controller tells the other controllers about where the VMs were.
type Recollection struct {
	Digest string   `json:"digest"`           // of all its Formers
	Latest []Former `json:"latest,omitempty"` // those that another is the most likely to have missed
}

// AllRecall reports whether every controller has that digest of where the VMs were.
func (s State) AllRecall(digest string) bool {
	return digest != "" && !slices.ContainsFunc(s.Controllers, func(name string) bool { return s.Recalled[name].Digest != digest })
}
