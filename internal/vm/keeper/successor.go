package keeper

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"

	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// This file is the agent's end of will.go.

// A tie is a Copy's hold on one keeper process.
type tie struct {
	conn   *ipc.Conn
	keeper *os.File // a pidfd
	will   *os.File // a locker; nil if the keeper is too old to have one
}

func (t tie) Close() error {
	ipc.CloseAll([]*os.File{t.keeper, t.will})
	return t.conn.Close()
}

// hasWill fails if the tie has been closed.
func (t tie) hasWill() (bool, error) {
	if t.will == nil {
		return false, nil
	}
	return ipc.LockerIsFull(t.will)
}

// Replaced is told of each attempt to replace a keeper that has died, and of its error.
func (c *Copy) Replaced(tell func(error)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.replaced = tell
}

// tieTo makes t the Copy's keeper. The caller holds the mutex, or has not shared the Copy yet.
func (c *Copy) tieTo(t tie) {
	c.tie, c.overdue = t, false
	context.AfterFunc(c.open, t.conn.Shutdown)
	go c.watch(t)
}

// watch returns once a keeper has been replaced, or the copy has ended with it, or the Copy is closed.
func (c *Copy) watch(t tie) {
	if !awaitExit(t.keeper) {
		return
	}
	for {
		switch survives, err := t.hasWill(); {
		case err != nil:
			return
		case !survives:
			close(c.gone)
			return
		}
		c.mu.Lock()
		replaced := c.tie != t || c.replaceKeeper() == nil
		c.mu.Unlock()
		if replaced || !wait.For(c.open, successorRetryInterval) {
			return
		}
	}
}

// exchangeWithAnyKeeper repeats a request whose keeper has died and left a will. Any request can be
// repeated, though one that needs a pause finds that over. The caller holds the mutex.
func (c *Copy) exchangeWithAnyKeeper(q request, files []*os.File) (reply, []*os.File, error) {
	for failures := 0; ; failures++ {
		r, passed, err := c.exchange(q, files)
		if !hungUp(err) || c.died != "" {
			return r, passed, err
		}
		if survives, _ := c.hasWill(); !survives || c.open.Err() != nil {
			return r, passed, err
		}
		if failures > 0 && q.Op.mayGiveUp() {
			return reply{}, nil, ErrNoAnswer
		}
		if failures == 0 || wait.For(c.open, successorRetryInterval) {
			_ = c.replaceKeeper() // the next exchange fails if this has
		}
	}
}

// replaceKeeper starts a successor on the will. After an error the will is as it was, and the guest
// runs on. The caller holds the mutex.
func (c *Copy) replaceKeeper() (err error) {
	if c.replaced != nil {
		defer func() { c.replaced(err) }()
	}
	if !ipc.AwaitFor(ipc.Descriptor(c.keeper), exitTimeout) {
		return errors.New("the last keeper has yet to end")
	}
	ctx, cancel := context.WithTimeout(c.open, successorTimeout)
	defer cancel()
	// The hypervisor is no child of this keeper, so the command line says which one it is.
	cmd := hypervisor.Self(processName, c.spec.Name)
	cmd.Args = append(cmd.Args, strconv.Itoa(c.Memory().Pid))
	conn, err := spawn(ctx, cmd, order{Inherit: true}, c.will)
	if err != nil {
		return fmt.Errorf("start a keeper: %w", err)
	}
	next, _, shared, err := awaitGreeting(ctx, cmd.Process, conn, true)
	if err != nil {
		return err
	}
	ipc.CloseAll(shared) // which the Copy has already
	// The old will goes before any request can make it untrue.
	c.tie.Close()
	c.tieTo(next)
	return nil
}
