package source

import (
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/cputime"
)

// A cpuAccount gathers the processor time of a move's steps, for its report.
type cpuAccount struct {
	senders   []*cputime.Account
	firstPass time.Duration
	checks    func() time.Duration // nil if the engine does not time its checks
	verifying atomic.Int64         // a time.Duration
}

func (a *cpuAccount) open(sender pacedSender) {
	a.senders = append(a.senders, cputime.Open(sender.Sent))
}

func (a *cpuAccount) endFirstPass() {
	for _, sender := range a.senders {
		a.firstPass += sender.Spent()
	}
}

// report closes the account. The link is nil if the destination reports nothing.
func (a *cpuAccount) report(destination *stream.Link) trace.CPU {
	cpu := trace.CPU{FirstPass: a.firstPass, LaterPasses: -a.firstPass, Verifying: time.Duration(a.verifying.Load())}
	for _, sender := range a.senders {
		cpu.LaterPasses += sender.Close()
	}
	if a.checks != nil {
		cpu.Checks, a.checks = a.checks(), nil // a host remembers its latest moves, and must not keep their tables
	}
	if destination != nil {
		cpu.Receiving = destination.PeerCPU()
	}
	return cpu
}
