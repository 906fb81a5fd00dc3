package test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/judge"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/topology"
)

// separateMachines are namespaces that stand for machines, each with one address.
type separateMachines struct {
	*lab
	network *topology.Network
	peers   []string
}

func (l *lab) onMachines(count byte) *separateMachines {
	m := &separateMachines{lab: l}
	plan := topology.Plan{Switch: func(string) *exec.Cmd { return exec.Command("cat") }}
	for i := range count {
		addr := netip.AddrFrom4([4]byte{192, 0, 2, 1 + i})
		plan.Nodes = append(plan.Nodes, topology.Node{Name: addr.String(), Addr: addr})
		m.peers = append(m.peers, addr.String())
	}
	var err error
	if m.network, err = topology.Build(plan); err != nil {
		l.t.Fatal(err)
	}
	l.t.Cleanup(func() { m.network.Close() })
	return m
}

func (m *separateMachines) record(part int) string {
	return filepath.Join(filepath.Dir(m.file), fmt.Sprint("record", part))
}

// start starts one part, and returns a function that waits for its end.
func (m *separateMachines) start(part int, args ...string) func() result {
	var stdout, stderr strings.Builder
	cmd := m.command(append([]string{"lab", "run", m.file, "--part", fmt.Sprint(part), "--peers", strings.Join(m.peers, ","), "--record", m.record(part)}, args...)...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	ns, err := m.network.Namespace(m.peers[part])
	if err == nil {
		err = ns.Start(cmd)
	}
	if err != nil {
		m.t.Fatal(err)
	}
	return func() result {
		cmd.Wait()
		return result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
	}
}

// run gives every part the same command. Part 0 must end with the verdict, a pass.
func (m *separateMachines) run(args ...string) *judge.Report {
	written := filepath.Join(filepath.Dir(m.file), "report.json")
	var ends []func() result
	rejudge := []string{"lab", "judge", "--judge", "safety", "--json"}
	for part := range m.peers {
		end := m.start(part, append(args, "--judge", "safety", "--report", written)...)
		ends, rejudge = append(ends, end), append(rejudge, m.record(part))
	}
	for part, end := range ends {
		if r := end(); r.code != 0 {
			m.t.Errorf("part %d: %v", part, r)
		}
	}
	text, err := os.ReadFile(written)
	report := new(judge.Report)
	if err := cmp.Or(err, json.Unmarshal(text, report)); err != nil {
		m.t.Fatal(err)
	}
	// The parts' own folders repeat what part 0 has collected, and must not count twice.
	if again := m.ferry(rejudge...); strings.TrimSpace(again) != strings.TrimSpace(string(text)) {
		m.t.Errorf("part 0 reported\n%s\nand all the folders together give\n%s", text, again)
	}
	// Some parts' evidence must not pass for the whole.
	if err := os.RemoveAll(record.PartDir(m.record(0), len(m.peers)-1)); err != nil {
		m.t.Fatal(err)
	}
	if r := m.try(rejudge[:len(rejudge)-1]...); r.code == 0 {
		m.t.Errorf("the run passed without the last part's record: %v", r)
	}
	m.ferry(rejudge...)
	return report
}

func TestARackOnSeparateMachinesDrains(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, host_link: 2Gbit, rack_uplink: 2Gbit, endpoints: 600, routes: 1200}
vms: [{group: web, count: 6, at: r0, memory: 32MiB, dirty: {rate: 10MB/s}, policy: {max_silence: 1s}}]
traffic: [{to: web, from: r1, rate: 2000}]
steps:
  - {move: web-0, to: r0h1}
  - drain: r0
  - power_off: r0
  - undrain: r0
  - {move: web-0, to: r0h0}
`)
	report := l.onMachines(6).run("--scale", "0.5")
	if got := committed(report); got != 8 || report.Packets.Lost+report.Packets.Duplicated > 0 {
		t.Errorf("%d moves were committed, and %+v", got, report.Packets)
	}
	if report.Endpoints != 600 || report.Routes != 1200 {
		t.Errorf("the report counts %d endpoints and %d routes", report.Endpoints, report.Routes)
	}
	if report.Paths == nil {
		t.Error("the report says nothing of the paths between the machines")
	}
}

// Each machine has a whole rack here, and a share of the services.
func TestFaultsReachOtherMachines(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 3, host_memory: 1GiB, host_link: 1Gbit}
vms: [{group: web, count: 6, at: r0, memory: 32MiB, dirty: {rate: 5MB/s}, policy: {max_silence: 1s}}]
traffic: [{to: web, from: r1, rate: 500}]
steps: [{drain: r0, deadline: 2m}]
faults:
  - {when: {at: 0s}, do: lag, target: reflectors, by: 200ms, for: 1s}
  - {when: {at: 0s}, do: slow, target: r1h0, rate: 500Mbit, for: 1s}
  - {when: {vm: any, phase: transferred}, do: crash, target: destination, for: 500ms}
  - {when: {vm: any, phase: copying, nth: 4}, do: cut, target: destination, from: source, one_way: true, for: 500ms}
  - {when: {vm: any, phase: paused, nth: 4}, do: rewind, target: store-member, for: 500ms}
  - {when: {vm: any, phase: advertised, nth: 5}, do: freeze, target: destination, for: 300ms}
`)
	l.onMachines(2).run()
}

func TestPartZeroFailsARunThatBreaksAnExpectation(t *testing.T) {
	m := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}
vms: [{group: web, count: 1, at: r0, memory: 16MiB, policy: {max_silence: 1s}}]
steps: [{drain: r0, expect: refused}]
`).onMachines(2)
	flags := []string{"--judge", "safety", "--service-machines", "1"}
	leader, follower := m.start(0, flags...), m.start(1, flags...)
	if r := leader(); r.code != 1 || !strings.Contains(r.stdout, "refused") {
		t.Errorf("part 0: %v", r)
	}
	if r := follower(); r.code != 0 || !strings.Contains(r.stderr, "part 1 has r0h0") {
		t.Errorf("part 1: %v", r)
	}
}

func TestPartsThatDisagreeDoNotStart(t *testing.T) {
	m := newLab(t, twoTenants).onMachines(2)
	leader := m.start(0)
	follower := m.start(1, "--scale", "0.5")
	if r := leader(); r.code == 0 || !strings.Contains(r.stderr, "another scenario, --scale, --peers") {
		t.Errorf("part 0: %v", r)
	}
	if r := follower(); r.code == 0 {
		t.Errorf("part 1: %v", r)
	}
}
