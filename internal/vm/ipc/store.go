package ipc

import (
	"encoding/json"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// A DescriptorStore keeps some files open, with a message that describes them, for as long as any
// process has the store's File. That process need not know of it. The kernel holds the contents in
// a socket's queue, so they change all at once.
type DescriptorStore struct{ in, out *Conn }

// NewDescriptorStore returns a store that is empty.
func NewDescriptorStore() (*DescriptorStore, error) {
	in, out, err := Pair()
	if err != nil {
		return nil, err
	}
	s := &DescriptorStore{in, &Conn{file: out}}
	return s, os.NewSyscallError("setsockopt", unix.SetsockoptInt(s.out.Fd(), unix.SOL_SOCKET, unix.SO_PASSCRED, 1))
}

// File is what OpenDescriptorStore needs.
func (s *DescriptorStore) File() *os.File { return s.out.file }

// Put replaces the contents, and the store is never empty meanwhile. After an error it is empty.
func (s *DescriptorStore) Put(message any, files Descriptors) error {
	full, _ := HasMessage(s.File())
	files.Add(s.in.Fd()) // so that the next process can Put too
	err := s.in.send(message, files)
	if full {
		s.Empty()
	}
	return err
}

// Empty closes the store's copies of the files.
func (s *DescriptorStore) Empty() {
	_, _, _ = unix.Recvfrom(s.out.Fd(), make([]byte, 1), unix.MSG_DONTWAIT) // fails only if it is empty
}

// finishPut drops the old contents that a process has left if it died inside Put.
func (s *DescriptorStore) finishPut() {
	for {
		first, _, errFirst := unix.Recvfrom(s.out.Fd(), make([]byte, 1), unix.MSG_PEEK|unix.MSG_TRUNC|unix.MSG_DONTWAIT)
		all, errAll := unix.IoctlGetInt(s.out.Fd(), unix.SIOCINQ)
		if errFirst != nil || errAll != nil || all <= first {
			return
		}
		s.Empty()
	}
}

// HasMessage reports whether a socket has input. It fails if the socket has been closed.
func HasMessage(socket *os.File) (bool, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return false, err
	}
	var size int
	closed := raw.Control(func(fd uintptr) { size, err = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	return size > 0, errors.Join(closed, err)
}

// ErrEmptyStore means that a store holds nothing that a process of this user has put there.
var ErrEmptyStore = errors.New("the store of descriptors is empty")

// OpenDescriptorStore takes over the store of a process that has ended. It returns copies of the
// files, and leaves the contents as they are. It does not trust the process that has kept the store.
func OpenDescriptorStore(file *os.File, message any) (*DescriptorStore, Descriptors, error) {
	const mostFiles = 253 // that the kernel takes in one message
	(&DescriptorStore{out: &Conn{file: file}}).finishPut()
	data, control := make([]byte, maxMessage), make([]byte, unix.CmsgSpace(unix.SizeofUcred)+unix.CmsgSpace(4*mostFiles))
	n, controlSize, flags, _, err := unix.Recvmsg(Descriptor(file), data, control, unix.MSG_PEEK|unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
	switch {
	case errors.Is(err, unix.EAGAIN):
		return nil, nil, ErrEmptyStore
	case err != nil:
		return nil, nil, os.NewSyscallError("recvmsg", err)
	case n == 0 || !isFromThisUser(control[:controlSize]):
		return nil, nil, ErrEmptyStore
	case flags&unix.MSG_CTRUNC != 0:
		return nil, nil, errors.New("some files did not arrive (raise the limit on open files)")
	}
	files := descriptorsIn(control[:controlSize])
	in := files.File(Slot(len(files)-1), "ipc")
	return &DescriptorStore{&Conn{file: in}, &Conn{file: file}}, files, json.Unmarshal(data[:n], message)
}

func isFromThisUser(control []byte) bool {
	messages, _ := unix.ParseSocketControlMessage(control) // the kernel wrote them
	for _, message := range messages {
		if sender, err := unix.ParseUnixCredentials(&message); err == nil {
			return int(sender.Uid) == os.Getuid()
		}
	}
	return false
}
