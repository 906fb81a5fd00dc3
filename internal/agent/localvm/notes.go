package localvm

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/domain/ram"
	"github.com/tallowmere/ferry/internal/vm/notes"
	"github.com/tallowmere/ferry/internal/vm/notes/probe"
	"github.com/tallowmere/ferry/internal/vm/standin/blockio"
)

// This file learns which pages of a running copy hold blocks of its disks.

// A noter is one copy's part in that.
type noter struct {
	mu        sync.Mutex
	book      *notes.Book // nil unless the copy runs, and its hypervisor can be probed
	inherited func(*notes.Book)

	wanted chan struct{} // a controller has asked for a profile
	onDisk atomic.Int64  // as last estimated
}

// mayHaveDisks is true of every domain, since one can be given a disk at any time.
func mayHaveDisks(spec fleet.Spec) bool {
	return spec.Hypervisor == fleet.Libvirt || spec.Guest.Disk != "" || spec.Workload.Disk != ""
}

// overheadOfNotes is the most memory that a copy's notes can take.
func overheadOfNotes(spec fleet.Spec) fleet.Bytes {
	if !mayHaveDisks(spec) {
		return 0
	}
	return notes.Overhead(spec.Memory)
}

// takeNotes watches the disk requests of a copy that runs, until it has ended or the agent stops.
func (h *Host) takeNotes(c *Copy, arrived bool) {
	when := cmp.Or(h.config.Notes.When, notes.Never)
	if when == notes.Never || h.config.Modelled != nil || !mayHaveDisks(c.spec) {
		return
	}
	ctx, stop := context.WithCancel(h.ctx)
	defer stop()
	go func() {
		select {
		case <-c.removed:
			stop()
		case <-ctx.Done():
		}
	}()
	if when == notes.OnDemand {
		select {
		case <-c.noter.wanted:
		case <-ctx.Done():
			return
		}
	}
	book, err := c.openBook()
	if err == nil {
		if when == notes.Always && !arrived && book.Age() < bootingTime {
			_ = book.MarkComplete() // or else the disks are scanned in vain
		}
		c.noter.setBook(book)
		go h.scanDisks(ctx, c, book)
		if arrived {
			wait.For(ctx, arrivalTime)
		}
		err = book.Watch(ctx, h.awaitCalm)
	}
	// A guest that ends takes its probe with it, a moment before the copy is removed.
	if err != nil && wait.For(ctx, diskWatchInterval) && c.State().Gate == fleet.Running {
		c.log.Warn("cannot note which pages hold blocks of the VM's disks, so a move will send them all", "error", err)
	}
	<-ctx.Done()
	c.noter.setBook(nil)
	switch {
	case book == nil:
	case h.ctx.Err() != nil:
		book.Close()
	default:
		_ = book.Delete() // or else the next agent sweeps it away
	}
}

func (c *Copy) openBook() (_ *notes.Book, err error) {
	guest := notes.Guest{Functions: probe.Exported, Memory: func() fleet.Bytes { return c.Spec().Memory }}
	if c.spec.Hypervisor == fleet.Standin {
		guest.Functions = blockio.Functions
	}
	if c.Domain() == nil {
		guest.Pid = c.Keeper().Memory().Pid
	} else if guest.Pid, err = c.Domain().Pid(); err != nil {
		return nil, err
	}
	return c.host.Notes.Dir.Open(guest)
}

// awaitCalm waits for a moment when no VM is moving here or away, but for no longer than longestCalmWait.
func (h *Host) awaitCalm() {
	for began := time.Now(); h.hasMoves() && time.Since(began) < longestCalmWait && wait.For(h.ctx, calmPollInterval); {
	}
}

func (h *Host) hasMoves() bool {
	return slices.ContainsFunc(h.All(), func(c *Copy) bool { return c.State().Gate == fleet.Staged || c.State().Leaving != fleet.Move{} })
}

func (n *noter) setBook(book *notes.Book) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.book = book
	n.addInherited()
}

// addInherited needs the lock.
func (n *noter) addInherited() {
	if n.book != nil && n.inherited != nil {
		go n.inherited(n.book)
		n.inherited = nil
	}
}

func (n *noter) currentBook() *notes.Book {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.book
}

// InheritNotes gives a copy the notes of its source, once it has all its pages. The layout is that of
// a domain's memory in this host's QEMU, and nil for any other VM. It does not wait.
func (c *Copy) InheritNotes(inherited []fill.Note, layout []ram.Location) {
	c.noter.mu.Lock()
	defer c.noter.mu.Unlock()
	c.noter.inherited = func(book *notes.Book) {
		if c.Domain() == nil {
			layout = c.keptLayout()
		}
		err := book.Add(layout, inherited)
		if err == nil && len(inherited) > 0 && c.host.Notes.When == notes.Always {
			err = book.MarkComplete()
		}
		if err != nil && c.State().Gate == fleet.Running {
			c.log.Warn("cannot keep the notes that came with the VM", "error", err)
		}
	}
	c.noter.addInherited()
}

func (c *Copy) keptLayout() notes.Layout {
	memory := c.Keeper().Memory()
	return notes.Layout{{Address: memory.Base, Size: memory.Size}}
}

func (c *Copy) places(ctx context.Context) (notes.Places, error) {
	if c.Domain() == nil {
		return nil, nil
	}
	definition, err := c.Domain().LiveDefinition(ctx)
	if err != nil {
		return nil, err
	}
	return definition.PlaceOfNode, nil
}

// Notes says which pages of a running copy probably hold blocks of its disks now. The notes are in
// the order of their pages, and do not overlap. Without any, a move is an ordinary one.
//
// A move calls it on any goroutine, while the copy's own is busy with that move.
func (c *Copy) Notes(ctx context.Context) ([]fill.Note, error) {
	book := c.noter.currentBook()
	if book == nil || book.IsEmpty() {
		return nil, nil
	}
	places, err := c.places(ctx)
	if err != nil {
		return nil, err
	}
	if c.Domain() == nil {
		return book.Notes(ctx, c.keptLayout(), places)
	}
	layout, err := c.Domain().Locate(ctx)
	if err != nil {
		return nil, err
	}
	return book.Notes(ctx, layout.Blocks, places)
}

// estimateOnDisk keeps its result for KeepProfile. That is zero if anything fails, as the move would then be an ordinary one.
func (c *Copy) estimateOnDisk(ctx context.Context) {
	wait.Wake(c.noter.wanted)
	var onDisk fleet.Bytes
	if book := c.noter.currentBook(); book != nil && !book.IsEmpty() {
		if places, err := c.places(ctx); err == nil {
			onDisk, _ = book.OnDisk(places)
		}
	}
	c.noter.onDisk.Store(int64(onDisk))
}
