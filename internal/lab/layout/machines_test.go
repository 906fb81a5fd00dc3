package layout

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/simhosts"
)

func layOut(t *testing.T, text string, machines int) *Layout {
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return New(Config{Scenario: s, Record: "record", Peers: make([]netip.Addr, machines)})
}

func TestAssignMachines(t *testing.T) {
	const fleet = `fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB}`
	tests := []struct {
		name          string
		machines      int
		hosts, stores string // their parts
	}{
		{"one machine has everything", 1, "0 0 0 0", "0 0 0"},
		{"two have a rack each", 2, "0 0 1 1", "1 0 1"},
		{"one for each host", 4, "0 1 2 3", "1 2 3"},
		{"a spare one takes all the services", 5, "1 2 3 4", "0 0 0"},
		{"enough to keep the store's members apart", 8, "4 5 6 7", "1 2 3"},
	}
	partsOf := func(nodes []Node) string {
		var parts []string
		for _, n := range nodes {
			parts = append(parts, fmt.Sprint(n.Part))
		}
		return strings.Join(parts, " ")
	}
	for _, tt := range tests {
		lay := layOut(t, fleet, tt.machines)
		if hosts, stores := partsOf(lay.Hosts[:4]), partsOf(lay.Stores); hosts != tt.hosts || stores != tt.stores {
			t.Errorf("%s: hosts on %s and stores on %s, want %s and %s", tt.name, hosts, stores, tt.hosts, tt.stores)
		}
	}
}

func TestEveryEndpointIsInOneSimNodeAndNoMachineHasTwo(t *testing.T) {
	for _, extra := range []int{1, 511, 512, 513, 3920} {
		for _, machines := range []int{1, 2, 3, 7, 30} {
			lay := layOut(t, fmt.Sprintf("fleet: {racks: 1, hosts_per_rack: 2, host_memory: 1GiB, endpoints: %d}", 2+extra), machines)
			for _, host := range simhosts.Hosts(extra) {
				if in := slices.DeleteFunc(slices.Clone(lay.SimNodes), func(n Node) bool { return !n.Block.Contains(host.Addr) }); len(in) != 1 {
					t.Fatalf("%d on %d machines: %s is in %v", extra, machines, host.Addr, Names(in))
				}
			}
			taken := map[int]bool{}
			for _, n := range lay.SimNodes {
				taken[n.Part] = true
			}
			if len(taken) != len(lay.SimNodes) {
				t.Errorf("%d on %d machines: %d nodes of simulated hosts are on %d of them", extra, machines, len(lay.SimNodes), len(taken))
			}
		}
	}
}

func TestServicesHaveMachinesOfTheirOwn(t *testing.T) {
	tests := []struct {
		name                     string
		racks, machines, flag    int
		firstRacked, hostsOnEach int
	}{
		{"a rack on each machine, and ten over", 100, 110, 0, 10, 40},
		{"two racks on each, by the flag", 100, 60, 10, 10, 80},
		{"a rack on four, by the flag", 2, 18, 10, 10, 10},
	}
	for _, tt := range tests {
		s, err := scenario.Parse(fmt.Appendf(nil, `{fleet: {racks: %d, hosts_per_rack: 40, host_memory: 1GiB}, vms: [{group: web, count: 1200, at: [r0, r1], memory: 16MiB}]}`, tt.racks))
		if err != nil {
			t.Fatal(err)
		}
		lay := New(Config{Scenario: s, Record: "record", Peers: make([]netip.Addr, tt.machines), ServiceMachines: tt.flag})
		nodes := map[int]int{}
		for _, n := range lay.Daemons() {
			nodes[n.Part]++
			if racked := n.Rack != ""; racked != (n.Part >= tt.firstRacked) {
				t.Errorf("%s: %s is on part %d", tt.name, n.Name, n.Part)
			}
		}
		for _, n := range slices.Concat(lay.Stores, lay.Controllers, lay.Reflectors) {
			if n.Part == 0 || nodes[n.Part] != 1 {
				t.Errorf("%s: %s shares part %d", tt.name, n.Name, n.Part)
			}
		}
		for part := tt.firstRacked; part < tt.machines; part++ {
			if nodes[part] != tt.hostsOnEach {
				t.Errorf("%s: part %d has %d hosts, want %d", tt.name, part, nodes[part], tt.hostsOnEach)
			}
		}
	}
}

func TestTheFewHostsWithVMsHaveAMachineEach(t *testing.T) {
	s, err := scenario.Parse([]byte(`{fleet: {racks: 100, hosts_per_rack: 40, host_memory: 1GiB}, vms: [{group: web, count: 1200, at: r0, memory: 16MiB}]}`))
	if err != nil {
		t.Fatal(err)
	}
	lay := New(Config{Scenario: s, Record: "record", Peers: make([]netip.Addr, 110), ServiceMachines: 20})
	hostsOn := map[int]int{}
	for _, n := range lay.Hosts {
		hostsOn[n.Part]++
	}
	for part := 20; part < 60; part++ {
		if host := lay.Hosts[part-20]; host.Part != part || hostsOn[part] != 1 {
			t.Errorf("%s is on part %d, and part %d has %d hosts", host.Name, host.Part, part, hostsOn[part])
		}
	}
	for part := 60; part < 110; part++ {
		if hostsOn[part] != 40 && hostsOn[part] != 80 {
			t.Errorf("part %d has %d hosts, and not one or two whole racks", part, hostsOn[part])
		}
	}
}
