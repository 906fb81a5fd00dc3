package software

import (
	"sync"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/ferry/internal/vm/qemu"
)

// A process is told from a later one with its pid by its start, which is zero once it has ended.
type process struct {
	pid   int
	start uint64
}

func findProcess(pid int) process {
	found, _ := procfs.NewProc(pid) // an error leaves no stat to read
	stat, _ := found.Stat()
	return process{pid, stat.Starttime}
}

// libraries has the result of qemu.WatchLibraries for each QEMU. Reading a process's maps can hold up its
// page faults, so that is done once.
var libraries sync.Map

func hasReplacedLibrary(pid int) bool {
	p := findProcess(pid)
	if wasReplaced, known := libraries.Load(p); known {
		return wasReplaced.(func() bool)()
	}
	for other := range libraries.Range {
		if findProcess(other.(process).pid) != other {
			libraries.Delete(other)
		}
	}
	wasReplaced, err := qemu.WatchLibraries(pid)
	if err != nil || p.start == 0 {
		return false // it has ended
	}
	libraries.Store(p, wasReplaced)
	return wasReplaced()
}
