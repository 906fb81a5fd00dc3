package memory

import (
	"fmt"
	"runtime/debug"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

var copyBuffers = sync.Pool{New: func() any { return new([copiedPages * fleet.PageSize]byte) }}

// Visit passes on copies of the pages of a span, in order and in runs, and leaves holes as they are.
// That is the cheapest way to read small pages once. The contents are valid during the call, and may
// be nil for a run of holes. Visit may be called concurrently.
func (r Region) Visit(s Span, each func(Span, View)) error {
	buffer := copyBuffers.Get().(*[copiedPages * fleet.PageSize]byte)
	defer copyBuffers.Put(buffer)
	for piece := range s.Pieces(blockPages) {
		if piece.Len() > copiedPages && r.holdsOnly(piece, 0) {
			each(piece, nil)
			continue
		}
		for run := range piece.Pieces(copiedPages) {
			contents := buffer[:run.Len()*fleet.PageSize]
			if err := r.Read(run.First, contents); err != nil {
				return err
			}
			each(run, contents)
		}
	}
	return nil
}

// A Reader reads a region in place, through a mapping of its own. The first reading of a small page
// pays more for mapping it than a copy would cost. Later readings, and all of huge pages, cost only
// the memory's bandwidth (journal/mapped-hash.md).
type Reader struct {
	region Region
	room   []byte // the addresses that are reserved for view
	view   View
}

// NewReader costs nothing until pages are read.
func (r Region) NewReader() (*Reader, error) {
	room, view, err := reserveAligned(r.Size)
	if err != nil {
		return nil, err
	}
	err = whileOpen(r.File, func(fd uintptr) error {
		_, err := unix.MmapPtr(int(fd), 0, unsafe.Pointer(&view[0]), uintptr(len(view)), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED)
		return err
	})
	if err != nil {
		unix.Munmap(room)
		return nil, fmt.Errorf("map the VM's memory: %w", err)
	}
	unix.Madvise(view, unix.MADV_SEQUENTIAL) // as in Map
	return &Reader{r, room, view}, nil
}

// reserveAligned reserves addresses at which a memory of that size can be mapped by huge pages.
func reserveAligned(size fleet.Bytes) (room []byte, aligned View, err error) {
	room, err = unix.Mmap(-1, 0, int(size+HugePageSize), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, nil, fmt.Errorf("reserve addresses for %v of memory: %w", size, err)
	}
	toAlignment := -uintptr(unsafe.Pointer(&room[0])) % uintptr(HugePageSize)
	return room, room[toAlignment:][:size], nil
}

// Close must not be called during a Visit.
func (r *Reader) Close() { View(r.room).Close() }

// Pages is the size of the region in pages.
func (r *Reader) Pages() int { return r.region.Pages() }

// Visit is [Region.Visit] in place, so the contents change if the VM writes. A page that cannot be
// read, as in failing RAM, gives an error and no crash.
func (r *Reader) Visit(s Span, each func(Span, View)) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch fault := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = fmt.Errorf("read pages %d to %d of the VM's memory: a page has faulted; test the host's RAM", s.First, s.End)
		default:
			panic(fault)
		}
	}()
	for piece := range s.Pieces(blockPages) {
		if err := r.readPiece(piece, each); err != nil {
			return err
		}
	}
	return nil
}

// Populate maps the resident pages of a span, so that a later Visit takes no page fault.
func (r *Reader) Populate(s Span) error {
	return r.Visit(s, func(run Span, contents View) {
		if contents != nil {
			_ = unix.Madvise(contents, unix.MADV_POPULATE_READ) // only speed depends on it
		}
	})
}

// readPiece touches only the pages that are resident, because touching a hole would allocate it.
func (r *Reader) readPiece(piece Span, each func(Span, View)) error {
	var flags [blockPages]byte
	resident := flags[:piece.Len()]
	// cachestat is quick for holes and mincore for mapped pages, so the first page decides which to ask.
	count, err := r.findResident(piece.First, resident[:1])
	if err == nil && count == 0 && r.region.holdsOnly(piece, 0) {
		each(piece, nil)
		return nil
	}
	if count, err = r.findResident(piece.First, resident); err != nil {
		return err
	}
	if count < piece.Len() && !r.region.holdsOnly(piece, count) {
		return r.region.Visit(piece, each) // some pages are swapped out, or have just been allocated
	}
	for first, end := 0, 0; first < len(resident); first = end {
		for end < len(resident) && resident[end] == resident[first] {
			end++
		}
		if run := (Span{piece.First + first, piece.First + end}); resident[first] == 0 {
			each(run, nil)
		} else {
			each(run, r.view[run.First*fleet.PageSize:run.End*fleet.PageSize])
		}
	}
	return nil
}

// findResident sets a flag to 1 for each page that is in RAM, from the first on, and counts them.
func (r *Reader) findResident(first int, flags []byte) (count int, err error) {
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&r.view.Page(first)[0])), uintptr(len(flags))*fleet.PageSize, uintptr(unsafe.Pointer(&flags[0])))
	if errno != 0 {
		return 0, fmt.Errorf("find the holes in the VM's memory from page %d: %w", first, errno)
	}
	for i := range flags {
		flags[i] &= 1
		count += int(flags[i])
	}
	return count, nil
}

// holdsOnly reports whether a span is known to have that many pages in RAM, and holes for the rest.
func (r Region) holdsOnly(s Span, resident int) bool {
	stat, err := r.cacheStat(s)
	return err == nil && stat.Cache == uint64(resident) && stat.Evicted == 0
}

func (r Region) cacheStat(s Span) (stat unix.Cachestat_t, err error) {
	within := unix.CachestatRange{Off: uint64(s.First) * fleet.PageSize, Len: uint64(s.Len()) * fleet.PageSize}
	err = whileOpen(r.File, func(fd uintptr) error { return unix.Cachestat(uint(fd), &within, &stat, 0) })
	return stat, err
}
