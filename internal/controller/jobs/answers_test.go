package jobs_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/trace"
)

func (s *stage) cancel(id string) {
	_, err := s.Steer(s.t.Context(), &ferryv1.SteerJobRequest{Id: id, Cancel: true}, "tester")
	s.must(err)
}

func TestALateOrderCannotOpenAMoveThatWasCalledAborted(t *testing.T) {
	for name, meanwhile := range map[string]func(*stage){"one leader": func(*stage) {}, "a new leader": (*stage).elect} {
		t.Run(name, func(t *testing.T) {
			onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
				s.with(func() { s.late = map[string]*agentv1.SendRequest{} })
				s.submit(&ferryv1.Order{Id: "j", Move: []string{"a"}})
				var order *agentv1.SendRequest
				s.await("the order is on its way", func() bool {
					s.with(func() { order = s.late["a"] })
					return order != nil
				})
				storeWouldOpen := func() bool {
					entry, err := s.ledger.VM(t.Context(), "a")
					s.must(err)
					record := handover.Record(entry)
					return handover.CheckWrite("r0h0", record, handover.Open(record, order.Permit.Fleet())) == nil
				}
				if !storeWouldOpen() {
					t.Fatal("the order was never good")
				}
				s.cancel("j")
				meanwhile(s)
				if s.expect("j", ferryv1.Aborted); storeWouldOpen() {
					t.Error("the job is aborted, and the store would still let its source open the move")
				}
			})
		})
	}
}

func TestANewLeaderDoesNotRepeatTheEventsOfALostVMsMove(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		s.hold()
		s.submit(&ferryv1.Order{Id: "j", Move: []string{"a"}, To: "r1h0"})
		s.awaitOpen("a")
		s.with(func() { s.dead["r0h0"] = true })
		time.Sleep(time.Second)
		s.with(func() { // the host is back from a power cut
			clear(s.copies)
			clear(s.moves)
			s.dead["r0h0"] = false
		})
		s.expect("j", ferryv1.Lost)
		s.elect()
		time.Sleep(10 * time.Second)
		list, err := s.events.List(t.Context(), &ferryv1.ListEventsRequest{})
		s.must(err)
		var story []string
		for _, event := range list.Events {
			if strings.HasPrefix(event.Kind, "move.") {
				story = append(story, event.Kind+" "+event.Outcome)
			}
		}
		if got := strings.Join(story, ", "); got != "move.notice , move.outcome lost" {
			t.Errorf("the move's events are %s", got)
		}
	})
}

func TestAMoveThatGoesOnUnheardIsUnknownAndThenCommitted(t *testing.T) {
	for name, meanwhile := range map[string]func(*stage){"one leader": func(*stage) {}, "a new leader": (*stage).elect} {
		t.Run(name, func(t *testing.T) {
			onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
				release := s.hold()
				s.submit(&ferryv1.Order{Id: "j", Move: []string{"a"}, To: "r1h0", Deadline: durationpb.New(time.Hour)})
				s.awaitOpen("a")
				time.Sleep(time.Second) // for the move to be allowed to finish
				s.with(func() { s.dead["r0h0"], s.dead["r1h0"] = true, true })
				time.Sleep(30 * time.Second)
				if job, _ := s.Get("j"); job.Over() {
					t.Fatalf("the move may still finish, and its job is %s", job.Outcome)
				}
				s.cancel("j")
				s.expect("j", ferryv1.Unknown)

				meanwhile(s)
				s.with(func() { s.dead["r1h0"] = false })
				release()
				s.await("a has moved", func() bool { return s.record("a").Move.State == fleet.Settled })
				time.Sleep(time.Second)
				s.expect("j", ferryv1.Committed)
				s.elect()
				s.expect("j", ferryv1.Committed)
			})
		})
	}
}

func TestAMissedWriteIsReportedAlthoughItsSourceWasAwayAtTheCommit(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0", "b": "r0h1"}, func(t *testing.T, s *stage) {
		s.commitUnheard()
		if job := s.expect("j", ferryv1.Committed); !job.Moves[0].Unheard() {
			t.Errorf("the job does not show that the check is missing: %v", job)
		}
		s.with(func() { s.state = func(held *agentv1.Copy) { held.Damaged = held.Vm == "a" } })
		time.Sleep(time.Minute)
		list, err := s.events.List(t.Context(), &ferryv1.ListEventsRequest{})
		s.must(err)
		var damaged []string
		for _, event := range list.Events {
			if event.Kind == "vm.damaged" && event.Details["memory"] == "damaged" {
				damaged = append(damaged, event.Subjects...)
			}
		}
		if got := strings.Join(damaged, " "); got != "a" {
			t.Errorf("the events call %q damaged, want a once", got)
		}
		s.expectMemory(ferryv1.MemoryDamaged)
	})
}

func TestAJobShowsTheFailedCheckOfASourceThatWasAwayAtTheCommit(t *testing.T) {
	for frozen, want := range map[uint64]string{7: ferryv1.MemoryVerified, 8: ferryv1.MemoryDamaged, 0: ferryv1.MemoryPending} {
		t.Run(want, func(t *testing.T) {
			onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
				s.commitUnheard()
				s.expectMemory(ferryv1.MemoryPending)
				s.elect()
				s.expectMemory(ferryv1.MemoryPending)
				s.with(func() {
					for _, move := range s.moves {
						move.report = trace.Report{Outcome: trace.Moved, Digest: 7, Frozen: frozen}
					}
					s.dead["r0h0"] = false
				})
				time.Sleep(time.Minute)
				s.expectMemory(want)
				s.with(func() { s.dead["r0h0"] = true })
				s.elect()
				s.expectMemory(want)

				list, err := s.events.List(t.Context(), &ferryv1.ListEventsRequest{})
				s.must(err)
				var told []string
				for _, event := range list.Events {
					if result := event.Details["memory"]; result != "" {
						told = append(told, result)
					}
				}
				if !slices.Equal(told, slices.Compact([]string{ferryv1.MemoryPending, want})) {
					t.Errorf("the events call the memory %v", told)
				}
			})
		})
	}
}

func TestAMoveThatNoLeaderHasSeenEndIsPendingWhileItsSourceIsSilent(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		release := s.hold()
		s.submit(&ferryv1.Order{Id: "j", Move: []string{"a"}, To: "r1h0"})
		s.awaitOpen("a")
		time.Sleep(time.Second)
		s.depose()
		s.with(func() { s.dead["r0h0"] = true })
		release()
		time.Sleep(time.Second)
		s.elect()
		s.expectMemory(ferryv1.MemoryPending)
		s.with(func() { s.dead["r0h0"] = false })
		time.Sleep(time.Minute)
		s.expectMemory(ferryv1.MemoryVerified)
	})
}

func (s *stage) expectMemory(want string) {
	s.t.Helper()
	if job := s.expect("j", ferryv1.Committed); job.Moves[0].MemoryCheck != want {
		s.t.Fatalf("the job should call the memory %s: %v", want, job)
	}
}

// commitUnheard has job j move a from r0h0, which falls silent just before the commit.
func (s *stage) commitUnheard() {
	release := s.hold()
	s.submit(&ferryv1.Order{Id: "j", Move: []string{"a"}, To: "r1h0"})
	s.awaitOpen("a")
	time.Sleep(time.Second) // for the move to be allowed to finish
	s.with(func() { s.dead["r0h0"] = true })
	time.Sleep(time.Second)
	release()
	time.Sleep(time.Second)
}

func TestNoVMIsMovedWhileAnotherOfItsSpreadGroupIsInDoubt(t *testing.T) {
	tests := []struct {
		name      string
		meanwhile func(*stage)
		want      string
	}{
		{"the doubt lasts", func(*stage) {}, ferryv1.Partial},
		{"a new leader", (*stage).elect, ferryv1.Partial},
		{"the source dies", func(s *stage) { s.with(func() { s.dead["r0h0"] = true }) }, ferryv1.Drained},
		{"the VM is recovered", func(s *stage) { s.edit("a", func(vm *fleet.VM) { vm.Move.State = fleet.Aborted }) }, ferryv1.Drained},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			onStage(t, map[string]string{"a": "r0h0", "b": "r0h1"}, func(t *testing.T, s *stage) {
				s.edit("a", func(vm *fleet.VM) { vm.Policy.Spread = true })
				s.fate = func(vm, _ string) *trace.Report {
					if vm != "a" {
						return nil
					}
					s.state = func(held *agentv1.Copy) {
						if held.Vm == "a" {
							held.Gate, held.InDoubt = string(fleet.Released), true
						}
					}
					return &trace.Report{Outcome: trace.InDoubt}
				}
				s.submit(&ferryv1.Order{Id: "move", Move: []string{"a"}})
				s.expect("move", ferryv1.InDoubt)
				s.submit(&ferryv1.Order{Id: "drain", Drain: "r0h1"})
				time.Sleep(20 * time.Second)
				if move := s.record("b").Move; move.ID != "" {
					t.Fatalf("b has had a move while a is paused: %+v", move)
				}
				test.meanwhile(s)
				job := s.expect("drain", test.want)
				if reason := job.Moves[0].Reason; strings.Contains(reason, "ferry recover a") != (test.want == ferryv1.Partial) {
					t.Errorf("the drain has ended %s, with the reason %q", job.Outcome, reason)
				}
			})
		})
	}
}

// K24.
func TestAMoveThatNeverBeganIsCorrectedOnceItsSourceIsBack(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		s.with(func() { s.dead["r0h0"] = true })
		time.Sleep(10 * time.Second)
		s.run(&ferryv1.Order{Id: "j", Move: []string{"a"}, To: "r1h0"}, ferryv1.Unknown)
		for _, dead := range []bool{true, false} {
			s.depose()
			s.elect()
			s.expect("j", ferryv1.Unknown)
			s.with(func() { s.dead["r0h0"] = dead })
			time.Sleep(time.Minute)
		}
		s.expect("j", ferryv1.Aborted)
	})
}

// Bug 153.
func TestACheckIsNoLongerPendingOnceItsSourceIsBackWithoutTheCopy(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		s.commitUnheard()
		s.with(func() { clear(s.moves) })
		time.Sleep(5 * time.Minute)
		s.expectMemory(ferryv1.MemoryPending)
		s.with(func() { s.dead["r0h0"] = false })
		time.Sleep(5 * time.Minute)
		s.expectMemory(ferryv1.MemoryUnknown)
		s.elect()
		if s.expectMemory(ferryv1.MemoryUnknown); !s.expect("j", ferryv1.Committed).Moves[0].Unheard() {
			t.Error("a check without a result passes for a good one")
		}
	})
}
