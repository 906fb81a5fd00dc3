package fleet

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
)

// A NIC is a VM's place on its tenant's network. It is fixed for the VM's life.
type NIC struct {
	VNI uint32     `json:"vni"`
	MAC MAC        `json:"mac"`
	IP  netip.Addr `json:"ip"`
	IP6 netip.Addr `json:"ip6,omitzero"` // only if the network has an IPv6 subnet

	// Router means that the VM may also send from any address.
	Router bool `json:"router,omitzero"`

	// Network is a copy of the tenant's, or zero if the tenant has none of its own. With it, a
	// host can tell a guest of its network while the ledger is out of reach.
	Network Network `json:"network,omitzero"`
}

// A MAC is an Ethernet address that can be a map key.
type MAC [6]byte

func (m MAC) String() string { return net.HardwareAddr(m[:]).String() }

// MarshalText writes the address with colons.
func (m MAC) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText reads what MarshalText writes.
func (m *MAC) UnmarshalText(text []byte) error {
	addr, err := net.ParseMAC(string(text))
	if err != nil || len(addr) != len(m) {
		return fmt.Errorf("%q is not a MAC address; write it like 02:00:00:12:34:56", text)
	}
	copy(m[:], addr)
	return nil
}

// Address6 returns the address that the MAC gives itself in a /64 (RFC 4291, appendix A).
func (m MAC) Address6(subnet netip.Prefix) netip.Addr {
	addr := subnet.Addr().As16()
	copy(addr[8:], []byte{m[0] ^ 2, m[1], m[2], 0xff, 0xfe, m[3], m[4], m[5]})
	return netip.AddrFrom16(addr)
}

// LinkLocal returns the MAC's IPv6 link-local address.
func (m MAC) LinkLocal() netip.Addr { return m.Address6(linkLocal) }

var linkLocal = netip.MustParsePrefix("fe80::/64")

// Addrs is a list of IP addresses, with spaces between them. Unlike a slice, it
// can be compared.
type Addrs string

// AddrsOf lists addrs, in the order given.
func AddrsOf(addrs ...netip.Addr) Addrs {
	texts := make([]string, len(addrs))
	for i, addr := range addrs {
		texts[i] = addr.String()
	}
	return Addrs(strings.Join(texts, " "))
}

// ParseAddrs reads a list of addresses.
func ParseAddrs(texts []string) (Addrs, error) {
	addrs := make([]netip.Addr, len(texts))
	for i, text := range texts {
		addr, err := netip.ParseAddr(text)
		if err != nil || addr.Zone() != "" || addr.Is4In6() || !addr.IsGlobalUnicast() {
			return "", fmt.Errorf("%q is not a unicast IP address; write it like 10.1.0.5 or fd00:1::5", text)
		}
		addrs[i] = addr
	}
	return AddrsOf(addrs...), nil
}

// Strings returns the text of each address.
func (a Addrs) Strings() []string { return strings.Fields(string(a)) }

// All returns the addresses.
func (a Addrs) All() []netip.Addr {
	var addrs []netip.Addr
	for _, text := range a.Strings() {
		if addr, err := netip.ParseAddr(text); err == nil {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}
