package localdisk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/stream"
)

// This file is the destination's side of the exchange that session.go draws.

// Serve takes a connection from the source of a copy that the host has accepted, and ignores any other.
func (h *Host) Serve(conn *stream.Conn, from string, hello stream.Hello) {
	found, _ := h.arrivals.Load(arrivalKey{from, hello.Move})
	a, _ := found.(*arrival)
	switch {
	case a == nil || a.conns.Add(1) > 1+pages.MaxChannels:
	case hello.Purpose == stream.DiskOffer:
		link := a.link(conn)
		a.end(link.endWith(h.converse(a, link, hello)))
	case a.receiver.Load() != nil:
		_ = a.receiver.Load().Serve(a.watch(conn)) // which tells the source of any failure
	}
}

// An Expect function checks the files that the source of a running VM offers. It returns nil and no
// error if the host already sees the VM's own disk, so that nothing needs copying. It also replaces
// the set's OnLive, which came from the source, with the work that this host is to do.
type Expect func(offered *Set) (Admit, error)

// Take is Accept and Serve for the source of a running VM, whose move the ledger has open.
func (h *Host) Take(conn *stream.Conn, from string, hello stream.Hello, expect Expect) {
	s := newSession(h.ctx, from)
	link := s.link(conn)
	s.end(link.endWith(h.take(link, from, hello, expect)))
}

func (h *Host) take(link *link, from string, hello stream.Hello, expect Expect) error {
	asked, err := link.receive()
	if err != nil || asked.Set == nil || len(asked.Set.Files) == 0 {
		return cmp.Or(err, fmt.Errorf("%s has offered no files", from))
	}
	set := Set{VM: hello.VM, ID: asked.Set.ID, Files: asked.Set.Files, Bases: asked.Set.Bases, Dirs: asked.Set.Dirs, Beside: asked.Set.Beside, Obstacle: asked.Set.Obstacle, OnLive: asked.Set.OnLive}
	admit, err := expect(&set)
	if err == nil && admit != nil {
		err = cmp.Or(h.config.CheckWriters(set), set.syncReadOnly(h.dirsFor(set, File{ReadOnly: true})))
	}
	if err != nil {
		return err
	}
	if admit == nil || !slices.ContainsFunc(set.Files, File.isLacking) && len(h.OutdatedBases(set)) == 0 {
		return link.send(message{Unneeded: true})
	}
	if err := link.send(message{}); err != nil {
		return err
	}
	if asked, err = link.receive(); err != nil {
		return err
	}
	if len(set.writable()) == 0 {
		err = h.acceptReadOnly(set, from, hello.Move, admit)
	} else if asked.Label.Move == hello.Move {
		err = h.Accept(set, from, asked.Label, admit)
	}
	found, _ := h.arrivals.Load(arrivalKey{from, hello.Move})
	a, _ := found.(*arrival)
	if err != nil || a == nil {
		return cmp.Or(err, errEnded)
	}
	a.running.Store(true)
	a.end(link.endWith(h.converse(a, link.handTo(a.session), hello))) // the end closes the link
	return nil
}

func (h *Host) converse(a *arrival, link *link, hello stream.Hello) error {
	var has []int
	var hasPaths []string
	for i, f := range a.files {
		if !a.fills(f.File) {
			has, hasPaths = append(has, i), append(hasPaths, f.Path)
		}
	}
	blocks, compared, err := divide(a.files, has, func(f openFile) io.WriterAt { return filler{a, f} })
	if err != nil {
		return err
	}
	if !hello.Keys.Valid() || hello.Channels < 1 || hello.Channels > pages.MaxChannels {
		return fmt.Errorf("%s has offered a disk without keys, or over %d channels", a.peer, hello.Channels)
	}
	receiver := pages.ReuseReceiver(blocks, hello.Keys, hello.Channels)
	data := regions{}.withDataOf(a.files, blocks)
	receiver.HoldsOnly(data.spans(blocks.Pages()))
	if !a.receiver.CompareAndSwap(nil, receiver) {
		return errEnded
	}
	context.AfterFunc(a.ctx, func() { receiver.Fail(errEnded) })
	go link.keepAlive()
	for answer := (message{Has: has, Data: data}); ; {
		if err := link.send(answer); err != nil || a.whole.Load() {
			return err
		}
		asked, err := link.receive()
		switch answer = (message{}); {
		case err != nil:
		case asked.Step == compareStep:
			var ours uint64
			if ours, err = a.digest(compared, hello.Keys); err == nil && ours != asked.Digest {
				err = differs(strings.Join(hasPaths, " or "))
			}
		case asked.Step == writeOutStep:
			err = a.writeOut()
		case asked.Step == completeStep:
			if err = a.catchUp(asked); err == nil {
				err = a.set.syncReadOnly(h.dirsFor(a.set, File{ReadOnly: true}))
			}
			if err == nil {
				err = a.complete()
			}
		case asked.Step == flushStep:
			if err = a.catchUp(asked); err == nil {
				err = a.flush()
			}
			if err == nil && asked.Leaving {
				err = h.config.CheckWriters(a.set)
			}
			if err == nil && asked.Leaving { // the next write of the label comes when the source can no longer resume
				_, err = h.Show(a.set)
			}
		case asked.Step == settleStep && len(a.set.writable()) > 0:
			answer.Label, err = h.Settle(a.set, a.peer, asked.Label)
		default:
			err = fmt.Errorf("%s has asked for the unknown step %.20q", a.peer, asked.Step)
		}
		if err != nil {
			return err
		}
	}
}

// catchUp fails unless the files hold exactly what the source has sent. It then sets each file to
// its size on the source.
func (a *arrival) catchUp(asked message) error {
	receiver := a.receiver.Load()
	if digest, err := receiver.Seal(asked.Passes); err != nil || digest != asked.Digest || len(asked.Sizes) != len(a.files) {
		return cmp.Or(err, errors.New("the copy on the destination is not what was sent"))
	}
	defer receiver.Unseal()
	if err := cmp.Or(a.set.checkNotReplaced(), a.checkPinned(), a.strangers.check()); err != nil {
		return err
	}
	for i, f := range a.files[:len(a.set.writable())] {
		size := asked.Sizes[i]
		if size < max(f.Size, a.sizes[i]) || size > f.Size+f.Growth {
			return fmt.Errorf("%s has been resized since its move began", f.Path)
		}
		a.sizes[i] = size
		status, err := f.Stat()
		if err == nil && status.Size() != int64(size) {
			err = a.whileFilling(func() error { return f.Truncate(int64(size)) })
		}
		if err != nil {
			return err
		}
	}
	return a.strangers.endRound(a.set.writable())
}
