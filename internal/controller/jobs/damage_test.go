package jobs_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/move/trace"
)

func (a actor) MarkDamaged(_ context.Context, req *connect.Request[agentv1.MarkDamagedRequest]) (*connect.Response[agentv1.MarkDamagedResponse], error) {
	a.with(func() { a.state = func(held *agentv1.Copy) { held.Damaged = held.Vm == req.Msg.Vm } })
	return connect.NewResponse(&agentv1.MarkDamagedResponse{}), nil
}

// Bug 218. The source reports its check to one leader, tells no host, and is then gone for good.
func TestALeaderHasADamagedVMMarkedUnlessItWasBootedSince(t *testing.T) {
	const damaged, laterBoot = 5, 6
	for lineage, want := range map[uint64]int{damaged: 1, laterBoot: 0} {
		t.Run(fmt.Sprint(lineage), func(t *testing.T) {
			onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
				s.commitUnheard()
				s.with(func() {
					for _, move := range s.moves {
						move.report = trace.Report{Outcome: trace.Moved, Digest: 7, Frozen: 8, Lineage: damaged}
					}
					s.dead["r0h0"] = false
				})
				time.Sleep(time.Minute)
				s.with(func() { s.dead["r0h0"] = true })
				s.elect()
				s.with(func() { s.state = func(held *agentv1.Copy) { held.Lineage = lineage } })
				time.Sleep(time.Minute)

				list, err := s.events.List(t.Context(), &ferryv1.ListEventsRequest{})
				s.must(err)
				got := 0
				for _, event := range list.Events {
					if event.Kind == "vm.damaged" {
						got++
					}
				}
				if got != want {
					t.Errorf("a copy of lineage %d has %d events vm.damaged, want %d", lineage, got, want)
				}
			})
		})
	}
}

// Bug 263.
func TestAnOrderThatMustMoveADamagedVMIsRefused(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0", "b": "r0h0"}, func(t *testing.T, s *stage) {
		s.with(func() { s.state = func(held *agentv1.Copy) { held.Damaged = held.Vm == "a" } })
		time.Sleep(time.Minute)
		for _, order := range []*ferryv1.Order{{Move: []string{"a"}, DryRun: true}, {Drain: "r0"}} {
			job := s.submit(order)
			if blockers := job.Plan.GetBlockers(); job.Outcome != ferryv1.Refused || len(blockers) != 1 || !strings.Contains(blockers[0].Reason, "a "+trace.Untrackable) {
				t.Errorf("%v is %s, with the blockers %v", order, job.Outcome, blockers)
			}
		}
	})
}

func TestADrainDoesNotRetryAVMWhoseSourceWillNeverMoveIt(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		s.with(func() {
			s.fate = func(vm, _ string) *trace.Report {
				return &trace.Report{Outcome: trace.Aborted, Reason: vm + " " + trace.Untrackable}
			}
		})
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0"})
		if attempts := s.expect("j", ferryv1.Partial).Moves[0].Attempts; len(attempts) != 1 {
			t.Errorf("the drain made %d attempts", len(attempts))
		}
	})
}
