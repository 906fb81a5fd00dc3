package forwarder

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/cilium/ebpf"
)

// AdmittedHosts lists, in order, the addresses from which this host accepts VXLAN: those of
// the fleet's hosts. It changes nothing, so any process may call it while an agent runs.
func AdmittedHosts() ([]netip.Addr, error) {
	links, err := openLinks()
	if err != nil {
		return nil, err
	}
	defer links.Close()
	tunnel, err := links.LinkByName(tunnelName)
	if err != nil {
		return nil, fmt.Errorf("find the tunnel %s: %w", tunnelName, err)
	}
	tables, err := tablesOf(links, tunnel)
	if err != nil {
		return nil, err
	}
	defer tables.close()
	table, ok := tables["hosts"]
	if !ok {
		return nil, fmt.Errorf("the tunnel %s has no forwarder yet", tunnelName)
	}
	return hostsIn(table)
}

// Admitted is AdmittedHosts for the agent.
func (f *Forwarder) Admitted() ([]netip.Addr, error) { return hostsIn(f.kernel.Hosts) }

func hostsIn(table *ebpf.Map) ([]netip.Addr, error) {
	var hosts []netip.Addr
	var number uint32
	var admitted uint8
	entries := table.Iterate()
	for entries.Next(&number, &admitted) {
		hosts = append(hosts, hostAddr(number))
	}
	slices.SortFunc(hosts, netip.Addr.Compare)
	return slices.Compact(hosts), entries.Err()
}
