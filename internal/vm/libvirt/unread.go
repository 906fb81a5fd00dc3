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

// UnreadEvents returns the stops, resumes and steps of a migration that wait in an anchored
// connection. The connection must have had WatchQEMU.
func (c *Conn) UnreadEvents(anchor SocketID) []QEMUEvent { return eventsIn(c.peek(anchor)) }

// eventText finds events by their text, since the last reader may have died in the midst of a packet.
// A name follows its length, and a migration's status is in quotes.
var eventText = regexp.MustCompile(`\x00(?:\x04STOP|\x06RESUME|\x08SHUTDOWN|\x0eGUEST_PANICKED|\x0eMIGRATION_PASS)|"(?:pre-switchover|completed|failed|cancelled)"`)

func eventsIn(unread []byte) (events []QEMUEvent) {
	for _, text := range eventText.FindAllString(string(unread), -1) {
		switch {
		case text[0] == '"':
			events = append(events, QEMUEvent("MIGRATION "+strings.Trim(text, `"`)))
		case text[2:] == "SHUTDOWN":
			events = append(events, GuestPoweredOff)
		default:
			events = append(events, QEMUEvent(text[2:]))
		}
	}
	return events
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
