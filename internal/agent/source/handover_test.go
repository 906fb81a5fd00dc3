package source

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A gatedVM records what a handover does to it.
type gatedVM struct {
	releasableVM
	released, resumed atomic.Bool
}

func (vm *gatedVM) Release(handover.Label, uint64, keyed.Key, netip.Addr) error {
	vm.released.Store(true)
	return nil
}

func (vm *gatedVM) Apply(_ context.Context, action handover.Action, _ localvm.Inbox) error {
	if _, resumes := action.(handover.Resume); resumes {
		vm.resumed.Store(true)
	}
	return nil
}

// The destination holds the whole VM while the source's check is still running.
func TestAVMIsReleasedOnlyOnceALateCheckHasPassed(t *testing.T) {
	for _, verdict := range []error{nil, pages.ErrMissedWrite, errPauseRanLate, context.Canceled} {
		synctest.Test(t, func(t *testing.T) {
			vm, checkEnds, heard := new(gatedVM), make(chan struct{}), make(chan error)
			link := stream.NewLink(t.Context(), func(ctx context.Context) (*stream.Conn, error) { <-ctx.Done(); return nil, ctx.Err() })
			h := &sourceHandover{
				ctx: t.Context(), machine: handover.NewSource(handover.Record{}, 1), vm: vm, peer: &peer{link: link},
				last:     lastPass{checked: func() error { <-checkEnds; return verdict }},
				check:    memoryCheck{ctx: t.Context(), cancel: func() {}},
				progress: new(progress), stats: new(trace.Report), reached: func(trace.Event) {}, log: slog.New(slog.DiscardHandler),
			}
			go func() { heard <- h.hear(stream.Message{Word: handover.Transferred, Pause: 1}) }()
			if synctest.Wait(); vm.released.Load() {
				t.Errorf("the VM was released before its check gave %v", verdict)
			}
			close(checkEnds)
			must.Do(t, <-heard)
			passed := verdict == nil
			if vm.released.Load() != passed || vm.resumed.Load() == passed || (h.machine.Stage() == handover.SourceReleased) != passed {
				t.Errorf("after its check gave %v, released is %v, resumed is %v and the stage is %d", verdict, vm.released.Load(), vm.resumed.Load(), h.machine.Stage())
			}
		})
	}
}

// Otherwise the VM would not be marked, and its next move might commit a missed write.
func TestAPauseThatFailsForAnotherReasonStillReportsAMissedWrite(t *testing.T) {
	c := newChecker(t, fleet.DefaultPolicy)
	c.spec.Memory, c.supervisor = 64*fleet.GiB, new(supervisor)
	c.sender, c.checks = &senderWithRecentMiss{PageSender: pages.NewSender(memory.Region{}, nil, keyed.NewKeys(), nil)}, precopy.NewCheckRule(c.spec.Memory, c.spec.Memory)
	c.vm, c.callOffPause = unsavableVM{failure: errors.New("a device is busy")}, func() error { return nil }
	c.progress = &progress{now: Progress{Grant: control.Grant{Deadline: time.Now().Add(time.Hour)}}}
	c.stats, c.reached, c.noteCalledOff = new(trace.Report), func(trace.Event) {}, func(time.Time) {}
	if _, err := c.pause(); !errors.Is(err, pages.ErrMissedWrite) {
		t.Errorf("the pause gave %v", err)
	}
}
