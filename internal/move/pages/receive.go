package pages

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/system/priority"
)

// A Receiver fills a Sink.
type Receiver struct {
	staged *stagedCopy

	fills   atomic.Int32 // that have begun
	filling atomic.Bool

	mu       sync.Mutex
	changed  *sync.Cond
	channels int
	passes   []int // ended so far, for each channel that has begun
	err      error
}

// NewReceiver returns a receiver for so many channels. The sink must hold only zeros.
func NewReceiver(sink Sink, keys keyed.Keys, channels int) *Receiver {
	r := &Receiver{staged: newStagedCopy(sink, keys), channels: channels}
	r.changed = sync.NewCond(&r.mu)
	return r
}

// MayBeFreed is for a sink whose pages may turn into zeros at any instant. checkWhole must fail from before that, and
// its error then replaces any that the zeros cause. Call it before Serve.
func (r *Receiver) MayBeFreed(checkWhole func() error) { r.staged.checkWhole = checkWhole }

// Serve stores what one channel carries, until it fails or is closed.
func (r *Receiver) Serve(conn Conn) error {
	r.mu.Lock()
	channel := len(r.passes)
	r.passes = append(r.passes, 0)
	r.mu.Unlock()

	err := fmt.Errorf("the source opened more than the %d channels that it announced", r.channels)
	if channel < r.channels {
		err = r.serve(conn, channel)
	}
	r.Fail(err)
	if !errors.As(err, new(*PeerError)) {
		sendFailure(conn, err)
	}
	return err
}

// Fail makes Seal give up on any pass that has not arrived.
func (r *Receiver) Fail(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = err
	}
	r.changed.Broadcast()
}

// Seal waits until so many passes have arrived on every channel, accepts no more,
// and returns the digest of the sink.
func (r *Receiver) Seal(passes int) (uint64, error) {
	if err := r.await(passes); err != nil {
		return 0, err
	}
	return r.staged.seal()
}

// Unseal accepts pages again after a Seal, for a copy that has not run.
func (r *Receiver) Unseal() { r.staged.unseal() }

// Stored counts the pages that have been stored, in bytes. It may be called at any time.
func (r *Receiver) Stored() fleet.Bytes { return fleet.Bytes(r.staged.stored.Load()) * page }

// Digest is the digest of the pages that have been stored.
func (r *Receiver) Digest() uint64 { return r.staged.digest.value() }

func (r *Receiver) await(passes int) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for !r.arrived(passes) {
		if r.err != nil {
			return r.err
		}
		r.changed.Wait()
	}
	return nil
}

// arrived reports whether every channel has ended so many passes. The caller holds mu.
func (r *Receiver) arrived(passes int) bool {
	return len(r.passes) >= r.channels && slices.Min(r.passes[:r.channels]) >= passes
}

// endPass counts a pass on one channel, and reports whether that channel was the last
// to end it.
func (r *Receiver) endPass(channel int) (last bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.passes[channel]++
	r.changed.Broadcast()
	return r.arrived(r.passes[channel])
}

func (r *Receiver) serve(conn Conn, channel int) error {
	store, err := r.staged.sink.Open()
	if err != nil {
		return err
	}
	defer store.Close()
	var b batch
	batches := compress.NewReader(conn)
	check := r.staged.keys.Check.Hasher()
	var bulk priority.Bulk
	defer bulk.End()
	sink, isMemory := r.staged.sink.(*MemorySink)
	firstPass := isMemory && r.staged.adopted == nil
	resending := false // this pass is a Sender's Resend
	for {
		if err := b.read(batches, store, r.staged.sink.Pages()); err != nil {
			return &PeerError{err}
		}
		if gathering, ok := conn.(gatherer); ok && firstPass {
			firstPass = len(b.index) > 0
			gathering.ExpectBulk(firstPass && sink.Pages()-int(b.index[0]) > r.channels*scannedStripe(sink.Pages()))
		}
		if b.request != 0 {
			resending = resending || b.request == blockHashesRequest
			bulk.Begin() // as the source has: no pause asks for hashes
			if err := r.answer(conn, batches, b.request, store); err != nil {
				return err
			}
			continue
		}
		if len(b.index) > 0 {
			if err := r.staged.store(&b, store, check); err != nil {
				return err
			}
			continue
		}
		// Sealing makes this check too. Checking after each pass as well means that a
		// search for harmless changes is not left for the pause. The passes beside a fill count as one.
		if r.endPass(channel) && !r.filling.Load() {
			if err := r.staged.checkUndisturbed(resending); err != nil {
				return err
			}
		}
		resending = false
		bulk.End() // the next pass may be the last
		if err := sendAck(conn); err != nil {
			return &PeerError{err}
		}
	}
}

type batch struct {
	index []uint32
	buf   []byte // the pages, decoded: own, or lent by the connection until its next read
	own   []byte

	request request // unless zero, the source has sent a request in the place of a batch

	entries [maxBatch * entrySize]byte
	scratch [page]byte
}

// page is the contents of the batch's ith page.
func (b *batch) page(i int) []byte { return b.buf[i*page:][:page] }

// read takes in one batch, and changes nothing in the sink.
func (b *batch) read(r *compress.Reader, sink Store, pages int) error {
	b.index, b.request = b.index[:0], 0
	if _, err := io.ReadFull(r, b.entries[:4]); err != nil {
		return err
	}
	count := int(binary.BigEndian.Uint32(b.entries[:]))
	if count >= int(blockHashesRequest) {
		b.request = request(count)
		return nil
	}
	if count > maxBatch {
		return fmt.Errorf("a batch of %d pages is longer than %d", count, maxBatch)
	}
	if _, err := io.ReadFull(r, b.entries[:count*entrySize]); err != nil {
		return err
	}
	allRaw := true
	for i := range count {
		index, encoding, size := b.entry(i)
		if int(index) >= pages || i > 0 && index <= b.index[i-1] {
			return fmt.Errorf("page %d is out of order, or outside a memory of %v", index, fleet.Bytes(pages)*page)
		}
		b.index, allRaw = append(b.index, index), allRaw && encoding == raw && size == page
	}
	if count == 0 {
		return nil
	}
	if allRaw {
		var err error
		if b.buf, err = r.Lend(count * page); b.buf != nil || err != nil {
			return err
		}
	}
	return b.decode(r, sink)
}

func (b *batch) entry(i int) (index uint32, how encoding, size int) {
	entry := b.entries[i*entrySize:]
	return binary.BigEndian.Uint32(entry), encoding(binary.BigEndian.Uint16(entry[4:])), int(binary.BigEndian.Uint16(entry[6:]))
}

// decode reads the pages that the entries describe into the batch's own buffer.
func (b *batch) decode(r io.Reader, sink Store) error {
	if b.own == nil {
		b.own = make([]byte, maxBatch*page)
	}
	b.buf = b.own
	for i := range b.index {
		index, encoding, size := b.entry(i)
		into := b.page(i)
		var old []byte
		if encoding != raw {
			var err error
			if old, err = sink.Get(int(index)); err != nil {
				return err
			}
		}
		if encoding == patched {
			copy(into, old)
		}
		if err := b.readPage(r, encoding, size, into); err != nil {
			return fmt.Errorf("page %d: %w", index, err)
		}
		if encoding == delta {
			subtle.XORBytes(into, into, old)
		}
	}
	return nil
}

func (b *batch) readPage(r io.Reader, encoding encoding, size int, into []byte) error {
	if encoding == raw && size == page {
		_, err := io.ReadFull(r, into)
		return err
	}
	if encoding == patched && size < page {
		if _, err := io.ReadFull(r, b.scratch[:size]); err != nil {
			return err
		}
		return applyPatch(into, b.scratch[:size])
	}
	if encoding != delta || size > maxEncodedSize {
		return fmt.Errorf("encoding %d cannot have %d bytes", encoding, size)
	}
	if _, err := io.ReadFull(r, b.scratch[:size]); err != nil {
		return err
	}
	return decompress(into, b.scratch[:size])
}
