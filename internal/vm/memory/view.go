package memory

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A View is a region mapped into this process, for reading and replacing pages
// that are not holes. Through the file each would cost a system call, and writers
// would take turns at the file's lock. What is written through it is not tracked.
type View []byte

// Map costs nothing until pages are touched.
func (r Region) Map() (view View, err error) {
	err = whileOpen(r.File, func(fd uintptr) (err error) {
		view, err = unix.Mmap(int(fd), 0, int(r.Size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("map the VM's memory: %w", err)
	}
	// Otherwise unmapping marks each page as lately used, under a lock that every
	// allocation needs too.
	unix.Madvise(view, unix.MADV_SEQUENTIAL)
	return view, nil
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
	unix.Munmap(v)
}
