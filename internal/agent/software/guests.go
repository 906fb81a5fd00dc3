package software

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// This file finds the processes that run guests, whoever has started them.

// A Guest is a process that is a QEMU, or has a KVM VM open.
type Guest struct {
	Pid     int
	Program string
	Parent  string // the name by which its parent was started
}

// kvmVM is how /proc shows the descriptor of a VM.
const kvmVM = "anon_inode:kvm-vm"

// FindGuests searches this host's processes.
//
// A host that has the machine's first network namespace owns all processes, including those in
// containers. Any other host shares its machine, as in a lab. It owns the processes in its
// network namespace, and the QEMUs that descend from those.
func FindGuests() (guests []Guest, err error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return nil, err
	}
	own, err := os.Readlink("/proc/thread-self/ns/net")
	if err != nil {
		return nil, err
	}
	isOwn := func(pid int) bool { return networkOf(pid) == own }
	ownsMachine := isOwn(1)
	for _, p := range processes {
		path, _ := p.Executable() // a thread of the kernel has none, nor has a process that is ending
		program := filepath.Base(strings.TrimSuffix(path, " (deleted)"))
		var runsGuest bool
		switch {
		case path == "":
		case isQEMU(program):
			runsGuest = (ownsMachine || descendsFrom(p.PID, isOwn)) && !hasNoMachine(p)
		case ownsMachine || isOwn(p.PID):
			files, _ := p.FileDescriptorTargets() // the process may have ended
			runsGuest = slices.Contains(files, kvmVM)
		}
		if runsGuest {
			guests = append(guests, Guest{p.PID, printable(program), nameOf(parentOf(p.PID))})
		}
	}
	return guests, nil
}

func isQEMU(program string) bool {
	return strings.HasPrefix(program, "qemu-system-") || program == "qemu-kvm"
}

// hasNoMachine reports whether a QEMU is only being asked what it can do, as libvirt does after it starts.
func hasNoMachine(p procfs.Proc) bool {
	arguments, _ := p.CmdLine() // the process may have ended
	i := slices.Index(arguments, "-machine")
	return i >= 0 && i+1 < len(arguments) && strings.HasPrefix(arguments[i+1]+",", "none,")
}

// descendsFrom reports whether a process or one of its ancestors matches.
func descendsFrom(pid int, matches func(pid int) bool) bool {
	for ; pid > 1; pid = parentOf(pid) {
		if matches(pid) {
			return true
		}
	}
	return false
}

// parentOf is zero for a process that has ended.
func parentOf(pid int) int {
	p, _ := procfs.NewProc(pid) // an error leaves no stat to read
	stat, _ := p.Stat()
	return stat.PPID
}

// nameOf is empty for a process that has ended, and so is networkOf.
func nameOf(pid int) string {
	arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	name, _, _ := strings.Cut(string(arguments), "\x00")
	return name
}

func networkOf(pid int) string {
	namespace, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", pid))
	return namespace
}
