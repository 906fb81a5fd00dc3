package pages

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A MemorySink is the Sink for the memfd that a VM will run on. It adds three checks to the Receiver's:
//
//   - A page is stored only if that changes it. So a store that goes to the wrong
//     page leaves the right one wrong, and is noticed there.
//   - A page is first stored through the hypervisor's mapping and read back through
//     the agent's, which shows that both mappings agree on where it is. A huge page
//     is allocated through the hypervisor's mapping, and then looked for in the file.
//   - Pages that were never stored must be zeros. The kernel's count of allocated
//     pages shows whether they are all still holes, without reading them. Those that
//     are no holes, as in a huge page, are read: see unsent.go.
type MemorySink struct {
	region    atomic.Pointer[memory.Region]
	present   *pageSet // the pages that should not be holes
	stored    *pageSet // the pages that this move has stored
	unsent    *pageSet // the present pages that began as zeros; unsentPages drops the stored ones
	huge      *hugeAllocator
	unmapping sync.Mutex

	mu    sync.Mutex     // held to use views
	views []*memory.View // of the stores that are open
}

// NewMemorySink returns the sink for a region that is all holes, unless Reuse is called.
func NewMemorySink(region memory.Region) *MemorySink {
	m := &MemorySink{present: newPageSet(region.Pages()), stored: newPageSet(region.Pages()), unsent: newPageSet(region.Pages())}
	m.huge = newHugeAllocator(region.Pages(), m.allocateHuge)
	m.Remap(region)
	return m
}

// Reuse readies the sink for a region that may hold anything.
func (m *MemorySink) Reuse() error {
	_, err := m.Disturbed()
	return err
}

func (m *MemorySink) allocateHuge(blocks memory.Span) (any bool) {
	allocated := m.region.Load().AllocateHuge(blocks)
	m.present.add(allocated...)
	m.unsent.add(allocated...)
	return slices.ContainsFunc(allocated, func(s memory.Span) bool { return s.Len() == memory.BlockPages })
}

// Remap tells the sink that another process maps the same memory now.
func (m *MemorySink) Remap(region memory.Region) { m.region.Store(&region) }

// Pages, Visit and Err are described at [Sink].
func (m *MemorySink) Pages() int { return m.region.Load().Pages() }

func (m *MemorySink) Visit(span memory.Span, each func(memory.Span, memory.View)) error {
	return m.region.Load().Visit(span, each)
}

func (m *MemorySink) Err() error {
	if m.region.Load().HypervisorExited() { // so its memory is freed
		return errors.New("the destination's copy of the VM has exited")
	}
	return nil
}

// Disturbed is described at [Sink].
func (m *MemorySink) Disturbed() ([]memory.Span, error) {
	m.huge.stop() // the first pass has ended
	changed, err := m.changedHoles()
	return append(changed, m.withData(m.unsentPages())...), err
}

// changedHoles lists every page that is a hole and should not be, or the other way round. Such a page
// is not always wrong: the kernel allocates a page of zeros when a hole is read through a mapping.
// If there is none, that costs one system call.
func (m *MemorySink) changedHoles() (disturbed []memory.Span, err error) {
	region := m.region.Load()
	allocated, err := region.Allocated()
	if err != nil || allocated == fleet.Bytes(m.present.count.Load())*page {
		return nil, err
	}
	spans, err := region.AllocatedSpans()
	if err != nil {
		return nil, err
	}
	present := newPageSet(region.Pages())
	present.add(spans...)
	for index := range region.Pages() {
		if present.has(index) != m.present.has(index) {
			disturbed = appendPage(disturbed, index)
		}
	}
	m.present = present
	return disturbed, nil
}

// Open maps the memory for one channel.
func (m *MemorySink) Open() (Store, error) {
	view, err := m.region.Load().Map()
	if err != nil {
		return nil, err
	}
	store := &memoryStore{m, view}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.views = append(m.views, &store.view)
	return store, nil
}

type memoryStore struct {
	*MemorySink
	view memory.View
}

// Put fills each run of holes in one step, and replaces the other pages.
func (m *memoryStore) Put(first int, data []byte) (memory.View, error) {
	pages, count := memory.View(data), len(data)/page
	m.huge.await(first)
	m.huge.await(first + count - 1)
	for i, end := 0, 0; i < count; i = end {
		if end = i + 1; m.present.has(first + i) {
			if !bytes.Equal(m.view.Page(first+i), pages.Page(i)) {
				m.view.Replace(first+i, pages.Page(i))
			}
			continue
		}
		for end < count && !m.present.has(first+end) {
			end++
		}
		if err := m.region.Load().Fill(first+i, data[i*page:end*page]); err != nil {
			return nil, err
		}
		m.present.add(memory.Span{First: first + i, End: first + end})
	}
	m.stored.add(memory.Span{First: first, End: first + count})
	return m.view[first*page:][:len(data)], nil
}

func (m *memoryStore) Get(index int) ([]byte, error) { return m.view.Page(index), nil }

// Close unmaps the channels' views after a delay, and one at a time. The channels end just as the
// VM resumes, and unmapping would take its cores.
func (m *memoryStore) Close() {
	m.huge.stop() // another move may get the memory
	m.mu.Lock()
	defer m.mu.Unlock()
	m.views = slices.DeleteFunc(m.views, func(view *memory.View) bool { return view == &m.view })
	time.AfterFunc(unmapDelay, func() {
		m.unmapping.Lock()
		defer m.unmapping.Unlock()
		var bulk priority.Bulk
		bulk.Begin()
		defer bulk.End()
		m.view.Close()
	})
}
