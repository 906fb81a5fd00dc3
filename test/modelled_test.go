package test

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/judge"
)

// The VMs have 400 GiB, and so cannot be real.
func TestModelledRacksAreDrainedRebootedAndRefilled(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 10, hosts_per_rack: 4, modelled: true, host_memory: 24GiB, host_link: 25Gbit, rack_uplink: 50Gbit}
vms:
  - {group: web, count: 80, at: [all], memory: 1GiB, tenants: 10, dirty: {rate: 20MB/s, pattern: zipf}, policy: {max_silence: 500ms}}
  - {group: idle, count: 40, at: [all], memory: 8GiB, fill: {zero: 0.875}, policy: {max_silence: 500ms}}
steps: [{prepare: [r0, r1]}, {drain: [r0, r1]}, {power_off: r0}, {undrain: r0, return: true}]`)
	report := l.run()
	if got := committed(report); got != 36 || !report.Modelled {
		t.Errorf("%d moves committed, and modelled is %v", got, report.Modelled)
	}
	for promise, standing := range report.Promises {
		needsVM := slices.Contains([]judge.Check{judge.IdenticalMemory, judge.Loss, judge.Silence, judge.Slowdown}, promise)
		if needsVM != (standing == judge.Unchecked) {
			t.Errorf("%s is %s", promise, standing)
		}
	}
	const rack = 12 << 30
	prepare, drain, back := report.Steps[0], report.Steps[1], report.Steps[3]
	if prepare.WireBytes < 2*rack*9/10 || drain.WireBytes > rack || back.WireBytes < rack || back.WireRatio < 1 {
		t.Errorf("the links did not carry what the VMs hold, at their rates: %+v", report.Steps)
	}
	for line := range strings.Lines(report.Table()) {
		if (strings.Contains(line, "wire bound") || strings.Contains(line, "p99")) && !strings.Contains(line, "(modelled)") {
			t.Errorf("a figure is not labelled: %s", line)
		}
	}
}

// Each kind of fault strikes a move of its own, and must leave the trace that it would on a real host.
func TestFaultsOnModelledHosts(t *testing.T) {
	report := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 5, modelled: true, host_memory: 1GiB}
vms: [{group: db, count: 5, at: r0, memory: 64MiB, dirty: {rate: 5MB/s}, policy: {max_silence: 500ms}}]
faults:
  - {when: {vm: db-0, phase: paused}, do: kill, target: source, for: 1s}
  - {when: {vm: db-1, phase: committed}, do: kill, target: destination, for: 1s}
  - {when: {vm: db-2, phase: committed}, do: freeze, target: destination, for: 1s}
  - {when: {vm: db-3, phase: committed}, do: rewind, target: destination, for: 1s}
  - {when: {vm: db-4, phase: copying}, do: wipe, target: source, for: 1s}
steps:
  - {at: 0s, move: db-0, to: r1h0}
  - {at: 0s, move: db-1, to: r1h1}
  - {at: 0s, move: db-2, to: r1h2}
  - {at: 0s, move: db-4, to: r1h4, expect: any}
  - {at: 0s, move: db-3, to: r1h3}
  - {recover: db-3}`).run()
	first, last := map[string]judge.MoveReport{}, map[string]judge.MoveReport{}
	for _, m := range report.Moves {
		first[m.VM], last[m.VM] = cmp.Or(first[m.VM], m), m
	}
	if first["db-0"].Outcome != "aborted" || last["db-1"].Stopped < 900 || last["db-2"].Stopped < 900 {
		t.Errorf("a fault did not disturb its move: %+v", report.Moves)
	}
	if !slices.ContainsFunc(report.Excuses, func(e *judge.Excuse) bool {
		return e.Promise == judge.NeverLost && slices.Equal(e.VMs, []string{"db-4"})
	}) {
		t.Errorf("db-4 did not die with its host:\n%s", report.Table())
	}
}

// Hosts of one rack share a network stack, so no switch is between them.
func TestAModelledHostIsCutOffFromItsNeighbourOrSlowed(t *testing.T) {
	report := newLab(t, `
fleet: {racks: 1, hosts_per_rack: 4, modelled: true, host_memory: 1GiB}
vms: [{group: db, at: r0h0, memory: 256MiB, policy: {max_silence: 500ms}}]
faults:
  - {when: {at: 0s}, do: cut, target: r0h0, from: r0h1}
  - {when: {at: 0s}, do: slow, target: r0h2, rate: 1Gbit}
steps:
  - {at: 1s, move: db, to: r0h1, deadline: 4s, expect: aborted}
  - {move: db, to: r0h2}`).run()
	if took := report.Steps[1].Seconds; took < 2.1 {
		t.Errorf("256MiB crossed a link of 1Gbit in %.1fs", took)
	}
}

func TestAnOperatorDrainsAModelledLab(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 2, modelled: true, host_memory: 1GiB}
vms: [{group: db, count: 2, at: r0, memory: 64MiB, policy: {max_silence: 500ms}}]`).up()
	l.ferry("vm", "create", "extra", "--at", "r0h0", "--memory", "64MiB", "--max-silence", "500ms")
	if said := l.ferry("drain", "r0"); strings.Contains(said, "pending") || !strings.HasPrefix(l.vm("extra").Host, "r1") {
		t.Error(said)
	}
	l.ferry("lab", "power", "cycle", "r0h0", "--for", "100ms")
}

// Bug 492: the extra move begins in the preparation, and pauses its VM in the drain.
func TestAPreparedDrainMakesRoom(t *testing.T) {
	report := newLab(t, `
fleet: {racks: 3, hosts_per_rack: 1, modelled: true, host_memory: 256MiB}
vms:
  - {group: large, count: 1, at: r0, memory: 192MiB}
  - {group: small, count: 2, at: [r1, r2], memory: 128MiB}
steps: [{prepare: r0}, {drain: r0}, {undrain: r0, return: true}]`).run()
	if len(report.Moves) < 3 {
		t.Errorf("no VM made room: %+v", report.Moves)
	}
}
