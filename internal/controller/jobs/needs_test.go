package jobs_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/diskmove"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Only a guest's own host has these files.
const (
	localDisk   = "own.raw"
	fixedDisk   = "fixed.raw" // which no move takes along
	localKernel = "vmlinuz"
)

// A guest with one of these has needs as long as a large domain's, or an obstacle on its own host.
const (
	wordyDisk  = "wordy.raw"
	pinnedDisk = "pinned.raw"
)

func (a actor) Needs(_ context.Context, req *connect.Request[agentv1.NeedsRequest]) (*connect.Response[agentv1.NeedsResponse], error) {
	needs, obstacles := map[string][]byte{}, map[string]string{}
	for _, vm := range req.Msg.Vms {
		needs[vm] = []byte("{}")
		switch a.record(vm).Guest.Disk {
		case wordyDisk:
			needs[vm] = append(needs[vm], strings.Repeat(" ", 60<<10)...)
		case pinnedDisk:
			obstacles[vm] = pinnedDisk + " cannot leave"
		}
	}
	disks := map[string]*agentv1.LocalDisks{}
	for _, vm := range req.Msg.Stopped {
		if a.record(vm).Guest.Disk == localDisk {
			disks[vm] = new(agentv1.LocalDisks)
		}
	}
	return connect.NewResponse(&agentv1.NeedsResponse{Needs: needs, Disks: disks, Obstacles: obstacles}), nil
}

func (a actor) Admit(_ context.Context, req *connect.Request[agentv1.AdmitRequest]) (*connect.Response[agentv1.AdmitResponse], error) {
	obstacles := map[string]string{}
	for _, vm := range req.Msg.Vms {
		switch guest := a.record(vm).Guest; {
		case guest.Kernel == localKernel:
			obstacles[vm] = "open " + guest.Kernel + ": no such file or directory"
		case guest.Disk == fixedDisk, guest.Disk == localDisk && len(req.Msg.Needs[vm]) == 0:
			obstacles[vm] = "open " + guest.Disk + ": no such file or directory"
		}
	}
	return connect.NewResponse(&agentv1.AdmitResponse{Obstacles: obstacles, Relays: true}), nil
}

func (s *stage) reassign(_ context.Context, vm fleet.VM, to string, terms diskmove.Terms) error {
	if !terms.DryRun && to != "" {
		s.edit(vm.Name, func(vm *fleet.VM) { vm.Host = to })
	}
	return nil
}

// Bug 805.
func TestADiskIsNotMissingUntilItsSourceHasSaidWhatItSends(t *testing.T) {
	for _, test := range []struct {
		name  string
		guest fleet.Guest
		away  bool
		want  string
	}{
		{"the source's agent restarts", fleet.Guest{Disk: localDisk}, true, ferryv1.Drained},
		{"the kernel is missing too", fleet.Guest{Disk: localDisk, Kernel: localKernel}, true, ferryv1.Refused},
		{"the source will not send the disk", fleet.Guest{Disk: fixedDisk}, false, ferryv1.Refused},
	} {
		t.Run(test.name, func(t *testing.T) {
			onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
				s.edit("a", func(vm *fleet.VM) { vm.Hypervisor, vm.Guest = fleet.QEMU, test.guest })
				s.with(func() { s.dead["r0h0"] = test.away })
				time.AfterFunc(4*time.Second, func() { s.with(func() { s.dead["r0h0"] = false }) })
				s.submit(&ferryv1.Order{Id: "j", Drain: "r0h0"})
				s.expect("j", test.want)
			})
		})
	}
}

// Bug 805.
func TestADryRunWaitsForAnAgentThatRestartsToCheckItsGuestsDisk(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		s.edit("a", func(vm *fleet.VM) { vm.Hypervisor, vm.Guest = fleet.QEMU, fleet.Guest{Disk: fixedDisk} })
		s.with(func() { s.dead["r0h0"] = true })
		time.AfterFunc(8*time.Second, func() { s.with(func() { s.dead["r0h0"] = false }) })
		if job := s.submit(&ferryv1.Order{Drain: "r0h0", DryRun: true}); job.Outcome != ferryv1.Refused {
			t.Errorf("the dry run has passed a disk that cannot move: %v", job)
		}
	})
}

// Bug 864.
func TestADrainTakesAStoppedGuestWithALocalDiskAndALargeMTU(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		s.with(func() { s.copies = nil })
		s.edit("a", func(vm *fleet.VM) {
			vm.Stopped, vm.Hypervisor, vm.Guest = true, fleet.QEMU, fleet.Guest{Disk: localDisk, DiskID: "own"}
			vm.Network = vm.Network.OrDefault()
			vm.Network.MTU = 8000
		})
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0h0"})
		if job := s.expect("j", ferryv1.Drained); s.record("a").Host == "r0h0" {
			t.Errorf("the guest has stayed: %v", job)
		}
	})
}

// Bug 1421.
func TestNoDrainIsAcceptedOnAGuessThatAGuestsDiskWillFollow(t *testing.T) {
	for name, test := range map[string]struct {
		disk  string
		order *ferryv1.Order
		want  string
	}{
		"a drain":            {fixedDisk, &ferryv1.Order{Drain: "r0h0"}, ferryv1.Refused},
		"a dry run":          {fixedDisk, &ferryv1.Order{Drain: "r0h0", DryRun: true}, ferryv1.Refused},
		"one that restarts":  {localDisk, &ferryv1.Order{Drain: "r0h0", IfStuck: ferryv1.IfStuckRestart, Reason: "a test"}, ferryv1.Refused},
		"the disk is shared": {"shared.raw", &ferryv1.Order{Drain: "r0h0"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
				s.edit("a", func(vm *fleet.VM) { vm.Hypervisor, vm.Guest = fleet.QEMU, fleet.Guest{Disk: test.disk} })
				s.with(func() { s.dead["r0h0"] = true })
				job := s.submit(test.order)
				if job.Outcome != test.want || test.want != "" && !strings.Contains(job.Moves[0].Reason, "the agent of r0h0 does not answer") {
					t.Errorf("want the outcome %q, got %v", test.want, job)
				}
			})
		})
	}
}
