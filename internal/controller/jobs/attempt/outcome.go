package attempt

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// Evidence is what the controller knows about a move, apart from what its source says.
type Evidence struct {
	Record      fleet.VM // in the ledger
	Destination Destination
	Cutoff      time.Time // by when the job's moves must have ended
	Due         time.Time // the job's deadline
}

// A Destination is what the destination's agent said when it was last polled.
type Destination struct {
	Silent   bool // it did not answer
	HasCopy  bool
	PolledAt time.Time
}

// A Status says what the job should make of an attempt.
type Status int

const (
	// UnderWay means that the move may still finish, and the job waits for it.
	UnderWay Status = iota
	// Closed means that the source is done and the ledger has closed the move.
	// Only now may the memory that was booked for it be used again.
	Closed
	// Unsettled means that the VM has moved for good, but its destination has
	// taken too long to tell the ledger. The job takes the source's word.
	Unsettled
	// Overdue means that the job can wait no longer, and reports LikelyOutcome.
	Overdue
	// Stuck means that nobody is working on the move, but the ledger has it open.
	Stuck
)

// Review decides the attempt's status, and whether it is Orphaned.
func (a *Attempt) Review(e Evidence, now time.Time) Status {
	done := a.SourceIsDone()
	if openInLedger := e.Record.Move.ID == a.ID && e.Record.Move.UnderWay(); done && !openInLedger {
		return Closed
	}
	to := e.Destination
	mayHaveCopy := !to.Silent && (to.HasCopy || to.PolledAt.Before(a.lastSentAt))
	a.orphaned = done && !to.Silent && !mayHaveCopy

	switch late := now.After(e.Cutoff); {
	case !done && a.Progress.Stage == control.Resumed:
		if late || now.Sub(a.lastSentAt) > settleTimeout {
			return Unsettled
		}
	case now.After(e.Due.Add(handoverGrace)) || done && late:
		return Overdue
	case done && (a.report != nil || !mayHaveCopy):
		// While the destination holds a copy, a source that only the controller
		// cannot reach may still finish the move.
		return Stuck
	}
	return UnderWay
}

// An Outcome is the last state of a VM's move, in the API's words, and the reason for it.
type Outcome struct{ State, Reason string }

// LikelyOutcome is the most that can be said of an attempt that is not Closed.
// vmState is the VM's state in the API's words.
func (a *Attempt) LikelyOutcome(record fleet.VM, vmState string) Outcome {
	switch recorded := record.Move.ID == a.ID; {
	case recorded && record.Move.State == fleet.Settled:
		return Outcome{ferryv1.Committed, ""}
	case vmState == ferryv1.Lost:
		return Outcome{ferryv1.Lost, fmt.Sprintf("neither %s nor %s holds a copy of the VM", a.From, a.To)}
	case a.report != nil && a.report.Outcome != trace.Moved:
		return Outcome{string(a.report.Outcome), a.report.Reason}
	case recorded && (vmState == ferryv1.InDoubt || a.Progress.Stage >= control.Paused):
		return Outcome{ferryv1.InDoubt, a.From + " has released the VM, and " + a.To + " has not told the ledger that the VM runs there"}
	}
	return Outcome{ferryv1.Aborted, a.From + " has not said how the move ended"}
}

// FinalReport says how a Closed attempt ended. It is the source's report, corrected
// where the ledger disagrees. A stale record, which no host has confirmed since the
// store was restored, corrects nothing: it may be of an earlier stay at the destination.
func (a *Attempt) FinalReport(record fleet.VM, stale bool, now time.Time) trace.Report {
	report := trace.Report{Outcome: trace.Aborted, Started: a.Started, Took: now.Sub(a.Started), Sent: a.Progress.Sent}
	switch {
	case a.report != nil:
		report = *a.report
	case errors.Is(a.lostWith, ErrUnknownMove):
		report.Reason = "the agent on " + a.From + " restarted during the move"
	default:
		report.Reason = fmt.Sprintf("%s does not answer: %v", a.From, a.lostWith)
	}
	switch {
	case stale:
	case record.Host == a.To:
		report.Outcome = trace.Moved
		report.Reason = ""
		report.Sequence = record.Sequence
	case report.Outcome == trace.Moved || report.Outcome == trace.InDoubt:
		report.Outcome = trace.Aborted
		report.Reason = fmt.Sprintf("the VM was handed over to %s, and then recovered on its source", a.To)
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
