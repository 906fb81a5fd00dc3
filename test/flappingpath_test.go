package test

import (
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/judge"
)

// The copy needs 12 s of a path that works for 3.5 s at a time, so each attempt must add to the last.
// Both hosts answer the controller throughout.
func TestADrainFinishesOverAPathThatFlaps(t *testing.T) {
	report := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 256MiB, host_link: 40Mbit}
vms: [{group: web, count: 1, at: r0h0, memory: 56MiB, policy: {max_silence: 1s}}]
steps: [{drain: r0, deadline: 60s, expect: any}]
faults: [{when: {every: 6s}, do: cut, target: r0h0, from: r1, for: 2500ms}]`).run()
	if len(report.Moves) == 0 {
		t.Fatal("no move was tried")
	}
	if !slices.ContainsFunc(report.Moves, func(m judge.MoveReport) bool { return m.Outcome == "committed" }) {
		t.Errorf("the VM has not moved in %d attempts", len(report.Moves))
	}
}
