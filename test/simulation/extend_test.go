package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// These runs hold a drain, a move or a rollout up until after its deadline, which an operator extends while faults strike.

// Seeds from extendSeeds on stand for these runs.
const extendSeeds = 13_100_000_000

func TestAnExtendedJobFinishesUnderFaults(t *testing.T) {
	total := tally{}
	for _, r := range playAll(t, build(t), seedsFrom(extendSeeds+*firstSeed, max(*steps/50, 30)), func(result) bool { return false }) {
		if total.add(r.Tally); r.Failure != "" {
			t.Errorf("seed %d: %s", r.Seed, r.Failure)
		}
	}
	if t.Log(total); total["extended jobs"] == 0 || total["extended drains of rollouts"] == 0 {
		t.Error("the runs have proved nothing")
	}
}

func drawExtensions(seed int) script {
	story := (*world).extendJob
	if seed%3 == 0 {
		story = (*world).extendRollout
	}
	return script{seed: seed, racks: 4, vms: 12, steps: []step{{kind: &kind{do: story}, choice: newDice(uint64(seed), 1).Uint64()}}}
}

const shortDeadline, longDeadline = 40 * time.Second, 10 * time.Minute

// deadlineOf is the order's own, until the store has a later one. So the rule `window` fails if an extension acts any sooner.
func (w *world) deadlineOf(o *order) time.Duration {
	var stored ferryv1.Job
	if o.isExtended && proto.Unmarshal(w.store.records[ledgerv1.DocumentPrefix+"jobs/"+o.Id].GetValue(), &stored) == nil && stored.Due != nil {
		return max(o.Deadline.AsDuration(), stored.Due.AsTime().Sub(stored.Opens.AsTime()))
	}
	return o.Deadline.AsDuration()
}

func (w *world) extendJob(d dice) {
	w.pass(2 * time.Second)
	request := &ferryv1.Order{Id: "late", Drain: "r0", Deadline: durationpb.New(shortDeadline), Bandwidth: float64(linkRate / 8)}
	want := ferryv1.Drained
	if vms := w.vmsOn(w.hostsIn("r0")); len(vms) > 0 && d.oneIn(3) {
		request.Drain, request.Move, want = "", []string{vms[0].Name}, ferryv1.Committed
	}
	w.give(d, request)
	o := w.orders[len(w.orders)-1]
	o.isExtended = true
	w.steer(&ferryv1.SteerJobRequest{Id: o.Id, Paused: new(true)})
	isResumedFirst := d.oneIn(2) // so that moves are open as the deadline changes
	if w.pass(d.between(0, shortDeadline/2)); isResumedFirst {
		w.steer(&ferryv1.SteerJobRequest{Id: o.Id, Paused: new(false)})
	}
	if !d.oneIn(3) {
		w.strikeControlPlane(d)
	}
	answer, r := tell(w, ferryv1.FerryServiceClient.SteerJob, &ferryv1.SteerJobRequest{Id: o.Id, Deadline: durationpb.New(longDeadline)})
	if !r.done() || answer.Job.Over() {
		return
	}
	w.count("extended jobs")
	w.strikeControlPlane(d)
	w.pass(shortDeadline)
	w.eventually("the faults end", func() error { return failUnless(w.calmFor(settleTime)) })
	w.steer(&ferryv1.SteerJobRequest{Id: o.Id, Paused: new(false)})
	var job *ferryv1.Job
	w.eventually("the extended job ends", func() error {
		response, _ := peek(w, ferryv1.FerryServiceClient.GetJob, &ferryv1.GetJobRequest{Id: o.Id})
		job = response.GetJob()
		return failUnless(job.Over())
	})
	if length := job.GetDue().AsTime().Sub(job.GetOpens().AsTime()); job.GetOutcome() != want || (length-longDeadline).Abs() > time.Second {
		w.fail(ruleProgress, "%s was extended to %v, and has ended %q with a window of %v", o.Id, longDeadline, job.GetOutcome(), length)
	}
}

func (w *world) extendRollout(d dice) {
	w.pass(2 * time.Second)
	c := w.giveRollout(d, shortDeadline)
	o := w.orders[len(w.orders)-1]
	c.flawless = true
	steer := func(action string) reply {
		_, r := tell(w, ferryv1.FerryServiceClient.SteerRollout, &ferryv1.SteerRolloutRequest{Id: c.Id, Action: action, Deadline: durationpb.New(longDeadline)})
		return r
	}
	w.pass(d.between(0, time.Second))
	steer(ferryv1.SteerPause)
	w.pass(d.between(0, shortDeadline/4))
	if o.Deadline = durationpb.New(longDeadline + 2*operatorPatience); o.denied || !steer(ferryv1.SteerExtend).done() {
		return
	}
	if w.pass(d.between(0, time.Second)); d.oneIn(2) {
		w.strikeControlPlane(d)
	}
	w.pass(shortDeadline)
	w.eventually("the faults end", func() error { return failUnless(w.calmFor(settleTime)) })
	jobs, _ := ask(w, ferryv1.FerryServiceClient.ListJobs, &ferryv1.ListJobsRequest{})
	if slices.ContainsFunc(jobs.GetJobs(), func(job *ferryv1.Job) bool {
		return job.Paused && job.Due.AsTime().Sub(job.Opens.AsTime()) > shortDeadline
	}) {
		w.count("extended drains of rollouts")
	}
	c.resumed = time.Now()
	steer(ferryv1.SteerResume)
	w.eventually("the extended rollout is done", func() error {
		found, _ := ask(w, ferryv1.FerryServiceClient.GetRollout, &ferryv1.GetRolloutRequest{Id: c.Id})
		if stage := found.GetRollout().GetStage(); stage != ferryv1.RolloutDone {
			return fmt.Errorf("it is %s: %s", stage, found.GetRollout().GetReason())
		}
		return nil
	})
}
