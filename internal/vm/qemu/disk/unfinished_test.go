package disk

import (
	"errors"
	"os"
	"os/exec"
	"strings"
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

// wantWaitForOperator also follows the advice that the operator is given.
func wantWaitForOperator(t *testing.T, next *Disk, request func() error) {
	t.Helper()
	must.Do(t, next.TakeOver(t.TempDir()))
	done := make(chan error, 1)
	go func() { done <- request() }()
	var failure *Failure
	for range 3 {
		eventually(t, "the operator is told", func() bool { failure = next.TakeFailure(); return failure != nil })
	}
	for range 20 {
		if err := next.Settle(func() {}); !errors.As(err, new(Busy)) {
			t.Fatalf("the test of the storage, as before a move, gave %v", err)
		}
	}
	if len(done) > 0 {
		t.Fatal("a request has not waited for the last keeper's call")
	}
	if next.unfinished.writes.Load()+next.unfinished.allocations.Load() == 0 {
		t.Error("a third keeper would not wait")
	}
	must.Do(t, exec.Command("sh", "-c", strings.Split(failure.Err.Error(), "`")[1]).Run())
	must.Do(t, <-done)
	if next.unfinished.writes.Load() != 0 || next.unfinished.allocations.Load() != 0 {
		t.Error("a third keeper would ask the operator again")
	}
}

func TestAGuestWaitsWhileADeadKeepersDiscardCouldStillLand(t *testing.T) {
	discard := func(d *Disk) error { return d.Allocate(unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 4096) }
	for fileSystem, waits := range map[int64]bool{unix.NFS_SUPER_MAGIC: true, unknownFileSystem: true, unix.EXT4_SUPER_MAGIC: false, unix.FUSE_SUPER_MAGIC: false} {
		d, _ := openRaw(t, make([]byte, 1<<20), false)
		must.Get(d.Serve(0, os.TempDir()))
		next := inherit(t, d, fileSystem)
		var seen atomic.Bool
		var discarding sync.WaitGroup
		discarding.Go(func() {
			for !seen.Load() && !t.Failed() && discard(d) == nil {
			}
		})
		eventually(t, "the next keeper could see a call", func() bool { return next.unfinished.allocations.Load() > 0 })
		seen.Store(true)
		discarding.Wait()
		must.Do(t, next.TakeOver(t.TempDir()))
		must.Do(t, discard(next))

		d.unfinished.allocations.Add(1)
		if next = inherit(t, d, fileSystem); waits {
			wantWaitForOperator(t, next, func() error { return discard(next) })
		} else {
			must.Do(t, errors.Join(next.TakeOver(t.TempDir()), discard(next)))
		}
	}
}

// QEMU overlooks the failed read, and repeats the write if it has had no answer.
func TestAWriteFailsWithItsReadUnderTheNextKeeperToo(t *testing.T) {
	d, sector := openRaw(t, make([]byte, 8<<20), false)
	must.Get(d.Serve(0, os.TempDir()))
	failRead := func(block int) {
		if d.Return(func() error { return d.read(0, sector, int64(block*len(sector))) }) == nil {
			t.Fatal("the read has not failed")
		}
	}
	failRead(0)
	next := inherit(t, d, d.fileSystem)
	if d.write(0, sector, 0) == nil || next.TakeOver(t.TempDir()) != nil || next.write(0, sector, 0) == nil {
		t.Error("the write has not failed under both keepers")
	}
	must.Do(t, next.write(0, sector, 0))

	const queued = 2000
	for block := range queued {
		failRead(block)
	}
	next = inherit(t, d, d.fileSystem)
	must.Do(t, next.TakeOver(t.TempDir()))
	for block := range queued + 1 {
		if err := next.write(0, sector, int64(block*len(sector))); (err != nil) != (block < queued) {
			t.Fatalf("after a pause had returned %d reads, the write of block %d gave %v", queued, block, err)
		}
	}

	failRead(0)
	d.WentDirect()
	next = inherit(t, d, d.fileSystem)
	must.Do(t, next.TakeOver(t.TempDir()))
	must.Do(t, next.write(0, sector, 0))
}

func TestEachWriteIsReturnedOnceIfTheListOfUnreadBlocksWasFull(t *testing.T) {
	for release, fill := range map[string]func(*Disk){
		"this": func(d *Disk) {
			d.unfinished.unreadCount.Store(maxUnread)
			d.unfinished.noteUnread(1 << 19)
		},
		"an earlier": func(d *Disk) {
			d.unfinished.unreadCount.Store(501)
			must.Do(t, d.unfinishedFile.Truncate(int64(os.Getpagesize())))
		},
	} {
		d, sector := openRaw(t, make([]byte, 1<<20), false)
		must.Get(d.Serve(0, os.TempDir()))
		fill(d)
		for range 2 {
			d = inherit(t, d, d.fileSystem)
			must.Do(t, d.TakeOver(t.TempDir()))
			if err := d.write(0, sector, 1<<19); !errors.Is(err, errReturned) {
				t.Errorf("after a keeper of %s release, a write gave %v", release, err)
			}
			must.Do(t, d.write(0, sector, 1<<19))
		}
		d.WentDirect()
		must.Do(t, d.write(0, sector, 0))
	}
}

func TestNothingOvertakesADeadKeepersWrite(t *testing.T) {
	d, sector := openRaw(t, make([]byte, 1<<20), false)
	must.Get(d.Serve(0, os.TempDir()))
	d.unfinished.writes.Add(1)
	onSMB := inherit(t, d, unix.CIFS_SUPER_MAGIC) // where nothing shows when that write has ended
	wantWaitForOperator(t, onSMB, func() error { return onSMB.write(0, sector, 0) })

	d.unfinished.writes.Add(1)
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
	must.Do(t, next.TakeOver(t.TempDir()))
	eventually(t, "the last keeper's write is over", func() bool { return next.unfinished.writes.Load() == 0 })
}
