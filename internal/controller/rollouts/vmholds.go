package rollouts

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// holdsAreFreshFor is a guess. Finding the hosts of held VMs goes through every VM, and a drain checks its own again.
const holdsAreFreshFor = 2 * time.Second

// heldHosts remembers which hosts have held VMs.
type heldHosts struct {
	holds  []fleet.VMHold
	byHost map[string]*fleet.VMHold
	at     time.Time
}

// vmHolds gives, by host, the last to end of its running VMs' holds. It needs the turn.
func (r *Roller) vmHolds() map[string]*fleet.VMHold {
	if holds := r.Fleet.VMHolds(); time.Since(r.held.at) > holdsAreFreshFor || !slices.Equal(holds, r.held.holds) {
		r.held = heldHosts{holds, r.Fleet.VMHoldsByHost(), time.Now()}
	}
	return r.held.byHost
}
