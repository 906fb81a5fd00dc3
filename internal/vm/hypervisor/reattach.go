package hypervisor

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// This file is how a guest passes from a keeper that has died to the next keeper.

// An Exporter is a driver that another process can carry on from.
type Exporter interface {
	// Export adds the files that the guest depends on, and returns what Backend.Reattach needs to
	// know. A driver calls Machine.Reexport when that changes, and before it acts on the change.
	// The hypervisor holds the result, so a guest that breaks into its hypervisor can take it all.
	Export(files *ipc.Descriptors) any
}

// Exported is what Export has left, perhaps in an earlier version of Ferry.
type Exported struct {
	State json.RawMessage
	Files ipc.Descriptors

	// Released means that the guest is paused, and must stay so. Any other may be paused too, and Resume follows.
	Released bool
}

// newLifeline returns a pipe on which nothing is ever written. The hypervisor holds one end, and
// the kernel kills it when the last descriptor of the other is closed. That end is in the keeper,
// and among the files that it exports. So a hypervisor outlives its keeper only if another can take over.
func newLifeline() (theirs, ours *os.File, err error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return nil, nil, os.NewSyscallError("pipe", err)
	}
	return os.NewFile(uintptr(ends[0]), "lifeline"), os.NewFile(uintptr(ends[1]), "lifeline"), nil
}

func tieLifeline(theirs *os.File, pid int) error {
	for _, setting := range [][2]int{{unix.F_SETOWN, pid}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
		if _, err := unix.FcntlInt(theirs.Fd(), setting[0], setting[1]); err != nil {
			return fmt.Errorf("tie the hypervisor to its keeper: %w", err)
		}
	}
	return nil
}

// An ExportedProcess is a Process, as the next keeper is told of it.
type ExportedProcess struct {
	Pid, StoreFd                     int
	Base                             uintptr
	HugePages                        bool
	Handle, Lifeline, Memory, Faults ipc.Slot
}

// Export is for a driver's Export.
func (p *Process) Export(files *ipc.Descriptors) ExportedProcess {
	return ExportedProcess{
		Pid: p.Pid, StoreFd: p.storeFd, Base: p.memory.Base, HugePages: p.memory.HugePages,
		Handle: files.Add(p.Handle), Lifeline: files.AddFile(p.lifeline), Memory: files.AddFile(p.memory.File), Faults: files.AddFile(p.memory.Faults),
	}
}

// Reattach returns a process that is no child of the caller's.
func (w ExportedProcess) Reattach(m Machine, files ipc.Descriptors) *Process {
	ram := memory.Region{
		File: files.File(w.Memory, MemoryName), Faults: files.File(w.Faults, "userfaultfd"),
		Pid: w.Pid, Base: w.Base, Size: m.Spec.Memory, HugePages: w.HugePages,
	}
	return &Process{Pid: w.Pid, storeFd: w.StoreFd, Handle: files[w.Handle], lifeline: files.File(w.Lifeline, "lifeline"), memory: ram, inherited: true}
}

// Export leaves out what the guest has written so far.
func (c *Console) Export(files *ipc.Descriptors) ipc.Slot { return files.Add(c.port) }

// ReattachConsole takes over a console's socket.
func ReattachConsole(port int) *Console {
	c := &Console{port: port}
	go c.listen()
	return c
}

// UnusedCommandNumber is higher than any that an earlier keeper has counted up to, or has got from
// here. Numbering from it tells a hypervisor's answers to a dead keeper from those to this one.
func UnusedCommandNumber() int { return int(SinceBoot().Microseconds()) }

// SinceBoot is a clock that all of a host's keepers share, and that nobody can set.
func SinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // every kernel has this clock
	return time.Duration(now.Nano())
}
