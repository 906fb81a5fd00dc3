package source

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/cputime"
)

// A cpuAccount gathers the processor time of a move's steps, for its report.
type cpuAccount struct {
	senders   []*cputime.Account
	steps     trace.CPU
	step      *time.Duration       // the one of steps that is under way; nil in the first pass
	counted   time.Duration        // of the senders' time, in steps
	checks    func() time.Duration // nil if the engine does not time its checks
	verifying atomic.Int64         // a time.Duration
}

func (a *cpuAccount) open(sender pacedSender) {
	a.senders = append(a.senders, cputime.Open(sender.Sent))
}

// begin ends the step that is under way, and begins another of steps.
func (a *cpuAccount) begin(step *time.Duration) {
	var spent time.Duration
	for _, sender := range a.senders {
		spent += sender.Spent()
	}
	*cmp.Or(a.step, &a.steps.FirstPass) += spent - a.counted
	a.step, a.counted = step, spent
}

// notePhase begins the step that a phase belongs to. It ignores the phases that are reported
// outside the move's own goroutine.
func (a *cpuAccount) notePhase(phase trace.Phase) {
	switch phase {
	case trace.Prepared:
		a.begin(&a.steps.Waiting)
	case trace.CatchingUp, trace.Converging:
		a.begin(&a.steps.LaterPasses)
	}
}

// report closes the account. The link is nil if the destination reports nothing.
func (a *cpuAccount) report(destination *stream.Link) trace.CPU {
	for _, sender := range a.senders {
		sender.Close()
	}
	a.begin(nil)
	cpu := a.steps
	cpu.Verifying = time.Duration(a.verifying.Load())
	if a.checks != nil {
		cpu.Checks, a.checks = a.checks(), nil // a host remembers its latest moves, and must not keep their tables
	}
	if destination != nil {
		cpu.Receiving = destination.PeerCPU()
	}
	return cpu
}
