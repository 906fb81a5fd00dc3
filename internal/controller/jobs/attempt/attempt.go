// Package attempt holds what the controller knows about one try at moving a VM,
// and decides from that whether the move is slow, stuck or over.
//
// An attempt is one move in the ledger. The source's agent reports on it, but the
// ledger has the last word on how it ended. Silence ends nothing: a source that does
// not answer may still have its order. The package does no I/O and reads no
// clock. Talking to the source is left to package jobs, and trying again to
// package job.
package attempt

import (
	"errors"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// ErrUnknownMove means that the source's agent answers, but does not know the
// move. The agent has restarted since the move began, or has not had its order.
var ErrUnknownMove = errors.New("the source does not know the move")

// ErrOutOfTouch means that the controller has no connection to the source, or hears nothing on it.
var ErrOutOfTouch = errors.New("contact was lost")

// Progress is one report from the source on a move that is under way.
type Progress struct {
	Stage control.Stage
	Round int32
	Sent  fleet.Bytes
	Left  fleet.Bytes // unsent or dirty
	Rate  fleet.Rate  // lately achieved

	SentAhead fleet.Bytes // the part of Sent that was sent while the move copied ahead
	AtDrive   bool        // the move is copying or checking files, so its rate says nothing of its path
	AtMemory  bool        // the move is finding out which pages to send, and none is waiting for its path
	Bursting  bool        // the VM is in a burst of writes, which the move waits out

	// Filled is the part of Sent that the destination has read from the VM's disks, and LeftOnDisk the
	// part of Left that it still could. ReadLatency is zero unless it has lately read shared storage.
	Filled, LeftOnDisk fleet.Bytes
	ReadLatency        time.Duration

	// LacksGrant means that the controller had yet to send the move its latest share.
	LacksGrant bool
}

// An Attempt is one move of one VM, from one host to another.
type Attempt struct {
	fleet.Move
	Started  time.Time
	Progress Progress // the latest, or zero if the source has not reported yet

	// PermitSerial is that of the permit with which the source may open the move. It is zero
	// for a move that was found open.
	PermitSerial int64

	// Inherited is what was sent before the attempt's present job took it over from a preparation.
	Inherited fleet.Bytes

	// Postponed means that the move is cancelled only for now, so its destination should keep what was sent.
	Postponed bool

	prepared      bool      // the first pass was completed while the move copied ahead
	heardAt       time.Time // zero until the source has reported, and so knows the move
	lastSentAt    time.Time // when the source last sent any pages
	shareRaisedAt time.Time
	raiseIsUnsent bool
	letGoAt       time.Time // when the waiting move was given a share; zero once it has used that
	busyFor       time.Duration
	cancelReason  string
	undelivered   bool // a share or a cancellation waits for the source's next report

	// While the move crawls (see Measure): since when, and what it had sent by then.
	crawlingSince   time.Time
	sentBeforeCrawl fleet.Bytes

	// At most one of these is set, once the source has nothing more to say.
	report   *trace.Report
	lostWith error

	// A source that does not know the move has restarted only if it knew the move before it was
	// asked. Otherwise its order may still be on its way.
	sourceKnew, sourceRestarted bool
	replaced                    bool // see WasReplaced

	// lastWord is the source's final report, even if the ledger cannot be read to bear it out.
	lastWord *trace.Report

	// What Review has seen.
	recorded       fleet.MoveState // the latest that the ledger has shown; empty if none
	openAtEnd      bool            // the ledger had the move open when its source was done
	wasRevoked     bool            // the permit was unused when the source was done
	jobCancelledAt time.Time
	discarded      bool // the destination has said that its copy never ran
	orphaned       bool
}

// New returns an attempt that begins now.
func New(move fleet.Move, now time.Time) *Attempt {
	return &Attempt{Move: move, Started: now, lastSentAt: now, shareRaisedAt: now}
}

// RecordProgress takes in a report from the source. It says whether the source has
// sent pages since its last report, and whether instructions are waiting for it.
func (a *Attempt) RecordProgress(p Progress, now time.Time) (sentPages, instruct bool) {
	sentPages = p.Sent > a.Progress.Sent
	instruct = a.undelivered
	if sentPages {
		a.lastSentAt = now
	}
	if a.Progress.Stage == control.Staging && p.Stage > control.Staging {
		// However long the move took to begin, its path is measured only from here on.
		a.crawlingSince = time.Time{}
		a.shareRaisedAt = now
	}
	if a.raiseIsUnsent = a.raiseIsUnsent && p.LacksGrant; a.raiseIsUnsent {
		a.shareRaisedAt = now // the controller's own delay is no fault of the path
	}
	a.prepared = a.prepared || p.Stage == control.Prepared || p.Stage == control.CatchingUp
	a.busyFor = a.timeBusy(p, now)
	a.Progress = p
	a.heardAt = now
	a.undelivered = false
	a.lostWith = nil
	a.sourceKnew, a.sourceRestarted = true, false
	return sentPages, instruct
}

// RecordLastWord takes in the source's final report as soon as it comes. RecordEnd must follow.
func (a *Attempt) RecordLastWord(report *trace.Report) { a.lastWord = report }

// RecordEnd takes in the source's final report, or else the error with which
// contact was lost. The caller's view of the ledger must already include all that
// the source wrote, or a move that succeeded could be taken for aborted.
func (a *Attempt) RecordEnd(report *trace.Report, err error) {
	a.report = report
	a.lastWord = report
	a.lostWith = err
	a.sourceRestarted = a.sourceKnew && errors.Is(err, ErrUnknownMove)
	a.sourceKnew = a.sourceKnew || a.recorded != "" // only the source opens a move
}

// SentForJob is what has been sent since the attempt's present job has had it.
func (a *Attempt) SentForJob() fleet.Bytes { return max(a.Progress.Sent-a.Inherited, 0) }

// WasPrepared reports whether the first pass was completed while the move copied ahead.
func (a *Attempt) WasPrepared() bool { return a.prepared }

// HasReport reports whether the source has said how the move ended.
func (a *Attempt) HasReport() bool { return a.report != nil }

// HasLastWord is HasReport, even if the ledger has not borne the report out.
func (a *Attempt) HasLastWord() bool { return a.lastWord != nil }

// IsReporting reports whether the source knows the move, and is still in touch about it.
func (a *Attempt) IsReporting() bool { return !a.heardAt.IsZero() && !a.SourceIsDone() }

// SourceIsDone reports whether the source has ended the move or cannot be reached.
func (a *Attempt) SourceIsDone() bool { return a.report != nil || a.lostWith != nil }

// ChangeShare notes a new share of the path, and reports whether the source can be
// told now. A source that has not reported yet may not know the move.
func (a *Attempt) ChangeShare(from, to fleet.Rate, now time.Time) (instruct bool) {
	if to > from*notableRaise {
		a.shareRaisedAt, a.raiseIsUnsent = now, true
	}
	if from == 0 && a.Progress.Stage == control.Staged {
		a.letGoAt = now
	}
	a.undelivered = a.undelivered || a.heardAt.IsZero()
	return !a.heardAt.IsZero()
}

// Cancel notes that the source should abort the move, and reports whether that is
// new. The first reason is kept. The move may be too far along to abort.
func (a *Attempt) Cancel(reason string) (instruct bool) {
	if a.cancelReason != "" {
		return false
	}
	a.cancelReason = reason
	a.undelivered = true
	return true
}

// CancelReason says why the move was cancelled. It is empty if the move was not.
func (a *Attempt) CancelReason() string { return a.cancelReason }

// Orphaned reports whether the last Review found the source gone and nothing at the
// destination, although the ledger still has the move open. Such a move holds no memory.
func (a *Attempt) Orphaned() bool { return a.orphaned }

// Discarded reports whether the destination has destroyed its copy without its having run.
// A source stages only one copy for a move, so the move will not pause its VM again.
func (a *Attempt) Discarded() bool { return a.discarded }

// TakeDelay returns how long the move took to answer its first share, once it has done so.
func (a *Attempt) TakeDelay(now time.Time) (delay time.Duration, known bool) {
	if a.letGoAt.IsZero() || a.Progress.Stage == control.Staged {
		return 0, false
	}
	delay, a.letGoAt = now.Sub(a.letGoAt), time.Time{}
	return delay, true
}
