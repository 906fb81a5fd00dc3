package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
)

// A MoveNetwork is a host's second link, which carries only the memory and disks of moves. A move
// uses it if both its hosts have one. The zero value means that the host has none.
type MoveNetwork struct {
	Addr netip.Addr `json:"addr"`
	Link Rate       `json:"link"` // wire rate, each way
}

// Exists reports whether the host has such a link.
func (n MoveNetwork) Exists() bool { return n != MoveNetwork{} }

// Check finds mistakes in the settings of the host whose main address is given.
func (n MoveNetwork) Check(main netip.Addr) error {
	switch {
	case !n.Exists():
		return nil
	case !n.Addr.IsValid() || n.Link <= 0:
		return errors.New("a network for moves needs both --move-addr and --move-link, such as 172.16.0.7 and 100Gbit")
	case !n.Addr.Is4() || n.Addr.IsUnspecified() || n.Addr.IsMulticast():
		return fmt.Errorf("--move-addr must be an IPv4 unicast address, not %v", n.Addr)
	case n.Addr == main:
		return fmt.Errorf("--move-addr is %v, as --addr is; leave it out if the host has one link", n.Addr)
	}
	return nil
}

// CopyLink is the rate of the link that carries the host's moves to a host like itself.
func (h Host) CopyLink() Rate { return cmp.Or(h.MoveNetwork.Link, h.Link) }

// SharesMoveNetworkWith reports whether moves between the two hosts keep off their main links.
func (h *Host) SharesMoveNetworkWith(other *Host) bool {
	return h.MoveNetwork.Exists() && other.MoveNetwork.Exists()
}

// CopyLinkTo is the rate of the slower link that a move between the two hosts crosses.
func (h *Host) CopyLinkTo(other *Host) Rate {
	if h.SharesMoveNetworkWith(other) {
		return min(h.MoveNetwork.Link, other.MoveNetwork.Link)
	}
	return min(h.Link, other.Link)
}
