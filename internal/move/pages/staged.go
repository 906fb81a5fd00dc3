package pages

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// ErrNotIdentical means that the destination does not hold what the source sent. The cause is a
// bug or faulty hardware, and the copy must never run.
var ErrNotIdentical = errors.New(trace.NotIdentical)

// A stagedCopy is a Sink and its digest. The digest is of what the sink holds, and never of what
// was meant to be stored: each page is read back right after it is stored, and hashed.
//
// It does not notice something else overwriting a page that it has already read back, unless the
// sink does. journal/destination-digest.md says what noticing that would cost.
type stagedCopy struct {
	sink       Sink
	keys       keyed.Keys
	checkWhole func() error // see Receiver.MayBeFreed

	// Channels hold mu for reading while they store, each to pages of its own. Whatever
	// looks at the whole sink holds it for writing.
	mu      sync.RWMutex
	digest  *digest
	adopted *pageSet // of a reused sink, the pages that the digest covers so far; otherwise nil
	passes  int      // that have ended, and been checked
	sealed  bool     // the sink may belong to a running VM, so nothing may change it

	stored atomic.Int64 // pages

	// failure is the first failure to store or to check. It ends every channel, and
	// a later version of the page cannot make up for it.
	failure atomic.Pointer[error]
}

func newStagedCopy(sink Sink, keys keyed.Keys) *stagedCopy {
	return &stagedCopy{sink: sink, keys: keys, checkWhole: func() error { return nil }, digest: newDigest(sink.Pages())}
}

// store writes a batch into the sink, reads it back, and updates the digest.
func (m *stagedCopy) store(b *batch, into Store, check *keyed.Hasher) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if m.sealed {
		return errors.New("the source sent pages after its last pass")
	}
	return m.unlessFailed(func() error {
		var hashes [maxBatch]uint64
		for first, end := 0, 0; first < len(b.index); first = end {
			for end = first + 1; end < len(b.index) && b.index[end] == b.index[end-1]+1; {
				end++
			}
			held, err := into.Put(int(b.index[first]), b.buf[first*page:end*page])
			if err != nil {
				return err
			}
			for i := first; i < end; i++ {
				if !bytes.Equal(held.Page(i-first), b.page(i)) {
					return fmt.Errorf("%w: page %d does not hold what was stored in it", ErrNotIdentical, b.index[i])
				}
			}
			run := memory.Span{First: int(b.index[first]), End: int(b.index[end-1]) + 1}
			hashRun(check, run, held, func(index int, hash uint64) { hashes[first+index-run.First] = hash })
		}
		m.digest.set(b.index, hashes[:len(b.index)])
		m.stored.Add(int64(len(b.index)))
		return nil
	})
}

// checkUndisturbed makes sure that nothing but the move has changed the sink, as far as the sink can tell.
// It follows each pass, and is told whether that only resent some chosen pages.
func (m *stagedCopy) checkUndisturbed(resentSome bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sealed {
		return nil
	}
	if err := m.unlessFailed(m.readDisturbed); err != nil {
		return err
	}
	if m.passes++; m.passes == 1 || resentSome { // the hot pages are yet to come
		return nil
	}
	return m.unlessFailed(m.limitUnsent)
}

// seal makes a last check, refuses all later stores, and returns the digest.
func (m *stagedCopy) seal() (uint64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sealed = true
	if m.adopted != nil && int(m.adopted.count.Load()) != m.sink.Pages() {
		return 0, errors.New("the source has not compared the pages that an earlier attempt left")
	}
	if err := m.unlessFailed(m.readDisturbed); err != nil {
		return 0, err
	}
	return m.digest.value(), nil
}

func (m *stagedCopy) unseal() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sealed = false
}

func (m *stagedCopy) readDisturbed() error {
	disturbed, err := m.sink.Disturbed()
	if err != nil || len(disturbed) == 0 {
		return err
	}
	check := m.keys.Check.Hasher()
	for _, span := range disturbed {
		changed, err := m.digest.changed(check, m.sink, span, nil)
		if err != nil {
			return err
		}
		if len(changed) > 0 {
			return fmt.Errorf("%w: page %d was changed by something other than the move", ErrNotIdentical, changed[0].First)
		}
	}
	return nil
}

// unlessFailed runs a step if no step has failed yet. It returns the first failure.
func (m *stagedCopy) unlessFailed(step func() error) error {
	if m.failure.Load() == nil {
		err := step()
		if err == nil {
			return nil
		}
		m.failure.CompareAndSwap(nil, new(cmp.Or(m.checkWhole(), m.sink.Err(), err)))
	}
	return *m.failure.Load()
}
