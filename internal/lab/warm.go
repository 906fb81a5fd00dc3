package lab

import (
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// warm touches the memory that the moves are about to need, and frees it again.
//
// A real host's free memory is there when it is asked for. If this machine is
// itself a VM, its own host may supply each page only when it is first touched,
// more slowly than one link fills it, and stall whole CPUs meanwhile. The kernel
// hands out the most recently freed pages first, so the copies get these.
func (l *lab) warm() {
	const piece, threads = 64 * fleet.MiB, 8

	// Half as much again, because such a host also takes back what lies free.
	size := min(doubled(l.Scenario)*3/2, ThisMachine().Memory*2/3) / piece * piece
	memory, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return // there is next to nothing to move
	}
	defer unix.Munmap(memory)
	unix.Madvise(memory, unix.MADV_HUGEPAGE)

	var touching sync.WaitGroup
	for part := range slices.Chunk(memory, len(memory)/threads) {
		touching.Go(func() { unix.Madvise(part, unix.MADV_POPULATE_WRITE) })
	}
	touching.Wait()
}
