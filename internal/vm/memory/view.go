package memory

import (
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A View is a region mapped into this process, for reading and replacing pages
// that are not holes. Through the file each would cost a system call, and writers
// would take turns at the file's lock. What is written through it is not tracked.
type View []byte

// Map costs nothing until pages are touched.
func (r Region) Map() (View, error) { return r.mapAligned(unix.PROT_READ | unix.PROT_WRITE) }

// mapAligned maps the region at a multiple of HugePageSize, where one entry can map a huge page.
func (r Region) mapAligned(protection int) (View, error) {
	size, slack := uintptr(r.Size), uintptr(HugePageSize)
	room, err := unix.MmapPtr(-1, 0, nil, size+slack, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, fmt.Errorf("reserve addresses for %v of memory: %w", r.Size, err)
	}
	before := -uintptr(room) % slack
	start := unsafe.Add(room, before)
	err = whileOpen(r.File, func(fd uintptr) error {
		_, err := unix.MmapPtr(int(fd), 0, start, size, protection, unix.MAP_SHARED|unix.MAP_FIXED)
		return err
	})
	if err != nil {
		_ = unix.MunmapPtr(room, size+slack)
		return nil, fmt.Errorf("map the VM's memory: %w", err)
	}
	_ = unix.MunmapPtr(room, before) // fails if there is nothing before the start
	_ = unix.MunmapPtr(unsafe.Add(start, size), slack-before)
	view := View(unsafe.Slice((*byte)(start), size))
	// Otherwise unmapping marks each page as lately used, under a lock that every
	// allocation needs too.
	unix.Madvise(view, unix.MADV_SEQUENTIAL)
	return view, nil
}

// MakeHuge puts whole blocks of a view on huge pages, and fails unless it has. It sets the first byte
// of each block to zero. See [Region.AllocateHuge] for another process's mapping.
func (v View) MakeHuge() (err error) {
	for block := range slices.Chunk(v, int(HugePageSize)) {
		block[0] = 0 // the kernel collapses no block that is all holes
	}
	for range collapseTries {
		if err = unix.Madvise(v, unix.MADV_COLLAPSE); !errors.Is(err, unix.EAGAIN) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("the kernel gives shared memory no huge page: %w", err)
	}
	return nil
}

// Page is the memory of one page.
func (v View) Page(page int) []byte { return v[page*fleet.PageSize:][:fleet.PageSize] }

// Replace overwrites one page.
func (v View) Replace(page int, data []byte) { copy(v.Page(page), data) }

// Close lets go a piece at a time. All at once would lock this process's address
// space for long enough to hold up another move's pause.
func (v View) Close() {
	for piece := range slices.Chunk(v, int(unmapPiece)) {
		unix.Madvise(piece, unix.MADV_DONTNEED)
	}
	_ = unix.MunmapPtr(unsafe.Pointer(unsafe.SliceData(v)), uintptr(len(v))) // fails only for a nil view
}
