package pages

import (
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

// limitUnsent must follow a check of the unsent pages, or it would erase a stray write unreported.
func (m *stagedCopy) limitUnsent() error {
	sink, isMemory := m.sink.(*MemorySink)
	if !isMemory || sink.unsent.count.Load() <= mostUnsentPages {
		return nil
	}
	for block := range (memory.Span{End: sink.Pages()}).Pieces(memory.BlockPages) {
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
