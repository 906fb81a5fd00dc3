package libvirt

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// This file is for a daemon that is told to stop while a move's job is open. It ends the threads that serve
// its domains' monitors, then ends the job, and waits for a monitor for ever. Nobody else can have that monitor meanwhile.

// A Process is one run of the daemon. Release must be called at last.
type Process struct{ *os.Process }

// Process returns the present one.
func (d Daemon) Process() (Process, error) {
	pid, err := d.ownPid()
	if err != nil {
		return Process{}, err
	}
	found, err := os.FindProcess(pid) // which keeps a descriptor, so no later process is taken for it
	return Process{found}, err
}

func (d Daemon) ownPid() (int, error) {
	text, err := os.ReadFile(filepath.Join(d.pidFiles(), "driver.pid"))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(text)))
}

// HasExited is false for a daemon that hangs.
func (p Process) HasExited() bool { return p.Signal(syscall.Signal(0)) != nil }

// ServesNoMonitor is for a daemon that has had a running domain. It errs towards false.
func (p Process) ServesNoMonitor() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/comm", p.Pid)) // the pattern is well formed
	return len(threads) > 0 && !slices.ContainsFunc(threads, func(path string) bool {
		name, err := os.ReadFile(path)
		return err != nil || strings.HasPrefix(string(name), "vm-")
	})
}
