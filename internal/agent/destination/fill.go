package destination

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/vm/domain/ram"
)

// A filler reads the blocks that a source names into a staged copy, from the VM's own disks.
type filler struct {
	vm     *localvm.Copy
	vetted chan struct{}         // closed once this host has found that the VM may use its disks
	layout func() []ram.Location // of a domain's memory in its QEMU
	notes  atomic.Pointer[[]fill.Note]
}

func newFiller(vm *localvm.Copy) *filler {
	return &filler{vm: vm, vetted: make(chan struct{}), layout: func() []ram.Location { return nil }}
}

// serve is a transfer's, for a channel that may carry either pages or a fill.
func (f *filler) serve(received *pages.Receiver, conn *stream.Conn) error {
	if !conn.Format().CarriesFill() {
		return servePages(received, conn)
	}
	err := received.ServeFill(conn, fill.Destination{Open: f.open, Warn: f.warn, Inherit: f.inherit})
	if errors.Is(err, io.EOF) || errors.As(err, new(*net.OpError)) { // losing the source is no error
		return nil
	}
	return err
}

func (f *filler) open(ctx context.Context, place int) (fill.Disk, error) {
	select {
	case <-f.vetted:
		return f.vm.OpenDisk(ctx, place)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (f *filler) warn(place int, err error) {
	go f.vm.Log().Warn("cannot read one of the VM's disks, so its cached blocks are sent", "disk", place, "error", err)
}

// inherit gives the copy the latest notes, if it ever runs.
func (f *filler) inherit(notes []fill.Note) {
	if f.notes.Swap(&notes) != nil {
		return
	}
	go func() {
		_ = f.vm.Do(context.Background(), func() error { // fails only if the copy is removed
			f.vm.InheritNotes(*f.notes.Swap(nil), f.layout())
			return nil
		})
	}()
}

func (l *loader) layout() []ram.Location {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.located
}
