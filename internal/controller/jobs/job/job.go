// Package job holds a job, its tasks, and the view of the fleet against which they
// are planned.
//
// A job is an operator's order, such as "drain r0". It has one task for each VM that
// it concerns, and a task takes as many attempts as it needs. The package converts
// both to and from the API's messages, which are also what the ledger stores. It does
// no I/O, reads no clock and takes no lock.
package job

import (
	"cmp"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A Job is one order, with a task for each VM that the order concerns.
type Job struct {
	plan.Job
	Order   *ferryv1.Order
	User    string
	Started time.Time
	Due     time.Time     // its deadline
	Plan    *ferryv1.Plan // what was forecast when it was admitted

	Tasks []*Task
	ByVM  map[string]*Task

	Outcome  string // in the API's words; empty until it has ended
	Ended    time.Time
	Expected time.Time // its end, as last forecast
	Version  int       // rises whenever a task changes

	// A drain is Surveyed once the ledger is known to list every VM of its place. Until
	// then, Unaccounted has a blocker for each host that may run others.
	Surveyed    bool
	Unaccounted []*ferryv1.Blocker
	// Holdup is what keeps a drain from ending although all its tasks are over.
	Holdup *ferryv1.Blocker

	Preparation Preparation          // zero unless the job copies Ahead
	copiedAhead *ferryv1.CopiedAhead // replaced, never changed: readers share it

	Interventions []*ferryv1.Intervention
	ExtendedAt    time.Time // while it is paused: when its deadline was last extended

	fractionDone float64 // never falls
	samples      []*ferryv1.Sample
}

// New returns a job without tasks.
func New(order *ferryv1.Order, user string, started time.Time) *Job {
	j := &Job{
		Job:   plan.Job{Partial: order.GetPartial(), Limit: fleet.Rate(order.GetBandwidth()), Ahead: order.GetPrepare()},
		Order: order, User: user, Started: started,
		Due:  started.Add(order.TimeAllowed(started)),
		ByVM: map[string]*Task{},
	}
	if j.Ahead {
		j.Preparation = Preparation{Begins: started, Expires: j.Due.Add(cmp.Or(order.Keep.AsDuration(), ferryv1.DefaultKeep))}
	}
	return j
}

// ID is the id of the job's order.
func (j *Job) ID() string { return j.Order.GetId() }

// IsDrain reports whether the job empties a rack or a host.
func (j *Job) IsDrain() bool { return j.HasPlace() && !j.Ahead }

// HasPlace reports whether the job concerns every VM of a rack or a host, as a drain
// and a preparation do.
func (j *Job) HasPlace() bool { return j.Order.GetDrain() != "" }

// Cutoff is when the job's moves must have ended.
func (j *Job) Cutoff() time.Time {
	if j.Ahead {
		return j.Preparation.Expires
	}
	return j.AnswerBy()
}

// AnswerBy is when the job must have its outcome, if that is to reach the operator on time.
func (j *Job) AnswerBy() time.Time {
	return j.Due.Add(-min(answerMargin, j.Due.Sub(j.Started)/answerMarginDivisor))
}

// Overtakes reports whether the job gets to move a VM that an earlier job also wants
// to move. A drain only wants the VM gone, so it gives way to a move, or to a drain
// with a nearer deadline. Moves take turns. A preparation gives way to any later job.
func (j *Job) Overtakes(earlier *Job) bool {
	if earlier.Ahead || j.Ahead {
		return earlier.Ahead
	}
	return earlier.IsDrain() && (!j.IsDrain() || j.Due.Before(earlier.Due))
}

// TakeTasks moves the tasks of a draft to the job.
func (j *Job) TakeTasks(draft *Job) {
	j.Job, j.Tasks, j.ByVM, j.Version = draft.Job, draft.Tasks, draft.ByVM, draft.Version
	for _, t := range j.Tasks {
		t.Parent, t.Job = j, &j.Job
	}
}

// End gives the job its outcome.
func (j *Job) End(outcome string, now time.Time) { j.Outcome, j.Ended = outcome, now }

// Result is the outcome of a job whose tasks are all over.
func (j *Job) Result() string {
	ended := map[string]int{}
	for _, t := range j.Tasks {
		ended[t.State]++
	}
	switch moved := ended[ferryv1.Committed]; {
	case moved == len(j.Tasks) && j.IsDrain():
		return ferryv1.Drained
	case moved == len(j.Tasks):
		return ferryv1.Committed
	case moved > 0 || j.IsDrain():
		return ferryv1.Partial
	case ended[ferryv1.Lost] > 0: // "aborted" would say that the VM runs where it was
		return ferryv1.Lost
	case ended[ferryv1.InDoubt] > 0:
		return ferryv1.InDoubt
	}
	return ferryv1.Aborted
}
