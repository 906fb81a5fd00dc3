package jobs

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A job is one order, and a task for each VM that it concerns.
type job struct {
	plan.Job
	order   *ferryv1.Order
	user    string
	started time.Time
	due     time.Time
	promise *ferryv1.Plan

	tasks []*task
	byVM  map[string]*task

	admitted chan struct{} // closed once it is running, refused or forgotten
	done     chan struct{} // closed once it has ended
	ended    time.Time
	outcome  string

	expected time.Time // its end, as last forecast
	share    float64   // of it that is done; never falls
	version  int       // rises when a task changes

	// Of a drain: whether the ledger is known to have all the VMs of its place, the
	// hosts that may have others, and what keeps it from ending once they have moved.
	surveyed    bool
	unaccounted []*ferryv1.Blocker
	holdup      *ferryv1.Blocker

	interventions []*ferryv1.Intervention
	stoodUntil    time.Time // while it is paused: when due was last put off
	samples       []*ferryv1.Sample
}

func newJob(order *ferryv1.Order, user string, started time.Time) *job {
	return &job{
		Job:   plan.Job{Partial: order.GetPartial(), Limit: fleet.Rate(order.GetBandwidth())},
		order: order, user: user, started: started,
		due:  started.Add(cmp.Or(order.GetDeadline().AsDuration(), ferryv1.DefaultDeadline)),
		byVM: map[string]*task{}, admitted: make(chan struct{}), done: make(chan struct{}),
	}
}

func (j *job) id() string   { return j.order.GetId() }
func (j *job) drains() bool { return j.order.GetDrain() != "" }

// lastCall is when its moves must have ended, if its answer is to be on time.
func (j *job) lastCall() time.Time { return j.due.Add(-min(2*tick, j.due.Sub(j.started)/20)) }

func (j *job) end(outcome string, now time.Time) {
	j.outcome, j.ended = outcome, now
	close(j.done)
}

// result is the outcome of a job whose tasks are all over.
func (j *job) result() string {
	ended := map[string]int{}
	for _, t := range j.tasks {
		ended[t.state]++
	}
	switch moved := ended[ferryv1.Committed]; {
	case moved == len(j.tasks) && j.drains():
		return ferryv1.Drained
	case moved == len(j.tasks):
		return ferryv1.Committed
	case moved > 0 || j.drains():
		return ferryv1.Partial
	case ended[ferryv1.Lost] > 0: // "aborted" would say that it runs where it was
		return ferryv1.Lost
	case ended[ferryv1.InDoubt] > 0:
		return ferryv1.InDoubt
	}
	return ferryv1.Aborted
}

// describe tells of the job, and of some of its tasks.
func (j *job) describe(tasks []*task) *ferryv1.Job {
	out := &ferryv1.Job{
		Order: j.order, User: j.user, Started: timestamppb.New(j.started),
		Outcome: j.outcome, Plan: j.promise, Progress: j.progress(), Holdup: j.holdup,
		Due: timestamppb.New(j.due), Bandwidth: float64(j.Limit), Paused: j.Paused && j.outcome == "", Interventions: slices.Clip(j.interventions),
	}
	if j.outcome != "" {
		out.Ended = timestamppb.New(j.ended)
	}
	for _, t := range tasks {
		out.Moves = append(out.Moves, t.describe())
	}
	return out
}

func (j *job) progress() *ferryv1.Progress {
	p := &ferryv1.Progress{Vms: int32(len(j.tasks))}
	var done, all float64
	for _, t := range j.tasks {
		bytes := float64(cmp.Or(t.forecast.GetBytes(), int64(t.VM.Memory)))
		all += bytes
		for _, a := range t.attempts {
			p.Sent += a.Sent
		}
		switch {
		case t.state == ferryv1.Committed:
			p.Moved++
			done += bytes
		case t.state == ferryv1.Copying && t.attempt != nil:
			p.Moving++
			p.Sent += int64(t.Sent)
			done += min(float64(t.Sent), 0.95*bytes)
			if t.Stage == plan.Cold || t.Stage == plan.Hot {
				p.Rate += t.attempt.progress.GetRate()
			}
		}
	}
	if all > 0 {
		j.share = max(j.share, done/all)
	}
	p.Done = j.share
	if j.outcome == "" {
		p.Left = durationpb.New(max(time.Until(j.expected), 0))
	}
	return p
}

// restore is the job that a record describes.
func restore(record *ferryv1.Job) *job {
	j := newJob(record.Order, record.User, record.Started.AsTime())
	j.promise, j.share, j.due = record.Plan, record.Progress.GetDone(), record.Due.AsTime()
	j.expected = j.started.Add(record.Plan.GetEstimate().AsDuration())
	j.restoreSteering(record)
	j.samples = record.Samples
	close(j.admitted)
	for _, m := range record.Moves {
		t := j.add(fleet.Spec{Name: m.Vm, Memory: fleet.Bytes(m.Memory)}, m.From)
		t.To, t.Within, t.forecast, t.attempts = m.To, m.Within, m.Forecast, m.Attempts
		if m.Policy != nil {
			t.VM.Policy, _ = m.Policy.Apply(fleet.Policy{}) // for the record; a move goes by the ledger's
		}
		if m.Over() {
			t.set(m.State, m.Reason)
		}
	}
	if record.Over() {
		j.holdup = record.Holdup
		j.end(record.Outcome, record.Ended.AsTime())
	}
	return j
}
