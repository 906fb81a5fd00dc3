package test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestADrainOutlastsCutsOfEitherLinkInThePause(t *testing.T) {
	var faults strings.Builder
	for i, fault := range []string{
		"paused}, target: source, link: move", "paused}, target: destination, link: move", "transferred}, target: source, link: move", "committed}, target: destination, link: move",
		"paused}, target: source, link: main", "paused}, target: destination, link: main", "transferred}, target: source, link: main", "committed}, target: destination, link: main",
	} {
		fmt.Fprintf(&faults, "  - {when: {vm: web-%d, phase: %s, do: cut, for: 300ms}\n", i, fault)
	}
	report := newLab(t, `name: two-links
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 512MiB, host_link: 1Gbit, move_link: 2Gbit}
vms: [{group: web, count: 8, at: [r0], memory: 32MiB, dirty: {rate: 2MB/s}, policy: {max_silence: 1s, spread: false}}]
steps: [{drain: r0, deadline: 3m}]
faults:
`+faults.String()).run()
	if sent := fleet.Bytes(report.Steps[0].WireBytes); sent < 64*fleet.MiB {
		t.Errorf("the lab has counted %v for 256 MiB of memory", sent)
	}
}

// Bug 2150. The destination's heartbeats go on, since they cross the main link. TCP would wait for two minutes.
func TestADrainLeavesADestinationWhoseLinkForMovesDiesInThePause(t *testing.T) {
	newLab(t, `name: two-links
fleet: {racks: 3, hosts_per_rack: 1, host_memory: 512MiB, host_link: 1Gbit, move_link: 300Mbit}
vms: [{group: db, at: [r0], memory: 32MiB, dirty: {rate: 100MB/s, working_set: 0.2}, policy: {max_silence: 2s, max_slowdown: 0}}]
steps: [{drain: r0, deadline: 110s}]
faults: [{when: {vm: db-0, phase: paused}, target: destination, link: move, do: cut}]`).run()
}

// sentOn is what a host has sent on one of its links.
func (l *lab) sentOn(netFlag, nic string) fleet.Bytes {
	counters := l.shIn(netFlag, "ip -j -s link show "+nic+" | jq .[0].stats64.tx.bytes")
	return fleet.Bytes(must.Get(strconv.ParseInt(strings.TrimSpace(counters), 10, 64)))
}

func TestMemoryCrossesTheNetworkForMovesIfBothHostsAreOnIt(t *testing.T) {
	l := newLab(t, `name: two-links
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 512MiB, host_link: 1Gbit, move_link: 2Gbit, controllers: 1, store_members: 1}
vms: [{group: db, at: [r0h0], memory: 64MiB, fill: {zero: 0}, policy: {max_silence: 2s}}]
steps: [{wait: 1s}]`).up()
	networks := map[string]string{}
	for _, host := range []string{"r0h0", "r1h0"} {
		networks[host] = l.netOf(filepath.Join(l.dir, "nodes", host, "certs"))
	}
	crosses := func(from, to, used, spared string) {
		t.Helper()
		usedBefore, sparedBefore := l.sentOn(networks[from], used), l.sentOn(networks[from], spared)
		l.ferry("move", "db-0", "--to", to)
		if much, little := l.sentOn(networks[from], used)-usedBefore, l.sentOn(networks[from], spared)-sparedBefore; much < 16*fleet.MiB || little > 2*fleet.MiB {
			t.Errorf("from %s to %s, %s has carried %v, and %s %v", from, to, used, much, spared, little)
		}
	}
	crosses("r0h0", "r1h0", "eth1", "eth0")

	agent := l.kill("r1h1")
	networks["r1h1"] = agent.enter[0]
	at := slices.Index(agent.args, "--move-addr")
	agent.args = slices.Delete(agent.args, at, at+4)
	agent.start()
	l.eventually("r1h1 has left the network", func() bool {
		hosts := l.ferry("host", "list", "r1h1")
		return !strings.Contains(hosts, " + ") && !strings.Contains(hosts, "unreachable")
	})
	crosses("r1h0", "r1h1", "eth0", "eth1")
	crosses("r1h1", "r0h0", "eth0", "eth1")

	// A host whose second link has failed keeps its agent, and a drain finds the other host.
	l.ferry("cordon", "r1h1")
	agent = l.kill("r1h0")
	agent.sh("ip addr flush dev eth1")
	agent.start()
	l.eventually("r1h0 answers", func() bool { return !strings.Contains(l.ferry("host", "list", "r1h0"), "unreachable") })
	l.expect(1, "move db-0 --to r1h0 --deadline 20s", "network for moves")
	l.ferry("drain", "r0h0")
	if host := l.vm("db-0").Host; host != "r0h1" {
		t.Error("the VM is on", host)
	}
}
