package rollout

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// This file decides whether a new rollout may start, and forecasts its waves.

// A Trial makes dry runs of drains, and returns their jobs in the same order.
type Trial func(orders []*ferryv1.Order) []*ferryv1.Job

// Plan sets the waves, the estimate and the blockers. It ends a dry run, and a rollout that is refused:
// one that could do no rack at all, or whose drains alone would miss its deadline.
//
// A dry run tries the drain of every rack. The verdict needs only the first that has VMs and is accepted.
func (s *State) Plan(v *View, now time.Time, try Trial) {
	s.look(v, now)
	blocked := map[*ferryv1.RolloutRack]bool{}
	var untried []*ferryv1.RolloutRack
	for _, rack := range s.Racks {
		if b := s.findObstacle(rack); b != nil {
			s.Blockers, rack.Reason = append(s.Blockers, b), b.Reason
			blocked[rack] = b.Kind != ferryv1.BlockedByHold || !s.awaitsEndOfHold(rack)
		}
		if !blocked[rack] {
			untried = append(untried, rack)
		}
	}
	for _, h := range v.Hosts {
		if h.Forwards && h.Used > 0 && !h.Down {
			s.Blockers = append(s.Blockers, &ferryv1.Blocker{
				Kind: ferryv1.BlockedByRoutes, Subject: h.Name, Cure: "start the agent of " + h.Name,
				Reason: h.Name + " has lost its agent and forwards by old routes, so no rack that shares a tenant with it could become safe",
			})
		}
	}
	var sample *ferryv1.RolloutRack
	plans := map[*ferryv1.RolloutRack]*ferryv1.Plan{}
	for size := 1; len(untried) > 0 && (sample == nil || s.Order.DryRun); size = trialsAtOnce {
		batch := untried[:min(size, len(untried))]
		untried = untried[len(batch):]
		var orders []*ferryv1.Order
		for _, rack := range batch {
			orders = append(orders, s.trialOf(rack))
		}
		for i, job := range try(orders) {
			rack := batch[i]
			if job.Outcome == ferryv1.Refused {
				s.Blockers, rack.Reason, blocked[rack] = append(s.Blockers, s.blockersOf(job)...), clip(refusalOf(job).Reason), true
				continue
			}
			if s.Order.DryRun {
				noteRestarts(rack, job)
			}
			if plans[rack] = job.Plan; sample == nil && job.Plan.GetBytes() > 0 {
				sample = rack
			}
		}
	}

	doable := slices.DeleteFunc(slices.Clone(s.Racks), func(rack *ferryv1.RolloutRack) bool { return blocked[rack] })
	s.planWaves(doable)
	for _, rack := range doable {
		rack.Estimate = durationpb.New(s.extrapolate(plans[sample], sample, rack))
	}
	refusal := s.findRefusal(doable)
	for _, rack := range doable {
		if plans[rack] != nil {
			rack.Estimate = durationpb.New(plans[rack].PlannedTime() + plans[rack].StoppedDiskTime.AsDuration())
		}
	}
	s.forecast()
	switch {
	case refusal != nil:
		s.Refuse(refusal, now)
	case s.Order.DryRun:
		s.Stage, s.Ended = ferryv1.Planned, timestamppb.New(now)
		for _, rack := range doable {
			s.noteHosts(rack)
		}
	default:
		s.Blockers = nil // each rack has its reason, which is kept up to date
	}
}

// trialOf returns the dry run of a rack's drain, with all the time that one could have.
func (s *State) trialOf(rack *ferryv1.RolloutRack) *ferryv1.Order {
	order := s.drainOf(rack)
	order.DryRun, order.Deadline, order.Rollout = true, s.Order.Deadline, s.Order.Id
	if !s.windows.IsAlwaysOpen() {
		order.Deadline = durationpb.New(min(s.Order.Deadline.AsDuration(), s.longestDrain()))
	}
	return order
}

// blockersOf returns the blockers of such a trial, with the cures that a rollout has.
func (s *State) blockersOf(trial *ferryv1.Job) []*ferryv1.Blocker {
	for _, b := range trial.Plan.GetBlockers() {
		if b.Kind == "deadline" && !s.windows.IsAlwaysOpen() {
			b.Cure = fmt.Sprintf("widen --window, whose last %v is kept for the command and the reboot; or lower --return-within", s.turnaround())
		}
	}
	return trial.Plan.GetBlockers()
}

// Refuse ends a rollout that has not been started.
func (s *State) Refuse(b *ferryv1.Blocker, now time.Time) {
	s.Stage, s.Reason, s.Ended = ferryv1.Refused, b.Reason, timestamppb.New(now)
	s.Blockers = slices.Insert(s.Blockers, 0, b)
}

func (s *State) findRefusal(doable []*ferryv1.RolloutRack) *ferryv1.Blocker {
	if len(doable) == 0 {
		return &ferryv1.Blocker{Kind: ferryv1.BlockedByHost, Reason: "none of the racks can be drained"}
	}
	needed := timeOfWaves(doable, 0)
	if !s.windows.IsAlwaysOpen() && needed >= s.timeForDrains() {
		return &ferryv1.Blocker{
			Kind: "deadline", Cure: "raise --deadline or --at-once, or widen --window",
			Reason: fmt.Sprintf("the drains alone would take %v, and the windows before the deadline leave them %v", needed.Round(time.Second), s.timeForDrains().Round(time.Second)),
		}
	}
	if needed > s.Order.Deadline.AsDuration() {
		return &ferryv1.Blocker{
			Kind: "deadline", Cure: "raise --deadline or --at-once",
			Reason: fmt.Sprintf("the drains alone would take %v, and the deadline is %v", needed.Round(time.Second), s.Order.Deadline.AsDuration()),
		}
	}
	return nil
}

// refusalOf returns the first blocker of a job that was refused.
func refusalOf(job *ferryv1.Job) *ferryv1.Blocker {
	if blockers := job.GetPlan().GetBlockers(); len(blockers) > 0 {
		return blockers[0]
	}
	return &ferryv1.Blocker{Reason: "its drain was refused"}
}

// extrapolate estimates a rack's drain from the plan for another, which may be nil. Only the time on
// the wire grows with the memory.
func (s *State) extrapolate(plan *ferryv1.Plan, sample, rack *ferryv1.RolloutRack) time.Duration {
	if plan == nil {
		return 0
	}
	sampled, _ := s.view.memoryOf(sample)
	used, _ := s.view.memoryOf(rack)
	wire := min(plan.WireBound.AsDuration(), plan.PlannedTime())
	return plan.PlannedTime() - wire + time.Duration(min(float64(wire)*float64(used)/float64(max(sampled, 1)), float64(longestDeadline)))
}

// planWaves numbers the racks as they would be taken if all took equally long. A wave's racks must
// fit the budget and the fleet's free memory, and only one of them may hold the control plane.
func (s *State) planWaves(racks []*ferryv1.RolloutRack) {
	racks = slices.Clone(racks)
	for wave := int32(1); len(racks) > 0; wave++ {
		var taken []*ferryv1.RolloutRack
		spare, budget := s.view.freeMemory(), newBudget(s.Order, wave == 1)
		racks = slices.DeleteFunc(racks, func(rack *ferryv1.RolloutRack) bool {
			if !budget.allows(rack) {
				return false
			}
			used, free := s.view.memoryOf(rack)
			if len(taken) > 0 && used+free > spare || s.holdsControlPlane(rack) && slices.ContainsFunc(taken, s.holdsControlPlane) {
				return false
			}
			budget.spend(rack)
			rack.Wave, taken, spare = wave, append(taken, rack), spare-used-free
			return true
		})
	}
}

// timeOfWaves adds up the slowest drain of each wave, and so much more for each.
func timeOfWaves(racks []*ferryv1.RolloutRack, extra time.Duration) (total time.Duration) {
	slowest := map[int32]time.Duration{}
	for _, rack := range racks {
		slowest[rack.Wave] = max(slowest[rack.Wave], rack.Estimate.AsDuration()+extra)
	}
	for _, took := range slowest { // any order
		total += min(took, longestDeadline)
	}
	return total
}

// forecast sets the time that is still needed, by how much longer than their drains' estimates the
// racks have taken so far.
func (s *State) forecast() {
	var extra time.Duration
	done := slices.DeleteFunc(s.RacksIn(ferryv1.RackDone), func(rack *ferryv1.RolloutRack) bool { return rack.Began == nil })
	for _, rack := range done {
		extra += (rack.Since.AsTime().Sub(rack.Began.AsTime()) - rack.Estimate.AsDuration()) / time.Duration(len(done))
	}
	left := slices.DeleteFunc(append(s.inProgress(), s.RacksIn(ferryv1.RackWaiting)...), func(rack *ferryv1.RolloutRack) bool { return rack.Wave == 0 })
	s.Estimate = durationpb.New(timeOfWaves(left, extra))
}
