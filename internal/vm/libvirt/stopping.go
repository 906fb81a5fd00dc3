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

// A Process is one run of the daemon. Close must be called at last.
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

// IsStopping goes by the daemon's threads. One of them ends those that serve its clients and its domains.
func (p Process) IsStopping() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/comm", p.Pid)) // the pattern is well formed
	has := func(prefix string) bool {
		return slices.ContainsFunc(threads, func(path string) bool {
			name, _ := os.ReadFile(path) // the thread may have ended
			return strings.HasPrefix(string(name), prefix)
		})
	}
	return has("daemon-shutdown") || len(threads) > 0 && !has("vm-") && !has("rpc-")
}

// Close frees the descriptor.
func (p Process) Close() error { return p.Release() }
