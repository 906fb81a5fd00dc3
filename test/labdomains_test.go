package test

import (
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/judge"
)

// These tests have the lab's own domains, which its clients probe and its judge watches.

func TestTheDomainsScenario(t *testing.T) {
	report := newLab(t, shipped(t, "domains.yaml")).run()
	if committed(report) != 4 || report.Promises[judge.OneCopy] != judge.Held || report.Promises[judge.IdenticalMemory] != judge.Held {
		t.Error(report.Table())
	}
	for _, m := range report.Moves {
		if m.Outcome == "committed" && m.Stopped == 0 {
			t.Errorf("no witness saw the pause of %+v", m)
		}
	}
}

const oneDomain = `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}
vms: [{group: db, at: r0, memory: 192MiB, hypervisor: libvirt, fill: {zero: 0.9}, dirty: {rate: 2MB/s, working_set: 0.1}, policy: {max_silence: 1s}}]
`

func TestALabThatStaysUpHasDomains(t *testing.T) {
	l := newLab(t, oneDomain).up()
	l.ferry("move", "db-0", "--to", "r1h0")
	l.ferry("lab", "exec", "--tenant", "default", "--host", "r0h0", "--", "ping", "-c", "1", "-w", "20", l.vm("db-0").IP)
}

func TestFaultsWithTheLabsDomains(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		story string
		dies  bool
	}{
		"agents are killed and frozen in the handover": {story: `
steps: [{bounce: db-0, via: [r1h0, r0h0], moves: 3, deadline: 4m}]
faults:
  - {when: {phase: paused}, do: kill, target: source, for: 1s}
  - {when: {phase: committed}, do: kill, target: destination, for: 1s}
  - {when: {phase: committed, nth: 2}, do: freeze-all, target: source, for: 1s}
  - {when: {phase: committed, nth: 3}, do: cut, target: source, for: 1s}`},

		"both hosts lose power in turn": {story: `
steps: [{move: db, to: r1h0, deadline: 2m}, {wait: 3s}, {move: db, to: r0h0, deadline: 2m}]
faults:
  - {when: {phase: transferred}, do: crash, target: destination, for: 1s}
  - {when: {phase: committed}, do: rewind, target: source, for: 1s}`},

		"the source loses power in mid-copy": {dies: true, story: `
steps: [{move: db, to: r1h0, deadline: 30s, expect: any}]
faults: [{when: {phase: copying}, do: wipe, target: source, for: 1s}]`},
	} {
		t.Run(name, func(t *testing.T) {
			report := newLab(t, oneDomain+test.story).run()
			if died := slices.ContainsFunc(report.Excuses, func(e *judge.Excuse) bool { return e.Promise == judge.NeverLost }); died != test.dies {
				t.Errorf("that the domain died is %v:\n%s", died, report.Table())
			}
		})
	}
}

// Bug 260. Without vhost-net, a third of these moves lost the frame that came while QEMU was stopping its vCPUs.
func TestMovesOfADomainLoseNoRequest(t *testing.T) {
	report := newLab(t, oneDomain+`
traffic: [{to: db, from: [r0, r1], rate: 2000}]
steps: [{bounce: db-0, via: [r1h0, r0h0], moves: 12, deadline: 6m}]`).run()
	if p := report.Packets; committed(report) != 12 || p.Lost != 0 || p.Duplicated != 0 {
		t.Errorf("%d moves lost %d of %d requests, and duplicated %d", committed(report), p.Lost, p.Sent, p.Duplicated)
	}
}

const oneBridgedDomain = `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}
vms: [{group: db, at: r0, memory: 192MiB, hypervisor: libvirt, bridged: true, fill: {zero: 0.9}, dirty: {rate: 2MB/s, working_set: 0.1}, policy: {max_silence: 1s}}]
traffic: [{to: db, from: [r0, r1], rate: 1000}]
`

func TestMovesOfABridgedDomainLoseNoRequest(t *testing.T) {
	report := newLab(t, oneBridgedDomain+"steps: [{bounce: db-0, via: [r1h0, r0h0], moves: 4, deadline: 4m}]").run()
	if p := report.Packets; committed(report) != 4 || p.Lost != 0 || p.Duplicated != 0 || report.Promises[judge.Loss] != judge.Held {
		t.Error(report.Table())
	}
}

// The judge asks that the guest answer again after each, and that no request be carried out twice.
func TestNoFaultInItsRedirectLeavesABridgedDomainDeaf(t *testing.T) {
	newLab(t, oneBridgedDomain+`
steps: [{bounce: db-0, via: [r1h0, r0h0], moves: 6, deadline: 8m}]
faults:
  - {when: {phase: paused}, do: kill, target: source, for: 1s}
  - {when: {phase: transferred}, do: kill, target: destination, for: 1s}
  - {when: {phase: committed}, do: kill, target: destination, for: 1s}
  - {when: {phase: committed, nth: 2}, do: kill, target: source, for: 1s}
  - {when: {phase: committed, nth: 3}, do: freeze-all, target: source, for: 1s}
  - {when: {phase: committed, nth: 4}, do: cut, target: source, for: 1s}
  - {when: {phase: committed, nth: 5}, do: freeze, target: destination, for: 1s}
  - {when: {phase: committed, nth: 6}, do: crash, target: source, for: 1s}`).run()
}
