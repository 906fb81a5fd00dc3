package ferryv1

import "slices"

// SeemsDead reports whether a host has stopped answering although it is needed. A closed host that
// runs nothing is not, and neither are the external VMs of a host that is in maintenance or declared down.
func (h *Host) SeemsDead() bool {
	inMaintenance := slices.ContainsFunc(h.Holds, func(hold *Hold) bool { return hold.Maintenance != "" })
	serves := !h.Cordoned || h.ExternalVms > 0 && !inMaintenance
	return h.Unreachable && (h.MemoryUsed > 0 || serves && !h.Down)
}
