// Package simhosts simulates the thousands of hosts that a scenario has beyond
// its racks.
//
// Each host is the agent's own endpoint, with its own address, certificate,
// sessions and full table; only the kernel's map is left out. A few hundred
// share a process. They advertise filler VMs, which exist only in the ledger,
// and record when they install the route of any other VM. What the record
// means is left to the judge.
package simhosts

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Block has the addresses of all the hosts.
var Block = netip.MustParsePrefix("172.16.0.0/16")

const (
	hostsPerRack = 40

	// Each host's fillers are of a few of the tenants. It matters because only
	// routes of one host and tenant can share an update.
	tenants        = 100
	tenantsPerHost = 3

	fillerPrefix = "\x0e\xfe" // of a MAC
)

// Hosts are the ledger's records of n hosts.
func Hosts(n int) []fleet.Host {
	hosts := make([]fleet.Host, n)
	for i := range hosts {
		hosts[i] = fleet.Host{Name: fmt.Sprint("sim", i), Rack: fmt.Sprint("sim-r", i/hostsPerRack), Addr: Addr(i + 1), Simulated: true}
	}
	return hosts
}

// Addr is the nth address of Block. The hosts have them from the first on.
func Addr(n int) netip.Addr { return nth(Block, n) }

// Fillers are the ledger's records of n VMs, spread over the hosts in turn.
func Fillers(hosts []fleet.Host, n int, incarnation string) []fleet.VM {
	vms := make([]fleet.VM, n)
	for i := range vms {
		host, round := i%len(hosts), i/len(hosts)
		tenant := (host*tenantsPerHost + round%tenantsPerHost) % tenants
		mac := binary.BigEndian.AppendUint32([]byte(fillerPrefix), uint32(i))
		vms[i] = fleet.VM{
			Spec: fleet.Spec{
				Name:       fmt.Sprint("filler-", i),
				Tenant:     fmt.Sprint("filler", tenant),
				NIC:        fleet.NIC{VNI: uint32(1 + tenant), MAC: fleet.MAC(mac), IP: nth(fleet.TenantPrefix, i+1)},
				Hypervisor: fleet.External,
			},
			Host:        hosts[host].Name,
			Sequence:    1,
			Incarnation: incarnation,
		}
	}
	return vms
}

// IsFiller reports whether a MAC is that of one of the Fillers.
func IsFiller(mac fleet.MAC) bool { return string(mac[:len(fillerPrefix)]) == fillerPrefix }

func nth(block netip.Prefix, n int) netip.Addr {
	first := block.Addr().As4()
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, binary.BigEndian.Uint32(first[:])+uint32(n))))
}

// shareOf gives the host at addr two of the reflectors, so that each pair
// serves an equal share.
func shareOf(addr netip.Addr, reflectors []netip.Addr) []netip.Addr {
	if len(reflectors) <= 2 {
		return reflectors
	}
	first := int(binary.BigEndian.Uint16(addr.AsSlice()[2:]) &^ 1)
	return []netip.Addr{reflectors[first%len(reflectors)], reflectors[(first+1)%len(reflectors)]}
}
