package disk

import (
	"bytes"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A focus is the tables that QEMU may have written since it was last made to flush them. Reading only
// those takes a time that depends on the guest's writes, and not on the image's size.
// See journal/bugs/bug-711-a-large-qcow2-image.md.
//
// It only grows between two flushes, because QEMU writes a table from its cache whenever it likes.
type focus struct {
	tableSet
	flushed tableSet // the focus before the last flush, which is read once more

	l1, countTable []byte // as they were last read; nil until all tables have been
}

type tableSet struct {
	l2     map[int64]bool // by their places in the first-level table
	counts map[int64]bool // the blocks of reference counts, by their places in the table of counts
}

// countsAreLazy is among the incompatible features. QEMU clears it only after it has written all counts.
const countsAreLazy = 1 << 0

// Focus lets Written, from its second call on, pass over the tables that cannot have changed. QEMU must have
// flushed the image since the guest's writes were last taken. Until Widen, only the guest may change the image.
//
// If the layout is focused already, even the first call reads only the old focus.
func (l *Layout) Focus() {
	empty := tableSet{l2: map[int64]bool{}, counts: map[int64]bool{}}
	if f := l.focus; !f.isNarrow() {
		l.focus = &focus{tableSet: empty}
	} else if f.flushed.l2 == nil { // or else nothing has been read since the last flush
		f.flushed, f.tableSet = f.tableSet, empty
	}
}

// endReading drops the tables that QEMU has flushed, now that they have been listed.
func (f *focus) endReading(l1 []byte) { f.l1, f.flushed = l1, tableSet{} }

// Widen undoes Focus.
func (l *Layout) Widen() { l.focus = nil }

// TableBytes is the size of the second-level tables.
func (l *Layout) TableBytes() (total fleet.Bytes) {
	for _, table := range l.l2 {
		total += fleet.Bytes(len(table))
	}
	return total
}

func (f *focus) isNarrow() bool { return f != nil && f.l1 != nil }

func (f *focus) readsL2(n int64) bool { return !f.isNarrow() || f.l2[n] || f.flushed.l2[n] }

func (f *focus) readsCounts(n int64) bool { return !f.isNarrow() || f.counts[n] || f.flushed.counts[n] }

// addL2 adds the second-level tables of some blocks of the guest's, and each table that has moved.
func (f *focus) addL2(h header, l1 []byte, guestBlocks []int64) {
	perTable := h.entriesPerTable() * h.clusterSize()
	for _, block := range guestBlocks {
		for n := block * LogBlockSize / perTable; n*perTable < (block+1)*LogBlockSize; n++ {
			f.l2[n] = true
		}
	}
	if f.isNarrow() {
		f.addMoved(h, f.l2, f.l1, l1)
	}
}

// addMoved adds to places the entries that differ between two readings of a table of plain offsets.
func (f *focus) addMoved(h header, places map[int64]bool, before, after []byte) {
	if bytes.Equal(before, after) {
		return
	}
	for n := range int64(len(after) / 8) {
		if was, is := h.clusterAt(before, n), h.clusterAt(after, n); was != is {
			places[n] = true
			f.addCountsOf(h, []span{was, is})
		}
	}
}

// addCountsOf adds the reference counts of clusters that may have been allocated or freed.
func (f *focus) addCountsOf(h header, spans []span) {
	perBlock := h.countsPerBlock() * h.clusterSize()
	for _, s := range spans {
		for n := s.offset / perBlock; s.size > 0 && n*perBlock < s.offset+s.size; n++ {
			f.counts[n] = true
		}
	}
}

// addUnsettledCounts adds each block of counts that does not say just this: every cluster of the
// present tables is used once. A flush leaves such blocks in QEMU's cache if the image has lazy counts.
// It judges only the blocks that this reading would otherwise be the last to list.
func (l *Layout) addUnsettledCounts(h header, countTable []byte, tables []span) error {
	settled, perBlock, bits := make([][]byte, len(countTable)/8), h.countsPerBlock(), h.countBits()
	for n := range settled {
		if h.clusterAt(countTable, int64(n)).size > 0 && (!l.focus.isNarrow() || l.focus.flushed.counts[int64(n)]) {
			settled[n] = make([]byte, h.clusterSize())
		}
	}
	use := func(s span) {
		for cluster := s.offset / h.clusterSize(); s.size > 0 && cluster*h.clusterSize() < s.offset+s.size && cluster/perBlock < int64(len(settled)); cluster++ {
			if block, at := settled[cluster/perBlock], cluster%perBlock*bits; block != nil {
				block[(at+bits-1)/8] |= 1 << (at % 8)
			}
		}
	}
	for _, s := range tables {
		use(s)
	}
	for _, table := range l.l2 {
		for n := int64(0); table != nil && n < h.entriesPerTable() && !h.hasFeature(externalDataFile); n++ {
			if entry := h.entry(table, n); be.Uint64(entry)&compressedFlag == 0 {
				use(h.dataOf(entry))
			}
		}
	}
	for n, want := range settled {
		if want == nil {
			continue
		}
		found, err := l.read(h.clusterAt(countTable, int64(n)))
		if err != nil {
			return err
		}
		if !slices.Equal(found, want) {
			l.focus.counts[int64(n)] = true
		}
	}
	return nil
}

func (h header) countBits() int64 {
	if h.uint32(4) < 3 { // the version
		return 16
	}
	return 1 << min(h.uint32(96), 6)
}

func (h header) countsPerBlock() int64 { return h.clusterSize() * 8 / h.countBits() }
