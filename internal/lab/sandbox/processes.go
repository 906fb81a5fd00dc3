package sandbox

import (
	"bytes"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A Process is one of the sandbox's.
type Process struct {
	Pid    int
	Parent int
	Name   string // its first argument
}

// Processes lists those in the same network namespace as the file netns, and
// their descendants: all that runs on one of the lab's machines, whoever its
// parent is by now. Only the lab may call it, after Enter.
func Processes(netns os.FileInfo) []Process {
	entries, _ := os.ReadDir("/proc")
	var found []Process
	children := map[int][]Process{}
	for _, entry := range entries {
		p, alive := inspect(entry.Name())
		if !alive || p.Pid == os.Getpid() { // the lab's threads visit every namespace
			continue
		}
		if ns, err := os.Stat("/proc/" + entry.Name() + "/ns/net"); err == nil && os.SameFile(ns, netns) {
			found = append(found, p)
		} else {
			children[p.Parent] = append(children[p.Parent], p)
		}
	}
	for i := 0; i < len(found); i++ {
		found = append(found, children[found[i].Pid]...)
	}
	for i, p := range found {
		args, _ := os.ReadFile("/proc/" + strconv.Itoa(p.Pid) + "/cmdline")
		found[i].Name, _, _ = strings.Cut(string(args), "\x00")
	}
	return found
}

func inspect(name string) (p Process, alive bool) {
	pid, err := strconv.Atoi(name)
	if err != nil {
		return p, false
	}
	state, parent := stat("/proc/" + name)
	return Process{Pid: pid, Parent: parent}, state != "" && state != "Z"
}

// stat reads the state and the parent of a process or a thread.
func stat(dir string) (state string, parent int) {
	line, _ := os.ReadFile(dir + "/stat")
	fields := strings.Fields(string(line[bytes.LastIndexByte(line, ')')+1:]))
	if len(fields) < 2 {
		return "", 0
	}
	parent, _ = strconv.Atoi(fields[1])
	return fields[0], parent
}

// Signal sends sig to each process that is still there.
func Signal(processes []Process, sig unix.Signal) {
	for _, p := range processes {
		unix.Kill(p.Pid, sig)
	}
}

// AwaitExit returns when the processes have ended and let go of their files.
func AwaitExit(processes []Process) {
	for _, p := range processes {
		if pidfd, err := unix.PidfdOpen(p.Pid, 0); err == nil {
			exits(pidfd, time.Minute)
			unix.Close(pidfd)
		}
	}
}
