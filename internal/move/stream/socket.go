package stream

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A pageSocket is a TCP connection that wakes as few threads as it can. Waking threads took an eighth
// of a drain's CPU time. See journal/whole-drains.md.
//
// Its system calls never wait, so it does not tell Go's scheduler of them. The scheduler would take a
// large copy for a blocked thread, and wake another.
type pageSocket struct {
	*net.TCPConn
	raw syscall.RawConn

	// Only the reader uses these.
	expectsBulk bool
	gathers     bool // the kernel wakes the reader only once gatheredBytes have arrived
}

// forPages returns nil if the connection is not the kernel's.
func forPages(conn net.Conn) *pageSocket {
	if tcp, isTCP := conn.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &pageSocket{TCPConn: tcp, raw: raw}
		}
	}
	return nil
}

// control does nothing once the socket is closed.
func (s *pageSocket) control(f func(fd int)) { _ = s.raw.Control(func(fd uintptr) { f(int(fd)) }) }

// ExpectBulk says whether the reader would rather wake seldom than get each byte at once. If so, a
// byte may wait for up to gatherTime, and the connection must have no deadline.
func (c *Conn) ExpectBulk(expects bool) {
	if c.flow == nil {
		return
	}
	c.flow.use.RLock()
	defer c.flow.use.RUnlock()
	if c.flow.socket.expectsBulk = expects; !expects {
		c.flow.socket.gather(false)
	}
}

func (s *pageSocket) gather(on bool) {
	if s.gathers == on {
		return
	}
	least := 1
	if s.gathers = on; on {
		least = gatheredBytes
	}
	s.control(func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, least) })
}

func (s *pageSocket) Read(into []byte) (int, error) {
	if !s.expectsBulk {
		return s.read(into, func() {})
	}
	s.gather(true)
	waited := false
	n, err := s.read(into, func() {
		waited = true
		_ = s.SetReadDeadline(time.Now().Add(gatherTime)) // fails only once the socket is closed
	})
	if waited {
		_ = s.SetReadDeadline(time.Time{})
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return n, err
	}
	s.gather(false)
	return s.read(into, func() {})
}

func (s *pageSocket) read(into []byte, beforeWaiting func()) (n int, err error) {
	var errno syscall.Errno
	err = s.raw.Read(func(fd uintptr) (done bool) {
		if n, errno = transfer(unix.SYS_RECVFROM, fd, into); errno == unix.EAGAIN {
			beforeWaiting()
		}
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil || errno != 0:
		return 0, s.describe("read", err, errno)
	case n == 0 && len(into) > 0:
		return 0, io.EOF
	}
	return n, nil
}

func (s *pageSocket) Write(data []byte) (written int, err error) {
	var errno syscall.Errno
	err = s.raw.Write(func(fd uintptr) (done bool) {
		for errno = 0; errno == 0 && written < len(data); {
			var n int
			n, errno = transfer(unix.SYS_SENDTO, fd, data[written:])
			written += n
		}
		return errno != unix.EAGAIN
	})
	if err != nil || errno != 0 {
		return written, s.describe("write", err, errno)
	}
	return written, nil
}

func transfer(call, fd uintptr, data []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	return max(int(n), 0), errno
}

// describe words the failure of a wait, or else of a system call, as package net does.
func (s *pageSocket) describe(op string, ofWait error, ofCall syscall.Errno) error {
	cause := errors.Unwrap(ofWait)
	if ofWait == nil {
		cause = os.NewSyscallError(op, ofCall)
	}
	return &net.OpError{Op: op, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: cause}
}
