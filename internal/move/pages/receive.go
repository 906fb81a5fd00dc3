package pages

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A Receiver fills the memory of a staged copy, which must start as all holes.
type Receiver struct {
	// Passed, if set before any lane is served, is told how long each pass took.
	Passed func(took time.Duration)

	region memory.Region
	digest *digest
	design design

	// Lanes hold storing for reading while they store. Once sealed, the memory
	// may belong to a running VM, and nothing that arrives can change it.
	storing sync.RWMutex
	sealed  bool

	unmapping sync.Mutex

	mu      sync.Mutex
	changed *sync.Cond
	lanes   int
	passes  []int // ended so far, for each lane that has begun
	err     error
}

// NewReceiver returns a receiver for so many lanes.
func NewReceiver(region memory.Region, lanes int) *Receiver {
	r := &Receiver{region: region, digest: newDigest(region.Pages()), lanes: lanes}
	r.changed = sync.NewCond(&r.mu)
	return r
}

// Serve stores what one lane carries, until it fails or is closed.
func (r *Receiver) Serve(conn Conn) error {
	r.mu.Lock()
	lane := len(r.passes)
	r.passes = append(r.passes, 0)
	r.mu.Unlock()

	err := fmt.Errorf("the source opened more than the %d lanes that it announced", r.lanes)
	if lane < r.lanes {
		err = r.serve(conn, lane)
	}
	r.Fail(err)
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

// Seal waits until so many passes have arrived on every lane, accepts no more,
// and returns the digest of the pages as they landed.
func (r *Receiver) Seal(passes int) (uint64, error) {
	if err := r.await(passes); err != nil {
		return 0, err
	}
	r.storing.Lock()
	defer r.storing.Unlock()
	r.sealed = true
	return r.digest.value(), nil
}

func (r *Receiver) await(passes int) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for {
		arrived := 0
		for _, n := range r.passes {
			if n >= passes {
				arrived++
			}
		}
		if arrived >= r.lanes {
			return nil
		}
		if r.err != nil {
			return r.err
		}
		r.changed.Wait()
	}
}

func (r *Receiver) serve(conn Conn, lane int) error {
	view, err := r.region.Map()
	if err != nil {
		return err
	}
	defer r.unmapLater(view)
	b := batch{buf: make([]byte, maxBatch*page), back: make([]byte, maxBatch*page)}
	if r.design == trailing {
		b.behind = r.trail()
		defer close(b.behind.queue)
	}
	for began := time.Now(); ; {
		if err := b.read(conn, view); err != nil {
			return &PeerError{err}
		}
		if len(b.index) > 0 {
			if err := r.store(&b, view); err != nil {
				return err
			}
			continue
		}
		if b.behind != nil {
			b.behind.pending.Wait()
		}
		r.mu.Lock()
		r.passes[lane]++
		r.changed.Broadcast()
		r.mu.Unlock()

		conn.Write(zeros[:1])
		if err := conn.Flush(); err != nil {
			return &PeerError{err}
		}
		if lane == 0 && r.Passed != nil {
			r.Passed(time.Since(began))
			began = time.Now()
		}
	}
}

// unmapLater keeps long work in the kernel, on a core for every lane, away from the
// moment at which the lanes end: the VM is just then looking for cores to resume on.
func (r *Receiver) unmapLater(view memory.View) {
	time.AfterFunc(50*time.Millisecond, func() {
		r.unmapping.Lock()
		defer r.unmapping.Unlock()
		view.Close()
	})
}

// store fills each run of new pages in one step, and replaces the others.
func (r *Receiver) store(b *batch, view memory.View) error {
	r.storing.RLock()
	defer r.storing.RUnlock()
	if r.sealed {
		return errors.New("the source sent pages after its last")
	}
	isNew := func(i int) bool { return r.digest.hashes[b.index[i]] == 0 }
	for first, end := 0, 0; first < len(b.index); first = end {
		if end = first + 1; !isNew(first) {
			view.Replace(int(b.index[first]), b.buf[first*page:end*page])
			continue
		}
		for end < len(b.index) && b.index[end] == b.index[end-1]+1 && isNew(end) {
			end++
		}
		if err := r.region.Fill(int(b.index[first]), b.buf[first*page:end*page]); err != nil {
			return err
		}
	}
	return r.verify(b, view)
}

type batch struct {
	index  []uint32
	hashes []uint64
	buf    []byte // the pages, decoded
	back   []byte // the same, as read back
	behind *trailer

	entries [maxBatch * entrySize]byte
	scratch [page]byte
}

// read takes in one batch, and changes nothing in the region.
func (b *batch) read(r io.Reader, view memory.View) error {
	b.index, b.hashes = b.index[:0], b.hashes[:0]
	if _, err := io.ReadFull(r, b.entries[:4]); err != nil {
		return err
	}
	count := int(binary.BigEndian.Uint32(b.entries[:]))
	if count > maxBatch {
		return fmt.Errorf("a batch of %d pages is longer than %d", count, maxBatch)
	}
	if _, err := io.ReadFull(r, b.entries[:count*entrySize]); err != nil {
		return err
	}
	for i := range count {
		entry, into := b.entries[i*entrySize:], b.buf[i*page:][:page]
		index := binary.BigEndian.Uint32(entry)
		if int(index) >= len(view)/page || i > 0 && index <= b.index[i-1] {
			return fmt.Errorf("page %d is out of order, or outside a memory of %v", index, fleet.Bytes(len(view)))
		}
		encoding, size := encoding(binary.BigEndian.Uint16(entry[4:])), int(binary.BigEndian.Uint16(entry[6:]))
		if err := b.readPage(r, encoding, size, into); err != nil {
			return fmt.Errorf("page %d: %w", index, err)
		}
		if encoding == delta {
			subtle.XORBytes(into, into, view.Page(int(index)))
		}
		b.index, b.hashes = append(b.index, index), append(b.hashes, hashPage(index, into))
	}
	return nil
}

func (b *batch) readPage(r io.Reader, encoding encoding, size int, into []byte) error {
	if encoding == raw && size == page {
		_, err := io.ReadFull(r, into)
		return err
	}
	if encoding != compressed && encoding != delta || size > worthwhile {
		return fmt.Errorf("encoding %d cannot have %d bytes", encoding, size)
	}
	if _, err := io.ReadFull(r, b.scratch[:size]); err != nil {
		return err
	}
	return decompress(into, b.scratch[:size])
}
