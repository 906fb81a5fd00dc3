package jobs_test

import (
	"fmt"
	"strings"
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Bug 2023.
func TestEveryVMOfACrowdedHostIsChecked(t *testing.T) {
	vms := map[string]string{}
	for n := range 40 {
		vms[fmt.Sprint("vm", n)] = "r0h0"
	}
	onStage(t, vms, func(t *testing.T, s *stage) {
		s.must(s.ledger.UpdateHosts(t.Context(), hostNames, func(h *fleet.Host) { h.Memory = 64 * fleet.GiB }))
		for name := range vms {
			s.edit(name, func(vm *fleet.VM) {
				vm.Hypervisor, vm.Guest = fleet.QEMU, fleet.Guest{Disk: wordyDisk}
			})
		}
		s.edit("vm9", func(vm *fleet.VM) { vm.Guest.Disk = pinnedDisk })
		job := s.submit(&ferryv1.Order{Drain: "r0h0"})
		if blockers := job.Plan.Blockers; job.Outcome != ferryv1.Refused || len(blockers) != 1 || !strings.Contains(blockers[0].String(), pinnedDisk) {
			t.Errorf("the drain's outcome is %q, and its blockers are %v", job.Outcome, blockers)
		}
	})
}
