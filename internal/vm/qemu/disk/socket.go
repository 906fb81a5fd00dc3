package disk

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// A socket is the keeper's end of the connection to QEMU. It is also the lock that workers
// hold to receive a request, and Lock returns only once a request is there.
//
// Workers wait in the kernel, which wakes one of them for each request. Passing a plain
// mutex from worker to worker woke nearly four threads, and took eight times the CPU.
type socket struct {
	*os.File
	fd, epoll int
	mu        sync.Mutex // never contended; it orders one worker's writes before the next one's reads
}

// socketPair returns the keeper's end of a new connection, and QEMU's.
func socketPair() (ours int, theirs *os.File, err error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, nil, os.NewSyscallError("socketpair", err)
	}
	for _, end := range ends {
		_ = unix.SetsockoptInt(end, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, maxRequest) // only speed depends on it
	}
	return ends[0], os.NewFile(uintptr(ends[1]), "disk"), nil
}

func newSocket(fd int) (s *socket, err error) {
	s = &socket{File: os.NewFile(uintptr(fd), "disk"), fd: fd}
	if s.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err == nil {
		err = s.wakeOneWorker(unix.EPOLL_CTL_ADD)
	}
	return s, os.NewSyscallError("epoll", err)
}

func (s *socket) wakeOneWorker(operation int) error {
	return unix.EpollCtl(s.epoll, operation, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
}

func (s *socket) Lock() {
	var ready [1]unix.EpollEvent
	for {
		if _, err := unix.EpollWait(s.epoll, ready[:], -1); err != unix.EINTR {
			break
		}
	}
	s.mu.Lock()
}

func (s *socket) Unlock() {
	s.mu.Unlock()
	_ = s.wakeOneWorker(unix.EPOLL_CTL_MOD) // it cannot fail for a descriptor that was added
}

// Close hangs up, which wakes every worker in turn. It keeps the descriptor open for them.
func (s *socket) Close() error { return unix.Shutdown(s.fd, unix.SHUT_RDWR) }
