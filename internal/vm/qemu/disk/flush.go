package disk

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// A Flusher has QEMU write out what it has cached of an image's tables, while the guest runs.
// No command of QEMU's monitor does that without stopping everything else, but a client of
// its NBD server can ask for it. Only the length of silences depends on a Flusher.
type Flusher struct {
	address *os.File // the server's socket, which has no name any more
	socket  *os.File // nil unless a handshake has been completed on it
}

// NewFlusher also returns the socket on which QEMU's server is to listen. Only the Flusher
// can connect to that.
func NewFlusher(privateDir string) (f *Flusher, listener *os.File, err error) {
	d, err := newDoor(privateDir)
	if err != nil {
		return nil, nil, err
	}
	return &Flusher{address: d.address}, d.listener, nil
}

// Flush returns once QEMU has done so, or has failed to. It does nothing if f is nil.
// It is called one at a time.
func (f *Flusher) Flush() {
	if f != nil {
		_ = f.flush() // whatever needs the flush will try it again, and report its failure
	}
}

// flush connects only when it can shake hands at once, since QEMU hangs up ten seconds after it
// has accepted a connection. After a failure, the next call begins afresh.
func (f *Flusher) flush() (err error) {
	if f.socket == nil {
		if f.socket, err = f.dial(); err != nil {
			return err
		}
		err = shakeHands(f.socket)
	}
	if err == nil {
		request := make([]byte, requestSize)
		be.PutUint32(request, requestMagic)
		be.PutUint16(request[6:], commandFlush)
		err = exchange(f.socket, request, replySize)
	}
	if err != nil {
		f.socket.Close()
		f.socket = nil
	}
	return err
}

func (f *Flusher) dial() (*os.File, error) {
	client, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	if err := unix.Connect(client, &unix.SockaddrUnix{Name: fmt.Sprint("/proc/self/fd/", f.address.Fd())}); err != nil {
		unix.Close(client)
		return nil, os.NewSyscallError("connect", err)
	}
	return os.NewFile(uintptr(client), "flusher"), nil
}

// shakeHands asks for the export with the option "go". QEMU 7.2 crashes if it cannot answer the
// older option, "export name", as when its ten seconds run out just then.
func shakeHands(socket io.ReadWriter) error {
	const greetingSize, optionSize = 18, 6 // the option names no export, and asks for no details
	option := be.AppendUint64(be.AppendUint32(nil, flagFixedNewstyle), optionMagic)
	option = be.AppendUint32(be.AppendUint32(option, optionGo), optionSize)
	if err := exchange(socket, append(option, make([]byte, optionSize)...), greetingSize); err != nil {
		return err
	}
	for {
		var reply struct {
			Magic                uint64
			Option, Kind, Length uint32
		}
		if err := binary.Read(socket, be, &reply); err != nil {
			return err
		}
		if _, err := io.CopyN(io.Discard, socket, int64(reply.Length)); err != nil || reply.Kind == replyAck {
			return err
		}
		if reply.Kind != replyInfo {
			return fmt.Errorf("QEMU's NBD server refused its export, with the error %#x", reply.Kind)
		}
	}
}

func exchange(socket io.ReadWriter, message []byte, answerSize int64) error {
	if _, err := socket.Write(message); err != nil {
		return err
	}
	_, err := io.CopyN(io.Discard, socket, answerSize)
	return err
}
