package recovery

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// reserveAhead is how far the reserved serials reach beyond the latest permit's serial, which is a
// time. The reserve covers the permits that are issued until the next checkpoint. It is a guess.
const reserveAhead = 10 * time.Second

// A Permitted is a move whose permit may have gone to its source, and that the record does not show yet.
type Permitted struct {
	VM     string `json:"vm"`
	To     string `json:"to"`
	Serial int64  `json:"serial"`
}

// PlanPrefix begins the keys of the ledger's documents that hold a Plan each.
const PlanPrefix = "planned/"

// A Plan has the moves from one host that a leader may permit with no further checkpoint.
type Plan struct {
	From string            `json:"from"`
	To   map[string]string `json:"to"` // by VM
}

// Reserve sets aside the serials up to a little above this one. No later incarnation uses them.
func (s *State) Reserve(serial int64) {
	s.Reserved = max(s.Reserved, serial+reserveAhead.Microseconds())
}

// NotePermit reserves a permit's serial, and records the permit's move. Call it before any host
// sees the permit. Any later copy of the ledger then names the move's destination, in the State or
// in the VM's record.
func (s *State) NotePermit(vm string, permit fleet.Permit) {
	s.Reserve(permit.Serial)
	if permit.To == "" {
		return
	}
	s.Permitted = slices.DeleteFunc(s.Permitted, func(p Permitted) bool { return p.VM == vm && p.To == permit.To })
	s.Permitted = append(s.Permitted, Permitted{VM: vm, To: permit.To, Serial: permit.Serial})
}

// NoteMoves raises Moves, so that a copy of the ledger from before the latest moves and boots can
// be recognised as old. It also drops the entries of Permitted that the VMs' records already show.
func (s *State) NoteMoves(record func(vm string) (fleet.VM, bool)) {
	s.Moves++
	s.Permitted = slices.DeleteFunc(s.Permitted, func(p Permitted) bool {
		vm, exists := record(p.VM)
		return vm.Permit.Serial >= p.Serial || !exists && !s.Recovering()
	})
}
