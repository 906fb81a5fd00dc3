package pages

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// ErrNotIdentical means that the destination's memory does not hold what the
// source sent. The cause is a bug or faulty hardware, and the copy must never run.
var ErrNotIdentical = errors.New(trace.NotIdentical)

// A stagedMemory is the memory that the VM will run on, and its digest. The
// digest is of what the memory holds, and never of what was meant to be stored:
//
//   - Each page is read back right after it is stored, and hashed where it lies.
//   - A page is stored only if that changes it. So a store that goes to the wrong
//     page leaves the right one wrong, and is noticed there.
//   - A page is first stored through the hypervisor's mapping and read back through
//     the receiver's, which shows that both mappings agree on where it is.
//   - Pages that were never stored must be zeros. The kernel's count of allocated
//     pages shows whether they are all still holes, without reading them.
//
// It does not notice something else overwriting a page that it has already read
// back. journal/destination-digest.md says what noticing that would cost.
type stagedMemory struct {
	region memory.Region
	keys   keyed.Keys

	// Channels hold mu for reading while they store, each to pages of its own. Whatever
	// looks at the whole memory holds it for writing.
	mu        sync.RWMutex
	digest    *digest
	isHole    []bool       // by page
	allocated atomic.Int64 // what region.Allocated should return
	unread    atomic.Int64 // pages that an earlier attempt left, and that the digest does not cover yet
	sealed    bool         // the memory may belong to a running VM, so nothing may change it

	// failure is the first failure to store or to check. It ends every channel, and
	// a later version of the page cannot make up for it.
	failure atomic.Pointer[error]
}

func newStagedMemory(region memory.Region, keys keyed.Keys) *stagedMemory {
	return &stagedMemory{region: region, keys: keys, digest: newDigest(region.Pages()), isHole: allHoles(region.Pages())}
}

func allHoles(pages int) []bool { return slices.Repeat([]bool{true}, pages) }

// store writes a batch into the memory, reads it back, and updates the digest.
func (m *stagedMemory) store(b *batch, view memory.View, check *keyed.Hasher) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if m.sealed {
		return errors.New("the source sent pages after its last pass")
	}
	return m.unlessFailed(func() error {
		if err := m.write(b, view); err != nil {
			return err
		}
		return m.readBack(b, view, check)
	})
}

// write fills each run of holes in one step, and replaces the other pages.
func (m *stagedMemory) write(b *batch, view memory.View) error {
	for first, end := 0, 0; first < len(b.index); first = end {
		index := int(b.index[first])
		end = first + 1
		if !m.isHole[index] {
			if !bytes.Equal(view.Page(index), b.page(first)) {
				view.Replace(index, b.page(first))
			}
			continue
		}
		for end < len(b.index) && b.index[end] == b.index[end-1]+1 && m.isHole[b.index[end]] {
			end++
		}
		if err := m.region.Fill(index, b.buf[first*page:end*page]); err != nil {
			return err
		}
		clear(m.isHole[index:][:end-first])
		m.allocated.Add(int64(end-first) * page)
	}
	return nil
}

func (m *stagedMemory) readBack(b *batch, view memory.View, check *keyed.Hasher) error {
	var hashes [maxBatch]uint64
	for i, index := range b.index {
		held := view.Page(int(index))
		if !bytes.Equal(held, b.page(i)) {
			return fmt.Errorf("%w: page %d does not hold what was stored in it", ErrNotIdentical, index)
		}
		hashes[i] = hashPage(check, index, held)
	}
	m.digest.set(b.index, hashes[:len(b.index)])
	return nil
}

// checkHoles makes sure that nothing has been written into a hole, and that no
// page has become one. Unless either has happened, it costs one system call.
func (m *stagedMemory) checkHoles() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sealed {
		return nil
	}
	return m.unlessFailed(m.compareHoles)
}

// seal makes a last check, refuses all later stores, and returns the digest.
func (m *stagedMemory) seal() (uint64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sealed = true
	if m.unread.Load() != 0 {
		return 0, errors.New("the source has not compared the pages that an earlier attempt left")
	}
	if err := m.unlessFailed(m.compareHoles); err != nil {
		return 0, err
	}
	return m.digest.value(), nil
}

func (m *stagedMemory) unseal(region memory.Region) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.region, m.sealed = region, false
}

// compareHoles reads every page that is a hole and should not be, or the other
// way round. Such a page is not always wrong: the kernel allocates a page of zeros
// when a hole is read through a mapping, or merged into a huge page.
func (m *stagedMemory) compareHoles() error {
	allocated, err := m.region.Allocated()
	if err != nil || allocated == fleet.Bytes(m.allocated.Load()) {
		return err
	}
	spans, err := m.region.AllocatedSpans()
	if err != nil {
		return err
	}
	isHole := allHoles(len(m.isHole))
	for _, span := range spans {
		clear(isHole[span.First:span.End])
	}
	held := make([]byte, page)
	check := m.keys.Check.Hasher()
	for index := range isHole {
		if isHole[index] == m.isHole[index] {
			continue
		}
		if err := m.region.Read(index, held); err != nil {
			return err
		}
		if hashPage(check, uint32(index), held) != m.digest.hashes[index] {
			return fmt.Errorf("%w: page %d was changed by something other than the move", ErrNotIdentical, index)
		}
	}
	m.isHole = isHole
	m.allocated.Store(int64(allocated))
	return nil
}

// unlessFailed runs a step if no step has failed yet. It returns the first failure.
func (m *stagedMemory) unlessFailed(step func() error) error {
	if m.failure.Load() == nil {
		err := step()
		if err == nil {
			return nil
		}
		if m.region.HypervisorExited() {
			// Its memory is freed, so whatever the step found is no sign of a bug.
			err = errors.New("the destination's copy of the VM has exited")
		}
		m.failure.CompareAndSwap(nil, &err)
	}
	return *m.failure.Load()
}
