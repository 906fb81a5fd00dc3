package ledger

import "net/netip"

// HostAddrs maps each registered host's name to its address. Two names may share an
// address, as when a new host replaces a retired one that has not been removed yet.
type HostAddrs map[string]netip.Addr

// Apply follows an update, and returns each address that has lost a name. Use
// Registered to learn whether such an address still has another.
//
// sameIncarnation says whether the update is of the same incarnation as the last one.
// If it is not, hosts that the update lacks are kept: the store may only have
// forgotten them.
func (h HostAddrs) Apply(u Update, sameIncarnation bool) (left []netip.Addr) {
	gone := make(map[string]bool)
	for _, name := range u.RemovedHosts {
		gone[name] = true
	}
	if u.Reset && sameIncarnation {
		for name := range h {
			gone[name] = true
		}
	}
	for _, host := range u.Hosts {
		if old, known := h[host.Name]; known && old != host.Addr {
			left = append(left, old)
		}
		h[host.Name] = host.Addr
		delete(gone, host.Name)
	}
	for name := range gone {
		if old, known := h[name]; known {
			left = append(left, old)
			delete(h, name)
		}
	}
	return left
}

// Registered reports whether any host has the address.
func (h HostAddrs) Registered(addr netip.Addr) bool {
	for _, registered := range h {
		if registered == addr {
			return true
		}
	}
	return false
}
