package attempt

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// Evidence is what the controller knows about a move, apart from what its source says.
type Evidence struct {
	Record      fleet.VM // in the ledger; zero if the VM has been deleted
	Destination Destination
	Cutoff      time.Time // by when the job's moves must have ended
	Due         time.Time // the job's deadline

	State      string // of the VM, in the API's words
	RunsOnHost bool   // the host that the record names has said that it runs the VM
	Stale      bool   // no host has confirmed the record since the store was restored
	Ahead      bool   // the job only copies ahead, so the move may not pause its VM
	Cancelled  bool   // an operator has cancelled the job
}

// A Destination is what the destination's agent said when it was last polled.
type Destination struct {
	Silent    bool // it did not answer
	HasCopy   bool
	Gate      fleet.Gate // of that copy
	Discarded []string   // moves whose copy it has destroyed without its having run
	PolledAt  time.Time
}

func (d Destination) answeredAfter(t time.Time) bool { return !d.Silent && d.PolledAt.After(t) }

// A Status says what the job should make of an attempt.
type Status int

const (
	// UnderWay means that the move may still finish, and the job waits for it.
	UnderWay Status = iota
	// Closed means that the source is done, and that the ledger has closed the move or will
	// never open it. Only now may the memory that was booked for it be used again.
	Closed
	// Unsettled means that the VM has moved for good, but its destination has
	// taken too long to tell the ledger. The job takes the word of both hosts.
	Unsettled
	// Overdue means that the job can wait no longer, and reports its Outcome so far.
	Overdue
	// Stuck means that nobody seems to be working on the move, but the ledger has it open.
	Stuck
)

// Review decides the attempt's status, and whether it is Orphaned.
func (a *Attempt) Review(e Evidence, now time.Time) Status {
	done := a.SourceIsDone()
	open := e.Record.Move.ID == a.ID && e.Record.Move.UnderWay()
	if e.Record.Move.ID == a.ID {
		a.recorded = e.Record.Move.State
		a.openAtEnd = done && open
	}
	a.wasRevoked = a.wasRevoked || a.MustBeRevoked(e)
	if done && !open && !a.MustBeRevoked(e) {
		return Closed
	}
	if e.Cancelled && a.jobCancelledAt.IsZero() {
		a.jobCancelledAt = now
	}
	to := e.Destination
	a.discarded = a.discarded || slices.Contains(to.Discarded, a.ID)
	mayHaveCopy := !to.Silent && (to.HasCopy || to.PolledAt.Before(a.lastSentAt))
	a.orphaned = done && open && !to.Silent && !mayHaveCopy

	settleBy := a.lastSentAt.Add(settleTimeout)
	resumed := !done && a.Progress.Stage == control.Resumed && to.Gate == fleet.Running
	switch {
	case resumed && (to.answeredAfter(e.Cutoff) || to.answeredAfter(settleBy)):
		return Unsettled
	case now.After(e.Due.Add(handoverGrace)), a.outlastsCancellation(now):
		return Overdue
	case done && now.After(e.Cutoff) && a.Outcome(e).State != ferryv1.Unknown:
		return Overdue
	case done && open && (a.report != nil || !mayHaveCopy):
		// While the destination holds a copy, a source that only the controller
		// cannot reach may still finish the move.
		return Stuck
	}
	return UnderWay
}

// MustBeRevoked reports whether the source has fallen silent, and could still open the move. Its
// order may be waiting in a socket. The store refuses it once the record has a later permit.
func (a *Attempt) MustBeRevoked(e Evidence) bool {
	unused := e.Record.Name != "" && !e.Stale && e.Record.Move.ID != a.ID && e.Record.Permit.Serial < a.PermitSerial
	return a.lostWith != nil && a.report == nil && unused
}

// outlastsCancellation reports whether the operator who cancelled the job has waited long enough.
// A move that has settled is left to finish its memory check.
func (a *Attempt) outlastsCancellation(now time.Time) bool {
	patience := cancelTimeout
	if a.SourceIsDone() {
		patience = silentCancelTimeout
	}
	return !a.jobCancelledAt.IsZero() && a.recorded != fleet.Settled && now.Sub(a.jobCancelledAt) > patience
}

// An Outcome is the last state of a VM's move, in the API's words, and the reason for it.
type Outcome struct{ State, Reason string }

// Outcome is the most that can be said of an attempt that is not Closed.
func (a *Attempt) Outcome(e Evidence) Outcome {
	to := e.Destination
	switch {
	case a.recorded == fleet.Settled:
		return Outcome{ferryv1.Committed, ""}
	case e.State == ferryv1.Lost:
		return Outcome{ferryv1.Lost, a.LostReason()}
	case a.lastWord != nil && a.lastWord.Outcome != trace.Moved:
		return Outcome{string(a.lastWord.Outcome), a.lastWord.Reason}
	case a.recorded == fleet.Aborted:
		return Outcome{ferryv1.Aborted, a.From + " has not said why the move was aborted"}
	case a.recorded == fleet.Open && a.Progress.Stage >= control.Paused && to.Gate == fleet.Running && to.answeredAfter(e.Cutoff):
		return Outcome{ferryv1.Committed, ""} // by the word of both hosts, since either may lie
	case a.recorded == fleet.Open && (e.State == ferryv1.InDoubt || a.Progress.Stage >= control.Paused && !a.discarded):
		return Outcome{ferryv1.InDoubt, a.From + " has released the VM, and " + a.To + " has not told the ledger that the VM runs there"}
	case a.cannotGoOn(e):
		return Outcome{ferryv1.Aborted, a.From + " has not said how the move ended, but the move cannot go on"}
	}
	return Outcome{ferryv1.Unknown, a.From + " has not said how the move ended, and may have gone on with it"}
}

// cannotGoOn reports whether something shows that the VM has not been handed over, and never will be.
// A source stages only one copy for a move, and begins no pause that could outlast the cutoff.
// A copy that is merely missing shows nothing: it may have run, and died since.
func (a *Attempt) cannotGoOn(e Evidence) bool {
	to := e.Destination
	sourceHasRestarted := a.recorded == fleet.Open && a.sourceRestarted && e.RunsOnHost
	notArrivedInTime := to.Gate == fleet.Staged && to.answeredAfter(e.Cutoff)
	notPausedInTime := a.heardAt.After(e.Cutoff)
	return e.Ahead || sourceHasRestarted || a.discarded || a.Progress.Stage < control.Paused && (notArrivedInTime || notPausedInTime)
}

// LostReason is for a move whose VM is on neither of its hosts.
func (a *Attempt) LostReason() string {
	return fmt.Sprintf("neither %s nor %s holds a copy of the VM", a.From, a.To)
}

// WasReplaced reports whether FinalReport has found that only an operator's boot or deletion of the VM ended the move.
func (a *Attempt) WasReplaced() bool { return a.replaced }

// FinalReport says how an attempt ended, once Review has found it Closed. It is the source's report,
// corrected by what the ledger has shown of this move. Where the record has the VM now proves
// nothing, since an operator may have booted it there. Nor does a stale record correct anything.
func (a *Attempt) FinalReport(e Evidence, now time.Time) trace.Report {
	report := trace.Report{Outcome: trace.Aborted, Started: a.Started, Took: now.Sub(a.Started), Sent: a.Progress.Sent}
	switch {
	case a.report != nil:
		report = *a.report
	case a.sourceRestarted:
		report.Reason = "the agent on " + a.From + " has restarted"
	case errors.Is(a.lostWith, ErrUnknownMove) && a.recorded == "":
		report.Reason = a.From + " has not acknowledged the order for the move"
	case errors.Is(a.lostWith, ErrUnknownMove):
		report.Reason = a.From + " has not said how the move ended"
	default:
		report.Reason = fmt.Sprintf("%s does not answer: %v", a.From, a.lostWith)
	}
	correct := func(outcome trace.Outcome, reason string) { report.Outcome, report.Reason = outcome, reason }
	handedOver := report.Outcome == trace.Moved || report.Outcome == trace.InDoubt
	neverOpened := a.recorded == "" && (a.wasRevoked && e.Record.Host == a.From || e.Record.Name != "" && e.Record.Permit.Serial < a.PermitSerial)
	switch {
	case e.Stale && a.report != nil:
	case a.recorded == fleet.Settled && !e.Stale:
		correct(trace.Moved, "")
		if e.Record.Move.ID == a.ID {
			report.Sequence = e.Record.Sequence
		}
	case a.recorded == fleet.Aborted && handedOver:
		correct(trace.Aborted, fmt.Sprintf("the VM was handed over to %s, and then recovered on its source", a.To))
	case neverOpened && handedOver:
		correct(trace.Aborted, "the ledger shows that the move never began")
	case a.recorded == fleet.Aborted, neverOpened && !e.Stale:
	case a.openAtEnd && !e.Stale && (handedOver || a.report == nil):
		a.replaced = true
		correct(trace.Lost, "the VM was booted afresh or deleted before its move had ended")
	case report.Outcome == trace.Moved && a.PermitSerial != 0:
		correct(trace.Unknown, a.From+" says that the VM has moved, but its record was replaced before the ledger showed that")
	case a.report == nil:
		correct(trace.Unknown, report.Reason+"; and the VM's record has been replaced since")
	}
	return report
}

// Describe is the attempt's entry in its job's report. What a preparation did before the job
// took the attempt over is set apart.
func (a *Attempt) Describe(report trace.Report) *ferryv1.Attempt {
	if a.Inherited == 0 {
		return ferryv1.AttemptOf(a.Move, report)
	}
	ahead := trace.Round{Sent: min(a.Inherited, report.Sent), Took: report.Ahead.Took}
	report.Started = report.Started.Add(ahead.Took)
	report.Took = report.Took - ahead.Took
	report.Sent = report.Sent - ahead.Sent
	report.Waited = min(report.Waited, report.Took)
	if a.prepared && len(report.Rounds) > 0 {
		report.Rounds = report.Rounds[1:]
	}
	described := ferryv1.AttemptOf(a.Move, report)
	described.Ahead = &ferryv1.Round{Sent: int64(ahead.Sent), Took: durationpb.New(ahead.Took)}
	return described
}
