package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// This file is only for a staged copy that has never been told to resume. Its source still has the
// VM, so nobody need wait for a keeper of it that is stuck: one that is killed can never open its gate.

// Commit is Relabel, but fails unless the keeper and the hypervisor both still answer.
func (c *Copy) Commit(label []byte) error {
	return c.killIfStuck(func() error { return c.do(request{Op: opRelabel, Label: label, Probe: true}) })
}

// Discard is Destroy. With keepMemory, the copy's memory lasts as long as the agent holds it, and
// kept says that no process will touch it once the copy is Gone.
func (c *Copy) Discard(keepMemory bool) (kept bool, err error) {
	if !c.killed.Load() {
		err = c.killIfStuck(func() error { return c.destroy(request{Op: opDestroy, KeepMemory: keepMemory}) })
	}
	if c.killed.Load() {
		return false, nil
	}
	return keepMemory, err
}

// Process returns a pidfd of the keeper, which stays the Copy's own.
func (c *Copy) Process() *os.File { return c.keeper }

// killIfStuck makes a call, and kills the keeper if that has not returned after replyTimeout.
func (c *Copy) killIfStuck(call func() error) error {
	waiting, returned := context.WithCancel(context.Background())
	defer returned()
	var decided atomic.Bool
	killing := make(chan error, 1)
	go func() {
		wait.Awake(waiting, replyTimeout)
		if !decided.Swap(true) {
			killing <- c.kill()
		}
	}()
	if err := call(); !decided.Swap(true) {
		return err
	}
	return cmp.Or(<-killing, fmt.Errorf("%w, so it was killed", ErrNoAnswer))
}

// kill ends the keeper, its hypervisor and any call to it, even if the keeper waits in the kernel.
func (c *Copy) kill() error {
	if err := unix.PidfdSendSignal(ipc.Descriptor(c.keeper), unix.SIGKILL, nil, 0); err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("kill the keeper of %s: %w", c.spec.Name, err)
	}
	c.killed.Store(true)
	c.conn.Shutdown()
	return nil
}
