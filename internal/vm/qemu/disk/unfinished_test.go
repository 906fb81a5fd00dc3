package disk

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// inherit returns the disk as the next keeper would find it now, if it were on that file system.
func inherit(t *testing.T, d *Disk, fileSystem int64) *Disk {
	var files ipc.Descriptors
	w := d.Bequeath(nil, &files)
	w.FileSystem = fileSystem
	for i, fd := range files {
		files[i] = must.Get(unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0))
	}
	next, _, err := w.Inherit(guestfile.Anywhere, d.path, files)
	must.Do(t, err)
	return next
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("waited in vain until", what)
		}
	}
}

func TestNoGuestGoesOnWhileADeadKeepersDiscardCouldStillLand(t *testing.T) {
	for fileSystem, want := range map[int64]error{unix.NFS_SUPER_MAGIC: errStrayCall, unknownFileSystem: errStrayCall, unix.EXT4_SUPER_MAGIC: nil, unix.FUSE_SUPER_MAGIC: nil} {
		d, _ := openRaw(t, make([]byte, 1<<20), false)
		must.Get(d.Serve(0)).Close()
		discard := func() { _ = d.Allocate(unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 4096) }
		discard()
		next := inherit(t, d, fileSystem)
		must.Do(t, next.TakeOver())

		d.mu.Lock() // which holds the call up
		go discard()
		eventually(t, "the next keeper could see the call", func() bool { return next.unfinished.allocations.Load() > 0 })
		if err := next.TakeOver(); !errors.Is(err, want) {
			t.Errorf("on the file system %#x, taking over gave %v", fileSystem, err)
		}
		d.mu.Unlock()
	}
}
