package job

import (
	"time"

	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// An Action is something for the caller to do. FetchProfiles, Survey and Cordon are
// repeated at every turn until they have had their effect.
type Action interface{ action() }

type (
	// StartMove asks the source to begin the task's attempt. The caller then passes
	// on what the source says: see State.RecordProgress.
	StartMove struct {
		Task     *Task
		Attempt  *attempt.Attempt
		PathRate fleet.Rate // with no other move on the path
		TimeLeft time.Duration
	}

	// AttachToMove is like StartMove, for a move that another leader began.
	AttachToMove struct {
		Task    *Task
		Attempt *attempt.Attempt
	}

	// TakeOverMove means that an attempt, which a preparation began, now belongs to the task.
	TakeOverMove struct {
		Task    *Task
		Attempt *attempt.Attempt
	}

	// InstructSource tells the source its latest Instructions.
	InstructSource struct{ Attempt *attempt.Attempt }

	// MoveEnded means that the attempt's source need not be followed any more.
	MoveEnded struct {
		Task    *Task
		Attempt *attempt.Attempt
		Report  trace.Report
	}

	// FetchProfiles asks a host how the tasks' VMs write: see State.SetProfile.
	FetchProfiles struct {
		Host  string
		Tasks []*Task
	}

	// ForgetProfile drops a VM's cached profile, which its moves have proved wrong.
	ForgetProfile struct{ VM string }

	// ForecastNow asks for a Forecast, ahead of the routine one.
	ForecastNow struct{}

	// Survey searches a drain's place for VMs that the ledger does not show, and then
	// sets the job's Surveyed and Unaccounted.
	Survey struct{ Job *Job }

	// Cordon writes to the ledger that the hosts take no VMs.
	Cordon struct{ Hosts []string }

	// SaveTask writes the task to the ledger.
	SaveTask struct{ Task *Task }

	// SaveJob writes the job to the ledger, and submits the drain that it has scheduled if that is due.
	SaveJob struct{ Job *Job }

	// JobEnded writes the job to the ledger, and tells its watchers.
	JobEnded struct{ Job *Job }

	// WarnOfSlowHost tells the operator that a host has been marked slow.
	WarnOfSlowHost struct {
		Host string
		Rate fleet.Rate
	}
)

func (StartMove) action()      {}
func (AttachToMove) action()   {}
func (InstructSource) action() {}
func (MoveEnded) action()      {}
func (FetchProfiles) action()  {}
func (ForgetProfile) action()  {}
func (ForecastNow) action()    {}
func (Survey) action()         {}
func (Cordon) action()         {}
func (TakeOverMove) action()   {}
func (SaveJob) action()        {}
func (SaveTask) action()       {}
func (JobEnded) action()       {}
func (WarnOfSlowHost) action() {}

// Instructions are what a source should do with its move now.
type Instructions struct {
	Share        plan.Share
	CancelReason string // if it is not empty, the source should abort the move

	// These may have changed since the move began, above all if another job has taken it over.
	Ahead    bool
	Cutoff   time.Time
	PathRate fleet.Rate
	Profile  precopy.Profile // zero unless it was measured
}

// InstructionsFor returns the instructions for an attempt of the task, unless that has ended.
func InstructionsFor(t *Task, a *attempt.Attempt) (_ Instructions, ended bool) {
	in := Instructions{Share: t.Share, CancelReason: a.CancelReason(), Ahead: t.Parent.Ahead, Cutoff: t.Parent.Cutoff(), PathRate: t.Cost().Path}
	if t.Prepared() && !t.Share.Finish {
		in.Ahead = true // a move that has been taken over stays as it was until its turn comes
	}
	if t.Profiled {
		in.Profile = t.Profile()
	}
	return in, t.Attempt != a || a.HasReport()
}

// An outbox collects actions.
type outbox []Action

func (o *outbox) add(a Action) { *o = append(*o, a) }

// cancel asks the source to abort the attempt. It may be too late for that.
func (o *outbox) cancel(a *attempt.Attempt, reason string) {
	if a.Cancel(reason) {
		o.add(InstructSource{a})
	}
}

// finish gives the task its final state.
func (o *outbox) finish(t *Task, state, reason string) {
	t.SetState(state, reason)
	o.add(SaveTask{t})
}
