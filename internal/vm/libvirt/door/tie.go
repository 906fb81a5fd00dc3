package door

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// This file keeps the door's death from destroying a domain that a client has tied to its connection, as with --autodestroy.
//
// A second process holds the connection to the daemon. If the door dies, it keeps the daemon from giving
// that connection up for a silent one, until the client's process ends.

const holderName = "autodestroy-holder"

// The binary becomes a holder if it is run as `autodestroy-holder PID`, with the door's pipe as its input and the connection as file 3.
func init() {
	if len(os.Args) != 2 || os.Args[0] != holderName {
		return
	}
	signal.Ignore(unix.SIGTERM)                                // which only asks the door to give libvirt its socket back
	_ = os.WriteFile("/proc/self/comm", []byte(holderName), 0) // only for ps
	pid, _ := strconv.Atoi(os.Args[1])                         // as tie has written it
	conn, err := net.FileConn(os.NewFile(3, "connection"))
	if err == nil {
		err = hold(&link{UnixConn: conn.(*net.UnixConn)}, os.Stdin, endOf(pid))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, holderName+":", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// The door writes these to the holder around each message that the kernel may take in parts.
const messageBegins, messageEnds = '(', ')'

// hold returns when the client has ended or the daemon has hung up, but not before the door has closed its pipe.
func hold(daemon *link, door io.Reader, clientEnded <-chan struct{}) error {
	var last lastByte
	if _, err := io.Copy(&last, door); err != nil {
		return err
	}
	hungUp := make(chan struct{})
	go func() {
		defer close(hungUp)
		_, _ = io.Copy(io.Discard, daemon.UnixConn) // the door may have read half a message, so these bytes mean nothing
	}()
	// The daemon takes any message for a sign of life. This is the answer to its ping (its virkeepaliveprotocol.x).
	pong := &frame{header: header{Length: headerBytes, Program: 0x6b656570, Version: 1, Procedure: 2, Type: typeMessage}}
	for {
		if last != messageBegins { // or else the daemon would take it for the rest of that message, such as a volume's data
			_ = daemon.write(pong) // the reader hears of a hang-up
		}
		select {
		case <-clientEnded:
			return nil
		case <-hungUp:
			return nil
		case <-time.After(pongInterval):
		}
	}
}

type lastByte byte

func (b *lastByte) Write(bytes []byte) (int, error) {
	if len(bytes) > 0 {
		*b = lastByte(bytes[len(bytes)-1])
	}
	return len(bytes), nil
}

// endOf returns a channel that is closed once a process has ended. For one of another PID namespace, that is never.
func endOf(pid int) <-chan struct{} {
	ended := make(chan struct{})
	if pid == 0 {
		return ended
	}
	fd, err := unix.PidfdOpen(pid, 0)
	go func() {
		defer close(ended)
		for isWaiting := err == nil; isWaiting; {
			_, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, -1)
			isWaiting = err == unix.EINTR
		}
	}()
	return ended
}

// tie gives the connection to the daemon to a holder too.
func (s *session) tie() error {
	raw, errRaw := s.daemon.SyscallConn()
	input, pipe, err := os.Pipe()
	if err := errors.Join(errRaw, err); err != nil {
		return err
	}
	defer input.Close()
	var pid int
	_ = raw.Control(func(fd uintptr) { // an os.File would make the connection block
		pid, err = syscall.ForkExec("/proc/self/exe", []string{holderName, fmt.Sprint(s.peer.Pid)},
			&syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{input.Fd(), 1, 2, fd}})
	})
	if pid <= 0 {
		return errors.Join(err, pipe.Close())
	}
	s.daemon.writing.Lock()
	defer s.daemon.writing.Unlock()
	s.daemon.holder = pipe
	s.holder, err = os.FindProcess(pid)
	return err
}

// untie ends any holder, so that the daemon hears of the client's leaving.
func (s *session) untie() {
	if s.holder != nil {
		s.holder.Kill()
		_, _ = s.holder.Wait() // it was killed
		s.daemon.holder.Close()
	}
}

// announce tells any holder that a message is under way, until end is called. The caller holds l.writing.
func (l *link) announce(f *frame) (end func()) {
	if l.holder == nil || f.Length <= wholeFrameBytes && len(f.files) == 0 {
		return func() {}
	}
	_, _ = l.holder.Write([]byte{messageBegins})                 // it may have been killed
	return func() { _, _ = l.holder.Write([]byte{messageEnds}) } // likewise
}
