package census

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
)

// reserveAhead is how far above a permit's serial others are reserved with it. Boots then need
// an edition only that often. It is a guess.
const reserveAhead = 10 * time.Second

// Reserve sets aside the serials up to a little above this one. No later incarnation uses them.
func (c *Census) Reserve(serial int64) {
	c.Reserved = max(c.Reserved, serial+reserveAhead.Microseconds())
}

// noteReserved takes in what an earlier incarnation has reserved.
func (c *Census) noteReserved(serial int64) {
	c.Reserved = max(c.Reserved, serial)
	c.ReservedBefore = max(c.ReservedBefore, serial)
}

// NotePermit is for a permit that nobody has seen yet. A copy of the census from before this is
// recognisably old, and one from after it names the move's destination until the record does.
func (c *Census) NotePermit(vm string, permit fleet.Permit) {
	c.Reserve(permit.Serial)
	if permit.To == "" {
		return
	}
	c.Permitted = slices.DeleteFunc(c.Permitted, func(p inventory.Permitted) bool { return p.VM == vm && p.To == permit.To })
	c.Permitted = append(c.Permitted, inventory.Permitted{VM: vm, To: permit.To, Serial: permit.Serial})
}

// NoteMoves makes the copies of the ledger from before the latest moves recognisably old, and forgets the
// permits that the records have come to show.
func (c *Census) NoteMoves(record func(vm string) (fleet.VM, bool)) {
	c.Moves++
	c.Permitted = slices.DeleteFunc(c.Permitted, func(p inventory.Permitted) bool {
		vm, exists := record(p.VM)
		return vm.Permit.Serial >= p.Serial || !exists && c.IsWhole()
	})
}
