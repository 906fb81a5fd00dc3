package notes

import (
	"context"
	"errors"
	"io"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/system/priority"
)

// This file finds the blocks that a guest has read before any probe watched it, by comparing its disks with its memory.
//
// A disk may be many times as large as the memory, but what is cached lies together. So the scan takes a short look at each
// stretch of a disk. Where that finds a page, it reads on both ways until a whole stretch has none.

// A Scan reads the disks of one guest.
type Scan struct {
	book   *Book
	layout Layout

	// Each entry of the index has the hash of a page, with the page's number in the layout for its lowest bits.
	index []uint64
	mask  uint64

	buffer []byte
	found  *scribe
	Read   fleet.Bytes // from the disks
	Found  fleet.Bytes // of the memory, or more where the disks repeat themselves
}

// NewScan hashes the guest's memory. It calls rest after each few MiB, and gives up with its error.
func (b *Book) NewScan(layout Layout, rest func() error) (*Scan, error) {
	var bulk priority.Bulk
	bulk.Begin()
	defer bulk.End()
	var pages uint64
	for _, block := range layout {
		pages += uint64(block.Size / page)
	}
	s := &Scan{book: b, layout: layout, index: make([]uint64, 0, pages), mask: 1<<bits.Len64(pages) - 1, buffer: fill.AlignedBuffer(stretchSize), found: b.newScribe()}
	s.found.sampled = true
	err := layout.each(func(engine int, first, pages uint64) error {
		for done := uint64(0); done < pages; done += stretchSize / page {
			err := b.process.ReadResident(uintptr(first+done)*page, s.buffer[:min(stretchSize, (pages-done)*page)], func(address uintptr, data []byte) {
				if [page]byte(data) != zeros {
					s.index = append(s.index, xxh3.Hash(data)&^s.mask|(uint64(engine)+uint64(address/page)-first))
				}
			})
			if err := errors.Join(err, rest()); err != nil {
				return err
			}
		}
		return nil
	})
	slices.Sort(s.index)
	return s, err
}

// Disk scans the disk at a place in the VM's list. The looks read
// at most as much as the guest has memory, and the rest at most mostScanned times as much.
func (s *Scan) Disk(ctx context.Context, place int, disk io.ReaderAt, size int64) (err error) {
	stretches, memory := (min(size, largestDisk)+stretchSize-1)/stretchSize, s.book.guest.Memory()
	stride, budget := 1+stretches*lookSize/int64(memory), mostScanned*int64(memory)/stretchSize
	holdsPages := func(stretch int64, length int) bool {
		found := false
		if err == nil {
			found, err = s.compare(diskAt(place), disk, stretch*stretchSize, length)
		}
		return found
	}
	spread := func(stretch int64) bool {
		budget--
		return budget >= 0 && holdsPages(stretch, stretchSize)
	}
	for next, unread := int64(0), int64(0); next < stretches && budget > 0 && err == nil && ctx.Err() == nil; next += stride {
		if !holdsPages(next, lookSize) {
			continue
		}
		for before := next - 1; before >= unread && spread(before); before-- {
		}
		for next < stretches && spread(next) {
			next++
		}
		unread = next + 1
	}
	return errors.Join(err, ctx.Err())
}

// compare notes the pages that hold blocks of a range of a disk.
func (s *Scan) compare(d disk, from io.ReaderAt, offset int64, length int) (found bool, err error) {
	n, err := from.ReadAt(s.buffer[:length], offset)
	if s.Read += fleet.Bytes(n); err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	slot, err := s.book.table.slotOf(d)
	if err != nil {
		return false, err
	}
	for at := 0; at+page <= n; at += page {
		block := s.buffer[at:][:page]
		hash := xxh3.Hash(block) &^ s.mask
		i, _ := slices.BinarySearch(s.index, hash)
		for _, entry := range s.index[i:min(i+mostCopies, len(s.index))] {
			if entry&^s.mask != hash {
				break
			}
			if found = true; length == stretchSize { // a look's pages are found again
				s.Found += page
			}
			s.found.note(s.layout.pageAt(entry&s.mask), newNote(slot, uint64(offset+int64(at))/sectorSize).with(block[sampleOffset:][:sampleSize]))
		}
	}
	return found, s.found.flush()
}

// pageAt turns the engine's number for a page into the hypervisor's.
func (l Layout) pageAt(engine uint64) uint64 {
	for _, block := range l {
		if pages := uint64(block.Size / page); engine >= pages {
			engine -= pages
		} else {
			return uint64(block.Address/page) + engine
		}
	}
	return 0
}
