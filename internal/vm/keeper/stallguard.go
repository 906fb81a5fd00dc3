package keeper

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A stallGuard is the agent's end of a throttle. It ends the stalls of a keeper that has stopped answering.
//
// It only ever sends SIGCONT. A pause is an order to the hypervisor, which no signal undoes, so a guard that
// acts late cannot run a copy that has been paused or released since.
type stallGuard struct {
	mu         sync.Mutex  // not the Copy's, which a call to a stuck keeper holds
	timer      *time.Timer // nil unless the keeper may be stalling the VM
	hypervisor int         // a pidfd, while there is a timer
	expires    time.Time   // the keeper begins no stall after this
}

// renew follows the keeper's answer to an order with that lease.
func (g *stallGuard) renew(hypervisor int, lease time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.expires = time.Now().Add(lease)
	if g.timer != nil {
		g.timer.Reset(longestStall)
	} else if handle, err := unix.PidfdOpen(hypervisor, 0); err == nil { // or else the next order tries again
		g.hypervisor, g.timer = handle, time.AfterFunc(longestStall, g.endStall)
	}
}

// endStall is repeated for as long as the lease lasts, since a keeper that is only slow may begin another.
func (g *stallGuard) endStall() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.timer == nil || time.Now().After(g.expires) {
		g.stopLocked()
		return
	}
	g.signal()
	g.timer.Reset(longestStall)
}

// stop ends one last stall, since a keeper answers the order to end a throttle before it acts on it.
func (g *stallGuard) stop() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stopLocked()
}

func (g *stallGuard) stopLocked() {
	if g.timer != nil {
		g.signal()
		g.timer.Stop()
		g.timer = nil
		unix.Close(g.hypervisor)
	}
}

// signal fails only if the hypervisor has ended.
func (g *stallGuard) signal() { _ = unix.PidfdSendSignal(g.hypervisor, unix.SIGCONT, nil, 0) }

// guardStalls follows a request that the keeper has carried out. The caller holds the mutex.
func (c *Copy) guardStalls(q request) {
	switch {
	case q.Op == opThrottle && q.Share > 0:
		c.guard.renew(c.Memory().Pid, q.For)
	case q.Op == opThrottle, q.Op == opPause:
		c.guard.stop()
	}
}
