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

// acceptSocket waits for QEMU to connect.
func acceptSocket(listener *os.File) (*socket, error) {
	fd, _, err := unix.Accept4(int(listener.Fd()), unix.SOCK_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("accept", err)
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, maxRequest) // only speed depends on it
	s := &socket{File: os.NewFile(uintptr(fd), "disk"), fd: fd}
	if s.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err == nil {
		err = s.wakeOneWorker(unix.EPOLL_CTL_ADD)
	}
	if err != nil {
		s.free()
		return nil, os.NewSyscallError("epoll", err)
	}
	return s, nil
}

// free is for a socket that has no workers.
func (s *socket) free() {
	s.File.Close()
	unix.Close(s.epoll)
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
