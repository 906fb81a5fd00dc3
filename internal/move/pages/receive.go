package pages

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A Receiver fills the memory of a staged copy, which must start as all holes.
type Receiver struct {
	memory *stagedMemory

	unmapping sync.Mutex

	mu       sync.Mutex
	changed  *sync.Cond
	channels int
	passes   []int // ended so far, for each channel that has begun
	err      error
}

// NewReceiver returns a receiver for so many channels.
func NewReceiver(region memory.Region, keys keyed.Keys, channels int) *Receiver {
	r := &Receiver{memory: newStagedMemory(region, keys), channels: channels}
	r.changed = sync.NewCond(&r.mu)
	return r
}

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
// and returns the digest of the memory that the VM will run on.
func (r *Receiver) Seal(passes int) (uint64, error) {
	if err := r.await(passes); err != nil {
		return 0, err
	}
	return r.memory.seal()
}

// Unseal accepts pages again after a Seal, for a copy that has not run. The region is
// the same memory, which another process may map by now.
func (r *Receiver) Unseal(region memory.Region) { r.memory.unseal(region) }

// Digest is the digest of the pages that have been stored.
func (r *Receiver) Digest() uint64 { return r.memory.digest.value() }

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
	view, err := r.memory.region.Map()
	if err != nil {
		return err
	}
	defer r.unmapLater(view)
	b := batch{buf: make([]byte, maxBatch*page)}
	batches := compress.NewReader(conn)
	check := r.memory.keys.Check.Hasher()
	var bulk priority.Bulk
	defer bulk.End()
	for {
		if err := b.read(batches, view); err != nil {
			return &PeerError{err}
		}
		if b.request != 0 {
			bulk.Begin() // as the source has: no pause asks for hashes
			if err := r.answer(conn, batches, b.request, view); err != nil {
				return err
			}
			continue
		}
		if len(b.index) > 0 {
			if err := r.memory.store(&b, view, check); err != nil {
				return err
			}
			continue
		}
		// Sealing checks the holes too. Checking after each pass as well means that a
		// search for harmless changes is not left for the pause.
		if r.endPass(channel) {
			if err := r.memory.checkHoles(); err != nil {
				return err
			}
		}
		bulk.End() // the next pass may be the last
		if err := sendAck(conn); err != nil {
			return &PeerError{err}
		}
	}
}

// unmapLater unmaps the channels' views after a delay, and one at a time. The
// channels end just as the VM resumes, and unmapping would take its cores.
func (r *Receiver) unmapLater(view memory.View) {
	time.AfterFunc(unmapDelay, func() {
		r.unmapping.Lock()
		defer r.unmapping.Unlock()
		var bulk priority.Bulk
		bulk.Begin()
		defer bulk.End()
		view.Close()
	})
}

type batch struct {
	index []uint32
	buf   []byte // the pages, decoded

	request request // unless zero, the source has sent a request in the place of a batch

	entries [maxBatch * entrySize]byte
	scratch [page]byte
}

// page is the contents of the batch's ith page.
func (b *batch) page(i int) []byte { return b.buf[i*page:][:page] }

// read takes in one batch, and changes nothing in the region.
func (b *batch) read(r io.Reader, view memory.View) error {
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
	for i := range count {
		entry, into := b.entries[i*entrySize:], b.page(i)
		index := binary.BigEndian.Uint32(entry)
		if int(index) >= len(view)/page || i > 0 && index <= b.index[i-1] {
			return fmt.Errorf("page %d is out of order, or outside a memory of %v", index, fleet.Bytes(len(view)))
		}
		encoding, size := encoding(binary.BigEndian.Uint16(entry[4:])), int(binary.BigEndian.Uint16(entry[6:]))
		if encoding == patched {
			copy(into, view.Page(int(index)))
		}
		if err := b.readPage(r, encoding, size, into); err != nil {
			return fmt.Errorf("page %d: %w", index, err)
		}
		if encoding == delta {
			subtle.XORBytes(into, into, view.Page(int(index)))
		}
		b.index = append(b.index, index)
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
