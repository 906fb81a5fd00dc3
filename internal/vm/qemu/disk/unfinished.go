package disk

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// When a keeper dies, QEMU repeats what it had asked of it. That is safe only if the first try cannot
// land after the second, and so on top of what the guest has written next. On most storage the kernel lets
// no process end before its calls have. NFS lets a killed process go, and leaves its call with the server.

// unfinished is what a keeper has under way. It is in memory that the next keeper inherits.
type unfinished struct {
	writes      atomic.Int32
	allocations atomic.Int32 // calls of fallocate

	// Each block that has been unread (see unread.go) since the disk last took the direct path. None is taken off the list
	// before that, since QEMU repeats a write whose failure it has not heard of. More than fit are only counted.
	unreadCount atomic.Int32
	unread      [maxUnread]int64
}

// noteUnread is called one at a time.
func (u *unfinished) noteUnread(block int64) {
	switch n := u.unreadCount.Load(); {
	case n >= maxUnread:
		u.unreadCount.Store(maxUnread + 1)
	case !slices.Contains(u.unread[:n], block):
		u.unread[n] = block
		u.unreadCount.Store(n + 1)
	}
}

// mapUnfinished maps a file that newUnfinished has made.
func mapUnfinished(file *os.File) (*unfinished, error) {
	const size, earlierMaxUnread = int64(unsafe.Sizeof(unfinished{})), 500
	status, err := file.Stat()
	if err != nil {
		return nil, err
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	u := (*unfinished)(unsafe.Pointer(&mapped[0]))
	if status.Size() == int64(os.Getpagesize()) && u.unreadCount.Load() > earlierMaxUnread { // the full list of an earlier release
		u.unreadCount.Store(maxUnread + 1)
	}
	return u, file.Truncate(size)
}

func newUnfinished() (*os.File, error) {
	fd, err := unix.MemfdCreate("unfinished", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(fd), "unfinished"), nil
}

// callsEndFirst reports whether a process that is killed lasts until its calls to this storage have ended.
func (d *Disk) callsEndFirst() bool {
	return d.layers[0].Device || d.fileSystem == unix.FUSE_SUPER_MAGIC || slices.Contains(localFileSystems, d.fileSystem)
}

// TakeOver begins to serve an inherited disk. If nothing can show that the last keeper's calls have ended,
// requests wait until an operator says so, with a file in privateDir.
func (d *Disk) TakeOver(privateDir string) error {
	u := d.unfinished
	if count := u.unreadCount.Load(); count > maxUnread {
		d.returnedOnce = returnedWrites{}
	} else {
		for _, block := range u.unread[:count] {
			d.unread[block] = errReturned
		}
	}
	switch {
	case d.callsEndFirst():
		u.writes.Store(0)
		u.allocations.Store(0)
	case u.allocations.Load() > 0, u.writes.Load() > 0 && d.fileSystem != unix.NFS_SUPER_MAGIC:
		word := filepath.Join(privateDir, "go-on-"+rand.Text()[:10])
		d.waitOutStrays(func() error { return takeOperatorsWord(word) })
	case u.writes.Load() > 0:
		d.waitOutStrays(d.chain.top().awaitDirectWrites)
	}
	for layer := range d.layers {
		if err := d.serveAt(layer); err != nil {
			return err
		}
	}
	return nil
}

func takeOperatorsWord(path string) error {
	if os.Remove(path) != nil {
		return fmt.Errorf("the last keeper died in a call to the storage, which could still land on top of a later write; "+
			"once the storage's server has no request of this host's left, run `touch %s` on this host", path)
	}
	return nil
}

// waitOutStrays counts the last keeper's calls as writes of this one's, and makes new requests wait, until await succeeds.
func (d *Disk) waitOutStrays(await func() error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.strays = true
	d.writing++
	trial := d.countActive()
	go func() {
		for err := await(); err != nil; err = await() {
			d.failure.Store(&Failure{"takeover", err, time.Now()})
			time.Sleep(strayPollInterval)
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		d.unfinished.writes.Store(0)
		d.unfinished.allocations.Store(0)
		d.strays = false
		d.writing--
		d.countFinished(trial)
		d.changed.Broadcast()
	}()
}

// awaitStrays is for a call that QEMU makes on the direct path.
func (d *Disk) awaitStrays() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.strays {
		d.changed.Wait()
	}
}

// awaitDirectWrites is for NFS, whose client begins no read through the page cache while it has any write of
// that file under way with O_DIRECT. See nfs_start_io_read, in Linux's fs/nfs/io.c.
func (i *image) awaitDirectWrites() error {
	cached, err := os.Open(fmt.Sprint("/proc/self/fd/", i.fd()))
	if err != nil {
		return err
	}
	defer cached.Close()
	_, err = cached.Read(make([]byte, 1))
	return err
}

// WentDirect says that QEMU has finished with every request that it has sent to the keeper.
func (d *Disk) WentDirect() {
	d.mu.Lock()
	defer d.mu.Unlock()
	clear(d.unread)
	d.returnedOnce = nil
	d.unfinished.unreadCount.Store(0)
}
