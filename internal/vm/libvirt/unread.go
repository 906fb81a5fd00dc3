package libvirt

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// This file reads the events that a dead process has missed. They wait in its job's connection, which the daemon holds as its anchor.

// A SocketID is the inode of one end of a connection, or zero.
type SocketID uint64

// SocketID is that of this end.
func (c *Conn) SocketID() SocketID {
	var stat unix.Stat_t
	if raw, err := c.socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Fstat(int(fd), &stat) }) // these fail only if it is closed
	}
	return SocketID(stat.Ino)
}

// WasStoppedBeforeSwitchover reports whether the events that wait in an anchored connection prove that QEMU has
// found the guest stopped when it came to its own pause. The connection must have had WatchQEMU.
func (c *Conn) WasStoppedBeforeSwitchover(anchor SocketID) bool {
	return switchesWithoutStop(c.peek(anchor))
}

// stopsAndPasses finds events by their text, since the last reader may have died in the midst of a packet.
var stopsAndPasses = regexp.MustCompile(`\x00\x04STOP|\x00\x0eMIGRATION_PASS|"pre-switchover"`)

// switchesWithoutStop goes by the order: QEMU's own stop comes between a pass and the switchover.
func switchesWithoutStop(unread []byte) bool {
	last := ""
	for _, event := range stopsAndPasses.FindAllString(string(unread), -1) {
		if event == `"pre-switchover"` {
			return last == "\x00\x0e"+string(PassBegan)
		}
		last = event
	}
	return false
}

// peek leaves what it returns to be read again. That is nothing if the daemon does not hold the socket.
func (c *Conn) peek(anchor SocketID) []byte {
	text, _ := os.ReadFile(filepath.Join(c.daemon.pidFiles(), "driver.pid")) // the peer of a connection may be systemd
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))                  // no process has the number zero
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(process)
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // the pattern is well formed
	i := slices.IndexFunc(descriptors, func(path string) bool {
		target, _ := os.Readlink(path) // the descriptor may have been closed
		return target == fmt.Sprintf("socket:[%d]", anchor)
	})
	if i < 0 {
		return nil
	}
	number, _ := strconv.Atoi(filepath.Base(descriptors[i])) // the kernel named the file
	fd, err := unix.PidfdGetfd(process, number, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	unread := make([]byte, maxUnread)
	n, _, _ := unix.Recvfrom(fd, unread, unix.MSG_PEEK|unix.MSG_DONTWAIT)
	return unread[:max(n, 0)]
}
