package fit

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Warm touches the memory that the moves are about to need, and frees it as they
// come to need it.
//
// A real host's free memory is there when it is asked for. If this machine is
// itself a VM, its own host may supply each page only when it is first touched,
// more slowly than one link fills it, and stall whole CPUs meanwhile. The kernel
// hands out the most recently freed pages first, so the copies get these.
func Warm(ctx context.Context, s *scenario.Scenario) {
	size := min(spare(doubled(s)), ThisMachine().Memory*2/3) / warmPiece * warmPiece
	memory, err := touch(size)
	if err != nil {
		return // there is next to nothing to move
	}

	go func() {
		defer unix.Munmap(memory)
		ahead, last := warmAhead, sharedMemory()
		for part := range slices.Chunk(memory, int(warmPiece)) {
			for ahead < warmPiece && wait.For(ctx, warmPollInterval) {
				now := sharedMemory()
				ahead, last = ahead+spare(max(now-last, 0)), now
			}
			unix.Madvise(part, unix.MADV_DONTNEED)
			ahead -= warmPiece
		}
	}()
}

// spare is half as much again, because such a host also takes back what lies free.
func spare(b fleet.Bytes) fleet.Bytes { return b * 3 / 2 }

// sharedMemory grows as copies of VMs do.
func sharedMemory() fleet.Bytes { return field("/proc/meminfo", "Shmem:") * fleet.KiB }

// WarmNow is Warm for one move of that size, which is about to begin.
func WarmNow(size fleet.Bytes) {
	if memory, err := touch(spare(size)); err == nil {
		unix.Munmap(memory)
	}
}

func touch(size fleet.Bytes) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, err
	}
	unix.Madvise(memory, unix.MADV_HUGEPAGE)
	var touching sync.WaitGroup
	for part := range slices.Chunk(memory, len(memory)/warmThreads) {
		touching.Go(func() { unix.Madvise(part, unix.MADV_POPULATE_WRITE) })
	}
	touching.Wait()
	return memory, nil
}
