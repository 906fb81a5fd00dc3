// Package storage is a lab's shared storage, for a scenario that has a storage_link.
//
// It shows a directory through FUSE, with no cache. The bytes of each read travel by TCP from the
// storage's node to the host of the process that opened the file. So they are shaped and counted on
// every link between the two, and they queue there with everyone else's. Writes cross no link.
package storage

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/priority"
)

// Verb is the hidden verb that must call Serve.
const Verb = "lab-storage"

// A Storage is the server's process. It ends with the lab's sandbox.
type Storage struct {
	orders  io.Writer
	answers *bufio.Reader
}

// Start returns once the files are there. The server is a command that calls Serve, and start must
// start it in the network namespace of the storage's node.
func Start(server *exec.Cmd, start func(*exec.Cmd) error) (*Storage, error) {
	orders, errIn := server.StdinPipe()
	answers, errOut := server.StdoutPipe()
	if err := cmp.Or(errIn, errOut, start(server)); err != nil {
		return nil, fmt.Errorf("start the shared storage: %w", err)
	}
	s := &Storage{orders, bufio.NewReader(answers)}
	return s, s.awaitAnswer()
}

// UseLinks sends all later reads over the network. Until then they are made in place, so that a
// lab does not wait for minutes while its VMs fill their caches.
func (s *Storage) UseLinks() error {
	_, err := fmt.Fprintln(s.orders)
	return cmp.Or(err, s.awaitAnswer())
}

func (s *Storage) awaitAnswer() error {
	if _, err := s.answers.ReadString('\n'); err != nil {
		return fmt.Errorf("the shared storage's server has gone: %w", err)
	}
	return nil
}

// Serve shows dir at another path, and answers the hosts at addr. It returns when its orders end.
func Serve(dir, at string, addr netip.Addr, orders io.Reader, answers io.Writer) error {
	priority.SetLowLatency() // real storage has machines of its own
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(addr, 0)))
	if err := cmp.Or(err, os.MkdirAll(at, 0o755)); err != nil {
		return err
	}
	go answerAll(listener)
	loopback, err := fs.NewLoopbackRoot(dir)
	if err != nil {
		return err
	}
	root := &node{loopback.(*fs.LoopbackNode), &server{addr: listener.Addr().String()}}
	_, err = fs.Mount(at, root, &fs.Options{MountOptions: fuse.MountOptions{
		Name:       "glusterfs", // by which libvirt knows shared storage
		AllowOther: true, DirectMountStrict: true, MaxWrite: largestRead, MaxBackground: mostReadsAtOnce, DisableXAttrs: true, DisableSplice: true,
	}})
	if err != nil {
		return err
	}
	for in := bufio.NewScanner(orders); ; root.server.usesLinks.Store(true) {
		if _, err := fmt.Fprintln(answers); err != nil || !in.Scan() {
			return err
		}
	}
}

type server struct {
	addr      string
	usesLinks atomic.Bool
}

type node struct {
	*fs.LoopbackNode
	server *server
}

func (n *node) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &node{child.(*fs.LoopbackNode), n.server}
}

func (n *node) Open(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	caller, _ := fuse.FromContext(ctx)
	host, err := hostOf(int(caller.Pid), n.server.addr)
	if err != nil {
		return nil, 0, unix.EHOSTUNREACH
	}
	fd, err := unix.Open(filepath.Join(n.RootData.Path, n.Path(nil)), int(flags)&(unix.O_ACCMODE|unix.O_TRUNC)|unix.O_CLOEXEC, 0)
	if err != nil {
		host.close()
		return nil, 0, fs.ToErrno(err)
	}
	return &file{fs.NewLoopbackFile(fd).(*fs.LoopbackFile), fd, host, n.server}, fuse.FOPEN_DIRECT_IO, 0
}

type file struct {
	*fs.LoopbackFile
	fd     int
	host   *client
	server *server
}

// PassthroughFd keeps the kernel from reading the file by itself.
func (*file) PassthroughFd() (int, bool) { return 0, false }

func (f *file) Read(ctx context.Context, into []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	if !f.server.usesLinks.Load() {
		return f.LoopbackFile.Read(ctx, into, offset)
	}
	length, err := f.host.read(request{int64(f.fd), offset, int64(len(into))}, into)
	if err != nil {
		return nil, unix.EIO
	}
	return fuse.ReadResultData(into[:length]), 0
}

func (f *file) Release(ctx context.Context) syscall.Errno {
	f.host.close()
	return f.LoopbackFile.Release(ctx)
}
