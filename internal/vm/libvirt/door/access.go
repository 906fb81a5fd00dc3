package door

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	virt "github.com/digitalocean/go-libvirt"
	"golang.org/x/sys/unix"
)

// This file gives a client the access to libvirt that it would have without the door.
//
// The door's socket has the permissions of libvirt's, and the door connects as the client's user.
// Only polkit goes by the process, so the door asks it the question that libvirt would.

// A peer is the process at the other end of a connection.
type peer unix.Ucred

func peerOf(conn *net.UnixConn) (p peer, err error) {
	raw, errRaw := conn.SyscallConn()
	if errRaw == nil {
		errRaw = raw.Control(func(fd uintptr) { p, err = peerOfSocket(int(fd)) })
	}
	return p, errors.Join(errRaw, err)
}

func peerOfSocket(fd int) (peer, error) {
	credentials, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return peer{}, err
	}
	return peer(*credentials), nil
}

// read returns one of the process's files in /proc. It is empty if the process has ended.
func (p peer) read(name string) string {
	text, _ := os.ReadFile(fmt.Sprint("/proc/", p.Pid, "/", name))
	return string(text)
}

// hasEnded is false for a process of another PID namespace, which has no id here.
func (p peer) hasEnded() bool { return p.Pid != 0 && p.read("cmdline") == "" }

// isFerrys is true of doors, keepers and the agent.
func (p peer) isFerrys() bool {
	program := func(process any) string {
		path, _ := os.Readlink(fmt.Sprint("/proc/", process, "/exe")) // it may have ended
		return filepath.Base(strings.TrimSuffix(path, " (deleted)"))
	}
	command := p.read("cmdline")
	return strings.HasPrefix(command, processName+"\x00") || p.Uid == 0 && (strings.HasPrefix(command, "ferry-") || program(p.Pid) == program("self"))
}

// startTime tells the process from a later one with its id.
func (p peer) startTime() string {
	const field = 19 // after the name, which may have spaces
	stat := p.read("stat")
	if fields := strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:]); len(fields) > field {
		return fields[field]
	}
	return "unknown"
}

// dialAs connects to a socket that only root can reach, so that its listener sees the peer's user and group.
func dialAs(p peer, path string) (*net.UnixConn, error) {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	socket := os.NewFile(uintptr(fd), path)
	defer socket.Close()
	connected := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so the thread ends with its credentials
		const same = ^uintptr(0)
		_, _, errGroup := unix.RawSyscall(unix.SYS_SETRESGID, same, uintptr(p.Gid), same)
		_, _, errUser := unix.RawSyscall(unix.SYS_SETRESUID, same, uintptr(p.Uid), same)
		if errno := max(errGroup, errUser); errno != 0 {
			connected <- errno
			return
		}
		connected <- errors.Join(unix.Setfsuid(os.Getuid()), unix.Connect(fd, &unix.SockaddrUnix{Name: path}))
	}()
	if err := <-connected; err != nil {
		return nil, err
	}
	conn, err := net.FileConn(socket)
	if err != nil {
		return nil, err
	}
	return conn.(*net.UnixConn), nil
}

// authenticate relays the calls that come before a client has access, one at a time. It returns the first other call.
func (s *session) authenticate(call *frame) (_ *frame, err error) {
	var list *frame
	for ; err == nil; call, err = s.client.read() {
		var answer *frame
		switch {
		case call.is(authList):
			list = call
			answer, err = s.daemon.ask(call)
		case call.is(authPolkit) && list != nil && s.peer.Uid != 0:
			answer, err = s.askPolkit(call, list)
		default:
			return call, nil
		}
		if err == nil {
			err = s.client.write(answer)
		}
		if err != nil {
			break
		}
	}
	return nil, err
}

// polkitRefusals are libvirt's errors for pkcheck's exit codes. At the first, virsh starts an
// agent that asks for a password, and tries again.
var polkitRefusals = map[int]virt.ErrorNumber{2: virt.ErrAuthUnavailable, 3: virt.ErrAuthCancelled}

// askPolkit answers a client's call for polkit. If polkit admits the client, the session goes on
// as root's, about whom libvirt does not ask.
func (s *session) askPolkit(call, list *frame) (*frame, error) {
	if err := s.checkOneRuleAdmits(); err != nil {
		return call.refusal(virt.ErrAuthFailed, "authentication failed: "+err.Error()), nil
	}
	subject := fmt.Sprintf("%d,%s,%d", s.peer.Pid, s.started, s.peer.Uid)
	check := exec.Command("pkcheck", "--action-id", "org.libvirt.unix.manage", "--process", subject, "--allow-user-interaction")
	if said, err := check.CombinedOutput(); err != nil {
		code, known := polkitRefusals[check.ProcessState.ExitCode()]
		if !known {
			code = virt.ErrAuthFailed
		}
		return call.refusal(code, fmt.Sprintf("authentication failed: polkit does not allow org.libvirt.unix.manage: %s (%v)", strings.TrimSpace(string(said)), err)), nil
	}
	asRoot, err := dialAs(peer{}, s.files.Inner())
	if err != nil {
		return nil, err
	}
	s.daemon.Close()
	s.daemon = &link{UnixConn: asRoot}
	_, err = s.daemon.ask(list)
	return call.reply(statusOK, appendNumbers(nil, 1)), err
}
