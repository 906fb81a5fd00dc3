package source

import (
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/domain/tap"
)

// A copy competes with its VM for cores, for page tables and for the host's link. Whichever of them
// makes a VM fall behind its traffic, the copy gives way until the VM has caught up. Otherwise its
// clients would wait ever longer, and its port would at last drop their frames.

// A backlog decides when the copy gives way. It does no I/O and reads no clock.
type backlog struct {
	behind    time.Duration // for which every look has found frames waiting
	ignored   time.Duration // of such looks, before the copy gives way again
	givingWay bool
	owed      time.Duration // that the copy has given, and not yet made up
}

// look comes that long after the last, and reports whether the copy is to give way. A backlog is counted in
// looks, since what stalls the agent shows nothing about the VM. A VM that takes too much of the copy's time
// is deaf, overloaded or hostile, and the copy goes on: it is not the cause, and a move may be the cure.
func (b *backlog) look(since time.Duration, framesWait bool) (giveWay bool) {
	if b.givingWay {
		b.owed += since
	} else {
		b.owed = max(b.owed-since*givenPerCopied, 0)
	}
	if b.owed >= longestGivingWay {
		b.owed, b.ignored = 0, ignoreOverload
	}
	if framesWait {
		b.behind += backlogLookInterval
		b.ignored = max(b.ignored-backlogLookInterval, 0)
	} else {
		b.behind = 0
	}
	b.givingWay = b.ignored == 0 && b.behind >= maxBehind
	return b.givingWay
}

// watchBacklog lasts until the move is given up. It rests while the move copies nothing.
func (s *supervisor) watchBacklog(framesWait func() bool) {
	copying := func(p Progress) bool { return p.Grant.Rate > 0 && p.Stage < control.Paused }
	tell := sync.OnceFunc(func() { s.log.Info("the VM is behind with its frames, so its copy gives way") })
	for b, looked := new(backlog), time.Now(); s.ctx.Err() == nil; {
		now, _ := s.progress.read()
		giveWay := b.look(time.Since(looked), copying(now) && framesWait())
		looked = time.Now()
		if s.givingWay.Swap(giveWay) != giveWay {
			s.applyGrant()
			tell()
		}
		switch {
		case b.behind > 0:
			time.Sleep(backlogLookInterval)
		case !copying(now):
			_ = s.progress.await(s.ctx, copying) // fails only when the loop ends
		case now.Stage == control.Prepared:
			wait.For(s.ctx, superviseEvery)
		default:
			time.Sleep(idleLookInterval)
		}
	}
}

// watchBacklog sees only the interfaces that are on a tenant's network.
func (s *streamer) watchBacklog() {
	backlogs, err := s.vm.Domain().BorrowTAPs()
	if err != nil {
		s.log.Warn("the copy cannot see whether its domain falls behind", "error", err)
	}
	for _, backlog := range backlogs {
		defer backlog.Close()
	}
	if len(backlogs) > 0 {
		s.supervisor.watchBacklog(func() bool { return slices.ContainsFunc(backlogs, (*tap.Backlog).FramesWait) })
	}
}

// vmIsBehind is false near a pause. The frames that wait are then those that Ferry holds, and a slow pass would outlast the hold.
func (c *copier) vmIsBehind(port *os.File) bool { return !c.nearPause.Load() && framesWaitIn(port) }

// framesWaitIn reports whether a VM's port has a frame. A port that has been closed has none.
func framesWaitIn(port *os.File) (waiting bool) {
	if raw, err := port.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			fds := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
			_, _ = unix.Poll(fds, 0) // after a signal, the next look will do
			waiting = fds[0].Revents&unix.POLLIN != 0
		})
	}
	return waiting
}
