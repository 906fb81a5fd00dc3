package memory

import (
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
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
	for piece := range s.Pieces(BlockPages) {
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
	view   View
	full   []atomic.Bool // for each copiedPages, whether they were all found resident; nil if that is not remembered
}

// NewReader costs nothing until pages are read.
func (r Region) NewReader() (*Reader, error) {
	view, err := r.mapAligned(unix.PROT_READ)
	if err != nil {
		return nil, err
	}
	return &Reader{region: r, view: view}, nil
}

// RememberResident spares later visits a system call, where an earlier one has found no hole. It is
// for memory in which nothing makes new holes, since a visit would then allocate them again.
func (r *Reader) RememberResident() { r.full = make([]atomic.Bool, r.Pages()/copiedPages+1) }

func (r *Reader) isKnownResident(s Span) bool {
	for part := s.First / copiedPages; part*copiedPages < s.End; part++ {
		if r.full == nil || !r.full[part].Load() {
			return false
		}
	}
	return true
}

// learnResident looks at the whole parts that a span touches.
func (r *Reader) learnResident(s Span) {
	var flags [BlockPages + 2*copiedPages]byte
	first, end := s.First/copiedPages, min((s.End+copiedPages-1)/copiedPages, r.Pages()/copiedPages)
	if r.full == nil || first >= end {
		return
	}
	if count, _ := r.findResident(first*copiedPages, flags[:(end-first)*copiedPages]); count == (end-first)*copiedPages {
		for part := first; part < end; part++ {
			r.full[part].Store(true)
		}
	}
}

// Close must not be called during a Visit.
func (r *Reader) Close() { r.view.Close() }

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
	for piece := range s.Pieces(BlockPages) {
		if err := r.readPiece(piece, each); err != nil {
			return err
		}
	}
	return nil
}

// readPiece touches only the pages that are resident, because touching a hole would allocate it.
func (r *Reader) readPiece(piece Span, each func(Span, View)) error {
	if r.isKnownResident(piece) {
		each(piece, r.view[piece.First*fleet.PageSize:piece.End*fleet.PageSize])
		return nil
	}
	var flags [BlockPages]byte
	resident := flags[:piece.Len()]
	if piece.Len() > copiedPages {
		// cachestat is quick for holes and mincore for mapped pages, so the first page decides which to ask.
		if count, err := r.findResident(piece.First, resident[:1]); err == nil && count == 0 && r.region.holdsOnly(piece, 0) {
			each(piece, nil)
			return nil
		}
	}
	count, err := r.findResident(piece.First, resident)
	if err != nil {
		return err
	}
	if count == piece.Len() && count >= copiedPages/4 { // a shorter run says little of its neighbours
		r.learnResident(piece)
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
