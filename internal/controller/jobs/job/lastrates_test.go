package job

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/health"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// K26. The VM needs about a second at its links' configured rate.
func TestAnEstimateRemembersASlowLinkUntilMovesFindItFast(t *testing.T) {
	s := newStory(&ferryv1.Order{Move: []string{"a"}})
	s.State = newState()
	carry := func(share fleet.Rate) {
		for range 100 {
			s.now = s.now.Add(100 * time.Millisecond)
			s.health.NoteRate(health.Path{From: "r0h0", To: "r1h0"}, plan.Expectation{Rate: fleet.Gbit, FromRack: "r0", ToRack: "r1"}, share*fleet.Gbit, 100*time.Millisecond, s.now)
		}
		s.now = s.now.Add(time.Hour)
		s.health.Prune(s.now)
	}
	dryRun := func() *Job {
		draft := New(&ferryv1.Order{Id: "dry", Move: []string{"a"}, DryRun: true, Deadline: durationpb.New(5 * time.Second)}, "ann", s.now)
		task := draft.Add(s.vm.Spec, s.vm.Host)
		task.AssumeIdle()
		task.Profiled = true
		admission := NewAdmission(draft)
		trial := admission.NewTrial(s.State, s.view(), 0, s.now)
		trial.Plan()
		admission.Conclude(trial, s.now)
		return draft
	}
	fast := dryRun().Plan.Estimate.AsDuration()
	carry(0.1)
	if j := dryRun(); j.Outcome != JobPlanned || j.Plan.Estimate.AsDuration() < 7*fast || j.Plan.PlannedTime() != fast || j.atRisk() == nil {
		t.Errorf("at a tenth of the rate that gave %v, the job is %s, with the plan %v and the risk %v", fast, j.Outcome, j.Plan, j.atRisk())
	}
	carry(1)
	if j := dryRun(); j.Plan.Estimate.AsDuration() != fast || j.atRisk() != nil {
		t.Errorf("with the link mended, the plan is %v and the risk %v", j.Plan, j.atRisk())
	}
}
