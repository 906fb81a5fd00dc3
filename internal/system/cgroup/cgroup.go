// Package cgroup moves processes out of the caller's control group, so that they
// survive when a service manager or the OOM killer ends that whole group.
//
// It sets no limits, and leaves nothing that needs clearing up afterwards.
package cgroup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// initPid is the first process of the machine, or of the caller's PID namespace.
const initPid = 1

// A Group is processes that belong together.
type Group struct {
	// Name and Description are what systemd shows. The name must be unique.
	Name, Description string
	Pids              []int
	Stop              Stop
}

// Stop is how systemd ends a group, as it does when the machine shuts down.
type Stop struct {
	Signal  syscall.Signal // sent to every process
	Timeout time.Duration  // after which the processes are killed
	Before  []string       // units that are stopped only afterwards
}

// Detach moves the group's processes out of the caller's cgroup. Children that
// they start afterwards, and memory that they take afterwards, go with them.
//
// Under systemd they get a scope of their own. Under any other init they join its
// cgroup (of version 2), which lasts as long as the machine does. So a lab or a
// container keeps all its processes: there the caller is in that cgroup already.
//
// Detach does nothing if the first process has left already, or if the caller is
// not root and so has nowhere to move it.
func Detach(ctx context.Context, g Group) error {
	if os.Geteuid() != 0 {
		return nil
	}
	own, ownErr := pathOf(os.Getpid())
	theirs, theirsErr := pathOf(g.Pids[0])
	if err := errors.Join(ownErr, theirsErr); err != nil || theirs != own {
		return err
	}
	if initIsSystemd() {
		return startScope(ctx, g)
	}
	inits, err := pathOf(initPid)
	if err != nil || inits == own {
		return err
	}
	dir, err := Dir(inits)
	if err != nil {
		return err
	}
	for _, pid := range g.Pids {
		if err := os.WriteFile(filepath.Join(dir, "cgroup.procs"), []byte(strconv.Itoa(pid)), 0); err != nil {
			return fmt.Errorf("move process %d to the cgroup of init: %w", pid, err)
		}
	}
	return nil
}

// OwnWeightFile returns the file that takes the niceness of the caller's cgroup. It returns
// nothing unless that is one of Ferry's units or scopes, and the CPU controller is on there.
func OwnWeightFile() string {
	own, err := pathOf(os.Getpid())
	if err != nil || !strings.HasPrefix(filepath.Base(own), "ferry-") {
		return ""
	}
	dir, err := Dir(own)
	if err != nil {
		return ""
	}
	path := filepath.Join(dir, "cpu.weight.nice")
	if _, err := os.Stat(path); err != nil {
		return ""
	}
	return path
}

// pathOf returns a process's place in the hierarchy of version 2, or nothing if
// the machine has none.
func pathOf(pid int) (string, error) {
	process, err := procfs.NewProc(pid)
	var groups []procfs.Cgroup
	if err == nil {
		groups, err = process.Cgroups()
	}
	if err != nil {
		return "", fmt.Errorf("find the cgroup of process %d: %w", pid, err)
	}
	for _, group := range groups {
		if group.HierarchyID == 0 {
			return group.Path, nil
		}
	}
	return "", nil
}

// DirOf returns the directory of the cgroup of a process's first thread.
func DirOf(pid int) (string, error) {
	path, err := pathOf(pid)
	if err != nil {
		return "", err
	}
	return Dir(path)
}

// Dir returns the directory of the cgroup with that path.
func Dir(path string) (string, error) {
	mounts, err := procfs.GetMounts()
	if err != nil {
		return "", fmt.Errorf("find where cgroups are mounted: %w", err)
	}
	for _, mount := range mounts {
		if below, ok := strings.CutPrefix(path, mount.Root); ok && mount.FSType == "cgroup2" {
			return filepath.Join(mount.MountPoint, below), nil
		}
	}
	return "", fmt.Errorf("the cgroup %s is not mounted; mount cgroup2 at /sys/fs/cgroup", path)
}
