package localvm

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/vm/oom"
)

// A staged copy is expendable until its commit, and a spare always: a host that runs out of memory
// gives those up before any VM that runs. Only the agent that staged a copy can commit it, so the next
// agent need not know whether the memory is whole.
type expendable struct {
	guard *oom.Guard // of the file that holds the copy's memory
	kept  atomic.Bool

	mu   sync.Mutex
	qemu *oom.Victim // of a domain, once libvirt has started it
}

// guardMemory starts a guard, unless the copy has its spare's. It leaves a copy without one if none
// can be started. A drain matters more.
func (h *Host) guardMemory(c *Copy) {
	memory := oom.Memory{VM: c.spec.Name, Size: c.spec.Memory}
	if kept := c.Keeper(); kept != nil {
		memory.File = kept.Memory().File
	} else if kept := c.Domain(); kept != nil {
		memory.File = kept.Staged().Cache()
	} else {
		return
	}
	var err error
	if c.expendable.guard == nil {
		c.expendable.guard, err = oom.NewGuard(h.ctx, memory, h.config.Log)
	}
	if kept := c.Keeper(); kept != nil && err == nil {
		err = c.expendable.guard.Follow(kept.Process())
	}
	if err != nil {
		c.log.Warn("the staged copy cannot give way if the host runs out of memory", "error", err)
	}
}

// freeGuarded is for a copy that has ended. The guard goes last, since memory can run out until then.
func (c *Copy) freeGuarded() {
	if c.expendable.guard == nil {
		return
	}
	defer c.expendable.guard.Close()
	if c.expendable.kept.Load() {
		return // the guest may have run
	}
	if kept := c.Keeper(); kept != nil {
		_ = kept.Memory().Clear() // closing the file frees it too, once nothing maps it
	} else {
		c.Domain().Staged().Drop()
	}
}

// ExpendQEMU makes the QEMU of a staged domain the kernel's first victim, since the memory moves in there.
func (c *Copy) ExpendQEMU(pid int) {
	qemu, err := oom.Choose(pid)
	if err != nil {
		c.log.Warn("the staged domain cannot give way if the host runs out of memory", "error", err)
		return
	}
	c.expendable.mu.Lock()
	defer c.expendable.mu.Unlock()
	c.expendable.qemu = qemu
	go func() {
		<-c.removed
		qemu.Close()
	}()
}

// Guarded is for writes into a staged domain's memory, which must stop when the host runs out.
func (c *Copy) Guarded(memory io.WriterAt) io.WriterAt { return c.expendable.guard.Writer(memory) }

// MemoryFreed is closed if the host has freed a staged copy's memory. It means nothing after KeepMemory.
func (c *Copy) MemoryFreed() <-chan struct{} { return c.expendable.guard.Freed() }

// CheckMemoryIsWhole fails with oom.ErrFreed from before the first page is freed, unless the memory has been kept.
func (c *Copy) CheckMemoryIsWhole() error {
	c.expendable.mu.Lock()
	defer c.expendable.mu.Unlock()
	if !c.expendable.kept.Load() && c.expendable.guard.IsFreeing() {
		return oom.ErrFreed
	}
	return nil
}

// KeepMemory ends a staged copy's being expendable. Unless it succeeds, the copy must never be committed.
func (c *Copy) KeepMemory() error {
	c.expendable.mu.Lock()
	defer c.expendable.mu.Unlock()
	if qemu := c.expendable.qemu; qemu != nil {
		if err := qemu.Reprieve(); err != nil {
			return fmt.Errorf("restore the OOM score of QEMU: %w", err)
		}
	}
	err := c.expendable.guard.Keep()
	c.expendable.kept.Store(err == nil)
	return err
}
