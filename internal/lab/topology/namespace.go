package topology

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/namespace"
)

// A Namespace is one network stack. It has no name in any file system: it
// lasts until it is closed and the last process and socket in it are gone.
type Namespace struct {
	file    *os.File
	netlink *netlink.Handle
}

var loopback = &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}

// NewNamespace makes a namespace that has only a loopback interface.
func NewNamespace() (*Namespace, error) {
	var ns *Namespace
	err := namespace.Fresh(func() (err error) {
		ns, err = OpenNamespace(namespace.Current)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := ns.netlink.LinkSetUp(loopback); err != nil {
		ns.Close()
		return nil, fmt.Errorf("bring up loopback: %w", err)
	}
	return ns, nil
}

// OpenNamespace opens the namespace whose Path another process has given.
func OpenNamespace(path string) (*Namespace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open network namespace: %w", err)
	}
	ns := &Namespace{file: file}
	err = ns.Do(func() (err error) {
		ns.netlink, err = netlink.NewHandle(unix.NETLINK_ROUTE)
		return err
	})
	if err != nil {
		file.Close()
		return nil, err
	}
	return ns, nil
}

// Path names ns to other processes, for as long as this one keeps it open.
func (ns *Namespace) Path() string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), ns.file.Fd())
}

// Do calls f inside ns, as namespace.Inside does.
func (ns *Namespace) Do(f func() error) error { return namespace.Inside(ns.file, f) }

// Start starts cmd inside ns.
func (ns *Namespace) Start(cmd *exec.Cmd) error { return ns.Do(cmd.Start) }

// DialContext connects from inside ns to a numeric address.
func (ns *Namespace) DialContext(ctx context.Context, network, address string) (conn net.Conn, err error) {
	err = ns.Do(func() error {
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}

// IsPluggedIn reports whether ns has a cable to a switch or a host.
func (ns *Namespace) IsPluggedIn() bool {
	_, err := ns.netlink.LinkByName(nicName)
	return err == nil
}

// Pids lists the other processes that run in ns, whoever started them. It adds their children
// that have left it, as QEMU does, and any QEMU that has outlived its parent.
func (ns *Namespace) Pids() ([]int, error) {
	self, err := ns.file.Stat()
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return nil, err
	}
	var pids, outside []int
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil || pid == os.Getpid() {
			continue
		}
		if its, err := os.Stat("/proc/" + entry.Name() + "/ns/net"); err == nil && os.SameFile(self, its) {
			pids = append(pids, pid)
		} else if err == nil {
			outside = append(outside, pid)
		}
	}
	children := slices.DeleteFunc(outside, func(pid int) bool {
		return !slices.Contains(pids, parentOf(pid)) && consoleNamespaceOf(pid) != inodeOf(self, nil)
	})
	return append(pids, children...), nil
}

// consoleNamespaceOf is the ID of the namespace in which a process's standard input was made, or
// zero if that is no socket. QEMU's is its console, which its first keeper made.
func consoleNamespaceOf(pid int) uint64 {
	if input, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/0", pid)); !strings.HasPrefix(input, "socket:") {
		return 0
	}
	process, _ := unix.PidfdOpen(pid, 0) // after any failure, the last call fails too
	defer unix.Close(process)
	socket, _ := unix.PidfdGetfd(process, unix.Stdin, 0)
	defer unix.Close(socket)
	fd, err := unix.IoctlRetInt(socket, unix.SIOCGSKNS)
	if err != nil {
		return 0
	}
	ns := os.NewFile(uintptr(fd), "namespace")
	defer ns.Close()
	return inodeOf(ns.Stat())
}

// ID tells a namespace from all others that exist. It is zero for one that has been closed.
func (ns *Namespace) ID() uint64 { return inodeOf(ns.file.Stat()) }

// NamespaceIDOf is the ID of a process's namespace, or zero if the process has ended.
func NamespaceIDOf(pid int) uint64 { return inodeOf(os.Stat("/proc/" + strconv.Itoa(pid) + "/ns/net")) }

func inodeOf(info os.FileInfo, err error) uint64 {
	if err != nil {
		return 0
	}
	return info.Sys().(*syscall.Stat_t).Ino
}

// parentOf is zero for a process that has ended.
func parentOf(pid int) (parent int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	var state string
	_, _ = fmt.Sscan(string(status[bytes.LastIndexByte(status, ')')+1:]), &state, &parent) // these follow its name
	return parent
}

// Close lets go of ns.
func (ns *Namespace) Close() error {
	ns.netlink.Close()
	return ns.file.Close()
}

// set changes settings under /proc/sys/net, each given as path=value. They are
// ns's own: the kernel shows a namespace none of the machine's.
func (ns *Namespace) set(settings ...string) error {
	return ns.Do(func() (err error) {
		for _, setting := range settings {
			path, value, _ := strings.Cut(setting, "=")
			err = errors.Join(err, os.WriteFile("/proc/sys/net/"+path, []byte(value), 0))
		}
		return err
	})
}
