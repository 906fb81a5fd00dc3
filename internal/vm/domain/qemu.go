package domain

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/domain/tap"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// A process is one run of a domain. A domain that is stopped and started again is another copy.
type process struct {
	Pid     int    `json:"pid"`
	Started uint64 `json:"started"` // in ticks since the host booted; a number can be reused
}

func findProcess(pid int) (process, error) {
	found, err := procfs.NewProc(pid)
	if err != nil {
		return process{}, err
	}
	stat, err := found.Stat()
	return process{pid, stat.Starttime}, err
}

// isStopped reports whether a signal has stopped the main thread, which is the one that obeys libvirt.
func (p process) isStopped() bool {
	found, err := procfs.NewProc(p.Pid)
	if err != nil {
		return false
	}
	stat, err := found.Stat()
	return err == nil && stat.State == "T"
}

// ordinaryMemory leaves out reserved huge pages and cached files, which take nothing from what the kernel calls available.
func (p process) ordinaryMemory() fleet.Bytes {
	status := p.status()
	return fleet.Bytes(status.RssAnon + status.RssShmem + status.VmSwap)
}

// resident counts huge pages too, which libvirt's own figure leaves out.
func (p process) resident() fleet.Bytes {
	status := p.status()
	return fleet.Bytes(status.VmRSS + status.VmSwap + status.HugetlbPages)
}

// status is zero if the process has ended.
func (p process) status() (status procfs.ProcStatus) {
	if found, err := procfs.NewProc(p.Pid); err == nil {
		status, _ = found.NewStatus()
	}
	return status
}

// isToldToEnd reports whether a SIGTERM waits for a stopped process.
func (p process) isToldToEnd() bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Pid)) // it may have ended
	_, line, _ := strings.Cut(string(status), "\nShdPnd:")
	var pending uint64
	_, _ = fmt.Sscanf(line, "%x", &pending) // likewise
	return pending&(1<<(unix.SIGTERM-1)) != 0
}

// senderNames are those that QEMU gives the thread that sends a guest, before and since version 9.1.
var senderNames = []string{"live_migration\n", "mig/src/main\n"}

// holdSender calls do while that thread stands still, and not at all if there is none. The kernel lets
// the thread go if this process dies.
func (p process) holdSender(do func()) {
	names, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/comm", p.Pid)) // the pattern is well formed
	i := slices.IndexFunc(names, func(path string) bool {
		name, _ := os.ReadFile(path) // the thread may have ended
		return slices.Contains(senderNames, string(name))
	})
	if i < 0 {
		return
	}
	thread, _ := strconv.Atoi(filepath.Base(filepath.Dir(names[i]))) // the kernel named the directory
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // never unlocked, so that the tracer ends with this goroutine
		if unix.PtraceSeize(thread) != nil || unix.PtraceInterrupt(thread) != nil {
			return
		}
		var status unix.WaitStatus
		_, err := unix.Wait4(thread, &status, unix.WALL, nil)
		for err == unix.EINTR {
			_, err = unix.Wait4(thread, &status, unix.WALL, nil)
		}
		if err == nil && status.Stopped() {
			do()
		}
		_ = unix.PtraceDetach(thread) // fails only if the thread has ended
	}()
	<-done
}

// libraryThreads returns the threads that are neither the main one, a vCPU nor an I/O thread, one of which reads
// the monitor. None of them can resume a guest. A thread that has no name of its own could be any, and is left out.
func (p process) libraryThreads() (threads []int) {
	main, err := procfs.NewProc(p.Pid)
	if err != nil {
		return nil
	}
	unnamed, err := main.Comm()
	if err != nil {
		return nil
	}
	all, _ := procfs.AllThreads(p.Pid) // the process may have ended
	for _, thread := range all {
		name, err := thread.Comm()
		if err == nil && name != unnamed && !strings.HasPrefix(name, "IO ") && !strings.Contains(name, "CPU") {
			threads = append(threads, thread.PID)
		}
	}
	return threads
}

// eachSocket borrows the process's sockets one by one, until visit fails.
func (p process) eachSocket(visit func(socket int) error) error {
	handle, err := p.open()
	if err != nil {
		return err
	}
	defer unix.Close(handle)
	dir := fmt.Sprintf("/proc/%d/fd/", p.Pid)
	files, _ := os.ReadDir(dir) // the process may have ended
	for _, file := range files {
		// Any other file could be on storage that is stalled, where closing it would wait.
		if target, _ := os.Readlink(dir + file.Name()); !strings.HasPrefix(target, "socket:") {
			continue
		}
		number, _ := strconv.Atoi(file.Name()) // the kernel named the file
		socket, err := unix.PidfdGetfd(handle, number, 0)
		if errors.Is(err, unix.EBADF) {
			continue
		}
		if err != nil {
			return fmt.Errorf("borrow a socket of the domain's QEMU: %w (the agent needs CAP_SYS_PTRACE)", err)
		}
		err = visit(socket)
		unix.Close(socket)
		if err != nil {
			return err
		}
	}
	return nil
}

// open returns a pidfd, or os.ErrProcessDone.
func (p process) open() (int, error) {
	fd, err := unix.PidfdOpen(p.Pid, 0)
	if errors.Is(err, unix.ESRCH) {
		return -1, os.ErrProcessDone
	}
	if err != nil {
		return -1, os.NewSyscallError("pidfd_open", err)
	}
	if now, err := findProcess(p.Pid); now != p {
		unix.Close(fd)
		if err == nil || errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ESRCH) {
			err = os.ErrProcessDone
		}
		return -1, err
	}
	return fd, nil
}

// inspect finds the QEMU of an active domain, and the TAPs of the interfaces that are to be on a tenant's network.
func (n *note) inspect(daemon *libvirt.Conn) error {
	definition, err := daemon.Definition(n.handle())
	if err != nil {
		return err
	}
	if err := definition.Is(n.Spec); err != nil {
		return err
	}
	pid, err := n.Config.Daemon.Pid(n.Spec.Name)
	if err != nil {
		return err
	}
	if n.QEMU, err = findProcess(pid); err != nil {
		return fmt.Errorf("find the QEMU of %s: %w", n.Spec.Name, err)
	}
	n.TAPs = nil
	for _, nic := range n.Spec.NICs() {
		found, err := findTAP(definition, nic.MAC)
		if err != nil {
			return err
		}
		n.TAPs = append(n.TAPs, found)
	}
	return nil
}

func findTAP(definition *libvirt.Definition, mac fleet.MAC) (tap.TAP, error) {
	for _, card := range definition.Interfaces() {
		switch {
		case card.MAC != mac:
		case card.Obstacle != "":
			return tap.TAP{}, fmt.Errorf("the interface %s of %s cannot join a tenant's network: %s", mac, definition.Name(), card.Obstacle)
		default:
			found, err := tap.Find(card.Device, mac, card.Queues)
			found.Bridge = cmp.Or(found.Bridge, card.Master) // the hook may have taken it out
			return found, err
		}
	}
	return tap.TAP{}, fmt.Errorf("the domain %s has no interface with the MAC %s; run `ferry vm release %[1]s`, and adopt it again", definition.Name(), mac)
}
