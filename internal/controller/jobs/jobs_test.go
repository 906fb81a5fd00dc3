package jobs_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

func fourInR0() map[string]string {
	return map[string]string{"a": "r0h0", "b": "r0h0", "c": "r0h1", "d": "r0h1"}
}

// expectAllIn checks where the VMs are, and that nothing is booked besides.
func (s *stage) expectAllIn(places ...string) {
	s.t.Helper()
	var vms fleet.Bytes
	for _, vm := range s.fleet.VMs(func(fleet.VM) bool { return true }) {
		vms += vm.Memory
		if !strings.Contains(strings.Join(places, " "), vm.Host[:len(places[0])]) {
			s.t.Errorf("%s is on %s, want it in %v", vm.Name, vm.Host, places)
		}
	}
	s.await("no memory is booked", func() bool {
		var used fleet.Bytes
		s.WithRoom(func(room plan.Fleet) error {
			for _, h := range room {
				used += h.Used
			}
			return nil
		})
		return used == vms
	})
}

func (s *stage) cordoned(host string) bool {
	h, err := s.ledger.Host(s.t.Context(), host)
	s.must(err)
	return h.Cordoned
}

func TestADrainCordonsAndEmptiesOnce(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0"})
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0"})
		s.expect("j", ferryv1.Drained)
		s.elect()
		if again := s.submit(&ferryv1.Order{Id: "j", Drain: "r0"}); len(s.moves) != 4 || !s.cordoned("r0h1") {
			t.Errorf("%d moves, want 4 and a cordon: %v", len(s.moves), again)
		}
		s.expectAllIn("r1", "r2")
	})
}

func TestARefusalOrADryRunChangesNothing(t *testing.T) {
	vms := fourInR0()
	vms["e"] = "r2h0"
	onStage(t, vms, func(t *testing.T, s *stage) {
		if job := s.submit(&ferryv1.Order{Drain: "r0", DryRun: true}); job.Outcome != ferryv1.Planned {
			t.Errorf("the dry run was %s", job.Outcome)
		}
		s.submit(&ferryv1.Order{Id: "full", Move: []string{"all"}, To: "r2h0"})
		s.submit(&ferryv1.Order{Id: "late", Drain: "r0", Deadline: durationpb.New(time.Millisecond)})
		s.expect("full", ferryv1.Refused)
		s.expect("late", ferryv1.Refused)
		if len(s.moves) > 0 || s.cordoned("r0h0") {
			t.Errorf("%d moves were made, or r0 was cordoned", len(s.moves))
		}
	})
}

func TestADrainFindsAnotherDestination(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		release := s.hold()
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0"})
		s.awaitOpen("a")
		s.with(func() { s.dead["r1h0"], s.dead["r2h0"] = true, true })
		release()
		s.expect("j", ferryv1.Drained)
		s.expectAllIn("r1h1")
	})
}

func TestANamedHostIsNeverSwapped(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		s.fate = func(_, to string) *trace.Report {
			return &trace.Report{Outcome: trace.Aborted, Reason: "lost " + to, DestinationFailed: true}
		}
		s.submit(&ferryv1.Order{Id: "j", Move: []string{"a"}, To: "r1h0"})
		for _, attempt := range s.expect("j", ferryv1.Aborted).Moves[0].Attempts {
			if attempt.To != "r1h0" {
				t.Errorf("it tried %s", attempt.To)
			}
		}
		s.expectAllIn("r0h0")
	})
}

func TestOneVMThatKeepsAbortingStopsNoOther(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.fate = func(vm, _ string) *trace.Report {
			if vm == "a" {
				return &trace.Report{Outcome: trace.Aborted, Reason: "too hot"}
			}
			return nil
		}
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0", Deadline: durationpb.New(8 * time.Second)})
		if job := s.expect("j", ferryv1.Partial); job.Progress.Moved != 3 || len(job.Moves[0].Attempts) < 2 {
			t.Errorf("want three moved, and a retried: %v", job)
		}
	})
}

func TestANewLeaderAttachesToTheMovesUnderWay(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		release := s.hold()
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0"})
		for vm := range fourInR0() {
			s.awaitOpen(vm)
		}
		s.elect()
		release()
		s.expect("j", ferryv1.Drained)
		if len(s.moves) != 4 {
			t.Errorf("%d moves, want the first four to have finished", len(s.moves))
		}
		s.expectAllIn("r1", "r2")
	})
}

func TestAJobCountsTheMovesThatEndedWhileNoControllerLed(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		release := s.hold()
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0"})
		s.awaitOpen("a")
		time.Sleep(time.Second) // for the move to be allowed to finish
		s.depose()
		release()
		s.await("a has moved", func() bool { return s.record("a").Move.State == fleet.Settled })
		s.elect()
		if job := s.expect("j", ferryv1.Drained); job.Progress.Sent != int64(fleet.MiB) {
			t.Errorf("the drain says that it sent %d bytes of a VM of 1 MiB", job.Progress.Sent)
		}
	})
}

func TestAMoveThatADeposedLeaderBeganIsCalledBack(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		stray := s.begin("a", fleet.Move{ID: "stray", From: "r0h0", To: "r1h0"})
		<-stray.ended
		s.expectAllIn("r0")
	})
}

func TestADrainWaitsForItsSourceToComeBack(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.with(func() { s.dead["r0h1"] = true })
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0"})
		s.await("the other host is empty", func() bool { return s.record("a").Host != "r0h0" && s.record("b").Host != "r0h0" })
		s.with(func() { s.dead["r0h1"] = false })
		s.expect("j", ferryv1.Drained)
		s.expectAllIn("r1", "r2")
	})
}

func TestADrainDoesNotWaitOutItsDeadlineForAVMInDoubt(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		s.fate = func(_, _ string) *trace.Report { return &trace.Report{Outcome: trace.InDoubt} }
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0", Deadline: durationpb.New(time.Hour)})
		if job := s.expect("j", ferryv1.Partial); job.Moves[0].State != ferryv1.InDoubt {
			t.Errorf("want it in doubt: %v", job)
		}
	})
}

func TestAMoveInDoubtIsNotSaidToBeAborted(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		s.fate = func(_, _ string) *trace.Report { return &trace.Report{Outcome: trace.InDoubt} }
		s.submit(&ferryv1.Order{Id: "j", Move: []string{"a"}, Deadline: durationpb.New(time.Hour)})
		s.expect("j", ferryv1.InDoubt)
	})
}

func TestOverlappingDrainsAllGetTheirWayAndEndTheMovesToTheirHosts(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		release := s.hold()
		s.submit(&ferryv1.Order{Id: "rack", Drain: "r0"})
		s.submit(&ferryv1.Order{Id: "named", Move: []string{"a"}, To: "r1h1"})
		s.submit(&ferryv1.Order{Id: "racked", Move: []string{"c"}, To: "r1"})
		s.submit(&ferryv1.Order{Id: "host", Drain: "r0h1"})
		s.submit(&ferryv1.Order{Id: "next", Drain: "r1"})
		s.submit(&ferryv1.Order{Id: "too-late", Move: []string{"a"}, To: "r1h0"})
		release()
		s.expect("named", ferryv1.Aborted)
		s.expect("racked", ferryv1.Aborted)
		s.expect("too-late", ferryv1.Refused)
		for _, id := range []string{"rack", "host", "next"} {
			s.expect(id, ferryv1.Drained)
		}
		s.expectAllIn("r2")
	})
}

func TestMovesOfOneVMTakeTurns(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		release := s.hold()
		s.submit(&ferryv1.Order{Id: "there", Move: []string{"a"}, To: "r1h0"})
		s.submit(&ferryv1.Order{Id: "back", Move: []string{"a"}, To: "r0h0"})
		release()
		s.expect("there", ferryv1.Committed)
		s.expect("back", ferryv1.Committed)
		if s.record("a").Sequence != 3 {
			t.Errorf("want it moved twice: %+v", s.record("a"))
		}
	})
}

func TestACordonOutlivesAWipedStore(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0"})
		s.expect("j", ferryv1.Drained)
		s.depose()
		s.store.Wipe()
		s.register(hostNames...)
		s.elect()
		s.await("r0 is cordoned again", func() bool { return s.cordoned("r0h0") && s.cordoned("r0h1") })
		s.undrain("r0", "r0h0", "r0h1")
		if s.cordoned("r0h0") || len(s.Maintenances()) > 0 {
			t.Errorf("the maintenance that was put back cannot be ended: %v", s.Maintenances())
		}
	})
}

func TestARackIsNotDrainedWhileAWipedStoreHasForgottenOneOfItsHosts(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.depose()
		s.with(func() { s.dead["r0h1"] = true })
		s.store.Wipe()
		s.register("r0h0", "r1h0", "r1h1", "r2h0")
		s.startController()
		expectHeldUp := func(id, by string) {
			s.submit(&ferryv1.Order{Id: id, Drain: "r0", Deadline: durationpb.New(10 * time.Second)})
			if job := s.expect(id, ferryv1.Partial); job.Holdup.GetSubject() != by {
				t.Errorf("it was held up by %v, not by %s", job.Holdup, by)
			}
		}
		expectHeldUp("first", addrOf("r0h1").String())

		// Its agent registers, and dies again before it has claimed its VMs.
		s.must(s.ledger.RegisterHost(t.Context(), fleet.Host{Name: "r0h1", Rack: "r0", Addr: addrOf("r0h1"), Memory: fleet.MiB}))
		expectHeldUp("second", "r0h1")

		s.submit(&ferryv1.Order{Id: "third", Drain: "r0"})
		s.register("r0h1")
		s.with(func() { s.dead["r0h1"] = false })
		s.expect("third", ferryv1.Drained)
		s.expectAllIn("r1", "r2")
	})
}

func TestADeadlineCountsFromWhenTheOrderWasGiven(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		order := &ferryv1.Order{Id: "j", Drain: "r0", Deadline: durationpb.New(time.Minute)}
		_, err := s.Submit(t.Context(), &ferryv1.SubmitJobRequest{Order: order, Waited: durationpb.New(2 * time.Minute)}, "tester")
		s.must(err)
		s.expect("j", ferryv1.Refused)
	})
}

func TestTheDeadlineThatARefusalAdvisesAllowsForTheWaitForALeader(t *testing.T) {
	for name, order := range map[string]*ferryv1.Order{"drain": {Drain: "r0"}, "partial": {Drain: "r0", Partial: true}, "preparation": {Drain: "r0", Prepare: true}} {
		t.Run(name, func(t *testing.T) {
			onStage(t, fourInR0(), func(t *testing.T, s *stage) {
				blockers := func(deadline time.Duration) []*ferryv1.Blocker {
					order.DryRun, order.Deadline = true, durationpb.New(deadline)
					job, err := s.Submit(t.Context(), &ferryv1.SubmitJobRequest{Order: order, Waited: durationpb.New(15 * time.Second)}, "tester")
					s.must(err)
					return job.Plan.Blockers
				}
				late := blockers(10 * time.Second)[0]
				advised, err := time.ParseDuration(regexp.MustCompile(`\d+s`).FindString(late.Cure))
				s.must(err)
				if again := blockers(advised); len(again) > 0 || !strings.Contains(late.Detail, "15s of the deadline had passed") {
					t.Errorf("the refusal is %v, and following its advice gives %v", late, again)
				}
			})
		})
	}
}

func TestAJobDoesNotTakeARestoredRecordsWordForWhereItsVMIs(t *testing.T) {
	onStage(t, map[string]string{"a": "r1h0"}, func(t *testing.T, s *stage) {
		s.depose()
		s.with(func() { s.dead["r1h0"] = true })
		incarnation := s.record("a").Incarnation
		s.edit("a", func(vm *fleet.VM) { vm.Host, vm.Incarnation = "r0h0", "an earlier one" })
		s.elect()

		s.submit(&ferryv1.Order{Id: "first", Move: []string{"a"}, Deadline: durationpb.New(time.Second)})
		if from := s.expect("first", ferryv1.Unknown).Moves[0].From; from != "" {
			t.Errorf("it is said to have stayed on %s, and nobody knows", from)
		}

		s.submit(&ferryv1.Order{Id: "second", Move: []string{"a"}})
		s.with(func() { s.dead["r1h0"] = false })
		s.edit("a", func(vm *fleet.VM) { vm.Host, vm.Incarnation = "r1h0", incarnation })
		if m := s.expect("second", ferryv1.Committed).Moves[0]; m.From != "r1h0" || m.To == "r1h0" {
			t.Errorf("it was on r1h0, and is said to have moved from %s to %s", m.From, m.To)
		}
	})
}

func TestAForgottenHostIsFoundThoughTheRestOfItsRackHasRebooted(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h1"}, func(t *testing.T, s *stage) {
		s.depose()
		s.with(func() { s.dead["r0h1"], s.rebooted = true, "r0h0" })
		s.store.Wipe()
		s.register("r0h0", "r1h0", "r1h1", "r2h0")
		s.startController()
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0", Deadline: durationpb.New(10 * time.Second)})
		s.expect("j", ferryv1.Partial)
	})
}

func TestADrainWaitsForAHostThatMayRunItsVM(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		s.depose()
		s.with(func() { s.dead["r2h0"] = true })
		s.edit("a", func(vm *fleet.VM) { vm.Reclaimed = true })
		s.startController()
		s.submit(&ferryv1.Order{Id: "first", Drain: "r0", Deadline: durationpb.New(15 * time.Second)})
		if reason := s.expect("first", ferryv1.Partial).Moves[0].Reason; !strings.Contains(reason, "may be running on r2h0") {
			t.Errorf("the VM stayed because %s", reason)
		}
		s.submit(&ferryv1.Order{Id: "second", Drain: "r0"})
		s.with(func() { s.dead["r2h0"] = false })
		s.expect("second", ferryv1.Drained)
	})
}
