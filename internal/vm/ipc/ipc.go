// Package ipc carries messages, and open files with them, between two
// processes on one host.
//
// A message arrives whole or not at all, and sending never waits for the peer,
// so a frozen process cannot hold up the other. Calls go straight to the kernel
// and not through Go's poller, because they are inside a VM's pause.
package ipc

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	socketType = unix.SOCK_SEQPACKET | unix.SOCK_CLOEXEC
	maxMessage = 32 << 10 // a VM's spec and label, with room to spare
	maxFiles   = 5
)

// A Conn is one end of a connection. Only Shutdown may be called concurrently.
type Conn struct {
	file    *os.File
	message []byte
	rights  []byte
}

// New makes a Conn of a connected socket, and takes ownership of it.
func New(socket *os.File) *Conn {
	return &Conn{socket, make([]byte, maxMessage), make([]byte, unix.CmsgSpace(4*maxFiles))}
}

// Pair returns both ends of a new connection: one to keep, and one to give a child.
func Pair() (*Conn, *os.File, error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, socketType, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	return New(os.NewFile(uintptr(fds[0]), "ipc")), os.NewFile(uintptr(fds[1]), "ipc"), nil
}

// Listen returns a socket at path that Accept can be called on.
func Listen(path string) (*os.File, error) {
	return socketAt("listen on", path, func(fd int, addr unix.Sockaddr) error {
		if err := unix.Bind(fd, addr); err != nil {
			return err
		}
		return unix.Listen(fd, 16)
	})
}

// Accept waits for the next connection to listener.
func Accept(listener *os.File) (*Conn, error) {
	fd, _, err := unix.Accept4(int(listener.Fd()), unix.SOCK_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("accept", err)
	}
	return New(os.NewFile(uintptr(fd), "ipc")), nil
}

// Dial connects to the listener at path.
func Dial(path string) (*Conn, error) { return dial(path, unix.Connect) }

// TryDial is Dial, but fails with EAGAIN where that would wait: the listener's queue is full of
// connections that it has not accepted, even if they have been closed since.
func TryDial(path string) (*Conn, error) {
	return dial(path, func(fd int, addr unix.Sockaddr) error {
		if err := unix.SetNonblock(fd, true); err != nil {
			return err
		}
		if err := unix.Connect(fd, addr); err != nil {
			return err
		}
		return unix.SetNonblock(fd, false)
	})
}

func dial(path string, connect func(int, unix.Sockaddr) error) (*Conn, error) {
	socket, err := socketAt("connect to", path, connect)
	if err != nil {
		return nil, err
	}
	return New(socket), nil
}

func socketAt(op, path string, attach func(int, unix.Sockaddr) error) (*os.File, error) {
	fd, err := unix.Socket(unix.AF_UNIX, socketType, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	if err := attach(fd, &unix.SockaddrUnix{Name: path}); err != nil {
		unix.Close(fd)
		return nil, &os.PathError{Op: op, Path: path, Err: err}
	}
	return os.NewFile(uintptr(fd), path), nil
}

// Send passes message, as JSON, and copies of files to the peer. It fails if
// the peer has gone or has long stopped reading.
func (c *Conn) Send(message any, files ...*os.File) error {
	var fds Descriptors
	for _, file := range files {
		fds.AddFile(file)
	}
	return c.send(message, fds)
}

func (c *Conn) send(message any, fds Descriptors) error {
	data, err := json.Marshal(message)
	if err != nil {
		return err
	}
	if len(data) > maxMessage {
		return fmt.Errorf("a message of %d bytes is over the limit of %d", len(data), maxMessage)
	}
	var rights []byte
	if len(fds) > 0 {
		rights = unix.UnixRights(fds...)
	}
	return os.NewSyscallError("sendmsg", unix.Sendmsg(c.Fd(), data, rights, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL))
}

// Receive waits for a message and returns the files that came with it. The
// error is io.EOF once the peer has gone.
func (c *Conn) Receive(message any) ([]*os.File, error) {
	n, rights, _, _, err := unix.Recvmsg(c.Fd(), c.message, c.rights, unix.MSG_CMSG_CLOEXEC)
	switch {
	case errors.Is(err, unix.EINTR):
		return c.Receive(message)
	case errors.Is(err, unix.ECONNRESET), err == nil && n == 0:
		return nil, io.EOF
	case err != nil:
		return nil, os.NewSyscallError("recvmsg", err)
	}
	files := filesIn(c.rights[:rights])
	if err := json.Unmarshal(c.message[:n], message); err != nil {
		CloseAll(files)
		return nil, err
	}
	return files, nil
}

// Expect is for a message that is due at once. It spins for a moment first,
// since going to sleep and waking again can take longer than the whole wait.
func (c *Conn) Expect() {
	fd := Readable(c.Fd())
	var now unix.Timespec
	for began := time.Now(); fd.Revents == 0 && time.Since(began) < spinTime; {
		unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&fd)), 1, uintptr(unsafe.Pointer(&now)), 0, 0, 0)
	}
}

func filesIn(control []byte) (files []*os.File) {
	for _, fd := range descriptorsIn(control) {
		files = append(files, os.NewFile(uintptr(fd), "passed file"))
	}
	return files
}

func descriptorsIn(control []byte) (all Descriptors) {
	messages, _ := unix.ParseSocketControlMessage(control) // the kernel wrote them
	for _, message := range messages {
		fds, _ := unix.ParseUnixRights(&message)
		all = append(all, fds...)
	}
	return all
}

// Fd is for Poll. It is valid until Close.
func (c *Conn) Fd() int { return int(c.file.Fd()) }

// Shutdown ends the conversation, and any Receive that is waiting.
func (c *Conn) Shutdown() {
	if raw, err := c.file.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RDWR) }) // fails only if it has ended
	}
}

// ShutdownReading ends any Receive that is waiting, and leaves Send working. It may be called concurrently.
func (c *Conn) ShutdownReading() {
	if raw, err := c.file.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RD) }) // fails only if it has ended
	}
}

// Close frees the socket.
func (c *Conn) Close() error { return c.file.Close() }

// CloseAll closes files that were received.
func CloseAll(files []*os.File) {
	for _, file := range files {
		file.Close()
	}
}

// Descriptor is file's number, or -1 if it is closed. Unlike File.Fd it never
// clears O_NONBLOCK, which every process that holds the file would feel.
func Descriptor(file *os.File) int {
	number := -1
	if raw, err := file.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { number = int(fd) })
	}
	return number
}

// Poll waits until one of fds is ready or timeout has passed, to the
// microsecond; Go's timers are only good to the millisecond. A signal may end
// it early, with nothing ready.
func Poll(fds []unix.PollFd, timeout time.Duration) {
	limit := unix.NsecToTimespec(int64(max(timeout, 0)))
	if _, err := unix.Ppoll(fds, &limit, nil); err != nil {
		for i := range fds {
			fds[i].Revents = 0
		}
	}
}

// Readable is an entry for Poll that waits for input on fd, unless fd is negative.
func Readable(fd int) unix.PollFd { return unix.PollFd{Fd: int32(fd), Events: unix.POLLIN} }

// Await waits for input on fd, and reports whether it came before the deadline.
func Await(fd int, deadline time.Time) bool { return pollUntil([]unix.PollFd{Readable(fd)}, deadline) }

func pollUntil(fds []unix.PollFd, deadline time.Time) bool {
	for {
		left := time.Until(deadline)
		Poll(fds, left)
		ready := slices.ContainsFunc(fds, func(fd unix.PollFd) bool { return fd.Revents != 0 })
		if ready || left <= 0 {
			return ready
		}
	}
}

// AwaitFor waits for input on fd, and reports whether it came within the timeout.
func AwaitFor(fd int, timeout time.Duration) bool {
	return PollFor([]unix.PollFd{Readable(fd)}, timeout)
}

// PollFor reports whether one of fds became ready within the timeout. That is counted in
// slices, so that time in which the caller was frozen too is not held against its peer.
func PollFor(fds []unix.PollFd, timeout time.Duration) bool {
	for range timeoutSlices {
		if pollUntil(fds, time.Now().Add(timeout/timeoutSlices)) {
			return true
		}
	}
	return false
}
