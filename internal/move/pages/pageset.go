package pages

import (
	"iter"
	"math/bits"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A pageSet has a bit for each page. It is safe for concurrent use.
type pageSet struct {
	words []atomic.Uint64
	count atomic.Int64
}

func newPageSet(pages int) *pageSet { return &pageSet{words: make([]atomic.Uint64, (pages+63)/64)} }

func (d *pageSet) has(index int) bool { return d.words[index/64].Load()>>(index%64)&1 == 1 }

func (d *pageSet) add(runs ...memory.Span) {
	added := 0
	for _, run := range runs {
		for run.Len() > 0 {
			n := min(run.Len(), 64-run.First%64)
			mask := (uint64(1)<<n - 1) << (run.First % 64)
			added += bits.OnesCount64(mask &^ d.words[run.First/64].Or(mask))
			run.First += n
		}
	}
	d.count.Add(int64(added))
}

func (d *pageSet) remove(index int) {
	if bit := uint64(1) << (index % 64); d.words[index/64].And(^bit)&bit != 0 {
		d.count.Add(-1)
	}
}

// removeAll removes the pages of another set of the same size.
func (d *pageSet) removeAll(other *pageSet) {
	for i := 0; i < len(d.words) && d.count.Load() > 0; i++ {
		if both := d.words[i].Load() & other.words[i].Load(); both != 0 {
			d.count.Add(-int64(bits.OnesCount64(d.words[i].And(^both) & both)))
		}
	}
}

// within yields the set's pages of a span in order. They may be removed meanwhile.
func (d *pageSet) within(span memory.Span) iter.Seq[int] {
	return func(yield func(int) bool) {
		for first := span.First &^ 63; first < span.End; first += 64 {
			for word := d.words[first/64].Load(); word != 0; word &= word - 1 {
				index := first + bits.TrailingZeros64(word)
				if span.First <= index && index < span.End && !yield(index) {
					return
				}
			}
		}
	}
}

// runs returns the set's pages of a span.
func (d *pageSet) runs(span memory.Span) (runs []memory.Span) {
	if d.count.Load() == 0 {
		return nil
	}
	for index := range d.within(span) {
		runs = appendPage(runs, index)
	}
	return runs
}

// take removes a span's pages from the set, and returns them merged with some other runs.
func (d *pageSet) take(span memory.Span, others []memory.Span) []memory.Span {
	if d.count.Load() == 0 {
		return others
	}
	d.add(others...)
	runs := others[:0]
	for index := range d.within(span) {
		d.remove(index)
		runs = appendPage(runs, index)
	}
	return runs
}

func onePage(index int) memory.Span { return memory.Span{First: index, End: index + 1} }

// appendPage extends the last run if the page follows it.
func appendPage(runs []memory.Span, index int) []memory.Span {
	if n := len(runs); n > 0 && runs[n-1].End == index {
		runs[n-1].End++
		return runs
	}
	return append(runs, onePage(index))
}
