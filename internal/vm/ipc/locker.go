package ipc

import (
	"encoding/json"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// A Locker keeps one message and some files for whoever outlives the process that has put them
// there. The kernel holds them in a socket's queue, so they change all at once, and stay open for as
// long as any process has the locker's File.
type Locker struct{ in, out *Conn }

// NewLocker returns one that is empty.
func NewLocker() (*Locker, error) {
	in, out, err := Pair()
	if err != nil {
		return nil, err
	}
	return &Locker{in, &Conn{file: out}}, nil
}

// File is what ReadLocker needs. It is valid until Close.
func (l *Locker) File() *os.File { return l.out.file }

// Put replaces what the locker holds, which is never nothing meanwhile. After an error it is empty.
func (l *Locker) Put(message any, files Descriptors) error {
	full, _ := LockerIsFull(l.File())
	err := l.in.send(message, files)
	if full {
		l.Empty()
	}
	return err
}

// Empty closes the locker's copies of the files.
func (l *Locker) Empty() {
	_, _, _ = unix.Recvfrom(l.out.Fd(), make([]byte, 1), unix.MSG_DONTWAIT) // fails only if it is empty
}

// Close empties the locker for good.
func (l *Locker) Close() {
	l.Empty()
	l.in.Close()
	l.out.Close()
}

// LockerIsFull fails if the file has been closed.
func LockerIsFull(locker *os.File) (full bool, err error) {
	raw, err := locker.SyscallConn()
	if err != nil {
		return false, err
	}
	var size int
	closed := raw.Control(func(fd uintptr) { size, err = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	return size > 0, errors.Join(closed, err)
}

// ReadLocker returns copies of the files in a locker, and leaves it as it is.
func ReadLocker(locker *os.File, message any) (Descriptors, error) {
	const mostFiles = 253 // that the kernel takes in one message
	data, rights := make([]byte, maxMessage), make([]byte, unix.CmsgSpace(4*mostFiles))
	n, rightsSize, flags, _, err := unix.Recvmsg(Descriptor(locker), data, rights, unix.MSG_PEEK|unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("recvmsg", err)
	}
	if flags&unix.MSG_CTRUNC != 0 {
		return nil, errors.New("some files did not arrive (raise the limit on open files)")
	}
	return descriptorsIn(rights[:rightsSize]), json.Unmarshal(data[:n], message)
}

// Descriptors are the files that go with a message, which names each by its Slot. They are bare
// numbers, since Go's poller would be woken by every frame in a TAP that it had been given.
type Descriptors []int

// A Slot is a place among Descriptors.
type Slot int

// Add does not take the descriptor over.
func (d *Descriptors) Add(fd int) Slot {
	*d = append(*d, fd)
	return Slot(len(*d) - 1)
}

// AddFile is Add for a file.
func (d *Descriptors) AddFile(file *os.File) Slot { return d.Add(Descriptor(file)) }

// File takes over the descriptor in a slot.
func (d Descriptors) File(slot Slot, name string) *os.File { return os.NewFile(uintptr(d[slot]), name) }
