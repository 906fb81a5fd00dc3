package destination

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/pipe"
	"github.com/tallowmere/ferry/internal/move/relay"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/domain/ram"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// A loader is a transfer of a domain, into a QEMU that libvirt starts.
//
// The source's first channel carries greetings, each of which is answered, and then QEMU's stream:
//
//	the layout of the memory, if both hosts know the relay
//	the domain's definition
//	the stream's preamble, if the layout has blocks
//
// If it has, further channels carry the pages, from before the definition on (package relay).
// Otherwise the pages are in the stream, and only QEMU can say whether the guest is whole.
type loader struct {
	vm     *localvm.Copy
	offer  stream.Hello
	reused bool
	served atomic.Bool
	hungUp atomic.Bool // QEMU has closed its end of the stream

	pages  atomic.Pointer[pages.Receiver] // nil unless the layout has blocks
	filler *filler

	mu       sync.Mutex
	qemu     net.Conn       // its stream; nil until it holds the pages
	streamed fleet.Bytes    // of the source's first channel, into that
	devices  *deviceLoad    // nil until a pause has brought some
	located  []ram.Location // of the blocks in QEMU
	changed  wait.News

	// ended ends with errLoaded, or else with the reason why the guest never will be.
	ended context.Context
	end   context.CancelCauseFunc
}

var errLoaded = errors.New("the guest is loaded")

func receiveDomain(vm *localvm.Copy, reused bool, offer stream.Hello) (transfer, error) {
	l := &loader{vm: vm, offer: offer, reused: reused, filler: newFiller(vm)}
	l.filler.layout = l.layout
	l.ended, l.end = context.WithCancelCause(context.Background())
	return l, nil
}

func (l *loader) serve(channel *stream.Conn) error {
	if !l.served.Swap(true) {
		return l.serveFirst(channel)
	}
	if received := l.pages.Load(); received != nil {
		return l.filler.serve(received, channel)
	}
	return nil
}

var errSourceGone = errors.New("the source has hung up")

func (l *loader) serveFirst(channel *stream.Conn) error {
	receiving, err := l.greet(channel)
	if receiving != nil {
		defer receiving.Stream.Close()
	}
	if errors.Is(err, errSourceGone) {
		return nil
	}
	if err != nil {
		l.end(err)
		return errors.Join(err, pipe.Greet(channel, stream.Acceptance{Refusal: err.Error(), Incompatible: fleet.IsIncompatible(err)}))
	}
	channel.LimitUnread(pipe.MaxUnread)
	context.AfterFunc(l.ended, func() {
		if l.loadFailure() != nil {
			channel.Close()
		}
	})
	if err := pipe.Receive(channel, watchedStream{receiving.Stream, l}); !errors.Is(err, pipe.ErrChannelEnded) {
		l.hungUp.Store(true)
		return err
	}
	return nil
}

// greet answers the greetings, up to the first that fails.
func (l *loader) greet(channel *stream.Conn) (receiving *domain.Receiving, err error) {
	var layout stream.Layout
	if l.offer.Format.Has(format.Relay) {
		err = answer(channel, &layout, func() ([]byte, error) { return nil, l.expectPages(layout) })
	}
	if err != nil {
		return nil, err
	}
	if len(layout.Blocks) == 0 {
		l.vm.Domain().Staged().Drop() // QEMU cannot use a spare
	}
	var offer libvirt.Offer
	err = answer(channel, &offer, func() (cookie []byte, err error) {
		if receiving, err = l.vm.ReceiveDomain(offer); err != nil {
			return nil, err
		}
		l.vm.ExpendQEMU(receiving.Pid)
		close(l.filler.vetted)
		go l.awaitLoad(receiving.Loaded)
		return receiving.Cookie, nil
	})
	if err != nil || len(layout.Blocks) == 0 {
		return receiving, err
	}
	var preamble relay.Preamble
	return receiving, answer(channel, &preamble, func() ([]byte, error) { return nil, l.pour(receiving, preamble, layout.Blocks) })
}

func answer(channel *stream.Conn, greeting any, obey func() (cookie []byte, err error)) error {
	if pipe.ReadGreeting(channel, greeting) != nil {
		return errSourceGone
	}
	cookie, err := obey()
	if err == nil && pipe.Greet(channel, stream.Acceptance{Cookie: cookie}) != nil {
		return errSourceGone
	}
	return err
}

func (l *loader) expectPages(layout stream.Layout) error {
	if len(layout.Blocks) == 0 {
		return nil
	}
	memory := l.vm.Spec().Memory
	var sizes []fleet.Bytes
	left := memory + layoutSlack
	for _, block := range layout.Blocks {
		if block.Size <= 0 || block.Size > left || block.Size%fleet.PageSize != 0 || layout.Channels < 1 || layout.Channels > pages.MaxChannels {
			return fmt.Errorf("the source offers a block of %d bytes on %d channels, for a memory of %v", block.Size, layout.Channels, memory)
		}
		sizes, left = append(sizes, block.Size), left-block.Size
	}
	if layout.HeldTwice {
		if err := l.vm.ExpectTwice(l.ended, l.offer.InUse); err != nil {
			return err
		}
	}
	stores, err := l.vm.Domain().Staged().Divide(sizes)
	if err != nil {
		return err
	}
	var blocks []pages.Block
	for i, store := range stores {
		blocks = append(blocks, pages.Block{Name: layout.Blocks[i].Name, Size: sizes[i], Reader: store, Writer: l.vm.Guarded(store), IsHole: store.IsHole})
	}
	sink, err := pages.NewBlocks(blocks...)
	if err != nil {
		return err
	}
	receive := pages.NewReceiver
	if l.reused {
		receive = pages.ReuseReceiver
	}
	received := receive(sink, l.offer.Keys, layout.Channels)
	received.MayBeFreed(l.vm.CheckMemoryIsWhole)
	l.pages.Store(received)
	return nil
}

func (l *loader) awaitLoad(loaded <-chan error) {
	err := <-loaded
	if err != nil {
		l.hungUp.Store(true)
		l.vm.Log().Warn("the domain was not loaded", "error", err)
	}
	l.end(cmp.Or(err, errLoaded))
}

// pour begins QEMU's stream, and moves the pages that have come so far into QEMU's memory.
func (l *loader) pour(receiving *domain.Receiving, preamble relay.Preamble, blocks []relay.Block) error {
	process, err := ram.Open(receiving.Pid)
	if err != nil {
		return l.preferLoadFailure(err)
	}
	go func() {
		<-l.vm.Removed()
		process.Close()
	}()
	stores, err := l.findBlocks(process, receiving.Stream, preamble, blocks)
	if err == nil {
		err = l.vm.Domain().Staged().Pour(l.ended, stores)
	}
	if err != nil {
		return l.preferLoadFailure(err)
	}
	l.update(func() { l.qemu = receiving.Stream })
	return nil
}

// findBlocks has QEMU write a random marker into each block, and looks for those.
func (l *loader) findBlocks(process *ram.Process, qemu io.Writer, preamble relay.Preamble, blocks []relay.Block) (found []ram.Store, err error) {
	var markers [][]byte
	var records []byte
	for _, block := range blocks {
		marker := make([]byte, fleet.PageSize)
		rand.Read(marker)
		markers, records = append(markers, marker), relay.AppendPage(records, block.Name, 0, marker)
	}
	if _, err := qemu.Write(append(preamble.Encode(), preamble.Wrap(records)...)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(l.ended, libvirt.CallTimeout)
	defer cancel()
	for looks := (wait.Backoff{First: firstMarkerLook, Last: lastMarkerLook}); len(found) < len(blocks); {
		i := len(found)
		switch block, ok, err := process.FindMarked(blocks[i].Name, blocks[i].Size, markers[i]); {
		case err != nil:
			return nil, err
		case ok:
			found = append(found, block)
			l.update(func() { l.located = append(l.located, block.Location) })
		case !wait.For(ctx, looks.Next()):
			return nil, fmt.Errorf("the domain's new QEMU has not taken a page for its block %q", blocks[i].Name)
		}
	}
	return found, nil
}

// preferLoadFailure gives libvirt a moment to say why QEMU has ended.
func (l *loader) preferLoadFailure(err error) error {
	wait.For(l.ended, loadFailureWait)
	return cmp.Or(l.loadFailure(), err)
}

func (l *loader) loadFailure() error {
	if err := context.Cause(l.ended); !errors.Is(err, errLoaded) {
		return err
	}
	return nil
}

func (l *loader) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	l.changed.Tell()
}

// A watchedStream counts what QEMU is given, and notes when QEMU closes its end.
type watchedStream struct {
	qemu   io.ReadWriter
	loader *loader
}

func (s watchedStream) Write(data []byte) (int, error) {
	n, err := s.qemu.Write(data)
	s.loader.update(func() { s.loader.streamed += fleet.Bytes(n) })
	return n, err
}

func (s watchedStream) Read(into []byte) (int, error) {
	n, err := s.qemu.Read(into)
	if err != nil && !errors.Is(err, net.ErrClosed) {
		s.loader.hungUp.Store(true)
	}
	return n, err
}

// describeLoadFailure answers a source whose stream has failed. If this host's QEMU has hung up, it
// waits for libvirt to say why. The move may be nil.
func (m *move) describeLoadFailure(ctx context.Context) stream.Message {
	answer := stream.Message{LoadFailure: true}
	if m == nil {
		return answer
	}
	if l, isDomain := m.transfer.(*loader); isDomain && l.hungUp.Load() {
		if err := l.awaitEnd(ctx); err != nil {
			answer.Reason, answer.Incompatible = err.Error(), fleet.IsIncompatible(err)
		}
	}
	return answer
}

func (l *loader) awaitEnd(ctx context.Context) error {
	select {
	case <-l.ended.Done():
		return l.loadFailure()
	case <-ctx.Done():
		return nil
	}
}

func (l *loader) digest() uint64 {
	if received := l.pages.Load(); received != nil {
		return received.Digest()
	}
	return 0
}

func (l *loader) fail(err error) {
	if received := l.pages.Load(); received != nil {
		received.Fail(err)
	}
	l.end(err)
}
