package ram

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// This file reads memory that KSM has merged, and leaves it so.
//
// process_vm_readv pins the pages, and the kernel gives a process its own copy of each merged page that is pinned.
// /proc/PID/mem pins none, but takes twice the CPU. See journal/bugs/bug-1203-reading-undoes-ksm.md.

// hasMergedPages reports whether KSM has merged any of the process's pages, as of mergedRecheck ago.
func (p *Process) hasMergedPages() bool {
	now := time.Now()
	if last := p.merged.Load(); last != nil && now.Sub(last.at) < mergedRecheck {
		return last.any
	}
	count, err := os.ReadFile(fmt.Sprintf("/proc/%d/ksm_merging_pages", p.pid))
	found := &merged{at: now, any: !errors.Is(err, os.ErrNotExist) && string(count) != "0\n"} // a kernel without KSM has no such file
	p.merged.Store(found)
	return found.any
}

type merged struct {
	at  time.Time
	any bool
}

// readUnpinned fails with the errors of process_vm_readv.
func (p *Process) readUnpinned(into []byte, address uintptr) (int, error) {
	n, err := p.memory.ReadAt(into, int64(address))
	switch {
	case errors.Is(err, io.EOF):
		err = unix.ESRCH
	case errors.Is(err, unix.EIO):
		err = unix.EFAULT
	}
	return n, err
}
