package confirm

import (
	"fmt"

	"github.com/tallowmere/ferry/internal/controller/inventory"
)

// DeadAndEmpty is the reason that an operator is given for not waiting for a host. See
// IsDeadAndEmpty.
var DeadAndEmpty = fmt.Sprintf("it has been out of reach for over %v, and has had no VM since it last reported", UnheardFor)

// IsDeadAndEmpty reports whether a silent host may lose power: it is known to run no VM, and no probe
// has found a sign of its kernel for UnheardFor. Such a host is probed from now on, if it was not yet.
func (t *Tracker) IsDeadAndEmpty(h inventory.Host) bool {
	if !h.Report.Silent() || !h.KnownEmpty {
		return false
	}
	t.watch(h.Name)
	return t.hasBeenOutOfReach(h.Name)
}
