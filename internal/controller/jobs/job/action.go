package job

import (
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// An Action is something for the caller to do. FetchProfiles, Survey, OpenWindow, RevokePermit,
// PollHost and EditHosts are repeated until they have had their effect.
type Action interface{ action() }

type (
	// StartMove asks the source to begin the task's attempt. The caller then passes
	// on what the source says: see State.RecordProgress.
	StartMove struct {
		Task    *Task
		Attempt *attempt.Attempt
		Grant   control.Grant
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

	// InstructSource tells the source its latest Grant, or to abort.
	InstructSource struct{ Attempt *attempt.Attempt }

	// MoveEnded means that the attempt's source need not be followed any more.
	MoveEnded struct {
		Task    *Task
		Attempt *attempt.Attempt
		Report  trace.Report
	}

	// RevokePermit gives the VM's record a later permit than the one with that serial, unless
	// the record has a move open. The store then lets no source open the move that it was for.
	RevokePermit struct {
		VM     string
		Serial int64
	}

	// PollHost asks a host which copies it holds, ahead of the routine poll.
	PollHost struct{ Host string }

	// FetchProfiles asks a host how the tasks' VMs write: see State.SetProfile.
	FetchProfiles struct {
		Host  string
		Tasks []*Task
	}

	// ForgetProfile drops a VM's cached profile, which its moves have proved wrong.
	ForgetProfile struct{ VM string }

	// ForecastNow asks for a Forecast, ahead of the routine one.
	ForecastNow struct{}

	// TurnAgain asks for another turn at once.
	TurnAgain struct{}

	// Survey searches one of a drain's places for VMs that the ledger does not show: see Job.NoteSurvey.
	Survey struct {
		Job   *Job
		Place string
	}

	// OpenWindow asks for the admission of a schedule's Redraft: see State.Replan.
	OpenWindow struct{ Job *Job }

	// EditHosts changes hosts' records in the ledger.
	EditHosts struct{ Edits map[string]HostEdit }

	// SaveTask writes the task to the ledger.
	SaveTask struct{ Task *Task }

	// SaveJob writes the job to the ledger.
	SaveJob struct{ Job *Job }

	// JobEnded writes the job to the ledger, and tells its watchers.
	JobEnded struct{ Job *Job }

	// JobRevised tells of the new outcome of a job that had ended before one of its moves.
	JobRevised struct{ Job *Job }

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
func (TurnAgain) action()      {}
func (Survey) action()         {}
func (OpenWindow) action()     {}
func (EditHosts) action()      {}
func (TakeOverMove) action()   {}
func (SaveJob) action()        {}
func (SaveTask) action()       {}
func (JobEnded) action()       {}
func (JobRevised) action()     {}
func (RevokePermit) action()   {}
func (PollHost) action()       {}
func (WarnOfSlowHost) action() {}

// Grant is what the source of the task's attempt may do now. This is the one place that lets a
// source pause a VM, and it never does so outside the job's window, or while the VM is held.
func (t *Task) Grant() control.Grant {
	g := control.Grant{Mode: control.Copy, Rate: t.Share.Rate, Storage: t.Share.Storage, Sweep: t.Share.Sweep, Deadline: t.Parent.earliestCutoff(), Path: t.Cost().Path}
	switch {
	case t.Parent.Ahead || t.Parent.UntilWindow > 0: // the clock may have been put back since the moves began
		g.Mode = control.Prepare
	case t.hold != nil:
		g.Mode = control.Prepare
	case t.Share.Finish && !t.Parent.windowInDoubt:
		g.Mode = control.Finish
	case t.Prepared():
		g.Mode = control.Prepare // a move that has been taken over stays as it was until its turn comes
	}
	g.SharesHost = t.Overrides.SharesHost
	if t.Profiled {
		g.Profile = t.Profile()
	}
	if t.Parent.Order.GetPolicy() != nil && t.Parent.byHand() || t.Overrides.Silence || t.Overrides.Slowdown {
		g.Policy = new(t.VM.Policy)
	}
	return g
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
func (o *outbox) finish(t *Task, state TaskState, reason string) {
	t.SetState(state, reason)
	o.add(SaveTask{t})
}
