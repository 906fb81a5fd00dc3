package jobs_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/diskmove"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/knownbug"
)

// A diskHolder is an agent that no disk has ever moved to or from.
type diskHolder struct {
	agentv1.AgentServiceClient
	hasDisk bool
}

func (d diskHolder) ShowDisks(context.Context, *connect.Request[agentv1.ShowDisksRequest]) (*connect.Response[agentv1.ShowDisksResponse], error) {
	return connect.NewResponse(&agentv1.ShowDisksResponse{Local: d.hasDisk}), nil
}

func (diskHolder) ListDisks(context.Context, *connect.Request[agentv1.ListDisksRequest]) (*connect.Response[agentv1.ListDisksResponse], error) {
	return connect.NewResponse(&agentv1.ListDisksResponse{}), nil
}

func TestARestartOfTheStoreAloneHoldsUpNoLocalDisk(t *testing.T) {
	for name, away := range map[string]bool{"every host answers": false, "another host is away": true} {
		t.Run(name, func(t *testing.T) {
			onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
				var judge testing.TB = t
				if away {
					bug := knownbug.Expect(t, 853, "moved to r2h0, which has not answered")
					defer bug.End()
					judge = bug
				}
				s.with(func() { s.dead["r2h0"], s.copies = away, nil })
				s.edit("a", func(vm *fleet.VM) {
					vm.Stopped, vm.Hypervisor, vm.Guest = true, fleet.QEMU, fleet.Guest{Disk: localDisk, DiskID: "own"}
				})
				mover := &diskmove.Mover{Ledger: s.ledger, Fleet: s.watchThrough(func(host string, agent agentv1.AgentServiceClient) agentv1.AgentServiceClient {
					return diskHolder{agent, host == "r0h0"}
				})}
				s.depose()
				s.store.restart()
				time.Sleep(time.Minute)
				if err := mover.CheckIsNewest(t.Context(), s.record("a"), "r0h0"); err != nil {
					judge.Errorf("the disk may not be used: %v", err)
				}
			})
		})
	}
}
