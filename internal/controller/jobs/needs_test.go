package jobs_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// Only a guest's own host has these files.
const (
	localDisk   = "own.raw"
	fixedDisk   = "fixed.raw" // which no move takes along
	localKernel = "vmlinuz"
)

func (a actor) Needs(_ context.Context, req *connect.Request[agentv1.NeedsRequest]) (*connect.Response[agentv1.NeedsResponse], error) {
	needs := map[string][]byte{}
	for _, vm := range req.Msg.Vms {
		needs[vm] = []byte("{}")
	}
	return connect.NewResponse(&agentv1.NeedsResponse{Needs: needs}), nil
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
