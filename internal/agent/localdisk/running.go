package localdisk

import (
	"cmp"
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
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/vm/memory"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// An Outgoing is the files of a running VM, on their way to the destination of its move. The order
// of calls is Copy, Follow, any number of Flush, Leave, one more Flush in each pause, and End.
type Outgoing struct {
	*copier
	set             Set
	atFirst         []os.FileInfo // of each file
	hasLockedClosed bool          // see lockClosedFiles

	mu         sync.Mutex // held for a pass
	takeWrites Log
	failure    error // of a Flush, whose blocks are then unknown
	askedAt    time.Time
}

// A Log returns, for each file that a VM writes, the blocks in which writes have completed since
// the previous call. A block has disk.LogBlockSize bytes. The first call may return nothing.
type Log func() ([][]int64, error)

// KeepersLog returns the Log of one of Ferry's own guests, whose keeper records the writes.
func KeepersLog(take func() (disk.Writes, error)) Log {
	var last disk.Writes
	return func() ([][]int64, error) {
		var blocks []int64
		for more := true; more; more = last.More {
			taken, err := take()
			if err != nil {
				return nil, err
			}
			if last.Take > 0 && (taken.Log != last.Log || taken.Take != last.Take+1) {
				return nil, errors.New("the log of the guest's writes to its disk has a gap, because its keeper was replaced or did not answer")
			}
			last, blocks = taken, append(blocks, taken.Blocks...)
		}
		return [][]int64{blocks}, nil
	}
}

// Begin offers a set to the destination of an open move. It returns nil and no error if that host
// needs none of the files, or is too old to take any. The move's own checks then decide.
func (h *Host) Begin(ctx context.Context, set Set, order Order, firstEpoch uint64) (*Outgoing, error) {
	files, err := h.openRunning(&set)
	o := &Outgoing{copier: h.newCopier(h.ctx, set.VM, files, order), set: set, askedAt: time.Now()}
	defer context.AfterFunc(ctx, func() { o.end(context.Cause(ctx)) })()
	if err == nil {
		o.atFirst, err = statEach(files)
	}
	if err == nil {
		err = o.checkClosedFilesAreUnused()
	}
	needed := false
	if err == nil {
		needed, err = o.offer(firstEpoch)
	}
	if err = o.explain(err); err != nil || !needed {
		o.close()
		return nil, err
	}
	o.rests.Store(true)
	return o, nil
}

// openRunning reads a disk past the page cache, which can keep a stale page if a read races with the guest's write.
func (h *Host) openRunning(set *Set) (files []openFile, err error) {
	set.Files = slices.Clone(set.Files)
	room := max(set.roomToGrow(), 0) / fleet.Bytes(len(set.Files))
	for i := range set.Files {
		f, flags := &set.Files[i], os.O_RDONLY
		if !f.ReadOnly {
			flags |= unix.O_DIRECT
		}
		opened, err := os.OpenFile(f.Path, flags, 0)
		if err == nil && !f.ReadOnly && f.Qcow2 {
			f.Growth, err = disk.Growth(opened)
			f.Growth = min(f.Growth, room) // a file grows only by what its guest writes during the move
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
		return false, o.host.Forget(o.set.ID)
	}
	var label handover.DiskLabel
	if o.HasDisk() {
		o.set.OnLive = nil // which was for the destination
		if label, err = o.host.Offer(o.set, o.order.Move, o.peer, firstEpoch); err != nil {
			return false, err
		}
		noted, _ := o.host.Find(o.set.ID)
		o.set = noted.Set // with the place of its label
	}
	return true, o.inTurn(func() error { return o.link.send(message{Label: label}) }, o.openChannels)
}

// Forget is for a running VM whose disks the next host shares. Their label would say nothing of that host's writes.
func (h *Host) Forget(id string) error {
	known, found := h.Find(id)
	if !found {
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
	defer o.rests.Store(true)
	o.noteProgress()
	if o.rests.Store(false); o.failure == nil {
		o.failure = o.inTurn(steps...)
	}
	return o.failure
}

// Copy sends the files once, while the guest writes them at full speed. The destination can then stage the VM.
func (o *Outgoing) Copy(ctx context.Context) error {
	if !o.HasDisk() {
		return o.during(ctx, o.sendAll, o.verify, o.complete)
	}
	return o.during(ctx, o.compareReadOnly, o.sendAll, func() error { return o.verifyFrom(o.writablePages()) }, o.complete)
}

func (o *Outgoing) writablePages() int { return o.pagesOf(len(o.set.writable()) - 1).End }

// Follow starts the log of the guest's writes, and then has both hosts read the disks again. That
// reading verifies the copy, and finds what the guest wrote before the log began.
func (o *Outgoing) Follow(ctx context.Context, takeWrites Log) error {
	o.takeWrites = takeWrites
	return o.during(ctx,
		func() error {
			_, err := takeWrites()
			return err
		},
		func() error {
			o.findData()
			changed, err := o.readAgain(o.data.spans(o.writablePages()))
			if err != nil {
				return err
			}
			return o.sender.Load().Sync(o.ctx, changed, true)
		},
		func() error { return o.askWithDigest(message{Step: flushStep}) },
	)
}

// pagesOf is where the copy has a file that the VM writes.
func (o *Outgoing) pagesOf(file int) (span memory.Span) {
	for _, f := range o.files[:file+1] {
		span = memory.Span{First: span.End, End: span.End + int((f.Size+f.Growth+fleet.PageSize-1)/fleet.PageSize)}
	}
	return span
}

// Paths lists the files that the VM writes, in the order of a Log.
func (o *Outgoing) Paths() (paths []string) {
	for _, f := range o.set.writable() {
		if !f.Closed {
			paths = append(paths, f.Path)
		}
	}
	return paths
}

// Flush returns once the destination's drive has every write that ended before the call. An error ends the copy.
func (o *Outgoing) Flush(ctx context.Context, paced bool) error {
	return o.during(ctx, func() error {
		spans, err := o.writtenSpans()
		if err == nil && len(spans) > 0 {
			err = o.sender.Load().Sync(o.ctx, spans, paced)
		}
		// Only a question makes the source read the link, which the destination's signs of life would fill.
		if err != nil || len(spans) == 0 && (!paced || time.Since(o.askedAt) < askInterval) {
			return err
		}
		o.askedAt = time.Now()
		return o.askWithDigest(message{Step: flushStep})
	}, func() error { return context.Cause(o.ctx) })
}

func (o *Outgoing) writtenSpans() (spans []memory.Span, err error) {
	const blockPages = disk.LogBlockSize / fleet.PageSize
	written, err := o.takeWrites()
	if err := cmp.Or(err, o.checkClosedFiles()); err != nil {
		return nil, err
	}
	for file, blocks := range written {
		whole := o.pagesOf(file)
		slices.Sort(blocks)
		for _, block := range slices.Compact(blocks) {
			span := memory.Span{First: whole.First + int(block)*blockPages, End: min(whole.First+int(block+1)*blockPages, whole.End)}
			if span.Len() <= 0 {
				return nil, fmt.Errorf("%s has grown since its move began", o.files[file].Path)
			}
			spans = appendSpan(spans, span)
		}
	}
	return spans, nil
}

// Leave marks the source's copy as leaving, and hides its files. Call it before the VM is first
// paused, and again before a later pause. It first has the destination check its files and write its
// label once more, because a round without writes would not notice a change or a stalled drive there.
func (o *Outgoing) Leave(ctx context.Context) error {
	if err := o.during(ctx, o.set.checkAccessUnchanged, o.lockClosedFiles, func() error { return o.askWithDigest(message{Step: flushStep, Leaving: true}) }); err != nil {
		return err
	}
	_, err := o.host.relabel(o.set, func(_ *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		leaving, err := label.Before(handover.LetGo{}, o.order.Move)
		if err != nil || leaving == label {
			return leaving, err
		}
		for _, f := range o.files[:len(o.set.writable())] {
			if err := f.hideRunning(o.set.Linked); err != nil {
				return label, err
			}
		}
		return leaving, nil
	})
	return err
}

func (f openFile) hideRunning(keepsRealName bool) error {
	open, errOpen := f.Stat()
	if named, err := os.Lstat(f.Path); errors.Join(err, errOpen) != nil || !os.SameFile(open, named) {
		return f.changed()
	}
	if !keepsRealName {
		return rename(f.Path, f.hiddenPath())
	}
	return cmp.Or(os.Link(f.Path, f.hiddenPath()), durable.SyncDirOf(f.Path))
}

// End ends the copy, and settles both hosts' labels if the VM has moved. If that fails, a
// controller settles them later.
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

// Before durably writes the label that a running VM's disks must have before an action of its
// handover. If it fails, the action must not be taken. It does nothing for disks that have no label
// here.
func (h *Host) Before(id string, action handover.Action, move string) error {
	if _, arrives := action.(handover.Resume); arrives {
		h.forgetBrought(id)
	}
	known, found := h.Find(id)
	if !found || known.Label.State == "" || known.Label.State == handover.DiskDamaged && h.config.GateOf(known.VM) != fleet.Staged && action != (handover.Tell{Word: handover.Discarded}) {
		return nil
	}
	discards := action == handover.Tell{Word: handover.Discarded}
	if known.Label.Move != move && !known.Label.MayBeTrue() && (discards || h.config.GateOf(known.VM) == fleet.Staged) {
		return nil // this move has brought no disk, as when a domain's have gone to shared storage since it left
	}
	if discards && known.Label.State == handover.DiskIncoming {
		_ = known.conceal() // Tend tries again, and no definition here may boot the files meanwhile
	}
	if next, err := known.Label.Before(action, move); err != nil || next == known.Label && next.State != handover.DiskArrived {
		return err
	}
	c := h.copyOf(known.Set)
	c.Lock()
	defer c.Unlock()
	_, err := h.relabelLocked(c, known.Set, func(c *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		if action == (handover.Retract{}) && !c.unshown {
			return label, errors.New("another host may have heard that the VM's disk has arrived")
		}
		next, err := label.Before(action, move)
		if err == nil && label.State == handover.DiskIncoming {
			err = c.latest(known.Set).checkNotReplaced()
		}
		if a := c.arrival.Load(); a != nil && err == nil {
			if a.freeze(); label.State == handover.DiskIncoming && next.State == handover.DiskArrived {
				err = cmp.Or(a.checkPinned(), a.strangers.check())
			}
		}
		if err == nil && action != (handover.Retract{}) { // which counts only once it is durable
			c.unshown = c.unshown || label.State == handover.DiskIncoming && next.State == handover.DiskArrived
			c.known.Store(&Labelled{known.Set, next}) // even a write that fails may have landed
		}
		return next, err
	})
	return err
}

// Incoming returns the files that a running VM's move has brought here, if it has brought a disk.
func (h *Host) Incoming(id, move string) []File {
	if known, _ := h.Find(id); known.Label.State == handover.DiskIncoming && known.Label.Move == move {
		return known.Files
	}
	return nil
}

// IsOffered reports whether the label is that of a source, from the start of a move until its end is known.
func (l Labelled) IsOffered() bool {
	return l.Label.Move != "" && (l.Label.MayBoot() || l.Label.State == handover.DiskLeaving)
}

// TakeBack makes the disks' label live again after the named move has ended. The VM must be running
// on this host. If a domain's log cannot be removed, the label stays IsOffered, for the caller to try again.
func (h *Host) TakeBack(id, move string) error {
	known, _ := h.Find(id)
	if !known.IsOffered() {
		return nil
	}
	var errLog error
	_, err := h.relabel(known.Set, func(_ *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		if label.Move != move {
			return label, nil
		}
		if known.Linked && h.config.GateOf(known.VM) == fleet.Running { // under the lock, so that no later move has a log yet
			errLog = h.config.EndLog(known.Set)
		}
		live := label.TakeBack()
		if errLog != nil {
			live.Move, live.Peer = label.Move, label.Peer
		}
		return live, nil
	})
	return cmp.Or(err, errLog)
}
