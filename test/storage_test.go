package test

import (
	"context"
	"io"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

// A mount is one host's view of an image on shared storage. It is a FUSE file
// system that behaves as NFS does: it has a page cache of its own, which does not
// notice other hosts' writes, and it can stall. It also checks the user behind every
// write, which NFS does only for some, such as fallocate.
type mount struct {
	fs.Inode
	path  string // of the image, as this host sees it
	image *os.File

	mu      sync.Mutex
	resumed chan struct{} // nil unless the storage is stalled
	waiting atomic.Int32  // requests that the stall is holding up
	written atomic.Int32  // writes that have completed

	failReads, stallOnlyWrites atomic.Bool
}

func mountImage(t *testing.T, image string) *mount {
	file, err := os.OpenFile(image, os.O_RDWR, 0)
	must.Do(t, err)
	dir, err := os.MkdirTemp(filepath.Dir(image), "host-")
	must.Do(t, err)
	m := &mount{path: filepath.Join(dir, filepath.Base(image)), image: file}
	root := new(fs.Inode)
	server, err := mountPrivately(dir, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, AllowOther: true, Logger: log.New(io.Discard, "", 0), ExplicitDataCacheControl: true, DisableXAttrs: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild(filepath.Base(image), root.NewPersistentInode(ctx, m, fs.StableAttr{}), false)
		},
	})
	must.Do(t, err)
	t.Cleanup(func() {
		m.endStall()
		must.Do(t, unix.Unmount(dir, unix.MNT_DETACH|unix.MNT_FORCE))
		server.Wait()
		file.Close()
	})
	return m
}

// mountPrivately keeps the server's descriptor from child processes, which go-fuse does
// not. If this process died, a child would keep the mount alive with nobody to answer.
func mountPrivately(dir string, root *fs.Inode, options *fs.Options) (*fuse.Server, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	server, err := fs.Mount(dir, root, options)
	descriptors, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range descriptors {
		if target, _ := os.Readlink("/proc/self/fd/" + entry.Name()); target == "/dev/fuse" {
			fd, _ := strconv.Atoi(entry.Name())
			syscall.CloseOnExec(fd)
		}
	}
	return server, err
}

// stall makes every request wait until endStall.
func (m *mount) stall() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.resumed = make(chan struct{})
}

func (m *mount) stallWrites() {
	m.stallOnlyWrites.Store(true)
	m.stall()
}

func (m *mount) endStall() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.resumed != nil {
		close(m.resumed)
		m.resumed = nil
	}
}

func (m *mount) waitOutStall() {
	if !m.stallOnlyWrites.Load() {
		m.waitToWrite()
	}
}

func (m *mount) waitToWrite() {
	m.mu.Lock()
	resumed := m.resumed
	m.mu.Unlock()
	if resumed != nil {
		m.waiting.Add(1)
		<-resumed
		m.waiting.Add(-1)
	}
}

// pinInCache reads the image into this host's page cache, and keeps it mapped, as
// a backup program might. The kernel does not drop mapped pages when asked to.
func (m *mount) pinInCache(t *testing.T) {
	contents, err := os.ReadFile(m.path)
	must.Do(t, err)
	file, err := os.Open(m.path)
	must.Do(t, err)
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, len(contents), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	must.Do(t, err)
	t.Cleanup(func() { unix.Munmap(mapped) })
}

// Open asks not to hear of closes. A child that this process forks closes the file
// while the runtime cannot serve requests.
func (m *mount) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	m.waitOutStall()
	return nil, fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH, 0
}

func (m *mount) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	m.waitOutStall()
	var status syscall.Stat_t
	err := syscall.Fstat(int(m.image.Fd()), &status)
	out.FromStat(&status)
	return fs.ToErrno(err)
}

func (m *mount) Read(_ context.Context, _ fs.FileHandle, into []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	m.waitOutStall()
	if m.failReads.Load() {
		return nil, syscall.EIO
	}
	n, err := m.image.ReadAt(into, offset)
	if err == io.EOF {
		err = nil
	}
	return fuse.ReadResultData(into[:n]), fs.ToErrno(err)
}

func (m *mount) Write(ctx context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	m.waitToWrite()
	if caller, _ := fuse.FromContext(ctx); caller.Uid != 0 && !m.writableByAll() {
		return 0, syscall.EACCES
	}
	n, err := m.image.WriteAt(data, offset)
	m.written.Add(1)
	return uint32(n), fs.ToErrno(err)
}

func (m *mount) writableByAll() bool {
	info, err := m.image.Stat()
	return err == nil && info.Mode()&0o002 != 0
}

func (m *mount) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	m.waitOutStall()
	return 0
}
