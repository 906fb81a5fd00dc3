package test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/judge"
)

// Bug 165. The sick hosts are empty, so they look like the best destinations. The leader that has
// seen them fail is killed just before the drain.
func TestADrainKeepsOffSickHosts(t *testing.T) {
	report := newLab(t, `
fleet: {racks: 4, hosts_per_rack: 3, host_memory: 512MiB, host_link: 500Mbit, rack_uplink: 500Mbit}
vms:
  - {group: web, count: 12, at: r0, memory: 8MiB}
  - {group: db, count: 2, at: r0, memory: 64MiB, policy: {spread: true}}
  - {group: resident, count: 5, at: [r1, r2h0, r3h0], memory: 32MiB}
steps: [{at: 14s, drain: r0, deadline: 90s}]
faults:
  - {when: {at: 1s}, do: slow, target: r3h2, rate: 20Mbit}
  - {when: {every: 5s}, do: cut, target: r2h1, for: 2500ms}
  - {when: {every: 3s}, do: kill, target: r2h2, for: 100ms}
  - {when: {every: 4s}, do: freeze, target: r3h1, for: 2500ms}
  - {when: {at: 13500ms}, do: kill, target: controller, for: 3s}`).run()
	for _, m := range report.Moves {
		if slices.Contains([]string{"r2h1", "r2h2", "r3h1", "r3h2"}, m.To) {
			t.Errorf("%s was sent to %s, and the move ended %s", m.VM, m.To, m.Outcome)
		}
	}
}

// Bug 276. No poll is late by half a second in such flaps, but the hosts' beats are.
func TestADrainKeepsOffHostsThatFlapBriefly(t *testing.T) {
	report := newLab(t, `
fleet: {racks: 3, hosts_per_rack: 3, host_memory: 512MiB, host_link: 1Gbit}
vms:
  - {group: web, count: 9, at: r0, memory: 16MiB, policy: {max_silence: 200ms}}
  - {group: resident, count: 3, at: r1, memory: 64MiB, policy: {max_silence: 200ms}}
steps: [{at: 20s, drain: r0, deadline: 60s}]
faults:
  - {when: {every: 3100ms}, do: cut, target: r2h0, for: 400ms}
  - {when: {every: 4300ms}, do: freeze-all, target: r2h1, for: 400ms}`).run()
	for _, m := range report.Moves {
		if m.To == "r2h0" || m.To == "r2h1" {
			t.Errorf("%s was sent to %s, and the move ended %s", m.VM, m.To, m.Outcome)
		}
	}
}

// Bug 172. The busy VMs could converge on the uplink that is configured, and cannot on half of it.
func TestVMsThatCannotConvergeHoldUpNoOthers(t *testing.T) {
	report := newLab(t, `
fleet: {racks: 3, hosts_per_rack: 2, host_memory: 1GiB, host_link: 400Mbit, rack_uplink: 400Mbit}
vms:
  - {group: web, count: 12, at: r0, memory: 16MiB, policy: {max_silence: 500ms}}
  - {group: cache, count: 4, at: r0, memory: 32MiB, dirty: {rate: 36MB/s, working_set: 0.8}, policy: {max_slowdown: 0.3}}
steps: [{drain: r0, deadline: 30s, partial: true, expect: any}]
faults: [{when: {at: 0s}, do: slow, target: r0, rate: 200Mbit}]`).run()
	moved := slices.DeleteFunc(report.Moves, func(m judge.MoveReport) bool { return !strings.HasPrefix(m.VM, "web") || m.Outcome != "committed" })
	if len(moved) != 12 {
		t.Errorf("%d of the 12 quiet VMs have moved", len(moved))
	}
}
