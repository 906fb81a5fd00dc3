package oom

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/cores"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// ErrFreed means that a guarded file has lost its contents, or is about to.
var ErrFreed = errors.New("the host ran out of memory, and freed the copy to save its running VMs")

// A Guard frees the memory of a file when the host has run out, whoever holds or maps the file.
// So the file's contents may become zeros at any instant, until Keep has succeeded.
//
// This file is the caller's end, and process.go is the process. A nil Guard frees nothing.
type Guard struct {
	token *os.File // an eventfd that can be read once. Whoever reads it decides what becomes of the memory.
	freed chan struct{}
	close context.CancelFunc

	linkMu sync.Mutex
	link   *ipc.Conn // to the process
	holder *os.File  // as last given to Follow
}

// Memory is what a Guard guards. The caller still owns its files.
type Memory struct {
	VM   string
	File *os.File    // a memfd
	Size fleet.Bytes // to which that may grow
}

// NewGuard fails if an earlier guard of the file has not ended, since that could still free it.
// The result is nil if the memory is too small to be worth a process.
func NewGuard(ctx context.Context, m Memory, log *slog.Logger) (*Guard, error) {
	if m.Size < smallestGuarded {
		return nil, nil
	}
	file, err := openLocked(ctx, m.File)
	if err != nil {
		return nil, fmt.Errorf("lock the memory of %s for its guard: %w", m.VM, err)
	}
	token, err := unix.Eventfd(1, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		file.Close()
		return nil, os.NewSyscallError("eventfd", err)
	}
	g := &Guard{token: os.NewFile(uintptr(token), "token"), freed: make(chan struct{})}
	ctx, g.close = context.WithCancel(ctx)
	context.AfterFunc(ctx, g.hangUp)
	m.File = file
	process, err := g.start(ctx, m)
	if err != nil {
		file.Close()
		g.close()
		return nil, fmt.Errorf("start the guard of %s's memory: %w", m.VM, err)
	}
	go func() {
		err := process.Wait()
		for process.ProcessState.ExitCode() == killed && g.undecided() && wait.For(ctx, restartDelay) {
			if process, err = g.start(ctx, m); err != nil {
				break
			}
			err = process.Wait()
		}
		if file.Close(); !g.undecided() {
			close(g.freed)
		} else if ctx.Err() == nil {
			log.Warn("the guard of a copy's memory has ended, so the copy cannot give way if the host runs out of memory", "vm", m.VM, "error", err)
		}
	}()
	return g, nil
}

// killed is the exit code of a process that a signal has ended.
const killed = -1

// start gives the Guard a process, in place of any that has ended.
func (g *Guard) start(ctx context.Context, m Memory) (*exec.Cmd, error) {
	g.linkMu.Lock()
	defer g.linkMu.Unlock()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	link, guardsEnd, err := ipc.Pair()
	if err != nil {
		return nil, err
	}
	defer guardsEnd.Close()
	if g.link != nil {
		g.link.Close()
	}
	if g.link = link; g.holder != nil {
		if err := link.Send(struct{}{}, g.holder); err != nil {
			return nil, err
		}
	}
	cmd := hypervisor.Self(guardName, m.VM)
	cmd.Args = append(cmd.Args, strconv.FormatInt(int64(m.Size), 10))
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "GOGC=off", "GOMEMLIMIT=off") // see watch.go
	cmd.SysProcAttr = &unix.SysProcAttr{Setsid: true}
	cmd.ExtraFiles = []*os.File{m.File, g.token, guardsEnd}
	return cmd, cores.Start(cmd)
}

func (g *Guard) hangUp() {
	g.linkMu.Lock()
	defer g.linkMu.Unlock()
	if g.link != nil {
		g.link.Close()
	}
	g.holder.Close()
	g.token.Close()
}

// openLocked opens a file again, and takes a lock that lasts as long as any process has the result.
func openLocked(ctx context.Context, file *os.File) (*os.File, error) {
	again, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", file.Fd()), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, earlierGuardTimeout)
	defer cancel()
	if err := wait.Until(ctx, func() error { return unix.Flock(int(again.Fd()), unix.LOCK_EX|unix.LOCK_NB) }); err != nil {
		again.Close()
		return nil, err
	}
	return again, nil
}

// Follow takes the pidfd of another process that now holds the file, in place of any earlier one.
// If the caller dies, or its context ends, the guard lasts as long as that process.
func (g *Guard) Follow(holder *os.File) error {
	if g == nil {
		return nil
	}
	g.linkMu.Lock()
	defer g.linkMu.Unlock()
	if err := g.link.Send(struct{}{}, holder); err != nil {
		return err
	}
	kept, err := unix.FcntlInt(uintptr(ipc.Descriptor(holder)), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		g.holder.Close()
		g.holder = os.NewFile(uintptr(kept), "holder")
	}
	return os.NewSyscallError("dup", err)
}

// IsFreeing reports whether the memory may have begun to turn into zeros, which Freed shows only later. It
// means nothing after Keep or Close.
func (g *Guard) IsFreeing() bool {
	return g != nil && g.withToken(func(fd int) bool { return !hasToken(fd) })
}

// Freed is closed once the memory has been freed. It means nothing after Keep or Close.
func (g *Guard) Freed() <-chan struct{} {
	if g == nil {
		return nil
	}
	return g.freed
}

// Keep fails with ErrFreed, or else the guard has never touched the memory, and never will.
// It is one system call, and waits for nothing. Call it only once.
func (g *Guard) Keep() error {
	if g != nil && !g.withToken(takeToken) {
		return ErrFreed
	}
	return nil
}

// Close ends the guard's process. Unlike Keep, it does not say whether the memory is whole.
func (g *Guard) Close() {
	if g != nil {
		g.withToken(takeToken)
		g.close()
	}
}

// Writer makes writes to the file fail with ErrFreed once the guard has begun to free it. The guard
// needs the file's lock, and writers that kept taking it first would use up the guard's ballast.
func (g *Guard) Writer(file io.WriterAt) io.WriterAt {
	if g == nil {
		return file
	}
	return yieldingWriter{file, g}
}

type yieldingWriter struct {
	file  io.WriterAt
	guard *Guard
}

func (w yieldingWriter) WriteAt(data []byte, offset int64) (int, error) {
	if !w.guard.undecided() {
		return 0, ErrFreed
	}
	return w.file.WriteAt(data, offset)
}

func (g *Guard) undecided() bool { return g.withToken(hasToken) }

func hasToken(fd int) bool {
	ready, err := unix.Poll([]unix.PollFd{ipc.Readable(fd)}, 0)
	return ready > 0 && err == nil // a signal interrupts only a poll that has found nothing
}

// withToken is false once the Guard is closed.
func (g *Guard) withToken(use func(fd int) bool) (result bool) {
	if raw, err := g.token.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { result = use(int(fd)) })
	}
	return result
}
