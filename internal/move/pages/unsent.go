package pages

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A page that the destination was never sent must stay zeros. The kernel's count of pages shows a
// stray write into a hole, but a huge page has no holes. So each check reads the unsent pages that
// are not holes. If there are too many for a pause to read, they are made holes again.

// noteZeros takes a page of zeros that an earlier attempt has left.
func (m *MemorySink) noteZeros(index int) {
	if m.present.has(index) {
		m.unsent.add(onePage(index))
	}
}

// unsentPages lists the pages that are not holes, and have never been stored. No Store may be in use.
func (m *MemorySink) unsentPages() []memory.Span {
	m.unsent.removeAll(m.stored)
	return m.unsent.runs(memory.Span{End: m.Pages()})
}

// withData returns those of the pages that may hold data, and drops the pages that it finds to be
// zeros. It uses up to one thread for each channel.
func (m *MemorySink) withData(pages []memory.Span) []memory.Span {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(pages) == 0 || len(m.views) == 0 {
		return pages
	}
	count := 0
	for _, run := range pages {
		count += run.Len()
	}
	found := make([][]memory.Span, min(len(m.views), 1+count/spareUnsentPages))
	read := func(thread int) {
		seen := 0
		for index := range memory.PagesOf(pages) {
			if seen*len(found)/count == thread && !bytes.Equal(m.views[0].Page(index), zeros[:]) {
				found[thread] = appendPage(found[thread], index)
			}
			seen++
		}
	}
	var reading sync.WaitGroup
	for thread := 1; thread < len(found); thread++ {
		reading.Go(func() { read(thread) })
	}
	read(0)
	reading.Wait()
	return slices.Concat(found...)
}

// hasTooManyUnsent reports whether a pause would take too long to read the unsent pages.
func (m *MemorySink) hasTooManyUnsent() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return int(m.unsent.count.Load()) > len(m.views)*zerosPerChannel+spareUnsentPages
}

// limitUnsent turns unsent pages back into holes until a pause could read the rest. It begins with
// the blocks that have the most unsent pages. It must follow a check of those pages, or it would
// erase a stray write unreported.
func (m *stagedCopy) limitUnsent() error {
	sink, isMemory := m.sink.(*MemorySink)
	if !isMemory || !sink.hasTooManyUnsent() {
		return nil
	}
	blocks := make([]fullBlock, sink.Pages()/memory.BlockPages+1)
	for index := range sink.unsent.within(memory.Span{End: sink.Pages()}) {
		number := index / memory.BlockPages
		blocks[number] = fullBlock{number, blocks[number].zeros + 1}
	}
	slices.SortFunc(blocks, func(a, b fullBlock) int { return b.zeros - a.zeros })
	for _, worst := range blocks {
		if worst.zeros == 0 || !sink.hasTooManyUnsent() {
			break
		}
		first := worst.number * memory.BlockPages
		block := memory.Span{First: first, End: min(first+memory.BlockPages, sink.Pages())}
		var blank []memory.Span
		for index := range sink.unsent.within(block) {
			if m.digest.get(uint32(index)) == 0 { // otherwise FindRewritten has found data there
				blank = appendPage(blank, index)
			}
		}
		if err := sink.makeHoles(block, blank); err != nil {
			return err
		}
	}
	return nil
}

// makeHoles frees some unsent pages of one block. A page that the kernel cannot free stays unsent.
func (m *MemorySink) makeHoles(block memory.Span, runs []memory.Span) error {
	if len(runs) == 0 {
		return nil
	}
	region := m.region.Load()
	for _, run := range runs {
		if err := region.Punch(run); err != nil {
			return err
		}
		allFreed := region.IsEmpty(run)
		for index := run.First; index < run.End; index++ {
			if allFreed || region.IsEmpty(onePage(index)) {
				m.unsent.remove(index)
				m.present.remove(index)
			}
		}
	}
	for _, run := range m.present.runs(block) { // splitting a huge page has unmapped all of it
		_ = region.MapSpan(run) // only speed depends on it
	}
	return nil
}
