package disk

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// A Flusher has QEMU write out what it has cached of an image's tables, while the guest runs.
// No command of QEMU's monitor does that without stopping everything else, but a client of
// its NBD server can ask for it. Only the length of silences depends on a Flusher.
type Flusher struct {
	socket    *os.File
	negotiate func() error
}

// NewFlusher also returns the socket on which QEMU's server is to listen. The Flusher's
// connection is waiting there, and nobody can make another.
func NewFlusher(privateDir string) (f *Flusher, listener *os.File, err error) {
	address := &unix.SockaddrUnix{Name: filepath.Join(privateDir, rand.Text()[:10]+".nbd")}
	defer os.Remove(address.Name)
	server, noServer := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	client, noClient := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	listener = os.NewFile(uintptr(server), "listener")
	f = &Flusher{socket: os.NewFile(uintptr(client), "flusher")}
	if err := errors.Join(noServer, noClient, unix.Bind(server, address), unix.Listen(server, 1), unix.Connect(client, address)); err != nil {
		listener.Close()
		f.socket.Close()
		return nil, nil, err
	}
	f.negotiate = sync.OnceValue(func() error {
		const clientFlags, optionExportName, greetingSize, exportSize = 3, 1, 18, 10 // fixed newstyle, with no padding
		option := be.AppendUint64(be.AppendUint32(nil, clientFlags), optionMagic)
		option = be.AppendUint32(be.AppendUint32(option, optionExportName), 0)
		return f.exchange(option, greetingSize+exportSize)
	})
	return f, listener, nil
}

// Flush returns once QEMU has done so, or has failed to. It does nothing if f is nil.
func (f *Flusher) Flush() {
	if f == nil || f.negotiate() != nil {
		return
	}
	request := make([]byte, requestSize)
	be.PutUint32(request, requestMagic)
	be.PutUint16(request[6:], commandFlush)
	_ = f.exchange(request, replySize) // whatever needs the flush will try it again, and report its failure
}

func (f *Flusher) exchange(message []byte, answerSize int64) error {
	if _, err := f.socket.Write(message); err != nil {
		return err
	}
	_, err := io.CopyN(io.Discard, f.socket, answerSize)
	return err
}
