package tap

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file has the packet sockets. One that sends puts its frames straight into a TAP's queues, so no
// switch sees them. One that listens gets copies, and delays nothing.

type sender struct{ fd, index int }

func openSender(index int) (sender, error) {
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return sender{}, os.NewSyscallError("open a packet socket", err)
	}
	if err := unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1); err != nil {
		unix.Close(fd)
		return sender{}, os.NewSyscallError("set a packet socket up", err)
	}
	// A frame counts against this until it has passed the TAP's rate limit.
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, captureBuffer)
	return sender{fd, index}, nil
}

func (s sender) send(frame Frame) error {
	return unix.Sendto(s.fd, frame, 0, &unix.SockaddrLinklayer{Ifindex: s.index})
}

func (s sender) close() { go unix.Close(s.fd) } // which takes milliseconds

// openListener returns a socket that gets the frames which pass a TAP in either direction, and a filter
// if there is one. It does not get those that it sends itself.
func openListener(index int, filter []unix.SockFilter) (fd int, _ error) {
	socket, err := openSender(index)
	if err != nil {
		return 0, err
	}
	if filter != nil {
		err = unix.SetsockoptSockFprog(socket.fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	}
	everyProtocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	err = errors.Join(err,
		unix.SetsockoptInt(socket.fd, unix.SOL_PACKET, unix.PACKET_AUXDATA, 1),
		unix.SetsockoptInt(socket.fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, captureBuffer),
		unix.Bind(socket.fd, &unix.SockaddrLinklayer{Protocol: everyProtocol, Ifindex: index}),
	)
	if err != nil {
		socket.close()
	}
	return socket.fd, err
}

// A frameReader is the buffers of a socket that listens.
type frameReader struct {
	buffer []byte
	beside struct {
		unix.Cmsghdr
		unix.TpacketAuxdata
	}
}

// read returns nil if no frame waits. The frame is valid until the next call.
func (r *frameReader) read(socket int) Frame {
	if r.buffer == nil {
		r.buffer = make([]byte, maxFrame)
	}
	n, _, _, _, err := unix.Recvmsg(socket, r.buffer, unsafe.Slice((*byte)(unsafe.Pointer(&r.beside)), unsafe.Sizeof(r.beside)), 0)
	if err != nil || n < MinFrame {
		return nil
	}
	if r.beside.Status&unix.TP_STATUS_VLAN_VALID != 0 {
		return Frame(r.buffer[:n]).tagged(r.beside.Vlan_tpid, r.beside.Vlan_tci)
	}
	return r.buffer[:n]
}

// A feeder fills no more than a quarter of a queue, and so leaves room for the frames that the switch sends.
// A longer queue would be simpler, but the kernel drops frames while it changes a queue's length.
type feeder struct {
	socket sender
	queues []int
	room   int
	queued int // since the queues were last seen empty
}

// feed waits for room, until ctx ends.
func (f *feeder) feed(ctx context.Context, frame Frame) error {
	if f.queued >= f.room/4 {
		if !runEmpty(ctx, f.queues) {
			return ctx.Err()
		}
		f.queued = 0
	}
	f.queued++
	return f.socket.send(frame)
}

// runEmpty reports whether each queue is empty at some time before ctx ends.
func runEmpty(ctx context.Context, queues []int) bool {
	for behind := looksAt(queues); ; {
		if _, err := unix.Poll(behind, 0); err == nil {
			behind = slices.DeleteFunc(behind, func(look unix.PollFd) bool { return !hasFrames(look) })
		}
		if len(behind) == 0 || !wait.For(ctx, catchUpLookEvery) {
			return len(behind) == 0
		}
	}
}

func areEmpty(queues []int) bool {
	looks := looksAt(queues)
	_, err := unix.Poll(looks, 0)
	return err == nil && !slices.ContainsFunc(looks, hasFrames)
}

func looksAt(queues []int) (looks []unix.PollFd) {
	for _, queue := range queues {
		looks = append(looks, unix.PollFd{Fd: int32(queue), Events: unix.POLLIN})
	}
	return looks
}

func hasFrames(look unix.PollFd) bool { return look.Revents&unix.POLLIN != 0 }
