package jobs_test

import (
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// A host that stalls looks silent or slow. That may cost time, never an outcome.

func (s *stage) cordon(hosts ...string) {
	s.must(s.ledger.UpdateHosts(s.t.Context(), hosts, func(h *fleet.Host) { h.Cordoned = true }))
}

func TestAJobGetsItsWayThoughAHostThatItNeedsSeemsSlow(t *testing.T) {
	for name, test := range map[string]struct {
		order   *ferryv1.Order
		outcome string
	}{
		"the only one that is open": {&ferryv1.Order{Drain: "r0"}, ferryv1.Drained},
		"the one that it names":     {&ferryv1.Order{Move: []string{"a"}, To: "r2h0"}, ferryv1.Committed},
		"the one that it empties":   {&ferryv1.Order{Drain: "r2"}, ferryv1.Drained},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, map[string]string{"a": "r0h0", "b": "r0h0", "c": "r2h0"}, func(t *testing.T, s *stage) {
				s.cordon("r1h0", "r1h1")
				s.TakeForSlow("r0h0", "r2h0")
				test.order.Id, test.order.Deadline = "j", durationpb.New(5*time.Second)
				s.submit(test.order)
				s.expect("j", test.outcome)
			})
		})
	}
}

func TestADrainIsNotRefusedForAPathThatAnEarlierOneAvoids(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0", "b": "r1h0"}, func(t *testing.T, s *stage) {
		release := s.hold()
		s.TakeForSlow("r0h0", "r2h0")
		s.submit(&ferryv1.Order{Id: "first", Drain: "r0"})
		s.awaitOpen("a")
		s.submit(&ferryv1.Order{Id: "second", Drain: "r1"})
		release()
		s.expect("first", ferryv1.Drained)
		s.expect("second", ferryv1.Drained)
	})
}

// Each destination has to get one VM of each size. The first to come back must
// not be given the largest two.
func TestATightFitOutlastsDestinationsThatComeBackOneByOne(t *testing.T) {
	vms := map[string]string{"a": "r0h0", "b": "r0h0", "c": "r0h0", "d": "r0h1", "e": "r0h1", "f": "r0h1"}
	onStage(t, vms, func(t *testing.T, s *stage) {
		for vm, quarters := range map[string]fleet.Bytes{"a": 7, "b": 5, "c": 4, "d": 7, "e": 5, "f": 4} {
			s.edit(vm, func(vm *fleet.VM) { vm.Memory = quarters * fleet.MiB / 4 })
		}
		s.cordon("r2h0")
		release := s.hold()
		s.submit(&ferryv1.Order{Id: "j", Drain: "r0"})
		s.with(func() { s.dead["r1h0"], s.dead["r1h1"] = true, true })
		time.Sleep(2 * time.Second)
		release()
		for _, host := range []string{"r1h0", "r1h1"} {
			s.with(func() { s.dead[host] = false })
			time.Sleep(time.Second)
		}
		s.expect("j", ferryv1.Drained)
	})
}

// tooHot is how a VM writes that cannot be moved at 10Mbit.
var tooHot = []precopy.Point{{Within: time.Millisecond, Written: fleet.MiB}}

func TestAStallDoesNotMakeABurstPassForAHabit(t *testing.T) {
	for name, test := range map[string]struct {
		hotProfiles int
		first       time.Duration // the first profile takes this long
		outcome     string
	}{
		"a burst on each side of a stall": {2, 2 * time.Second, ferryv1.Drained},
		"a habit":                         {1000, 0, ferryv1.Refused},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
				var profiles atomic.Int32
				s.watch = func() []precopy.Point {
					n := int(profiles.Add(1))
					if n == 1 {
						time.Sleep(test.first)
					}
					if time.Sleep(256 * time.Millisecond); n > test.hotProfiles {
						return nil
					}
					return tooHot
				}
				s.submit(&ferryv1.Order{Id: "j", Drain: "r0", Bandwidth: float64(10 * fleet.Mbit)})
				job := s.expect("j", test.outcome)
				if took := job.Ended.AsTime().Sub(job.Started.AsTime()); test.outcome == ferryv1.Refused && took > 2*time.Second {
					t.Errorf("the refusal took %v", took)
				}
			})
		})
	}
}

func TestALeaderThatIsDeposedDuringAdmissionRefusesNothing(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0"}, func(t *testing.T, s *stage) {
		s.watch = func() []precopy.Point { return tooHot }
		time.AfterFunc(250*time.Millisecond, s.depose)
		order := &ferryv1.Order{Drain: "r0", Bandwidth: float64(10 * fleet.Mbit)}
		if job, err := s.Submit(t.Context(), &ferryv1.SubmitJobRequest{Order: order}, "tester"); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("want to be sent to the next leader, got %v and %v", job, err)
		}
	})
}

func TestDrainsThatAreOrderedTogetherAvoidEachOthersRacks(t *testing.T) {
	onStage(t, map[string]string{"a": "r0h0", "b": "r1h0", "c": "r2h0"}, func(t *testing.T, s *stage) {
		s.watch = func() []precopy.Point { time.Sleep(250 * time.Millisecond); return nil }
		go s.submit(&ferryv1.Order{Id: "first", Drain: "r0"})
		time.Sleep(100 * time.Millisecond)
		s.submit(&ferryv1.Order{Id: "second", Drain: "r1"})
		if tries := s.expect("first", ferryv1.Drained).Moves[0].Attempts; len(tries) != 1 || tries[0].To != "r2h0" {
			t.Errorf("the first drain has made the moves %v", tries)
		}
	})
}
