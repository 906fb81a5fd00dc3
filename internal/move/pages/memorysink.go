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
//     the agent's, which shows that both mappings agree on where it is.
//   - Pages that were never stored must be zeros. The kernel's count of allocated
//     pages shows whether they are all still holes, without reading them.
type MemorySink struct {
	region    atomic.Pointer[memory.Region]
	isHole    []bool       // by page
	allocated atomic.Int64 // what region.Allocated should return
	unmapping sync.Mutex
}

// NewMemorySink returns the sink for a region that is all holes, unless Reuse is called.
func NewMemorySink(region memory.Region) *MemorySink {
	m := &MemorySink{isHole: allHoles(region.Pages())}
	m.Remap(region)
	return m
}

// Reuse readies the sink for a region that may hold anything.
func (m *MemorySink) Reuse() error {
	_, err := m.Disturbed()
	return err
}

func allHoles(pages int) []bool { return slices.Repeat([]bool{true}, pages) }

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

// Disturbed lists every page that is a hole and should not be, or the other way round. Such a page
// is not always wrong: the kernel allocates a page of zeros when a hole is read through a mapping.
// If there is none, that costs one system call.
func (m *MemorySink) Disturbed() (disturbed []memory.Span, err error) {
	region := m.region.Load()
	allocated, err := region.Allocated()
	if err != nil || allocated == fleet.Bytes(m.allocated.Load()) {
		return nil, err
	}
	spans, err := region.AllocatedSpans()
	if err != nil {
		return nil, err
	}
	isHole := allHoles(len(m.isHole))
	for _, span := range spans {
		clear(isHole[span.First:span.End])
	}
	for index := range isHole {
		if isHole[index] != m.isHole[index] {
			disturbed = appendPage(disturbed, index)
		}
	}
	m.isHole = isHole
	m.allocated.Store(int64(allocated))
	return disturbed, nil
}

// Open maps the memory for one channel.
func (m *MemorySink) Open() (Store, error) {
	view, err := m.region.Load().Map()
	if err != nil {
		return nil, err
	}
	return memoryStore{m, view}, nil
}

type memoryStore struct {
	*MemorySink
	view memory.View
}

// Put fills each run of holes in one step, and replaces the other pages.
func (m memoryStore) Put(first int, data []byte) (memory.View, error) {
	pages, isHole := memory.View(data), m.isHole[first:][:len(data)/page]
	for i, end := 0, 0; i < len(isHole); i = end {
		if end = i + 1; !isHole[i] {
			if !bytes.Equal(m.view.Page(first+i), pages.Page(i)) {
				m.view.Replace(first+i, pages.Page(i))
			}
			continue
		}
		for end < len(isHole) && isHole[end] {
			end++
		}
		if err := m.region.Load().Fill(first+i, data[i*page:end*page]); err != nil {
			return nil, err
		}
		clear(isHole[i:end])
		m.allocated.Add(int64(end-i) * page)
	}
	return m.view[first*page:][:len(data)], nil
}

func (m memoryStore) Get(index int) ([]byte, error) { return m.view.Page(index), nil }

// Close unmaps the channels' views after a delay, and one at a time. The channels end just as the
// VM resumes, and unmapping would take its cores.
func (m memoryStore) Close() {
	time.AfterFunc(unmapDelay, func() {
		m.unmapping.Lock()
		defer m.unmapping.Unlock()
		var bulk priority.Bulk
		bulk.Begin()
		defer bulk.End()
		m.view.Close()
	})
}
