package localdisk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/vm/memory"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// An Outgoing is the files of a running VM, on their way to the destination of its move. The order
// of calls is Copy, Follow, any number of Flush, Leave, one more Flush in each pause, and End.
type Outgoing struct {
	*copier
	set Set

	mu         sync.Mutex // held for a pass
	takeWrites func() (disk.Writes, error)
	lastTaken  disk.Writes
	failure    error // of a Flush, whose blocks are then unknown
}

// Begin offers a set to the destination of an open move. It returns nil and no error if that host
// needs none of the files, or is too old to take any. The move's own checks then decide.
func (h *Host) Begin(ctx context.Context, set Set, order Order, firstEpoch uint64) (*Outgoing, error) {
	files, err := h.openRunning(&set)
	o := &Outgoing{copier: h.newCopier(h.ctx, set.VM, files, order), set: set}
	defer context.AfterFunc(ctx, func() { o.end(context.Cause(ctx)) })()
	needed := false
	if err == nil {
		needed, err = o.offer(firstEpoch)
	}
	if err = o.explain(err); err != nil || !needed {
		o.close()
		return nil, err
	}
	return o, nil
}

// openRunning reads a disk past the page cache, which can keep a stale page if a read races with the guest's write.
func (h *Host) openRunning(set *Set) (files []openFile, err error) {
	set.Files = slices.Clone(set.Files)
	for i := range set.Files {
		f, flags := &set.Files[i], os.O_RDONLY
		if !f.ReadOnly {
			flags |= unix.O_DIRECT
		}
		opened, err := os.OpenFile(f.Path, flags, 0)
		if err == nil && !f.ReadOnly {
			f.Growth, err = disk.Growth(opened)
		}
		if files = append(files, openFile{*f, opened, !f.ReadOnly}); err != nil {
			return files, err
		}
	}
	return files, nil
}

func (o *Outgoing) offer(firstEpoch uint64) (needed bool, err error) {
	if err := o.inTurn(o.dialFor(stream.DiskPush), func() error { return o.link.send(message{Set: &o.set}) }); err != nil {
		return false, err
	}
	answer, err := o.link.await()
	switch {
	case errors.As(err, new(Refusal)):
		return false, err
	case err != nil: // an older agent hangs up
		return false, context.Cause(o.ctx)
	case answer.Unneeded:
		return false, o.host.forgetLabel(o.set)
	}
	var label handover.DiskLabel
	if o.HasDisk() {
		if label, err = o.host.Offer(o.set, o.order.Move, o.peer, firstEpoch); err != nil {
			return false, err
		}
	}
	return true, o.inTurn(func() error { return o.link.send(message{Label: label}) }, o.openChannels)
}

// forgetLabel is for a disk that another host has turned out to share. Its label would say nothing of that host's writes.
func (h *Host) forgetLabel(set Set) error {
	known, found := h.Find(set.ID)
	if !found || len(set.writable()) == 0 {
		return nil
	}
	return h.evict(known.Set)
}

// HasDisk is false if the set has only read-only files. Those need just Copy and End.
func (o *Outgoing) HasDisk() bool { return o != nil && len(o.set.writable()) > 0 }

// Read counts the data that has been read. It may be called at any time.
func (o *Outgoing) Read() fleet.Bytes { return fleet.Bytes(o.read.Load()) }

// Sent counts the part of that which had to be sent, and what it took on the wire.
func (o *Outgoing) Sent() (sent, wire fleet.Bytes) { return o.sent(), o.sender.Load().Wire() }

// during ends the copy if ctx ends before the steps have.
func (o *Outgoing) during(ctx context.Context, steps ...func() error) error {
	defer context.AfterFunc(ctx, func() { o.end(context.Cause(ctx)) })()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.failure == nil {
		o.failure = o.inTurn(steps...)
	}
	return o.failure
}

// Copy sends the files once, while the guest writes them at full speed. The destination can then stage the VM.
func (o *Outgoing) Copy(ctx context.Context) error {
	if !o.HasDisk() {
		return o.during(ctx, o.sendAll, o.verify, o.complete)
	}
	return o.during(ctx, o.compareReadOnly, o.sendAll, o.verifyDestination, o.complete)
}

// Follow begins the log of the guest's writes, and then reads the whole disk for what was written before that.
func (o *Outgoing) Follow(ctx context.Context, takeWrites func() (disk.Writes, error)) error {
	o.takeWrites = takeWrites
	return o.during(ctx,
		func() (err error) {
			o.lastTaken, err = takeWrites()
			return err
		},
		func() error { return o.sender.Load().Sync(o.ctx, []memory.Span{{End: o.diskPages()}}, true) },
		func() error { return o.askWithDigest(flushStep) },
	)
}

func (o *Outgoing) diskPages() int {
	return int((o.files[0].Size + o.files[0].Growth + fleet.PageSize - 1) / fleet.PageSize)
}

// Flush returns once the destination's drive has every write that ended before the call.
func (o *Outgoing) Flush(ctx context.Context, paced bool) error {
	return o.during(ctx, func() error {
		spans, err := o.writtenSpans()
		if err != nil || len(spans) == 0 {
			return err
		}
		if err := o.sender.Load().Sync(o.ctx, spans, paced); err != nil {
			return err
		}
		return o.askWithDigest(flushStep)
	}, func() error { return context.Cause(o.ctx) })
}

func (o *Outgoing) writtenSpans() (spans []memory.Span, err error) {
	const blockPages = disk.LogBlockSize / fleet.PageSize
	var blocks []int64
	for more := true; more && o.ctx.Err() == nil; more = o.lastTaken.More {
		taken, err := o.takeWrites()
		if err != nil {
			return nil, err
		}
		if taken.Log != o.lastTaken.Log || taken.Take != o.lastTaken.Take+1 {
			return nil, errors.New("the log of the guest's writes to its disk has a gap, because its keeper was replaced or did not answer")
		}
		o.lastTaken, blocks = taken, append(blocks, taken.Blocks...)
	}
	slices.Sort(blocks)
	for _, block := range slices.Compact(blocks) {
		span := memory.Span{First: int(block) * blockPages, End: min(int(block+1)*blockPages, o.diskPages())}
		if span.Len() <= 0 {
			return nil, fmt.Errorf("%s has grown since its move began", o.files[0].Path)
		}
		if last := len(spans) - 1; last >= 0 && spans[last].End == span.First {
			spans[last].End = span.End
		} else {
			spans = append(spans, span)
		}
	}
	return spans, nil
}

// Leave must come before the VM is first paused.
func (o *Outgoing) Leave() error {
	_, err := o.host.relabel(o.set, func(_ *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		leaving, err := label.Before(handover.LetGo{}, o.order.Move)
		if err != nil || leaving == label {
			return leaving, err
		}
		f := o.files[0]
		open, errOpen := f.Stat()
		if named, err := os.Lstat(f.Path); errors.Join(err, errOpen) != nil || !os.SameFile(open, named) {
			return label, f.changed()
		}
		return leaving, rename(f.Path, f.hiddenPath())
	})
	return err
}

// End settles both labels if the VM has moved. Should that fail, a controller does it.
func (o *Outgoing) End(moved bool) {
	defer time.AfterFunc(settleLimit, func() { o.end(errEnded) }).Stop()
	if !moved || !o.HasDisk() {
		o.end(errEnded)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	defer o.close()
	if o.failure = errEnded; o.ctx.Err() != nil {
		return
	}
	ours, err := o.host.Show(o.set)
	for range 2 {
		var answer message
		if err == nil {
			answer, err = o.link.exchange(message{Step: settleStep, Label: ours})
		}
		if err == nil {
			ours, err = o.host.Settle(o.set, o.peer, answer.Label)
		}
	}
}

func (o *Outgoing) close() {
	o.copier.close()
	closeAll(o.files)
}

// Before makes the label durable that a running VM's disks need for an action of its handover. If it
// fails, the action must not be taken. It does nothing for disks that have no label here.
func (h *Host) Before(id string, action handover.Action, move string) error {
	known, found := h.Find(id)
	if !found || known.Label.State == "" || known.Label.State == handover.DiskDamaged && h.config.GateOf(known.VM) != fleet.Staged && action != (handover.Tell{Word: handover.Discarded}) {
		return nil
	}
	if next, err := known.Label.Before(action, move); err != nil || next == known.Label && next.State != handover.DiskArrived {
		return err
	}
	_, err := h.relabel(known.Set, func(c *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		next, err := label.Before(action, move)
		if a := c.arrival.Load(); a != nil && err == nil {
			a.freeze()
		}
		if err == nil {
			c.known.Store(&Labelled{known.Set, next}) // even a write that fails may have landed
		}
		return next, err
	})
	return err
}

// TakeBack is for a VM that runs here, and whose move of that name has ended.
func (h *Host) TakeBack(id, move string) error {
	known, found := h.Find(id)
	if !found || known.Label.State != handover.DiskLeaving {
		return nil
	}
	_, err := h.relabel(known.Set, func(_ *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		if label.Move != move {
			return label, nil
		}
		return label.TakeBack(), nil
	})
	return err
}
