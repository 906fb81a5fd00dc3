package pages

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A Receiver fills the memory of a staged copy, which must start as all holes.
type Receiver struct {
	region memory.Region
	digest *digest

	// Lanes hold storing for reading while they store. Once sealed, the memory
	// may belong to a running VM, and nothing that arrives can change it.
	storing sync.RWMutex
	sealed  bool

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
	b := batch{buf: make([]byte, maxBatch*page)}
	for {
		if err := b.read(conn, r.region.Pages()); err != nil {
			return &PeerError{err}
		}
		if len(b.index) > 0 {
			if err := r.store(&b); err != nil {
				return err
			}
			continue
		}
		r.mu.Lock()
		r.passes[lane]++
		r.changed.Broadcast()
		r.mu.Unlock()

		conn.Write(zeros[:1])
		if err := conn.Flush(); err != nil {
			return &PeerError{err}
		}
	}
}

// store writes the batch in runs of neighbouring pages that are all new, or all
// not.
func (r *Receiver) store(b *batch) error {
	r.storing.RLock()
	defer r.storing.RUnlock()
	if r.sealed {
		return errors.New("the source sent pages after its last")
	}
	isNew := func(i int) bool { return r.digest.hashes[b.index[i]] == 0 }
	for first, end := 0, 0; first < len(b.index); first = end {
		for end = first + 1; end < len(b.index) && b.index[end] == b.index[end-1]+1 && isNew(end) == isNew(first); {
			end++
		}
		write := r.region.Write
		if isNew(first) {
			write = r.region.Fill
		}
		if err := write(int(b.index[first]), b.buf[first*page:end*page]); err != nil {
			return err
		}
	}
	r.digest.set(b.index, b.hashes)
	return nil
}

type batch struct {
	index  []uint32
	hashes []uint64
	buf    []byte
}

// read takes in one batch for a memory of so many pages.
func (b *batch) read(r io.Reader, pages int) error {
	b.index, b.hashes = b.index[:0], b.hashes[:0]
	if _, err := io.ReadFull(r, b.buf[:4]); err != nil {
		return err
	}
	count := int(binary.BigEndian.Uint32(b.buf))
	if count > maxBatch {
		return fmt.Errorf("a batch of %d pages is longer than %d", count, maxBatch)
	}
	if _, err := io.ReadFull(r, b.buf[:4*count]); err != nil {
		return err
	}
	for i := range count {
		index := binary.BigEndian.Uint32(b.buf[4*i:])
		if int(index) >= pages || i > 0 && index <= b.index[i-1] {
			return fmt.Errorf("page %d is out of order, or outside a memory of %d pages", index, pages)
		}
		b.index = append(b.index, index)
	}
	if _, err := io.ReadFull(r, b.buf[:count*page]); err != nil {
		return err
	}
	for i, index := range b.index {
		b.hashes = append(b.hashes, hashPage(index, b.buf[i*page:][:page]))
	}
	return nil
}
