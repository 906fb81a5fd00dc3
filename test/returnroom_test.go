package test

import "testing"

// One small VM joins the other to make room, and stays there. No return owes it a move back.
func TestTheJudgeLetsAVMStayWhereItHasMadeRoom(t *testing.T) {
	newLab(t, `
fleet: {racks: 3, hosts_per_rack: 1, host_memory: 96MiB, modelled: true}
vms:
  - {group: big, at: [r0], memory: 64MiB, policy: {max_silence: 2s}}
  - {group: small, count: 2, at: [r1, r2], memory: 48MiB, policy: {max_silence: 2s}}
steps:
  - drain: r0
  - {undrain: r0, return: true}
  - drain: r1
  - {undrain: r1, return: true}
  - drain: r2
  - {undrain: r2, return: true}
`).run()
}
