package ipc

import (
	"fmt"
	"os"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A Server is a process that listens on a socket. It is found through the kernel, so it can
// be dialled although the socket's file has been moved or deleted.
type Server struct {
	Args []string // its command line
	Path string   // at which it began to listen
	TAPs []string // the devices that it has open

	process *os.File // a pidfd
	socket  *os.File // the socket's file, opened as a path
}

// FindServers returns the processes of that name which run as this user, in this network
// namespace, and listen on a socket. It needs root. The caller must close them.
func FindServers(name string) (found []*Server, err error) {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		if args, _ := process.CmdLine(); len(args) == 0 || args[0] != name {
			continue
		}
		if s := inspect(process); s != nil {
			found = append(found, s)
		}
	}
	return found, err
}

// inspect returns nil for a process that is not one of ours, does not listen, or has ended.
func inspect(process procfs.Proc) *Server {
	handle, err := unix.PidfdOpen(process.PID, 0)
	if err != nil {
		return nil
	}
	s := &Server{process: os.NewFile(uintptr(handle), "server")}
	s.Args, _ = process.CmdLine()
	var fds []uintptr
	if isOurs(process) {
		fds, _ = process.FileDescriptors()
	}
	for _, fd := range fds {
		info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", process.PID, fd))
		target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", process.PID, fd))
		if _, device, isTAP := strings.Cut(string(info), "\niff:"); isTAP {
			s.TAPs = append(s.TAPs, strings.TrimSpace(device))
		} else if s.socket == nil && strings.HasPrefix(target, "socket:") {
			s.openIfListener(int(fd))
		}
	}
	if s.socket == nil {
		s.Close()
		return nil
	}
	return s
}

func isOurs(process procfs.Proc) bool {
	status, err := process.NewStatus()
	theirs, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", process.PID))
	ours, _ := os.Readlink("/proc/thread-self/ns/net")
	return err == nil && status.UIDs[0] == uint64(os.Getuid()) && theirs == ours
}

// siocUnixFile opens the file to which a Unix socket is bound, even if that has no name any more.
const siocUnixFile = unix.SIOCPROTOPRIVATE

func (s *Server) openIfListener(theirs int) {
	fd, err := unix.PidfdGetfd(Descriptor(s.process), theirs, 0)
	if err != nil {
		return
	}
	defer unix.Close(fd)
	listens, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
	kind, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
	name, _ := unix.Getsockname(fd)
	if bound, isUnix := name.(*unix.SockaddrUnix); isUnix && listens == 1 && kind == unix.SOCK_SEQPACKET {
		if file, err := unix.IoctlRetInt(fd, siocUnixFile); err == nil {
			s.Path, s.socket = bound.Name, os.NewFile(uintptr(file), bound.Name)
		}
	}
}

// Dial connects to the server.
func (s *Server) Dial() (*Conn, error) {
	return Dial(fmt.Sprint("/proc/self/fd/", Descriptor(s.socket)))
}

// Kill ends the server, and reports whether it has gone.
func (s *Server) Kill() bool {
	_ = unix.PidfdSendSignal(Descriptor(s.process), unix.SIGKILL, nil, 0) // fails only if it has ended
	return AwaitFor(Descriptor(s.process), killTimeout)
}

// Close lets go of the server, and leaves it be.
func (s *Server) Close() { CloseAll([]*os.File{s.process, s.socket}) }
