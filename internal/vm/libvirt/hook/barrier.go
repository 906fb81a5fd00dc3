package hook

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// This file keeps a new daemon from hearing QEMU's reply to the last daemon's command. libvirt does
// not compare a reply's id, so it would take each reply for that of its next command.

// takeLateReply queues a client at the domain's monitor, ahead of the daemon. It does not wait.
//
// The monitor serves one client at a time, in order, and reads nothing while a command runs. So a
// client that stays until QEMU has read from it gets any reply that is still to come.
func takeLateReply(s status) error {
	err := queueAt(s.Monitor.Path)
	if errors.Is(err, unix.EAGAIN) {
		err = errors.Join(lengthenQueue(s), queueAt(s.Monitor.Path))
	}
	if hasEnded := errors.Is(err, unix.ECONNREFUSED) || errors.Is(err, unix.ENOENT); err != nil && !hasEnded {
		return fmt.Errorf("queue at the monitor of %s: %w", s.Name, err)
	}
	return nil
}

// queueAt sends a connection's descriptor through that connection, which keeps it open without any
// process. QEMU keeps only the last descriptor that it has received, so a second one ends it.
func queueAt(monitor string) error {
	conn, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(conn)
	null, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer null.Close()
	if err := unix.Connect(conn, &unix.SockaddrUnix{Name: monitor}); err != nil {
		return err
	}
	for _, fd := range []int{conn, int(null.Fd())} {
		if err := unix.Sendmsg(conn, []byte("\n"), unix.UnixRights(fd), nil, 0); err != nil {
			return err
		}
	}
	return nil
}

// lengthenQueue lets more clients wait for a QEMU that has stood still through several restarts.
// libvirt leaves room for only two.
func lengthenQueue(s status) error {
	process, err := unix.PidfdOpen(s.Pid, 0)
	if err != nil {
		return err
	}
	defer unix.Close(process)
	dir := fmt.Sprintf("/proc/%d/fd/", s.Pid)
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if target, _ := os.Readlink(dir + file.Name()); !strings.HasPrefix(target, "socket:") {
			continue // closing a file on a stalled share could block
		}
		theirs, _ := strconv.Atoi(file.Name()) // every name is a number
		socket, err := unix.PidfdGetfd(process, theirs, 0)
		if err != nil {
			continue // QEMU has closed it
		}
		address, _ := unix.Getsockname(socket) // only a Unix socket's matters
		if bound, ok := address.(*unix.SockaddrUnix); ok && bound.Name == s.Monitor.Path {
			_ = unix.Listen(socket, monitorBacklog) // fails for a client's connection, which has the same name
		}
		unix.Close(socket)
	}
	return err
}
