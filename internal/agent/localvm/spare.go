package localvm

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/memory"
	"github.com/tallowmere/ferry/internal/vm/oom"
)

// A spare is the memory of a staged copy whose move was aborted. The VM's next move to this host
// starts from it, and sends only the pages that differ.
//
// A spare is no copy: it has no keeper, hypervisor or port, so it can never run. Only this agent
// holds it, and frees it as soon as its room is wanted, its VM has gone elsewhere, or it expires.
// Its guard frees it if the host runs out of memory.
type spare struct {
	spec   fleet.Spec
	from   string // the source that sent it, and the only one that may learn what it holds
	memory memory.Region
	guard  *oom.Guard // that of the copy, and of the next
}

func (s *spare) free() {
	_ = s.memory.Clear() // closing the file frees it too, once nothing maps it
	s.memory.File.Close()
	s.guard.Close()
}

// suits reports whether a copy may start from the spare. Another VM can have the same name.
func (s *spare) suits(spec fleet.Spec, from string) bool {
	return s.from == from && s.spec.NIC == spec.NIC && s.spec.Memory == spec.Memory
}

// mayBeWanted reports whether the record leaves a next move to the host likely.
func (s *spare) mayBeWanted(r handover.Record, host string) bool {
	return r.Exists && s.suits(r.VM.Spec, r.VM.Host) && r.VM.Move.To == host
}

// Discard is Destroy for a staged copy that has never been told to resume. It does not wait for a keeper that
// is stuck. If its memory is to become a spare, nothing may write to that once the copy's move has returned.
func (c *Copy) Discard(leaveSpare bool) (err error) {
	if kept := c.Keeper(); kept != nil {
		c.leavesSpare, err = kept.Discard(leaveSpare)
	} else if kept := c.Modelled(); kept != nil {
		err = kept.Destroy()
	} else {
		err = c.discardDomain(leaveSpare)
	}
	if err != nil {
		return err
	}
	c.update(func(s *State) { s.Gate = "" })
	return nil
}

// Spares returns the VMs of which the host has a spare, by name.
func (h *Host) Spares() []string { return h.room.spareNames() }

// keepSpare turns the room of a copy that has ended into a spare's. It reports whether it did.
func (h *Host) keepSpare(c *Copy) bool {
	if !c.awaitEnd(h.ctx) {
		c.salvaged.Close() // which may be nil
		return false
	}
	region, err := c.detachMemory()
	if err != nil {
		return false
	}
	held, err := region.Allocated()
	if err == nil && held >= smallestSpare && c.expendable.guard == nil { // as when an earlier agent has staged the copy
		c.expendable.mu.Lock() // for CheckMemoryIsWhole
		c.expendable.guard, err = oom.NewGuard(h.ctx, oom.Memory{VM: c.spec.Name, File: region.File, Size: region.Size}, h.config.Log)
		c.expendable.mu.Unlock()
	}
	if err != nil || held < smallestSpare {
		region.File.Close()
		return false
	}
	s := &spare{spec: c.spec, from: c.State().Label.Move.From, memory: region, guard: c.expendable.guard}
	h.room.addSpare(s)
	go h.watchSpare(s, min(shortestSpareLife+spareLifeRate.Time(held), longestSpareLife))
	return true
}

// awaitEnd reports whether a discarded copy's keeper and hypervisor have ended in time. Stalled storage can
// keep them for good, and until the wait is over the host can take no other copy of the VM.
func (c *Copy) awaitEnd(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, shortestEndWait+slowestEnd.Time(c.spec.Memory))
	defer cancel()
	select {
	case <-c.holder.Gone():
		return true
	case <-ctx.Done():
		return false
	}
}

// detachMemory returns the memory of a copy that has been discarded. The caller must close its file.
func (c *Copy) detachMemory() (memory.Region, error) {
	if c.Domain() != nil {
		return memory.Region{File: c.salvaged, Size: c.spec.Memory}, nil
	}
	return c.Keeper().Memory().Detached()
}

func (h *Host) watchSpare(s *spare, life time.Duration) {
	defer h.room.dropSpare(s)
	ctx, cancel := context.WithTimeout(ledger.Routine(h.ctx), life)
	defer cancel()
	checks := wait.Backoff{First: firstSpareCheck, Last: lastSpareCheck}
	go func() {
		select {
		case <-s.guard.Freed():
			cancel()
		case <-ctx.Done():
		}
	}()
	for wait.For(ctx, checks.Next()) && h.room.hasSpare(s) {
		record, err := h.config.Records.Read(ctx, s.spec.Name)
		if err == nil && !s.mayBeWanted(record, h.config.Self.Name) {
			return
		}
	}
}

// addSpare ends a VM's reservation, whose memory the spare takes over.
func (r *room) addSpare(s *spare) {
	r.change(func() {
		delete(r.reservations, s.spec.Name)
		r.spares = append(r.spares, s)
	})
}

func (r *room) hasSpare(s *spare) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Contains(r.spares, s)
}

func (r *room) spareNames() (vms []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.spares {
		vms = append(vms, s.spec.Name)
	}
	slices.Sort(vms)
	return vms
}

func (r *room) dropSpare(s *spare) { r.change(func() { r.evict(s) }) }

func (r *room) dropSpareOf(vm string) {
	r.change(func() {
		if i := r.indexOfSpare(vm); i >= 0 {
			r.evict(r.spares[i])
		}
	})
}

// indexOfSpare needs the lock.
func (r *room) indexOfSpare(vm string) int {
	return slices.IndexFunc(r.spares, func(s *spare) bool { return s.spec.Name == vm })
}

// evict begins to free a spare, unless that has left already. The caller holds the lock.
func (r *room) evict(s *spare) {
	if !r.removeSpare(s) {
		return
	}
	r.freeing += s.spec.Memory
	go func() {
		s.free()
		r.noteFreed(s.spec.Memory)
	}()
}

func (r *room) removeSpare(s *spare) (found bool) {
	i := slices.Index(r.spares, s)
	if i >= 0 {
		r.spares = slices.Delete(r.spares, i, i+1)
	}
	return i >= 0
}

// makeRoomAmongSpares evicts the spares that are in a new copy's way, the oldest first. It returns
// the one that the copy can start from, if there is one. The caller holds the lock.
func (r *room) makeRoomAmongSpares(spec fleet.Spec, from string) (own *spare) {
	if spec.Memory == 0 {
		return nil // whileAbsent reserves only the name
	}
	if i := r.indexOfSpare(spec.Name); i >= 0 {
		if r.spares[i].suits(spec, from) {
			return r.spares[i]
		}
		r.evict(r.spares[i])
	}
	for len(r.spares) > 0 && r.used-r.freeing+spec.Memory > r.capacity {
		r.evict(r.spares[0])
	}
	return nil
}
