package recovery

import (
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// After a wipe, a record rests on the word of its host, which may be a former one that lies. A move
// would lock the true host out, so it must wait for every host to report. A controller that has kept
// running can do better, because it saw where the VMs were. It may have missed the last changes, so
// its memory counts only once every controller remembers the same.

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

// A Recollection is what one controller tells the others of its Formers.
type Recollection struct {
	Digest string   `json:"digest"`           // of all
	Latest []Former `json:"latest,omitempty"` // those that another is the most likely to have missed
}

// AllRecall reports whether every controller has that digest of where the VMs were.
func (s State) AllRecall(digest string) bool {
	return digest != "" && !slices.ContainsFunc(s.Controllers, func(name string) bool { return s.Recalled[name].Digest != digest })
}
