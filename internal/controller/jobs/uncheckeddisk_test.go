package jobs_test

import (
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

func TestADrainChecksAGuestsDiskAlthoughItsAgentRestarts(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		s.edit("a", func(vm *fleet.VM) { vm.Hypervisor, vm.Guest = fleet.QEMU, fleet.Guest{Disk: fixedDisk} })
		s.with(func() { s.dead["r0h0"] = true })
		time.AfterFunc(8*time.Second, func() { s.with(func() { s.dead["r0h0"] = false }) })
		if job := s.submit(&ferryv1.Order{Id: "j", Drain: "r0h0"}); job.Outcome != ferryv1.Refused {
			t.Errorf("the drain was accepted, although no other host has the guest's disk")
		}
		time.Sleep(10 * time.Second)
	})
}
