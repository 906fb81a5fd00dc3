package provision

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
)

var vitalRoles = map[pki.Role]string{pki.Store: "a member of Ferry's store", pki.Controller: "Ferry's leading controller or a standby"}

// vitalMachines returns the machines without which no adopted domain autostarts: those of the store
// and of the controllers. It knows the members' addresses and this machine even if they have published nothing.
func vitalMachines(ctx context.Context, store *ledger.Client) ([]ledger.Machine, error) {
	machines, err := store.Machines(ctx)
	if err != nil {
		return nil, err
	}
	machines = slices.DeleteFunc(machines, func(m ledger.Machine) bool { return vitalRoles[m.Role] == "" || m.IsRetired(time.Now()) })
	for _, member := range store.Members() {
		machines = append(machines, ledger.Machine{Role: pki.Store, Addr: member})
	}
	leader, err := store.Leader(ctx)
	return append(machines, ledger.Machine{Role: pki.Controller, Addr: leader.Addr, MACs: OwnMACs()}), err
}

// checkIsNoControlMachine fails if a domain has a network card of one of the machines, or if libvirt has seen
// it use the address of one. After a power cut it would wait for itself.
func checkIsNoControlMachine(domain *agentv1.Domain, machines []ledger.Machine) error {
	for _, card := range domain.Interfaces {
		for _, m := range machines {
			if slices.Contains(card.Ips, m.Addr.String()) || slices.Contains(m.MACs, net.HardwareAddr(card.Mac).String()) {
				return fmt.Errorf("the domain runs %s, at %s, and an adopted domain cannot autostart until the control plane is up; "+
					"leave the domain to libvirt, and move it with virsh", vitalRoles[m.Role], m.Addr)
			}
		}
	}
	return nil
}

// OwnMACs are those of this machine's cards. It leaves out cards without an IPv4 address, such as a macvtap, which has the MAC of its guest.
func OwnMACs() (macs []string) {
	cards, _ := net.Interfaces() // a guard that cannot look must refuse nothing
	for _, card := range cards {
		addresses, _ := card.Addrs() // the interface may have gone
		hasIPv4 := slices.ContainsFunc(addresses, func(address net.Addr) bool {
			prefix, _ := netip.ParsePrefix(address.String())
			return prefix.Addr().Is4() && prefix.Addr().IsGlobalUnicast()
		})
		if hasIPv4 && len(card.HardwareAddr) > 0 {
			macs = append(macs, card.HardwareAddr.String())
		}
	}
	return macs
}
