package notes

import (
	"bytes"
	"cmp"
	"unsafe"
)

// This file reads the samples of pages: once to make their notes, and again to check them.

// A run says that adjacent pages of the hypervisor hold adjacent blocks.
type run struct {
	disk         disk
	sector       uint64
	first, pages uint64 // a page's number is its address over its size
}

const runSize = int(unsafe.Sizeof(run{}))

// newRun reports false unless a note can hold every sector of the run.
func newRun(d disk, offset, first, pages uint64) (run, bool) {
	return run{d, offset / sectorSize, first, pages}, pages > 0 && offset%sectorSize == 0 && offset < largestDisk && pages <= (largestDisk-offset)/page
}

// A batch is the pages whose samples are read at once.
type batch struct {
	book      *Book
	addresses []uintptr
	notes     []note
	samples   [chunkPages * sampleSize]byte
}

func (b *batch) add(at uint64, n note) {
	b.addresses, b.notes = append(b.addresses, uintptr(at*page+sampleOffset)), append(b.notes, n)
}

func (b *batch) read() error {
	return b.book.process.ReadSamples(b.addresses, b.samples[:len(b.notes)*sampleSize])
}

func (b *batch) page(i int) uint64   { return uint64(b.addresses[i] / page) }
func (b *batch) sample(i int) []byte { return b.samples[i*sampleSize:][:sampleSize] }
func (b *batch) reset()              { b.addresses, b.notes = b.addresses[:0], b.notes[:0] }

// A scribe turns runs into notes. Later runs replace earlier ones.
type scribe struct {
	batch
	sampled  bool // each note comes with its sample, and is dropped unless the page still has that
	lastDisk disk
	lastSlot int
	err      error
}

func (b *Book) newScribe() *scribe { return &scribe{batch: batch{book: b}} }

func (s *scribe) write(r run) {
	if r.disk != s.lastDisk && s.err == nil {
		s.lastDisk = r.disk
		s.lastSlot, s.err = s.book.table.slotOf(r.disk)
	}
	for i := uint64(0); i < r.pages && s.err == nil; i++ {
		s.note(r.first+i, newNote(s.lastSlot, r.sector).after(i))
	}
}

func (s *scribe) note(at uint64, n note) {
	if s.add(at, n); len(s.notes) == chunkPages {
		last := s.lastDisk
		s.err, s.lastDisk = s.flush(), last
	}
}

// flush also returns any error that write has met since the last flush.
func (s *scribe) flush() (err error) {
	defer s.reset()
	err, s.err, s.lastDisk = cmp.Or(s.err, s.read()), nil, 0
	limit := mostChunks(s.book.guest.Memory())
	for from, i := 0, 0; i < len(s.notes) && err == nil; i++ {
		now := s.notes[i].with(s.sample(i))
		if s.sampled && now != s.notes[i] {
			err, from = s.book.table.write(s.page(from), s.notes[from:i], limit), i+1
			continue
		}
		s.notes[i] = now
		if next := s.page(i) + 1; i+1 == len(s.notes) || s.page(i+1) != next || next%chunkPages == 0 {
			err, from = s.book.table.write(s.page(from), s.notes[from:i+1], limit), i+1
		}
	}
	return err
}

// A checker finds the notes whose pages seem unchanged.
type checker struct {
	batch
	places [slots]int
	chunk  chunk
	whole  [page]byte
}

func (b *Book) newChecker(places [slots]int) *checker {
	return &checker{batch: batch{book: b}, places: places}
}

var zeros [page]byte

// check visits those of a chunk's wanted pages that seem unchanged, and are not zeros, which cost nothing to send.
func (c *checker) check(number uint64, wanted func(i uint64) bool, visit func(at uint64, n note)) error {
	defer c.reset()
	if !c.book.table.read(number, &c.chunk) {
		return nil
	}
	for i, n := range c.chunk[:] {
		if c.places[n.slot()] >= 0 && wanted(uint64(i)) {
			c.add(number*chunkPages+uint64(i), n)
		}
	}
	if err := c.read(); err != nil {
		return err
	}
	for i, n := range c.notes {
		if n == n.with(c.sample(i)) && !(bytes.Equal(c.sample(i), zeros[:sampleSize]) && c.isZeros(c.page(i))) {
			visit(c.page(i), n)
		}
	}
	return nil
}

func (c *checker) isZeros(at uint64) bool {
	_, err := c.book.process.ReadAt(c.whole[:], int64(at*page))
	return err != nil || c.whole == zeros
}
