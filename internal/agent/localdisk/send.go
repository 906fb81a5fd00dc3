package localdisk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/vm/memory"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// Offer begins a move on its source. The caller has found that the files are the VM's own. If they
// have no label yet, their epochs begin at firstEpoch, which must be above any that they had before.
func (h *Host) Offer(set Set, move, to string, firstEpoch uint64) (handover.DiskLabel, error) {
	return h.relabel(set, func(c *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		if label == (handover.DiskLabel{}) {
			if err := c.takeOverLabel(set); err != nil {
				return label, err
			}
			label = handover.DiskLabel{State: handover.DiskLive, Epoch: firstEpoch}
		}
		offer, err := label.Offer(move, to)
		if err != nil {
			return label, err
		}
		return offer, h.note(set, label)
	})
}

// An Order says where to send a set that the destination has accepted.
type Order struct {
	Move string
	To   fleet.Host
	Rate fleet.Rate
}

// Send copies a set, has both hosts read it again from their drives, and lets it go. It returns the
// leaving label, and how many bytes differed from what the destination had.
func (h *Host) Send(ctx context.Context, set Set, order Order) (_ handover.DiskLabel, sent fleet.Bytes, err error) {
	files, err := h.openToSend(set)
	defer closeAll(files)
	var before []os.FileInfo
	if err == nil {
		before, err = statAll(files)
	}
	if err == nil {
		sent, err = h.copyFiles(ctx, set.VM, files, order)
	}
	if err != nil {
		return handover.DiskLabel{}, sent, err
	}
	label, err := h.relabel(set, func(_ *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		leaving, err := label.Leave(order.Move)
		// The files are hidden first, so that no power cut can leave one bootable under this label.
		for i, f := range files {
			if err == nil && !f.ReadOnly {
				err = f.hideUnchanged(before[i])
			}
		}
		return leaving, err
	})
	return label, sent, err
}

// openToSend locks the files as QEMU does, so that no VM boots from them meanwhile.
func (h *Host) openToSend(set Set) (files []openFile, err error) {
	for _, f := range set.Files {
		opened, err := h.config.GuestDirs.Open(f.Path, os.O_RDONLY)
		if err != nil {
			return files, err
		}
		if files = append(files, openFile{f, opened}); !f.ReadOnly {
			if err := disk.LockAlone(opened); err != nil {
				return files, err
			}
		}
	}
	return files, nil
}

func statAll(files []openFile) (all []os.FileInfo, err error) {
	for _, f := range files {
		status, err := f.Stat()
		if err != nil {
			return nil, err
		}
		if status.Size() != int64(f.Size) {
			return nil, f.changed()
		}
		all = append(all, status)
	}
	return all, nil
}

func (f File) changed() error { return fmt.Errorf("%s has changed since its move began", f.Path) }

// hideUnchanged catches a program that takes no locks. Nobody can open the file once it is hidden,
// and the kernel grants a lease only if nobody else has it open.
func (f openFile) hideUnchanged(before os.FileInfo) error {
	if err := rename(f.Path, f.hiddenPath()); err != nil {
		return err
	}
	for _, lease := range []int{unix.F_WRLCK, unix.F_UNLCK} {
		if _, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, lease); err != nil {
			return fmt.Errorf("another program has %s open: %w", f.Path, err)
		}
	}
	now, err := os.Lstat(f.hiddenPath())
	if err == nil && (!os.SameFile(before, now) || now.Size() != before.Size() || !now.ModTime().Equal(before.ModTime())) {
		return f.changed()
	}
	return err
}

// copyFiles returns once the destination has flushed the files, and both hosts' drives hold the same.
func (h *Host) copyFiles(ctx context.Context, vm string, files []openFile, order Order) (sent fleet.Bytes, err error) {
	s := newSession(ctx, order.To.Name)
	defer s.end(nil)
	defer func() { err = s.explain(err) }()

	hello := stream.Hello{Purpose: stream.DiskOffer, VM: vm, Move: order.Move, Keys: keyed.NewKeys(), Channels: channels}
	conn, err := h.config.Dial(s.ctx, order.To, hello)
	if err != nil {
		return 0, err
	}
	link := s.link(conn)
	greeting, err := link.await()
	if err != nil {
		return 0, err
	}
	go link.keepAlive()
	blocks, compared, err := divide(files, greeting.Has, nil)
	if err != nil {
		return 0, err
	}
	var conns []pages.Conn
	for range channels {
		conn, err := h.config.Dial(s.ctx, order.To, stream.Hello{Purpose: stream.DiskChannel, VM: vm, Move: order.Move})
		if err != nil {
			return 0, err
		}
		conn.Tune(stream.Bulk, order.Rate)
		conn.SetShare(order.Rate / channels)
		conns = append(conns, s.watch(conn))
	}
	sender := pages.NewSender(s.watchSource(blocks), nil, hello.Keys, conns)
	defer sender.Close()
	sender.Compress(h.config.Compression)
	sender.Limit(order.Rate)

	whole := []memory.Span{blocks.Whole()}
	for _, step := range []func() error{
		func() error {
			digest, err := s.digest(compared, hello.Keys)
			if err != nil {
				return err
			}
			return link.ask(message{Digest: digest})
		},
		func() error { return sender.Learn(s.ctx) },
		func() error { return sender.Sync(s.ctx, whole, true) },
		func() error { return sender.WaitAcked(0) },
		func() error { return link.ask(message{Flush: true}) },
		func() error { return verify(s.ctx, sender, files, whole) },
		func() error { return link.ask(message{Digest: sender.Digest()}) },
	} {
		if err := step(); err != nil {
			return sender.Sent(), err
		}
	}
	return sender.Sent(), nil
}

// verify has both hosts read their drives at once.
func verify(ctx context.Context, sender *pages.Sender, files []openFile, whole []memory.Span) error {
	for _, f := range files {
		if err := f.dropCache(); err != nil {
			return err
		}
	}
	theirs := make(chan error, 1)
	go func() { theirs <- sender.CheckSink(ctx, whole) }()
	changed, err := sender.Changed(ctx, whole, false)
	if err == nil && len(changed) > 0 {
		err = errors.New("the source's files no longer hold what was sent: another program writes them, or their drive is failing")
	}
	return cmp.Or(<-theirs, err)
}
