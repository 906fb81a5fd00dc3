package jobs_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

func in(d time.Duration) *timestamppb.Timestamp { return timestamppb.New(time.Now().Add(d)) }

// run submits an order, which must end with that outcome.
func (s *stage) run(order *ferryv1.Order, outcome string) *ferryv1.Job {
	s.t.Helper()
	return s.expect(s.submit(order).Order.Id, outcome)
}

func (s *stage) undrain(place string, hosts ...string) {
	s.t.Helper()
	_, err := s.Undrain(s.t.Context(), place, hosts)
	s.must(err)
}

func (s *stage) steer(request *ferryv1.SteerJobRequest) {
	s.t.Helper()
	_, err := s.Steer(s.t.Context(), request, "tester")
	s.must(err)
}

// expectStages checks every maintenance, as "name:stage", with a "!" for one that is at risk.
func (s *stage) expectStages(want string) {
	s.t.Helper()
	var got []string
	for _, m := range s.Maintenances() {
		got = append(got, m.Name+":"+m.Stage+strings.Repeat("!", min(len(m.AtRisk), 1)))
	}
	if strings.Join(got, " ") != want {
		s.t.Fatalf("the maintenances are %q, want %q: %v", got, want, s.Maintenances())
	}
}

func (s *stage) expectPlacement(want map[string]string) {
	s.t.Helper()
	s.with(func() {
		if !maps.Equal(s.copies, want) {
			s.t.Errorf("the VMs are at %v, want %v", s.copies, want)
		}
	})
}

// ledgerText is every host, job and maintenance, as the ledger has them.
func (s *stage) ledgerText() string {
	time.Sleep(time.Second) // for any write that is queued
	text := fmt.Sprint(s.cordoned("r0h0"), s.cordoned("r1h0"), s.cordoned("r2h0"))
	for _, prefix := range []string{"jobs/", "maintenances/"} {
		documents, err := s.ledger.Documents(s.t.Context(), prefix)
		s.must(err)
		text += fmt.Sprint(documents)
	}
	return text
}

func TestAScheduleMovesVMsOnlyInItsWindow(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.submit(&ferryv1.Order{Id: "week", Drain: "r0", At: in(168 * time.Hour)})
		time.Sleep(time.Second)
		s.submit(&ferryv1.Order{Id: "night", Drain: "r0", At: in(time.Hour)})
		s.expectStages("week:scheduled night:scheduled")
		s.run(&ferryv1.Order{Drain: "r0"}, ferryv1.Refused)

		s.submit(&ferryv1.Order{Id: "night", Drain: "r0", At: in(10 * time.Second)})
		s.submit(&ferryv1.Order{Id: "night", Drain: "r0", At: in(30 * time.Second)})
		s.elect()
		time.Sleep(29 * time.Second)
		s.expectStages("week:scheduled night:preparing")
		s.expectPlacement(fourInR0())
		if s.cordoned("r0h0") || len(s.Reserved()) == 0 {
			t.Errorf("before its window, r0 is closed, or has reserved only %v", s.Reserved())
		}
		s.expect("night", ferryv1.Drained)
		s.expectAllIn("r1", "r2")
		s.expectStages("week:scheduled night:draining") // until a check has found it safe
	})
}

func TestNowDropsOnlyTheNextSchedule(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.submit(&ferryv1.Order{Id: "week", Drain: "r0", At: in(168 * time.Hour)})
		s.submit(&ferryv1.Order{Id: "night", Drain: "r0", At: in(8 * time.Hour)})
		s.run(&ferryv1.Order{Drain: "r0", Now: true}, ferryv1.Drained)
		s.expect("night", ferryv1.TakenOver)
		s.run(&ferryv1.Order{Drain: "r0"}, ferryv1.Drained) // asking again begins nothing early
		s.undrain("r0", "r0h0", "r0h1")
		s.expectStages("week:scheduled")
	})
}

func TestAScheduleIsWatchedAndOutlastsARefusal(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0", At: in(20 * time.Second)})
		s.cordon("r1h0", "r1h1", "r2h0")
		time.Sleep(10 * time.Second)
		s.expectStages("j:preparing!")
		time.Sleep(20 * time.Second)
		s.expectStages("j:draining!")
		s.must(s.ledger.UpdateHosts(t.Context(), []string{"r2h0"}, func(h *fleet.Host) { h.SetHolds(nil) }))
		s.expect("j", ferryv1.Drained)
	})
}

func TestAScheduleThatCannotFitItsWindowIsRefusedOrAtRisk(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.watch = func() []precopy.Point { return []precopy.Point{{Within: time.Second, Written: 64 * fleet.KiB}} }
		order := &ferryv1.Order{Id: "j", Drain: "r0", At: in(time.Second), Deadline: durationpb.New(time.Millisecond), Bandwidth: float64(10 * fleet.Mbit)}
		s.run(order, ferryv1.Refused)
		order.At = in(time.Hour)
		if job := s.submit(order); job.AtRisk.GetKind() != "deadline" {
			t.Errorf("with time to copy ahead, want it accepted and at risk: %v", job)
		}
	})
}

func TestAScheduleThatMissesItsWindowMovesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		miss            func(*stage)
		outcome, stages string
	}{
		"no controller leads": {func(s *stage) { s.depose(); time.Sleep(time.Minute); s.elect() }, ferryv1.Partial, "j:partial"},
		"it is paused":        {func(s *stage) { s.steer(&ferryv1.SteerJobRequest{Id: "j", Paused: new(true)}) }, ferryv1.Expired, ""},
		"it is cancelled":     {func(s *stage) { s.steer(&ferryv1.SteerJobRequest{Id: "j", Cancel: true}) }, ferryv1.Cancelled, ""},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, fourInR0(), func(t *testing.T, s *stage) {
				s.submit(&ferryv1.Order{Id: "j", Drain: "r0", At: in(10 * time.Second), Deadline: durationpb.New(10 * time.Second)})
				test.miss(s)
				s.expect("j", test.outcome)
				s.expectStages(test.stages)
				s.expectAllIn("r0")
			})
		})
	}
}

func TestARefusalLeavesTheLedgerAsItWas(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		before := s.ledgerText()
		s.run(&ferryv1.Order{Id: "j", Drain: "r0", Also: []string{"r1", "r2"}}, ferryv1.Refused)
		s.run(&ferryv1.Order{Id: "j", Drain: "r0", Exclude: []string{"r1", "r2h0"}}, ferryv1.Refused)
		if after := s.ledgerText(); after != before {
			t.Errorf("refused drains have changed the ledger to %s", after)
		}

		s.run(&ferryv1.Order{Id: "j", Drain: "r0", Exclude: []string{"r1"}}, ferryv1.Drained)
		s.expectAllIn("r2")
		before = s.ledgerText()
		s.run(&ferryv1.Order{ReturnTo: "r0", Deadline: durationpb.New(time.Millisecond)}, ferryv1.Refused)
		if after := s.ledgerText(); after != before {
			t.Errorf("a refused return has changed the ledger to %s", after)
		}
	})
}

func TestAReturnLiftsOnlyItsOwnHold(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.run(&ferryv1.Order{Id: "dimm", Drain: "r0h1"}, ferryv1.Drained)
		s.run(&ferryv1.Order{Id: "firmware", Drain: "r0"}, ferryv1.Drained)
		time.Sleep(time.Second) // for the job's end to be recorded
		s.elect()
		job := s.run(&ferryv1.Order{ReturnTo: "r0"}, ferryv1.Committed)
		if c := job.Moves[2]; job.Progress.Moved != 2 || c.State != ferryv1.Skipped || !strings.Contains(c.Reason, "maintenance dimm") {
			t.Errorf("want a and b back, and to hear why c and d are not: %v", job)
		}
		if s.cordoned("r0h0") || !s.cordoned("r0h1") {
			t.Error("want r0h0 open, and r0h1 closed")
		}
		s.run(&ferryv1.Order{ReturnTo: "r0h1"}, ferryv1.Committed)
		s.expectPlacement(fourInR0())
		s.expectStages("")
	})
}

func TestAVMKeepsItsFirstHomeUntilItIsMovedByHand(t *testing.T) {
	for _, racks := range [][]string{{"r0", "r1"}, {"r1", "r0"}} {
		t.Run(strings.Join(racks, " "), func(t *testing.T) {
			onStage(t, map[string]string{"a": "r0h0", "b": "r0h1", "c": "r1h0"}, func(t *testing.T, s *stage) {
				s.run(&ferryv1.Order{Drain: "r0", Exclude: []string{"r2"}}, ferryv1.Drained)
				s.run(&ferryv1.Order{Move: []string{"b"}, To: "r2h0"}, ferryv1.Committed)
				s.run(&ferryv1.Order{Drain: "r1"}, ferryv1.Drained)
				for _, rack := range racks {
					s.run(&ferryv1.Order{ReturnTo: rack}, ferryv1.Committed)
				}
				s.expectPlacement(map[string]string{"a": "r0h0", "b": "r2h0", "c": "r1h0"})
			})
		})
	}
}

func TestAScheduledReturnKeepsItsHostsClosedUntilItsWindow(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.run(&ferryv1.Order{ReturnTo: "r0", At: in(time.Minute)}, ferryv1.Refused)
		s.run(&ferryv1.Order{Id: "out", Drain: "r0"}, ferryv1.Drained)
		s.with(func() { s.dead["r0h0"] = true })
		s.must(s.ledger.UpdateHosts(t.Context(), []string{"r0h0"}, func(h *fleet.Host) { h.Down = true }))
		s.submit(&ferryv1.Order{Id: "back", ReturnTo: "r0", At: in(time.Minute)})
		if open := s.OpenHosts([]string{"r0h0", "r0h1"}); len(open) != 2 {
			t.Errorf("a return is ordered, and only %v could get a VM", open)
		}
		s.run(&ferryv1.Order{Move: []string{"a"}, To: "r0h1"}, ferryv1.Refused)
		time.Sleep(20 * time.Second)
		s.expectStages("out:returning!")
		s.with(func() { s.dead["r0h0"] = false })
		time.Sleep(30 * time.Second)
		s.expectStages("out:returning")
		if s.record("a").Host == "r0h0" || !s.cordoned("r0h0") {
			t.Error("the return has begun early")
		}
		s.expect("back", ferryv1.Committed)
		s.expectPlacement(fourInR0())
		s.expectStages("")
	})
}

func TestAVMThatIsDeletedDoesNotSpoilADrain(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.with(func() { s.dead["r0h1"] = true })
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0"})
		for _, vm := range []string{"c", "d"} {
			entry, err := s.ledger.VM(t.Context(), vm)
			s.must(err)
			_, _, err = s.ledger.Delete(t.Context(), entry)
			s.must(err)
			s.with(func() { delete(s.copies, vm) })
		}
		s.with(func() { s.dead["r0h1"] = false })
		s.expect("j", ferryv1.Drained)
	})
}

func TestAScheduleWaitsForAnOperatorAfterARestore(t *testing.T) {
	onStage(t, map[string]string{}, func(t *testing.T, s *stage) {
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0", At: in(20 * time.Second)})
		s.depose()
		s.store.Restart()
		time.Sleep(time.Second)
		s.elect()
		time.Sleep(30 * time.Second)
		s.expectStages("j:preparing!")
		if s.cordoned("r0h0") {
			t.Error("r0 has been closed, though the schedule may have been cancelled")
		}
		s.steer(&ferryv1.SteerJobRequest{Id: "j", Paused: new(false)})
		s.expect("j", ferryv1.Drained)
	})
}

func TestSchedulesWhoseWindowsOverlapShareTheRoom(t *testing.T) {
	vms := map[string]string{"a": "r0h0", "b": "r0h0", "c": "r0h0", "d": "r0h1", "e": "r0h1", "f": "r0h1"}
	onStage(t, vms, func(t *testing.T, s *stage) {
		s.cordon("r1h1")
		s.submit(&ferryv1.Order{Id: "second", Drain: "r0h1", At: in(8*time.Hour + 30*time.Second)})
		time.Sleep(time.Second)
		s.submit(&ferryv1.Order{Id: "first", Drain: "r0h0", At: in(8 * time.Hour)})
		time.Sleep(20 * time.Second)
		s.expectStages("second:scheduled first:scheduled")

		s.cordon("r1h0") // which leaves room for four VMs
		s.elect()
		time.Sleep(20 * time.Second)
		s.expectStages("second:scheduled! first:scheduled")

		s.steer(&ferryv1.SteerJobRequest{Id: "second", Cancel: true})
		s.expect("second", ferryv1.Cancelled)
		s.run(&ferryv1.Order{Drain: "r0h1", At: in(8*time.Hour - time.Minute)}, ferryv1.Refused)
		s.submit(&ferryv1.Order{Id: "week", Drain: "r0h1", At: in(168 * time.Hour)})
		time.Sleep(20 * time.Second)
		s.expectStages("first:scheduled week:scheduled")
	})
}

func TestARunningDrainWaitsForAnOperatorOnlyIfItComesFromABackup(t *testing.T) {
	for name, fromBackup := range map[string]bool{"restarted": false, "restored": true} {
		t.Run(name, func(t *testing.T) {
			onStage(t, fourInR0(), func(t *testing.T, s *stage) {
				s.with(func() { s.dead["r0h1"] = true })
				s.submit(&ferryv1.Order{Id: "j", Drain: "r0h1"})
				s.depose()
				s.store.Restart()
				s.with(func() { s.dead["r0h1"] = false })
				incarnation, err := s.ledger.Incarnation(t.Context())
				s.must(err)
				for vm := range fourInR0() {
					s.edit(vm, func(vm *fleet.VM) { vm.Incarnation = incarnation }) // as its host would
				}
				if fromBackup {
					s.must(s.ledger.PutDocument(t.Context(), ledgerv1.RestoreMark, []byte("today")))
					for range 2 { // the pause outlasts the mark
						s.elect()
						time.Sleep(10 * time.Second)
						s.expectPlacement(fourInR0())
					}
					s.steer(&ferryv1.SteerJobRequest{Id: "j", Paused: new(false)})
				}
				s.elect()
				s.expect("j", ferryv1.Drained)
			})
		})
	}
}

func TestAMaintenanceKeepsItsExclusions(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		release := s.hold()
		s.submit(&ferryv1.Order{Id: "first", Drain: "r0", Exclude: []string{"r1"}})
		s.run(&ferryv1.Order{Drain: "r0h0", Exclude: []string{"r2"}}, ferryv1.Refused) // the first would ignore that
		s.steer(&ferryv1.SteerJobRequest{Id: "first", Cancel: true})
		s.expect("first", ferryv1.Partial)
		release()
		time.Sleep(time.Second) // for the job's end to be recorded
		s.elect()
		s.run(&ferryv1.Order{Drain: "r0"}, ferryv1.Drained)
		s.expectAllIn("r2")

		s.run(&ferryv1.Order{ReturnTo: "r0"}, ferryv1.Committed)
		if next := s.run(&ferryv1.Order{Drain: "r0"}, ferryv1.Drained); len(next.Excluded) > 0 {
			t.Errorf("the next maintenance excludes %v", next.Excluded)
		}
	})
}

func TestADrainNamesThePreparedReturnThatItDrops(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.run(&ferryv1.Order{Drain: "r0"}, ferryv1.Drained)
		s.submit(&ferryv1.Order{Id: "back", ReturnTo: "r0", Prepare: true})
		if job := s.run(&ferryv1.Order{Drain: "r0"}, ferryv1.Drained); fmt.Sprint(job.Replaces) != "[back]" {
			t.Errorf("the drain says that it replaces %v", job.Replaces)
		}
	})
}

func TestAVMKeepsItsHomeWhileAnyMaintenanceHoldsIt(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		s.run(&ferryv1.Order{Drain: "r0h0", Exclude: []string{"r1", "r2"}}, ferryv1.Drained)
		s.with(func() { s.dead["r0h1"] = true })
		s.submit(&ferryv1.Order{Id: "rack", Drain: "r0"})
		time.Sleep(time.Second)
		s.steer(&ferryv1.SteerJobRequest{Id: "rack", Cancel: true})
		s.expect("rack", ferryv1.Partial)
		s.with(func() { s.dead["r0h1"] = false })
		s.undrain("r0h0", "r0h0") // which stays closed, as part of r0
		s.run(&ferryv1.Order{Drain: "r0"}, ferryv1.Drained)
		s.run(&ferryv1.Order{ReturnTo: "r0"}, ferryv1.Committed)
		s.expectPlacement(map[string]string{"a": "r0h0"})
	})
}

func TestAScheduleThatNeedsTheRoomOfTheOneJustBeforeItIsAtRisk(t *testing.T) {
	vms := map[string]string{"a": "r0h0", "b": "r0h0", "c": "r0h0", "d": "r1h0", "e": "r1h0", "f": "r1h0"}
	onStage(t, vms, func(t *testing.T, s *stage) {
		s.submit(&ferryv1.Order{Id: "first", Drain: "r0", At: in(8 * time.Hour)})
		second := s.submit(&ferryv1.Order{Id: "second", Drain: "r1", At: in(9 * time.Hour)})
		if !strings.Contains(second.AtRisk.GetReason(), "r0 (job first)") {
			t.Errorf("r2 cannot take the VMs of both racks, and the second drain says %v", second.AtRisk)
		}
		time.Sleep(20 * time.Second)
		s.expectStages("first:scheduled second:scheduled!")
		s.submit(&ferryv1.Order{Id: "second", Drain: "r1", At: in(32 * time.Hour)})
		time.Sleep(20 * time.Second)
		s.expectStages("first:scheduled second:scheduled")
	})
}

func TestOnlyAnOperatorCancelsAMaintenance(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0", At: in(10 * time.Second), Deadline: durationpb.New(10 * time.Second)})
		s.steer(&ferryv1.SteerJobRequest{Id: "j", Paused: new(true)})
		s.expect("j", ferryv1.Expired)
		time.Sleep(time.Second) // for the end to be recorded
		documents, err := s.ledger.Documents(t.Context(), "maintenances/j")
		s.must(err)
		var record ferryv1.Maintenance
		s.must(proto.Unmarshal(documents[0].Value, &record))
		if record.Stage != ferryv1.Expired {
			t.Errorf("the maintenance of a schedule that has expired is %s", record.Stage)
		}
	})
}

func TestAScheduleThatExpiresWhilePausedBlamesThePause(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0", At: in(10 * time.Second), Deadline: durationpb.New(10 * time.Second)})
		s.steer(&ferryv1.SteerJobRequest{Id: "j", Paused: new(true)})
		if why := s.expect("j", ferryv1.Expired).Holdup.GetReason(); !strings.Contains(why, "paused by tester") {
			t.Errorf("the schedule says that it expired because %q", why)
		}
	})
}

func TestAPreparationCountsOnlyTheVMsThatAreStillItsOwn(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.submit(&ferryv1.Order{Id: "ahead", Drain: "r0", Prepare: true})
		before, err := s.Get("ahead")
		s.must(err)
		s.run(&ferryv1.Order{Move: []string{before.Moves[0].Vm}}, ferryv1.Committed)
		time.Sleep(time.Second)
		after, err := s.Get("ahead")
		s.must(err)
		if p := after.Progress; p.Moved != 0 || p.Vms != 3 {
			t.Errorf("the preparation says that it has moved %d of %d VMs", p.Moved, p.Vms)
		}
	})
}

func TestAScheduleThatAnUndrainEndsHasMovedNoVM(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0", At: in(20 * time.Second)})
		s.cordon("r1h0", "r1h1", "r2h0")
		time.Sleep(30 * time.Second)
		s.undrain("r0")
		for _, task := range s.expect("j", ferryv1.Cancelled).Moves {
			if task.State == ferryv1.Committed {
				t.Errorf("the history says that %s has moved from %s to %s", task.Vm, task.From, task.To)
			}
		}
	})
}

func TestAShortDrainTakesNoPlaceFromAScheduleWhoseWindowIsOpen(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.submit(&ferryv1.Order{Id: "night", Drain: "r0h0", Also: []string{"r0h1"}, At: in(20 * time.Second), Deadline: durationpb.New(time.Hour)})
		s.cordon("r1h0", "r1h1", "r2h0")
		time.Sleep(30 * time.Second) // its window is open, and it has no room
		s.run(&ferryv1.Order{Drain: "r0h0", Partial: true, Deadline: durationpb.New(5 * time.Second)}, ferryv1.Partial)
		s.must(s.ledger.UpdateHosts(t.Context(), []string{"r2h0"}, func(h *fleet.Host) { h.SetHolds(nil) }))
		s.expect("night", ferryv1.Drained)
		s.expectAllIn("r2")
	})
}

func TestAVMKeepsItsHomeWhileAReturnToItIsUnderWay(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		s.run(&ferryv1.Order{Drain: "r0", Exclude: []string{"r2"}}, ferryv1.Drained)
		s.undrain("r0", "r0h0", "r0h1")
		release := s.hold()
		s.submit(&ferryv1.Order{Id: "back", ReturnTo: "r0"})
		s.awaitOpen("a")
		s.submit(&ferryv1.Order{Id: "next", Drain: "r1"})
		time.Sleep(time.Second)
		release()
		s.expect("back", ferryv1.Committed)
		s.expect("next", ferryv1.Drained)
		s.run(&ferryv1.Order{ReturnTo: "r1"}, ferryv1.Committed)
		s.expectPlacement(map[string]string{"a": "r0h0"})
	})
}

func TestAVMKeepsItsHomeIfADrainEndsItsMoveWithinTheRack(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		release := s.hold()
		s.submit(&ferryv1.Order{Id: "named", Move: []string{"a"}, To: "r0h1"})
		s.awaitOpen("a")
		s.submit(&ferryv1.Order{Id: "rack", Drain: "r0"})
		time.Sleep(time.Second)
		release()
		s.expect("named", ferryv1.Aborted)
		s.expect("rack", ferryv1.Drained)
		s.run(&ferryv1.Order{ReturnTo: "r0"}, ferryv1.Committed)
		s.expectPlacement(map[string]string{"a": "r0h0"})
	})
}

func TestADrainIsDrainedIfTheVMThatItLeftOutHasGone(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0", "b": "r0h0"}, func(t *testing.T, s *stage) {
		s.edit("b", func(vm *fleet.VM) { vm.Memory = fleet.GiB }) // which fits nowhere
		release := s.hold()
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0", Partial: true})
		s.awaitOpen("a")
		entry, err := s.ledger.VM(t.Context(), "b")
		s.must(err)
		_, _, err = s.ledger.Delete(t.Context(), entry)
		s.must(err)
		s.with(func() { delete(s.copies, "b") })
		time.Sleep(time.Second)
		release()
		s.expect("j", ferryv1.Drained)
	})
}

func TestAScheduleIsNotRefusedForTheRoomThatACancelledJobIsGivingUp(t *testing.T) {
	vms := map[string]string{"a": "r0h0", "b": "r0h0", "c": "r0h0", "d": "r0h1", "e": "r0h1", "f": "r0h1"}
	onStage(t, vms, func(t *testing.T, s *stage) {
		s.cordon("r1h0", "r1h1") // which leaves room for four VMs
		s.hold()
		s.submit(&ferryv1.Order{Id: "regretted", Drain: "r0h0"})
		for _, vm := range []string{"a", "b", "c"} {
			s.awaitOpen(vm)
		}
		s.with(func() { s.dead["r0h0"] = true }) // so its moves stay open for a while
		s.cancel("regretted")
		if job := s.submit(&ferryv1.Order{Drain: "r0h1", At: in(8 * time.Hour)}); job.Outcome == ferryv1.Refused {
			t.Errorf("the schedule is refused: %v", job.Plan.Blockers)
		}
	})
}
