package scenario

import (
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

const (
	// A VM that is asked more often than busyRate has too little of its core left to run the lab's shapers in a move.
	busyRate = 20_000

	// In lanes, tenants' packets are not counted against a link. They may come to mostInLanes of the slowest.
	mostInLanes = 0.01

	// headers are those around a request on the wire: Ethernet, IP and UDP twice, and VXLAN.
	headers = 2*(14+20+8) + 8
)

// NeedsLanes reports whether tenants' packets should pass the links' shapers. That is so if shaping
// them would overwork a VM, and could not matter: they have priority, and are too few to fill any link.
func (s *Scenario) NeedsLanes() bool {
	var busy bool
	var total fleet.Rate
	for _, t := range s.Traffic {
		busy = busy || t.Rate > busyRate*float64(len(s.Members(t.To)))
		total += fleet.Rate(t.Rate * float64(t.Size+headers))
	}
	slowed := slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Do == Slow })
	return busy && s.Fleet.Priorities && !slowed && total <= mostInLanes*min(s.Fleet.HostLink, s.Fleet.RackUplink)
}
