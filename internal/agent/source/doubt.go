package source

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/limits"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// A source that has let go, and cannot learn what became of the VM, goes on asking
// for ever. Meanwhile it tells the operator that the VM is in doubt, and the
// operator may overrule it.

// updateDoubt shows whether only an operator can say where the VM is, and reports
// the move as in doubt once that has lasted.
func (h *sourceHandover) updateDoubt() {
	inDoubt := h.machine.Stage() == handover.SourceReleased && (h.machine.Vanished() || time.Since(h.heardAt) > limits.Doubt)
	h.vm.SetInDoubt(inDoubt)
	if h.machine.Stage() == handover.SourceReleased {
		stage := control.Paused
		if h.answer.Word == handover.Resumed && !inDoubt {
			stage = control.Resumed
		}
		h.progress.enter(stage)
	}
	if !inDoubt {
		h.inDoubtSince = time.Time{}
		return
	}
	if h.inDoubtSince.IsZero() {
		h.inDoubtSince = time.Now()
	}

	reportAfter := reportSilentAfter
	if h.machine.Vanished() && h.check.made.Load() {
		reportAfter = reportVanishedAfter
	}
	pastDeadline := !h.deadline.IsZero() && time.Now().After(h.deadline)
	if pastDeadline || time.Since(h.inDoubtSince) > reportAfter {
		h.reportDoubt()
	}
}

// checkCopyInDoubtLives fails if the copy that an operator could fall back on has died. While the
// destination answers, the source needs no copy to end its move.
func (h *sourceHandover) checkCopyInDoubtLives() error {
	select {
	case <-h.vm.Gone():
		if !h.inDoubtSince.IsZero() && h.machine.Stage() == handover.SourceReleased {
			return errCopyDied
		}
	default:
	}
	return nil
}

// reportDoubt is the one report that comes before its move has ended, since the
// controller cannot wait for ever. It does not wait for the check, which can take minutes:
// the handover must hear the destination, the ledger and the operator meanwhile.
func (m *Outbound) reportDoubt(check memoryCheck) {
	if check.made.Load() {
		m.stats.Frozen, _ = check.result() // the other copy may have run
	}
	m.report(trace.InDoubt, destinationError{fmt.Errorf(
		"%s may have resumed %s, and does not say; the copy on %s is paused and whole; see ferry recover", m.move.To, m.spec.Name, m.move.From)})
}

// An operatorRequest is an order about a released copy: run it again, or delete it.
type operatorRequest struct {
	delete, fenced bool
	diskObjects    error      // why the VM's disk forbids running it again, or nil
	answer         chan error // takes one value: why the request is refused, or nil
}

var (
	errCopyDied   = errors.New("the paused copy has died")
	errDeleted    = errors.New("an operator deleted the VM")
	errSuperseded = errors.New("an operator discarded the VM's memory, to boot it afresh")
)

// Recover asks that a released copy run again, although the other may have run.
// fenced is the operator's word that the destination is powered off. The VM's disk overrules that.
func (m *Outbound) Recover(ctx context.Context, fenced bool) error {
	return m.request(ctx, operatorRequest{fenced: fenced, diskObjects: m.checkDiskUnwritten(ctx)})
}

// Delete asks that a released copy be destroyed.
func (m *Outbound) Delete(ctx context.Context) error {
	return m.request(ctx, operatorRequest{delete: true})
}

func (m *Outbound) request(ctx context.Context, r operatorRequest) error {
	r.answer = make(chan error, 1)
	select {
	case m.requests <- r:
		return <-r.answer
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (h *sourceHandover) handleOperatorRequest(r operatorRequest) error {
	if r.delete {
		r.answer <- nil
		return errDeleted
	}
	if err := h.checkCopyInDoubtLives(); err != nil {
		r.answer <- err
		return err
	}
	actions, err := h.machine.Recover(r.fenced)
	if err == nil && r.diskObjects != nil {
		actions, err = nil, r.diskObjects
	}
	r.answer <- err
	return h.do(actions)
}
