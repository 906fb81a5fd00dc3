package stream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A flow is a stream of bytes that can outlive its TCP connection. It lies under TLS, so neither an
// engine nor the handover sees a replacement, and a byte that it lost or repeated would end the session.
//
// It keeps no copy of what it sends: the kernel has one of each byte that is not acknowledged, and
// TCP_REPAIR reads those back. On a new connection, each end says from which position in the stream it
// goes on, and the other drops the bytes that it has had. See journal/dead-flows.md.
type flow struct {
	mu                sync.Mutex
	socket            *pageSocket // replace changes it, and holds use too
	replaced          chan struct{}
	isLeaving, closed bool
	options           map[option]func(fd int)
	readBy, writeBy   time.Time

	offers atomic.Int32 // of a new socket, which the other host has yet to take up

	use sync.RWMutex // each call on the socket has it for reading

	// The reader's:
	received uint64 // bytes of the stream
	unread   []byte // the last of those, which an earlier socket held
	header   []byte // as much as has come of the socket's first bytes
	repeated uint64 // how many bytes must yet be dropped after the header

	writing sync.Mutex
	written uint64 // bytes of the stream
	resumed uint64 // how many of those precede the socket's
	owed    []byte // to be written before any more
}

// An option names a setting that each new socket needs too.
type option int

const (
	markOption option = iota
	retransmitOption
	sendBufferOption
	receiveBufferOption
	patienceOption
	keepAliveOption
)

// headerSize is that of the position with which each socket but the first begins.
const headerSize = 8

func newFlow(socket *pageSocket) *flow {
	return &flow{socket: socket, replaced: make(chan struct{}), options: map[option]func(int){}, header: make([]byte, headerSize)}
}

// onSocket calls do again whenever the socket is replaced under it.
func (f *flow) onSocket(do func() error) error {
	for {
		f.use.RLock()
		replaced, err := f.replaced, do()
		f.mu.Lock()
		wasInterrupted := f.isLeaving && errors.Is(err, net.ErrClosed)
		f.mu.Unlock()
		f.use.RUnlock()
		if !wasInterrupted {
			return err
		}
		<-replaced
	}
}

func (f *flow) Read(into []byte) (n int, err error) {
	err = f.onSocket(func() (err error) {
		if n = copy(into, f.unread); n > 0 {
			f.unread = f.unread[n:]
		}
		for n == 0 && err == nil && len(into) > 0 {
			if n, err = f.socket.Read(into); err == nil {
				n, err = f.keepNew(into[:n])
			}
		}
		return err
	})
	return n, err
}

// keepNew moves the part of what a socket has given that is new to the front, and returns its length.
func (f *flow) keepNew(given []byte) (int, error) {
	rest := given
	if lacks := min(headerSize-len(f.header), len(rest)); lacks > 0 {
		if f.header, rest = append(f.header, rest[:lacks]...), rest[lacks:]; len(f.header) == headerSize {
			from := binary.BigEndian.Uint64(f.header)
			if from > f.received {
				return 0, fmt.Errorf("%d bytes were lost as the connection to %v was replaced", from-f.received, f.socket.RemoteAddr())
			}
			f.repeated = f.received - from
		}
	}
	dropped := min(f.repeated, uint64(len(rest)))
	f.repeated, rest = f.repeated-dropped, rest[dropped:]
	f.received += uint64(len(rest))
	if len(rest) < len(given) {
		copy(given, rest)
	}
	return len(rest), nil
}

func (f *flow) Write(data []byte) (written int, err error) {
	f.writing.Lock()
	defer f.writing.Unlock()
	err = f.onSocket(func() error {
		if len(f.owed) > 0 {
			n, err := f.socket.Write(f.owed)
			if f.owed = f.owed[n:]; err != nil {
				return err
			}
			f.owed = nil
		}
		n, err := f.socket.Write(data[written:])
		written += n
		f.written += uint64(n)
		return err
	})
	return written, err
}

// replace goes on over another socket, which it owns from here on. It calls onceDeaf when the old one
// takes no more packets. If it fails, the flow is closed.
func (f *flow) replace(next *pageSocket, onceDeaf func() error) error {
	old, err := f.leave()
	if err != nil {
		next.Close()
		return err
	}
	// Were it closed now, the kernel could reset the other end, which would forget what it has to send again.
	time.AfterFunc(retiredSocketLifetime, func() { unix.Close(old) })

	f.use.Lock()
	defer f.use.Unlock()
	if err = f.salvage(old); err == nil {
		err = onceDeaf()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.replaced)
	next.expectsBulk = f.socket.expectsBulk
	f.socket, f.replaced, f.isLeaving = next, make(chan struct{}), false
	if err != nil || f.closed {
		return errors.Join(err, next.Close())
	}
	for _, apply := range f.options { // any order
		next.control(apply)
	}
	go func() { _, _ = f.Write(nil) }() // the next write would fail likewise
	return errors.Join(next.SetReadDeadline(f.readBy), next.SetWriteDeadline(f.writeBy))
}

// leave interrupts the calls on the socket, and returns another descriptor of it.
func (f *flow) leave() (old int, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isLeaving {
		return 0, errors.New("the connection is being replaced already")
	}
	err = net.ErrClosed
	f.socket.control(func(fd int) { old, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0) })
	if f.isLeaving = err == nil; f.isLeaving {
		f.socket.Close()
	}
	return old, err
}

// salvage takes over all that a socket holds, both ways. It first makes the socket drop every packet,
// so that it acknowledges nothing more.
func (f *flow) salvage(fd int) error {
	if len(f.unread) > maxUnread {
		return errors.New("the connection is dialled again faster than it is read")
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	if err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll); err != nil {
		return os.NewSyscallError("attach a filter", err)
	}
	for buffer := make([]byte, readBufferSize); ; {
		n, _, err := unix.Recvfrom(fd, buffer, unix.MSG_DONTWAIT)
		if err != nil || n == 0 {
			break
		}
		if n, err = f.keepNew(buffer[:n]); err != nil {
			return err
		}
		f.unread = append(f.unread, buffer[:n]...)
	}
	f.header, f.repeated = f.header[:0], 0

	unsure, err := readSendQueue(fd)
	if err != nil {
		return fmt.Errorf("read back what a connection has not delivered: %w", err)
	}
	unsure = append(unsure, f.owed...)
	f.resumed = max(f.resumed, f.written-min(uint64(len(unsure)), f.written)) // what precedes that is the socket's own header
	unsure = unsure[uint64(len(unsure))-(f.written-f.resumed):]
	f.owed = slices.Concat(binary.BigEndian.AppendUint64(nil, f.resumed), unsure)
	return nil
}

// readSendQueue returns the last bytes that a socket has taken, among them all that are not acknowledged.
func readSendQueue(fd int) ([]byte, error) {
	const sendQueue = 2 // TCP_SEND_QUEUE
	const largestPacket = 512 << 10
	size, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	if err = errors.Join(err, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR_QUEUE, sendQueue)); err != nil {
		return nil, err
	}
	queue := make([]byte, size+largestPacket) // the kernel gives its first packet whole, even if a part is acknowledged
	n, _, err := unix.Recvfrom(fd, queue, unix.MSG_PEEK|unix.MSG_DONTWAIT)
	if err != nil {
		return nil, err
	}
	return queue[:n], nil
}

// set applies a setting to the socket, and to each later one.
func (f *flow) set(o option, apply func(fd int)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.options[o] = apply
	f.socket.control(apply)
}

func (f *flow) current() *pageSocket {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.socket
}

func (f *flow) LocalAddr() net.Addr  { return f.current().LocalAddr() }
func (f *flow) RemoteAddr() net.Addr { return f.current().RemoteAddr() }

func (f *flow) SetDeadline(t time.Time) error {
	return errors.Join(f.SetReadDeadline(t), f.SetWriteDeadline(t))
}

func (f *flow) SetReadDeadline(t time.Time) error {
	return f.change(func() error { f.readBy = t; return f.socket.SetReadDeadline(t) })
}

func (f *flow) SetWriteDeadline(t time.Time) error {
	return f.change(func() error { f.writeBy = t; return f.socket.SetWriteDeadline(t) })
}

func (f *flow) Close() error {
	return f.change(func() error { f.closed = true; return f.socket.Close() })
}

// change ignores the error of a socket that is being replaced, since replace passes the change on.
func (f *flow) change(do func() error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := do(); !f.isLeaving {
		return err
	}
	return nil
}
