package disk

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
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
	w := d.Export(nil, &files)
	w.FileSystem = fileSystem
	for i, fd := range files {
		files[i] = must.Get(unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0))
	}
	next, _, err := w.Reattach(guestfile.Anywhere, d.path, files)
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
		must.Get(d.Serve(0, os.TempDir()))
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

// QEMU overlooks the failed read, and repeats the write if it has had no answer.
func TestAWriteFailsWithItsReadUnderTheNextKeeperToo(t *testing.T) {
	d, sector := openRaw(t, make([]byte, 4<<20), false)
	must.Get(d.Serve(0, os.TempDir()))
	failRead := func(block int) {
		if d.Return(func() error { return d.read(0, sector, int64(block*len(sector))) }) == nil {
			t.Fatal("the read has not failed")
		}
	}
	failRead(0)
	next := inherit(t, d, d.fileSystem)
	if d.write(0, sector, 0) == nil || next.TakeOver() != nil || next.write(0, sector, 0) == nil {
		t.Error("the write has not failed under both keepers")
	}
	must.Do(t, next.write(0, sector, 0))

	for block := range maxUnread + 1 {
		failRead(block)
	}
	if err := inherit(t, d, d.fileSystem).TakeOver(); !errors.Is(err, errUnread) {
		t.Errorf("after more failures than can be listed, taking over gave %v", err)
	}
	d.WentDirect()
	must.Do(t, inherit(t, d, d.fileSystem).TakeOver())
}

func TestNothingOvertakesADeadKeepersWrite(t *testing.T) {
	d, sector := openRaw(t, make([]byte, 1<<20), false)
	must.Get(d.Serve(0, os.TempDir()))
	d.unfinished.writes.Add(1)
	if err := inherit(t, d, unix.CIFS_SUPER_MAGIC).TakeOver(); !errors.Is(err, errStrayCall) {
		t.Errorf("where nothing shows when that write has ended, taking over gave %v", err)
	}

	next, landed, wrote := inherit(t, d, unix.NFS_SUPER_MAGIC), make(chan error), make(chan error, 1)
	next.waitOutStrays(func() error { return <-landed })
	go func() { wrote <- next.write(0, sector, 0) }()
	landed <- unix.EIO // which proves nothing
	if err := next.Hold(50*time.Millisecond, 0); !errors.As(err, new(Busy)) {
		t.Errorf("a hold, as before a pause or a switch, gave %v", err)
	}
	next.Release()
	select {
	case <-wrote:
		t.Fatal("a new write has not waited")
	case <-time.After(50 * time.Millisecond):
	}
	if next.unfinished.writes.Load() == 0 {
		t.Error("a third keeper would not wait")
	}
	landed <- nil
	must.Do(t, <-wrote)
}

// The guest may write after its new keeper has started, and its source must then find no note.
func TestANewKeeperRemovesTheLastOnesNote(t *testing.T) {
	d, sector := openRaw(t, make([]byte, 1<<20), false)
	must.Get(d.Serve(0, os.TempDir()))
	d.unwritten.pin(d.chain.lockFile, "a move")
	must.Do(t, inherit(t, d, d.fileSystem).write(0, sector, 0))
	if move, err := readNote(d.chain.lockFile); err == nil {
		t.Errorf("the image still has the note %q", move)
	}
}

// QEMU may have noted the image's length already.
func TestAnImageDoesNotGrowUnderTheNextKeeperWhileQEMUOpensIt(t *testing.T) {
	d, sector := openRaw(t, make([]byte, 1<<20), false)
	must.Get(d.Serve(0, os.TempDir()))
	d.writeLimit = 1 << 19
	if err := inherit(t, d, d.fileSystem).write(0, sector, d.writeLimit); !errors.Is(err, errReturned) {
		t.Errorf("a write beyond the end gave %v", err)
	}
}

func TestTheNextKeeperSeesAWriteThatIsUnderWayAndWaitsItOut(t *testing.T) {
	d, sector := openRaw(t, make([]byte, 1<<20), false)
	must.Get(d.Serve(0, os.TempDir()))
	next := inherit(t, d, unix.NFS_SUPER_MAGIC)
	var seen atomic.Bool
	var writing sync.WaitGroup
	writing.Go(func() {
		for !seen.Load() && !t.Failed() && d.write(0, sector, 0) == nil {
		}
	})
	defer writing.Wait()
	eventually(t, "a write is seen", func() bool { return next.unfinished.writes.Load() > 0 })
	seen.Store(true)
	writing.Wait()

	d.unfinished.writes.Add(1)
	must.Do(t, next.TakeOver())
	eventually(t, "the last keeper's write is over", func() bool { return next.unfinished.writes.Load() == 0 })
}
