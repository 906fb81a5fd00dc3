package storage

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/lab/topology"
)

// This file is both ends of a read on the network. They are in one process, so a request names its
// file by a descriptor. The answer is a length, and then the bytes.

type request struct{ FD, Offset, Length int64 }

// A client reads one file from one host. Each read has a connection to itself.
type client struct {
	host *topology.Namespace
	addr string
	idle chan net.Conn
}

// hostOf returns a client on the host that runs a process. A guest's QEMU has a namespace without
// any link, and so is on the host of its parent.
func hostOf(pid int, addr string) (*client, error) {
	for {
		host, err := topology.OpenNamespace(fmt.Sprintf("/proc/%d/ns/net", pid))
		if err != nil {
			return nil, err
		}
		if host.IsPluggedIn() {
			return &client{host, addr, make(chan net.Conn, mostReadsAtOnce)}, nil
		}
		host.Close()
		process, err := procfs.NewProc(pid)
		if err != nil {
			return nil, err
		}
		stat, err := process.Stat()
		if err != nil {
			return nil, err
		}
		pid = stat.PPID
	}
}

func (c *client) read(r request, into []byte) (length int64, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	var conn net.Conn
	select {
	case conn = <-c.idle:
	default:
		if conn, err = c.host.DialContext(ctx, "tcp", c.addr); err != nil {
			return 0, err
		}
	}
	deadline, _ := ctx.Deadline()
	if err = cmp.Or(conn.SetDeadline(deadline), binary.Write(conn, binary.LittleEndian, r), binary.Read(conn, binary.LittleEndian, &length)); err == nil {
		_, err = io.ReadFull(conn, into[:length])
	}
	if err == nil {
		select {
		case c.idle <- conn:
			return length, nil
		default:
		}
	}
	conn.Close()
	return length, err
}

// close is for a client that is not reading.
func (c *client) close() {
	for len(c.idle) > 0 {
		(<-c.idle).Close()
	}
	c.host.Close()
}

func answerAll(listener *net.TCPListener) {
	for {
		conn, err := listener.AcceptTCP()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			for answer(conn) == nil {
			}
		}()
	}
}

func answer(conn *net.TCPConn) error {
	var r request
	if err := binary.Read(conn, binary.LittleEndian, &r); err != nil {
		return err
	}
	time.Sleep(ServiceTime)
	var stat unix.Stat_t
	socket, err := conn.SyscallConn()
	if err := cmp.Or(err, unix.Fstat(int(r.FD), &stat)); err != nil {
		return err
	}
	end := max(min(r.Offset+r.Length, stat.Size), r.Offset)
	if err := binary.Write(conn, binary.LittleEndian, end-r.Offset); err != nil {
		return err
	}
	var sendErr error
	err = socket.Write(func(fd uintptr) (done bool) {
		for sendErr = nil; r.Offset < end && (sendErr == nil || sendErr == unix.EINTR); {
			var sent int
			if sent, sendErr = unix.Sendfile(int(fd), int(r.FD), &r.Offset, int(end-r.Offset)); sent == 0 && sendErr == nil {
				sendErr = io.ErrUnexpectedEOF // the file has shrunk
			}
		}
		return sendErr != unix.EAGAIN
	})
	return cmp.Or(err, sendErr)
}
