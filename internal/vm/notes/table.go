package notes

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"os"
	"slices"
	"sync"
	"unsafe"

	"github.com/tallowmere/ferry/internal/fleet"
)

const page, sectorSize = fleet.PageSize, 512

// A note is what a table knows of one page: a slot for the disk, a sector of that disk, and a hash of a
// sample of the page. Zero is no note.
type note uint64

const hashBits, sectorBits, slots = 18, 38, 1 << 8

const largestDisk = sectorSize << sectorBits

func newNote(slot int, sector uint64) note { return note(uint64(slot)<<sectorBits|sector) << hashBits }

func (n note) slot() int      { return int(n >> (sectorBits + hashBits)) }
func (n note) sector() uint64 { return uint64(n) >> hashBits & (1<<sectorBits - 1) }

// after is the note for a later page of the same run.
func (n note) after(pages uint64) note { return n + note(pages*(page/sectorSize))<<hashBits }

func (n note) with(sample []byte) note {
	const mask = 1<<hashBits - 1
	return n&^mask | note(crc32.Checksum(sample, castagnoli))&mask
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A disk is what a slot stands for: the address of a backend in this QEMU or, for notes that
// did not come from its requests, one more than a place in the VM's list.
type disk uint64

func diskAt(place int) disk { return disk(place + 1) }

func (d disk) place() (place int, known bool) { return int(d) - 1, d <= page } // nothing is mapped so low

// A table keeps notes by the addresses of their pages in the hypervisor, so it needs to know nothing of
// where the guest's memory is. It is a file, which outlasts the agent:
//
//	whether it is complete | the disk of each slot but 0 | a chunk's number, its notes | ...
//
// The file is read and written, and never mapped: a fault that waits would hold up the whole agent.
// Whatever it holds, the worst outcome is a false note. A table is safe for concurrent use.
type table struct {
	file *os.File

	mu     sync.Mutex
	disks  [slots]disk      // the first is no disk, and is zero until the table is complete
	reused int              // the slot that was last taken from another disk
	chunks map[uint64]int64 // by number: where its notes are in the file
	end    int64
}

const (
	chunkPages = 512
	headerSize = slots * 8
	chunkSize  = 8 + chunkPages*8
)

// A chunk is the notes of 2 MiB of addresses. Its number is that of its first page, over chunkPages.
type chunk [chunkPages]note

func bytesOf[T note | disk](words []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), 8*len(words))
}

func openTable(path string) (*table, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	t := &table{file: file, chunks: map[uint64]int64{}, end: headerSize}
	_, _ = file.ReadAt(bytesOf(t.disks[:]), 0) // a new table has none
	for number := make([]byte, 8); ; t.end += chunkSize {
		if _, err := file.ReadAt(number, t.end); err != nil {
			return t, nil
		}
		t.chunks[binary.NativeEndian.Uint64(number)] = t.end + 8
	}
}

// slotOf takes another disk's slot if it must. That disk has probably been unplugged long ago.
func (t *table) slotOf(d disk) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.Index(t.disks[1:], d); i >= 0 {
		return i + 1, nil
	}
	slot := slices.Index(t.disks[1:], 0) + 1
	if slot == 0 {
		t.reused = t.reused%(slots-1) + 1
		slot = t.reused
	}
	t.disks[slot] = d
	_, err := t.file.WriteAt(bytesOf(t.disks[:]), 0)
	return slot, err
}

func (t *table) markComplete() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.disks[0] = 1
	_, err := t.file.WriteAt(bytesOf(t.disks[:1]), 0)
	return err
}

func (t *table) allDisks() [slots]disk {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.disks
}

func (t *table) allChunks() []uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Sorted(maps.Keys(t.chunks))
}

// read reports false if the table has no such chunk.
func (t *table) read(number uint64, into *chunk) bool {
	t.mu.Lock()
	at, has := t.chunks[number]
	t.mu.Unlock()
	if !has {
		return false
	}
	_, err := t.file.ReadAt(bytesOf(into[:]), at)
	return err == nil
}

// write stores the notes of adjacent pages of one chunk, unless that chunk would be one too many.
func (t *table) write(first uint64, notes []note, mostChunks int) error {
	if len(notes) == 0 {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	number := first / chunkPages
	if _, has := t.chunks[number]; !has {
		if len(t.chunks) >= mostChunks {
			return nil
		}
		var empty [chunkSize]byte
		binary.NativeEndian.PutUint64(empty[:], number)
		if _, err := t.file.WriteAt(empty[:], t.end); err != nil {
			return err
		}
		t.chunks[number], t.end = t.end+8, t.end+chunkSize
	}
	_, err := t.file.WriteAt(bytesOf(notes), t.chunks[number]+int64(first%chunkPages)*8)
	return err
}
