package qemu

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/priority"
)

// A guest is still silent when its pause ends: it has a backlog to answer and,
// under emulation, all the code for that to translate anew. What is here keeps
// that work from waiting for a core, or for memory.

// setRealtime is only for a stopped guest, which cannot hog a core.
func (d *driver) setRealtime() {
	if d.headStartEnds != nil {
		d.headStartEnds.Stop()
	}
	priority.SetProcessRealtime(d.Pid)
}

// giveHeadStart ends setRealtime, and gives the guest more than its share for a moment.
func (d *driver) giveHeadStart() {
	priority.SetMaxWeight(d.Pid)
	d.headStartEnds = time.AfterFunc(headStart, func() { priority.ResetWeight(d.Pid) })
}

// touchCodeBuffers has the kernel allocate the memory into which each CPU of a
// stopped emulator will translate first. Only speed depends on it.
func touchCodeBuffers(pid int, maps string, cpus int) {
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer memory.Close()
	code := make([]byte, 64*fleet.KiB)
	for line := range strings.Lines(maps) {
		var start, end int64
		if _, err := fmt.Sscanf(line, "%x-%x rwxp", &start, &end); err != nil || cpus == 0 {
			continue
		}
		cpus--
		for at := start; at < min(start+int64(firstCodeSize), end); at += int64(len(code)) {
			n, _ := memory.ReadAt(code, at)
			_, _ = memory.WriteAt(code[:n], at) // only speed depends on it
		}
	}
}
