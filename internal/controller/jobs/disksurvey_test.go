package jobs_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/backup"
	"github.com/tallowmere/ferry/internal/controller/disksurvey"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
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

// Bug 853.
func TestARestartOfTheStoreAloneHoldsUpNoLocalDisk(t *testing.T) {
	for name, away := range map[string]bool{"every host answers": false, "another host is away": true} {
		t.Run(name, func(t *testing.T) {
			onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
				s.with(func() { s.dead["r2h0"], s.copies = away, nil })
				s.edit("a", func(vm *fleet.VM) {
					vm.Stopped, vm.Hypervisor, vm.Guest = true, fleet.QEMU, fleet.Guest{Disk: localDisk, DiskID: "own"}
				})
				startController := func(ctx context.Context) *disksurvey.Survey {
					hosts := s.watchThrough(func(host string, agent agentv1.AgentServiceClient) agentv1.AgentServiceClient {
						return diskHolder{agent, host == "r0h0"}
					})
					go backup.New("controller", s.ledger, hosts).Run(ctx)
					time.Sleep(time.Second)
					return disksurvey.New(hosts, s.ledger)
				}
				check := func(survey *disksurvey.Survey) error {
					time.Sleep(time.Minute)
					return survey.CheckIsNewest(t.Context(), s.record("a"), "r0h0")
				}
				running, stopController := context.WithCancel(t.Context())
				survey := startController(running)
				s.depose()
				for range 2 {
					s.store.Restart()
					if err := check(survey); err != nil {
						t.Errorf("the disk may not be used: %v", err)
					}
				}

				stopController() // whose drive may now be restored too, which no later restart may hide
				s.store.Restart()
				survey = startController(t.Context())
				s.must(backup.New("controller", s.ledger, survey.Fleet).Note(t.Context(), (*recovery.State).Recover))
				for range 2 {
					if err := check(survey); (err != nil) != away {
						t.Errorf("after a restart of the controller too, the check gives: %v", err)
					}
					s.store.Restart()
				}
			})
		})
	}
}
