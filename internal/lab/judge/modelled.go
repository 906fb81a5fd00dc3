package judge

import (
	"net/netip"

	"github.com/tallowmere/ferry/internal/lab/record"
)

// needRealVMs are the promises about memory and packets, which modelled hosts do not have.
var needRealVMs = []Check{IdenticalMemory, Loss, Silence, Slowdown}

// An arrival is when a move's route, or a newer one, reached an endpoint.
type arrival struct {
	endpoint string
	at       int64 // or never
	hadRoute bool  // the endpoint has been seen with some route for the VM
}

// arrivals is given each watched table from its first route that is new enough. It adds what is
// known of the hosts that are not watched: the last of each rack to get the route.
func (c *checker) arrivals(m *move, tables [][]record.Install) []arrival {
	all := make([]arrival, len(tables))
	for i, table := range tables {
		all[i] = arrival{c.Hosts[i].Name, never, len(m.vm.tables[i]) > 0}
		if len(table) > 0 {
			all[i].at = table[0].At
		}
	}
	for _, in := range m.vm.slowest {
		if in.Sequence == m.sequence {
			all = append(all, arrival{c.hostNames[in.Endpoint], in.At, true})
		}
	}
	return all
}

func namesByAddr(run *record.Run) map[netip.Addr]string {
	names := map[netip.Addr]string{}
	for _, h := range run.AllHosts() {
		names[h.Addr] = h.Name
	}
	return names
}
