package disk

import (
	"bytes"
	"fmt"
	"iter"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A Layout finds which blocks of a qcow2 image's file QEMU may have written, given those that the guest has
// written. It takes the rest from the image's tables on the drive. See QEMU's docs/interop/qcow2.
//
// QEMU caches those tables, so they may be out of date. But a write goes either to the cluster that they
// name, or to one that they will name later, and then an entry changes. So once QEMU has written its last,
// every cluster in use has been listed since its last write.
type Layout struct {
	image *image
	file  *os.File // whose blocks are listed: the image's own, or its external data file

	fixed []byte   // the parts that may not change
	l2    [][]byte // the second-level tables as they were last read; nil where there was none
	focus *focus   // nil while every table is read
}

const (
	offsetMask     = 1<<56 - sectorSize
	compressedFlag = 1 << 62
	copiedFlag     = 1 << 63

	extendedEntries  = 1 << 4 // among the incompatible features
	bitmapsExtension = 0x23852875

	// largestTable is the most that QEMU allows a table of any kind.
	largestTable = 64 << 20
)

// OpenLayout follows a file, which is either the image or its external data file.
func OpenLayout(imagePath, filePath string) (_ *Layout, err error) {
	l := &Layout{image: &image{alignment: headerSize}}
	if l.image.file, err = os.OpenFile(imagePath, os.O_RDONLY|unix.O_DIRECT, 0); err != nil {
		return nil, err
	}
	if l.file = l.image.file; filePath != imagePath {
		if l.file, err = os.Open(filePath); err != nil {
			l.image.file.Close()
			return nil, err
		}
	}
	return l, nil
}

// Close must not overlap Written.
func (l *Layout) Close() {
	l.image.file.Close()
	l.file.Close()
}

// Written turns the blocks that the guest has written since the last call into blocks of the file. Both are of
// LogBlockSize, and in order. The first call only notes where things are.
//
// Every table that is read is listed each time. One that looks unchanged may have changed and changed back, and been copied in between.
func (l *Layout) Written(byGuest []int64) ([]int64, error) {
	h, err := l.readHeader()
	if err != nil {
		return nil, err
	}
	l1, err := l.read(h.tables()[0])
	if err != nil {
		return nil, err
	}
	if l.focus != nil {
		l.focus.addL2(h, l1, byGuest)
	}
	before := l.l2
	if l.l2, err = l.readL2(h, l1); err != nil || before == nil {
		return nil, err
	}
	var spans []span
	if l.file != l.image.file || !h.hasFeature(externalDataFile) {
		spans = slices.Concat(h.remapped(before, l.l2), h.clustersUnder(byGuest, l.l2))
	}
	if l.file == l.image.file {
		tables, err := l.findTables(h, l1, spans)
		if err != nil {
			return nil, err
		}
		spans = append(spans, tables...)
	}
	if l.focus != nil {
		l.focus.endReading(l1)
	}
	status, err := l.file.Stat()
	if err != nil {
		return nil, err
	}
	return blocksOf(spans, status.Size()), nil
}

// blocksOf drops what lies past the file's end. QEMU allocates a cluster before it writes it.
func blocksOf(spans []span, fileSize int64) (blocks []int64) {
	for _, s := range spans {
		for block := s.offset / LogBlockSize; s.size > 0 && block*LogBlockSize < min(s.offset+s.size, fileSize); block++ {
			blocks = append(blocks, block)
		}
	}
	slices.Sort(blocks)
	return slices.Compact(blocks)
}

func (l *Layout) read(s span) ([]byte, error) {
	if s.offset < 0 || s.size < 0 || s.size > largestTable {
		return nil, fmt.Errorf("the image %s has a table of %d bytes at %d, which QEMU would not write", l.image.file.Name(), s.size, s.offset)
	}
	lead := s.offset % l.image.alignment
	data, err := l.image.readCopy(s.offset-lead, max(lead+s.size, 1))
	if err != nil {
		return nil, err
	}
	return data[lead:][:s.size], nil
}

// readHeader fails once the image has another size or other internal snapshots. A new snapshot can hold
// clusters that the guest's own tables were never seen to name.
func (l *Layout) readHeader() (h header, err error) {
	if h, err = l.read(span{0, headerSize}); err != nil {
		return nil, err
	}
	if string(h[:4]) != qcow2Magic || h.clusterSize() < sectorSize {
		return nil, fmt.Errorf("%s does not begin with a qcow2 header", l.image.file.Name())
	}
	fixed := slices.Concat(h[20:48], h[60:72])
	for at, left := int64(h.uint64(64)), h.uint32(60); left > 0; left-- {
		const snapshotSize = 40 // up to its names, and with its date in nanoseconds
		entry, err := l.read(span{at, snapshotSize})
		if err != nil {
			return nil, err
		}
		fixed = append(fixed, entry...)
		at += (snapshotSize + int64(be.Uint32(entry[36:])) + int64(be.Uint16(entry[12:])) + int64(be.Uint16(entry[14:])) + 7) &^ 7
	}
	if l.fixed != nil && !bytes.Equal(fixed, l.fixed) {
		return nil, fmt.Errorf("the size or the snapshots of %s were changed during its move", l.image.file.Name())
	}
	l.fixed = fixed
	return h, nil
}

// readL2 shares with the last reading each table that has not changed.
func (l *Layout) readL2(h header, l1 []byte) ([][]byte, error) {
	l2 := make([][]byte, len(l1)/8)
	copy(l2, l.l2)
	buffers, err := alignedBuffer(workers * int(l.image.roundUp(h.clusterSize())))
	if err != nil {
		return nil, err
	}
	defer unix.Munmap(buffers)
	var reading errgroup.Group
	for worker, buffer := range slices.Collect(slices.Chunk(buffers, len(buffers)/workers)) {
		reading.Go(func() error {
			for n := worker; n < len(l2); n += workers {
				if !l.focus.readsL2(int64(n)) {
					continue
				}
				offset := int64(be.Uint64(l1[8*n:]) & offsetMask)
				if offset == 0 {
					l2[n] = nil
					continue
				}
				lead := offset % l.image.alignment &^ (h.clusterSize() - 1)
				if err := l.image.read(buffer, offset-lead); err != nil {
					return fmt.Errorf("read the tables of %s: %w", l.image.file.Name(), err)
				}
				if table := buffer[lead:][:h.clusterSize()]; !bytes.Equal(table, l2[n]) {
					l2[n] = bytes.Clone(table)
				}
			}
			return nil
		})
	}
	return l2, reading.Wait()
}

// findTables returns all that QEMU may have written besides the guest's data. It stores persistent bitmaps in the pause.
func (l *Layout) findTables(h header, l1 []byte, data []span) ([]span, error) {
	directory := h.bitmapDirectory()
	entries, err := l.read(directory)
	if err != nil {
		return nil, err
	}
	found := []span{{0, h.clusterSize()}, h.tables()[0], h.tables()[1], directory}
	for _, s := range bitmapTables(entries) {
		table, err := l.read(s)
		if err != nil {
			return nil, err
		}
		found = slices.AppendSeq(append(found, s), h.clustersIn(table, everywhere))
	}
	countTable, err := l.read(h.tables()[1])
	if err != nil {
		return nil, err
	}
	if f := l.focus; f != nil {
		if f.addCountsOf(h, slices.Concat(found, data)); f.isNarrow() {
			f.addMoved(h, f.counts, f.countTable, countTable)
		}
		f.countTable = countTable
	}
	with := func(l2, counts func(int64) bool) []span {
		return slices.AppendSeq(slices.AppendSeq(slices.Clone(found), h.clustersIn(l1, l2)), h.clustersIn(countTable, counts))
	}
	if f := l.focus; f != nil && (!f.isNarrow() || h.hasFeature(countsAreLazy) && len(f.flushed.counts) > 0) {
		err = l.addUnsettledCounts(h, countTable, with(everywhere, everywhere))
	}
	return with(l.focus.readsL2, l.focus.readsCounts), err
}

func everywhere(int64) bool { return true }

func (h header) bitmapDirectory() span {
	if e := h.extension(bitmapsExtension); len(e) >= 24 {
		return span{int64(be.Uint64(e[16:])), int64(be.Uint64(e[8:]))}
	}
	return span{}
}

func bitmapTables(directory []byte) (found []span) {
	const entrySize = 24 // up to its name
	for e := directory; len(e) >= entrySize; {
		found = append(found, span{int64(be.Uint64(e)), 8 * int64(be.Uint32(e[8:]))})
		e = e[min(len(e), (entrySize+int(be.Uint16(e[18:]))+int(be.Uint32(e[20:]))+7)&^7):]
	}
	return found
}

// clusterAt is for a table of plain offsets. It is empty if the table names no cluster at that place.
func (h header) clusterAt(table []byte, n int64) span {
	if 8*n+8 > int64(len(table)) || be.Uint64(table[8*n:])&offsetMask == 0 {
		return span{}
	}
	return span{int64(be.Uint64(table[8*n:]) & offsetMask), h.clusterSize()}
}

func (h header) clustersIn(table []byte, isWanted func(place int64) bool) iter.Seq[span] {
	return func(yield func(span) bool) {
		for n := range int64(len(table) / 8) {
			if cluster := h.clusterAt(table, n); cluster.size > 0 && isWanted(n) && !yield(cluster) {
				return
			}
		}
	}
}

func (h header) entriesPerTable() int64 {
	if h.hasFeature(extendedEntries) {
		return h.clusterSize() / 16
	}
	return h.clusterSize() / 8
}

// entry is nil if the second-level table is.
func (h header) entry(table []byte, n int64) []byte {
	size := int64(len(table)) / h.entriesPerTable()
	return table[n*size:][:size]
}

// dataOf is empty if an entry names no cluster.
func (h header) dataOf(entry []byte) span {
	if len(entry) == 0 {
		return span{}
	}
	switch e := be.Uint64(entry); {
	case e&compressedFlag != 0:
		offsetBits := 70 - h.uint32(20)
		return span{int64(e & (1<<offsetBits - 1)), int64(e%compressedFlag>>offsetBits+1) * sectorSize}
	case e&(offsetMask|copiedFlag) != 0: // a data file has a cluster at zero
		return span{int64(e & offsetMask), h.clusterSize()}
	}
	return span{}
}

// remapped returns the clusters that each changed entry has named, before and after. The old one may be a hole now.
func (h header) remapped(before, after [][]byte) (found []span) {
	for t := range after {
		if bytes.Equal(before[t], after[t]) {
			continue
		}
		for n := range h.entriesPerTable() {
			if was, is := h.entry(before[t], n), h.entry(after[t], n); !bytes.Equal(was, is) {
				found = h.appendData(h.appendData(found, was), is)
			}
		}
	}
	return found
}

func (h header) clustersUnder(guestBlocks []int64, l2 [][]byte) (found []span) {
	size, perTable := h.clusterSize(), h.entriesPerTable()
	for _, block := range guestBlocks {
		for n := block * LogBlockSize / size; n*size < (block+1)*LogBlockSize && n/perTable < int64(len(l2)); n++ {
			found = h.appendData(found, h.entry(l2[n/perTable], n%perTable))
		}
	}
	return found
}

func (h header) appendData(found []span, entry []byte) []span {
	if data := h.dataOf(entry); data.size > 0 {
		return append(found, data)
	}
	return found
}
