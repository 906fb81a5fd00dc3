package keeper

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// This file is how an agent replaces a keeper that has died. reattach.go is the new keeper's end.

// A tie is a Copy's hold on one keeper process.
type tie struct {
	conn   *ipc.Conn
	keeper *os.File // a pidfd
	state  stateFile
	agent  int // this agent's number in the state

	previous *previousKeeper // nil unless the keeper has no state file
}

func (t tie) Close() error {
	ipc.CloseAll([]*os.File{t.keeper, t.state.File})
	t.previous.close()
	return t.conn.Close()
}

// outlivesKeeper is false once the agent knows that it has no copy for another keeper to take over.
func (t tie) outlivesKeeper() bool {
	if t.previous != nil {
		return t.previous.hasWill()
	}
	s, found, err := t.state.read()
	return err != nil || found && s.Agent == t.agent
}

// Replaced is told of each attempt to replace a keeper that has died, and of its error.
func (c *Copy) Replaced(tell func(error)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.replaced = tell
}

// tieTo makes t the Copy's keeper. The caller holds the mutex, or has not shared the Copy yet.
func (c *Copy) tieTo(t tie) {
	c.tie, c.overdue = t, 0
	context.AfterFunc(c.open, t.conn.Shutdown)
	go c.watch(t)
}

// watch returns once a keeper has been replaced, or the copy has ended with it, or the Copy is closed.
func (c *Copy) watch(t tie) {
	if awaitExit(t.keeper) {
		for !c.dealWithEndOf(t) && wait.For(c.open, successorRetryInterval) {
		}
	}
}

func (c *Copy) dealWithEndOf(t tie) (done bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.tie != t, c.open.Err() != nil, t.outlivesKeeper() && c.replaceKeeper() == nil:
	case t.outlivesKeeper():
		return false
	default:
		close(c.gone)
	}
	return true
}

// exchangeWithAnyKeeper repeats a request whose keeper has died. Any request can be repeated,
// though one that needs a pause finds that over. The caller holds the mutex.
func (c *Copy) exchangeWithAnyKeeper(q request, files []*os.File) (reply, []*os.File, error) {
	for failures := 0; ; failures++ {
		r, passed, err := c.exchange(q, files)
		if !hungUp(err) || c.died != "" || c.open.Err() != nil || !c.outlivesKeeper() {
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

// replaceKeeper leaves the guest as it was after an error. The caller holds the mutex.
func (c *Copy) replaceKeeper() (err error) {
	defer func() {
		if c.replaced != nil && (err == nil || c.outlivesKeeper()) {
			c.replaced(err)
		}
	}()
	// A keeper that has hung up on the agent that holds its copy is of no more use.
	_ = unix.PidfdSendSignal(ipc.Descriptor(c.keeper), unix.SIGKILL, nil, 0) // fails only if it has ended
	if !ipc.AwaitFor(ipc.Descriptor(c.keeper), exitTimeout) {
		return errors.New("the last keeper has yet to end")
	}
	next, _, shared, err := c.findSuccessor(c.open, c.spec.Name, c.Memory().Pid)
	if err != nil {
		return err
	}
	ipc.CloseAll(shared) // which the Copy has already
	c.tie.Close()
	c.tieTo(next)
	return nil
}

// findSuccessor is startSuccessor, but joins the supervisor's keeper if that has come first.
func (t tie) findSuccessor(ctx context.Context, vm string, hypervisorPid int) (next tie, g greeting, shared []*os.File, err error) {
	ctx, cancel := context.WithTimeout(ctx, successorTimeout)
	defer cancel()
	for started := false; ; {
		s, found, _ := t.state.read() // a successor reports the error
		if found && t.agent == s.Agent && t.state.keeperPid() != 0 {
			next, g, shared, err = Orphan{Socket: s.Order.Socket}.join(ctx)
			if err == nil || !wait.For(ctx, joinRetryInterval) { // it may not be listening yet
				return next, g, shared, err
			}
			continue
		}
		if !started {
			next, g, shared, err = t.startSuccessor(ctx, vm, hypervisorPid)
		}
		if started || err == nil {
			return next, g, shared, err
		}
		started = true
	}
}

// startSuccessor starts a keeper in place of t's, which has ended.
func (t tie) startSuccessor(ctx context.Context, vm string, hypervisorPid int) (next tie, g greeting, shared []*os.File, err error) {
	ctx, cancel := context.WithTimeout(ctx, successorTimeout)
	defer cancel()
	// The hypervisor is no child of this keeper, so the command line says which one it is.
	cmd, from := hypervisor.Self(ProcessName, vm), t.state.File
	cmd.Args = append(cmd.Args, strconv.Itoa(hypervisorPid))
	if t.previous != nil {
		cmd.Path, from = t.previous.path(), t.previous.will
	}
	conn, err := spawn(ctx, cmd, order{Reattach: true, Agent: t.agent}, from)
	if err != nil {
		return tie{}, g, nil, fmt.Errorf("start a keeper: %w", err)
	}
	return awaitGreeting(ctx, cmd.Process, conn, true)
}
