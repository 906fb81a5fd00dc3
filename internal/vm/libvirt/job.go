package libvirt

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	virt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/durable"
)

// This file lets a move's job outlast the process that began it.
//
// The daemon ends a job when its connection closes, and asks QEMU something as it does so, in the one
// thread that serves all its clients. If that QEMU is stopped, the whole daemon hangs.

// A Phase is how far a source's job has come, in the daemon's own word.
type Phase string

const (
	Performing Phase = "perform3"      // a call of Perform has yet to return
	Performed  Phase = "perform3_done" // QEMU has sent the whole guest, and the job waits for Confirm
)

var phaseInStatus = regexp.MustCompile(`<job [^>]*async='migration out'[^>]* phase='(\w+)'`)

// Phase is empty unless the domain is being sent away. It reads the daemon's file, since no call tells.
func (d Daemon) Phase(name string) Phase { return Phase(d.findInStatus(name, phaseInStatus)) }

// The phases of a destination's job.
const (
	Prepared  Phase = "prepare" // QEMU is loading the guest, or has; the job waits for Finish
	Finishing Phase = "finish3"
)

var arrivalInStatus = regexp.MustCompile(`<job [^>]*async='migration in'[^>]* phase='(\w+)'`)

// Arrival is Phase for a domain that is being received.
func (d Daemon) Arrival(name string) Phase { return Phase(d.findInStatus(name, arrivalInStatus)) }

// HandOnArrival is for a daemon that has died with a destination's job open. The next would end that QEMU. This
// gives the job the last phase of the older protocol, from which it runs the guest instead, before it obeys any command.
// It fails if the next daemon may have read the old phase, and reports whether it may have read the new one.
func (d Daemon) HandOnArrival(name string) (mayRun bool, _ error) {
	if err := d.checkDown(); err != nil {
		return false, err
	}
	path := filepath.Join(d.pidFiles(), name+".xml")
	status, err := os.ReadFile(path)
	if err != nil {
		return false, err
	}
	if at := arrivalInStatus.FindSubmatchIndex(status); at != nil {
		err = durable.WriteFile(path, slices.Replace(status, at[2], at[3], []byte("finish2")...))
	}
	return true, errors.Join(err, d.checkDown())
}

// checkDown goes by the lock that a daemon takes before it reads the state of its domains.
func (d Daemon) checkDown() error {
	file, err := os.Open(filepath.Join(d.pidFiles(), "driver.pid"))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock); err != nil || lock.Type == unix.F_UNLCK {
		return err
	}
	return errors.New("libvirt is starting, or has yet to end")
}

var monitorInStatus = regexp.MustCompile(`<monitor path='([^']*)'`)

// Monitor is the socket through which the daemon commands a domain's QEMU.
func (d Daemon) Monitor(name string) string { return d.findInStatus(name, monitorInStatus) }

func (d Daemon) findInStatus(name string, pattern *regexp.Regexp) string {
	status, _ := os.ReadFile(filepath.Join(d.pidFiles(), name+".xml")) // the domain may have ended
	if match := pattern.FindSubmatch(status); match != nil {
		return string(match[1])
	}
	return ""
}

// anchorName is that under which the daemon keeps a job's connection, among a domain's open files.
const anchorName = "ferry-job"

// Anchor gives the daemon this end of the connection to hold, so that it stays open if this process dies.
// It ends with Close, with DropAnchor, with the domain or with the daemon.
func (c *Conn) Anchor(domain virt.Domain) error {
	if err := c.associate(domain, c.socket); err != nil {
		return fmt.Errorf("give libvirt the connection of its job to hold: %w (Ferry needs libvirt 9.0 or later)", err)
	}
	return nil
}

// DropAnchor closes a connection that a dead process has anchored, by giving the daemon another file in its place.
func (c *Conn) DropAnchor(domain virt.Domain) error {
	nothing, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer nothing.Close()
	return c.associate(domain, nothing)
}

func (c *Conn) associate(domain virt.Domain, file syscall.Conn) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	copied := -1
	if err := raw.Control(func(fd uintptr) { copied, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return err
	}
	if err != nil {
		return os.NewSyscallError("dup", err)
	}
	defer unix.Close(copied)
	c.socket.associating.Lock()
	defer c.socket.associating.Unlock()
	c.socket.passed = copied
	return c.DomainFdAssociate(domain, anchorName, 0)
}

// A socket adds a file to the call that associates one with a domain, and mends QEMU's events. The library can do neither.
type socket struct {
	*net.UnixConn
	open   context.Context // ends once either side has hung up; see events.go
	closed context.CancelFunc

	subscribing chan struct{} // full for the whole of a call that subscribes to events

	associating sync.Mutex // held for the whole of that call
	passed      int

	unread []byte // of the packet that Read has taken

	finishes     atomic.Int32 // the calls of Finish that the daemon may have read
	finishIsLast atomic.Bool  // nothing has been written since such a call
}

// These are from libvirt's protocol. A packet begins with seven words: its length, program, version, procedure, type, serial and status.
const (
	remoteProgram      = 0x20008086
	finishProcedure    = 306
	associateProcedure = 443
	callWithFiles      = 4
	headerSize         = 7 * 4
)

// Write is given a short packet whole.
func (s *socket) Write(packet []byte) (int, error) {
	word := func(i int) uint32 { return binary.BigEndian.Uint32(packet[4*i:]) }
	isCall := len(packet) >= headerSize && word(0) == uint32(len(packet)) && word(1) == remoteProgram
	s.finishIsLast.Store(false)
	if isCall && word(3) == finishProcedure {
		return s.writeFinish(packet)
	}
	if !isCall || word(3) != associateProcedure {
		return s.UnixConn.Write(packet)
	}
	const oneFile = "\x00\x00\x00\x01"
	call := slices.Concat(packet[:headerSize], []byte(oneFile), packet[headerSize:])
	binary.BigEndian.PutUint32(call, uint32(len(call)))
	binary.BigEndian.PutUint32(call[4*4:], callWithFiles)
	if _, err := s.UnixConn.Write(call); err != nil {
		return 0, err
	}
	_, _, err := s.WriteMsgUnix([]byte{0}, unix.UnixRights(s.passed), nil)
	return len(packet), err
}

func (s *socket) writeFinish(packet []byte) (int, error) {
	s.finishes.Add(1)
	s.finishIsLast.Store(true)
	n, err := s.UnixConn.Write(packet)
	if n < len(packet) {
		s.noteLastCallUnread()
	}
	return n, err
}

func (s *socket) noteLastCallUnread() {
	if s.finishIsLast.Swap(false) {
		s.finishes.Add(-1)
	}
}

// Close ends the connection even if it is anchored.
func (s *socket) Close() error {
	select {
	case s.subscribing <- struct{}{}:
		defer func() { <-s.subscribing }()
	case <-time.After(subscribeWait):
	}
	defer s.closed()
	_ = s.CloseWrite() // fails only if it has ended
	return s.UnixConn.Close()
}
