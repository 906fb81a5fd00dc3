package jobs_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/knownbug"
)

// lead is elect, for a term that has the ledger's clock.
func (s *stage) lead() {
	s.depose()
	ctx, end := context.WithCancel(s.t.Context())
	terms := make(chan context.Context)
	go s.ledger.Lead(ctx, ledger.Leader{Name: "controller0"}, func(term context.Context) {
		s.fleet.Clock.TakeOverClock(term)
		terms <- term
		<-term.Done()
	})
	s.serveTerm(<-terms, end)
}

// silenceAll makes every host fall silent, or answer again.
func (s *stage) silenceAll(silent bool) {
	s.with(func() {
		for _, host := range hostNames {
			s.dead[host] = silent
		}
	})
}

// putClocksBack does so as far as a controller could tell: the hosts and the store have the time further ahead.
func (s *stage) putClocksBack(by time.Duration) {
	s.with(func() { s.ahead = &by })
	s.store.SetUptimeAhead(by)
}

// leadByTheStoresUptime begins a term whose heartbeats have it.
func (s *stage) leadByTheStoresUptime() {
	s.store.Reboot()
	s.lead()
	time.Sleep(time.Second)
}

func (s *stage) expectTimeLeft(id string, want time.Duration) {
	s.t.Helper()
	job, err := s.Get(id)
	s.must(err)
	if left := time.Until(job.Due.AsTime()); (left - want).Abs() > time.Minute {
		s.t.Errorf("job %s has %v left, want %v", id, left, want)
	}
}

func TestNoVMMovesAfterADeadlineThatALeaderLearnsOfLate(t *testing.T) {
	for step, outcome := range map[time.Duration]string{time.Hour: ferryv1.Partial, 0: ferryv1.Drained} {
		t.Run(step.String(), func(t *testing.T) {
			onStage(t, fourInR0(), func(t *testing.T, s *stage) {
				s.await("the hosts have been asked the time", s.fleet.Clock.HasClock)
				s.silenceAll(true)
				s.with(func() { s.dead["r1h0"] = false })
				time.Sleep(5 * time.Second)
				s.submit(&ferryv1.Order{Id: "drain", Drain: "r0"})
				s.putClocksBack(step)
				s.lead()
				time.Sleep(5 * time.Second)
				s.silenceAll(false)
				if job := s.expect("drain", outcome); step > 0 && job.Progress.Moved > 0 {
					t.Errorf("%d VMs were moved an hour after the deadline", job.Progress.Moved)
				}
			})
		})
	}
}

func TestAnOrderThatALeaderTakesWhileItGuessesTheTimeKeepsItsDeadline(t *testing.T) {
	for name, leaderChanges := range map[string]bool{"the same leader learns the time": false, "the next one does": true} {
		t.Run(name, func(t *testing.T) {
			onStage(t, fourInR0(), func(t *testing.T, s *stage) {
				s.hold()
				s.silenceAll(true)
				s.with(func() { s.dead["r1h0"] = false })
				time.Sleep(5 * time.Second)
				s.putClocksBack(time.Hour)
				s.lead()
				s.submit(&ferryv1.Order{Id: "drain", Drain: "r0", Deadline: durationpb.New(2 * time.Hour)})
				if leaderChanges {
					s.depose()
				}
				s.silenceAll(false)
				for range 2 {
					time.Sleep(5 * time.Second)
					s.lead()
					s.expectTimeLeft("drain", 2*time.Hour)
				}
			})
		})
	}
}

func TestAJobOutlastsClocksThatArePutForwardWhileNobodyCanTellTheTime(t *testing.T) {
	for name, rebooted := range map[string]bool{"the store's machine runs on": false, "it reboots": true} {
		t.Run(name, func(t *testing.T) {
			onStage(t, fourInR0(), func(t *testing.T, s *stage) {
				release := s.hold()
				s.leadByTheStoresUptime()
				s.submit(&ferryv1.Order{Id: "drain", Drain: "r0"})
				s.depose()
				s.silenceAll(true)
				time.Sleep(2 * time.Minute) // by the controllers' clocks, but not by the hosts'
				s.putClocksBack(-2 * time.Minute)
				if rebooted {
					s.store.Reboot()
				}
				for range 2 { // the first leader hands its doubt on
					s.lead()
					time.Sleep(5 * time.Second)
				}
				s.silenceAll(false)
				time.Sleep(5 * time.Second)
				if job, _ := s.Get("drain"); job.Over() {
					t.Fatalf("the job has ended %s although it has time left", job.Outcome)
				}
				release()
				s.expect("drain", ferryv1.Drained)
			})
		})
	}
}

// A leader that cannot tell waits for as long as the job had left, and moves nothing meanwhile.
func TestAJobEndsOnceItsDeadlineHasSurelyPassedThoughNoHostAnswers(t *testing.T) {
	for rebooted, limit := range map[bool]time.Duration{false: 5 * time.Second, true: 65 * time.Second} {
		t.Run(limit.String(), func(t *testing.T) {
			onStage(t, fourInR0(), func(t *testing.T, s *stage) {
				s.leadByTheStoresUptime()
				s.silenceAll(true)
				s.with(func() { s.dead["r1h0"] = false })
				time.Sleep(5 * time.Second)
				s.submit(&ferryv1.Order{Id: "drain", Drain: "r0"})
				s.depose()
				time.Sleep(2 * time.Minute)
				if rebooted {
					s.store.Reboot()
				}
				s.lead()
				time.Sleep(limit)
				if job, _ := s.Get("drain"); job.Outcome != ferryv1.Partial {
					t.Errorf("the job's outcome is %q", job.Outcome)
				}
			})
		})
	}
}

// orderByAGuess has a leader that hears from only one host take a drain with two hours to go, and die.
func (s *stage) orderByAGuess(lead func()) {
	s.hold()
	s.silenceAll(true)
	s.with(func() { s.dead["r1h0"] = false })
	time.Sleep(5 * time.Second)
	lead()
	s.submit(&ferryv1.Order{Id: "drain", Drain: "r0", Deadline: durationpb.New(2 * time.Hour)})
	s.depose()
}

func TestAnOrderByAGuessKeepsItsDeadlineThroughAStepWhileNobodyLeads(t *testing.T) {
	for name, silent := range map[string]bool{"the hosts answer the next leader": false, "they do not": true} {
		t.Run(name, func(t *testing.T) {
			onStage(t, fourInR0(), func(t *testing.T, s *stage) {
				s.orderByAGuess(s.leadByTheStoresUptime)
				s.putClocksBack(time.Hour) // so an hour has passed, which the clocks do not show
				s.silenceAll(silent)
				s.lead()
				s.expectTimeLeft("drain", time.Hour)
			})
		})
	}
}

func TestAnOrderByAGuessKeepsItsDeadlineIfALeaderLearnsTheTimeAndSavesNothing(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.putClocksBack(time.Hour)
		s.orderByAGuess(s.lead)
		s.silenceAll(false)
		ctx, end := context.WithTimeout(t.Context(), 5*time.Second)
		defer end()
		s.ledger.Lead(ctx, ledger.Leader{Name: "controller0"}, func(term context.Context) {
			s.fleet.Clock.TakeOverClock(term)
			<-term.Done()
		})
		s.lead()
		s.expectTimeLeft("drain", 2*time.Hour)
	})
}

func TestAnOrderByAClockThatTheStoreHasCarriedIsNotByAGuess(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.leadByTheStoresUptime()
		s.orderByAGuess(s.lead)
		s.putClocksBack(time.Hour)
		s.store.Reboot()
		s.silenceAll(false)
		s.lead()
		s.expectTimeLeft("drain", time.Hour)
	})
}

// The first leader had nothing but its wall clock, and no clock that runs now was read beside the order.
// All that the next leader finds would be the same had the step come before the order, with two hours left.
func TestAnOrderByAGuessKeepsItsDeadlineThroughAStepAndARebootOfTheStore(t *testing.T) {
	bug := knownbug.Expect(t, 47, `has (2h0m|1h59m).* left, want an hour`)
	defer bug.End()
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.orderByAGuess(s.leadByTheStoresUptime)
		s.putClocksBack(time.Hour)
		s.store.Reboot()
		s.silenceAll(false)
		s.lead()
		job, err := s.Get("drain")
		s.must(err)
		if left := time.Until(job.Due.AsTime()); (left - time.Hour).Abs() > time.Minute {
			bug.Errorf("the job has %v left, want an hour", left)
		}
	})
}

// The one host that has the time looks the same as one that lies.
func TestAJobKeepsItsDeadlineThroughAStepAndARebootOfTheStoreAndAllHostsButOne(t *testing.T) {
	bug := knownbug.Expect(t, 47, `has (2h0m|1h59m).* left, want an hour`)
	defer bug.End()
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.hold()
		s.leadByTheStoresUptime()
		s.submit(&ferryv1.Order{Id: "drain", Drain: "r0", Deadline: durationpb.New(2 * time.Hour)})
		s.depose()
		s.putClocksBack(time.Hour)
		s.store.Reboot()
		s.with(func() {
			s.timeless = map[string]bool{}
			for _, host := range hostNames[1:] {
				s.timeless[host] = true
			}
		})
		s.lead()
		job, err := s.Get("drain")
		s.must(err)
		if left := time.Until(job.Due.AsTime()); (left - time.Hour).Abs() > time.Minute {
			bug.Errorf("the job has %v left, want an hour", left)
		}
	})
}

func TestAJobThatHadNoLeaderAtItsDeadlineBlamesNoHost(t *testing.T) {
	onStage(t, fourInR0(), func(t *testing.T, s *stage) {
		s.with(func() { s.dead["r0h1"] = true })
		time.Sleep(5 * time.Second)
		s.submit(&ferryv1.Order{Id: "drain", Drain: "r0h1"})
		s.depose()
		s.with(func() { s.dead["r0h1"] = false })
		time.Sleep(2 * time.Minute)
		s.elect()
		if m := s.expect("drain", ferryv1.Partial).Moves[0]; !strings.Contains(m.Reason, "no controller was leading") {
			t.Errorf("%s stays: %s", m.Vm, m.Reason)
		}
	})
}

func TestAMoveFinishesUnderANewLeaderThatReachesOnlyItsSource(t *testing.T) {
	for step, outcome := range map[time.Duration]string{0: ferryv1.Committed, time.Hour: ferryv1.Aborted} {
		t.Run(step.String(), func(t *testing.T) {
			onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
				s.await("the hosts have been asked the time", s.fleet.Clock.HasClock)
				s.with(func() { s.late = map[string]*agentv1.SendRequest{} })
				s.submit(&ferryv1.Order{Id: "j", Move: []string{"a"}, To: "r1h0"})
				var order *agentv1.SendRequest
				s.await("the order is on its way", func() bool {
					s.with(func() { order = s.late["a"] })
					return order != nil
				})
				s.depose()
				s.begin("a", fleet.Move{ID: order.Move, From: "r0h0", To: "r1h0"}) // and has yet to be allowed to finish
				s.silenceAll(true)
				s.with(func() { s.late, s.dead["r0h0"], s.dead["r1h0"], s.deaf = nil, false, false, "r1h0" })
				s.putClocksBack(step)
				s.lead()
				s.expect("j", outcome)
			})
		})
	}
}
