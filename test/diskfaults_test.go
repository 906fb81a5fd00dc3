package test

import (
	"bytes"
	"crypto/rand"
	encoding "encoding/binary"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// These tests break what lies under a guest's disk. The guest is the one of linuxdisk_test.go,
// which says so if a read or a write fails, or if it reads what it did not write.

func TestAWaitingCopyHasNoImageOpen(t *testing.T) {
	forEachFormat(t, checkDisk, 0o600, func(g *diskGuest) {
		there := mountImage(g, g.image)
		source, destination := g.launch(g.image, false), g.launch(there.path, true)
		awaitClosed := func(when string) {
			g.await("the image is closed "+when, func() bool { return there.opened.Load() == 0 })
		}
		awaitClosed("after staging")
		for _, lease := range []time.Duration{0, time.Millisecond} {
			must.Do(g, destination.VerifyDisk(g.Context(), must.Get(source.DiskStatus()).Identity, lease))
			awaitClosed("after a check that no pause follows")
		}

		g.awaitLines(source, "checked", 8)
		devices := g.pause(source)
		must.Do(g, g.verify(source, destination))
		must.Do(g, g.load(source, destination, devices))
		must.Do(g, destination.UnloadDevices())
		awaitClosed("after a pause that was called off")

		if err := g.load(source, destination, devices); err == nil {
			g.Error("a copy took the devices of a guest whose disk it had not verified")
		}
	})
}

// Each fault strikes a destination that has been staged, and has passed a first check.
func TestADestinationWithoutTheGuestsOwnWorkingDiskFailsItsCheck(t *testing.T) {
	forEachFormat(t, checkDisk, 0o600, func(g *diskGuest) {
		source := g.launch(g.image, false)
		g.awaitLines(source, "checked", 8)
		check := func(path, want string, fault func()) {
			g.Helper()
			destination := g.launch(path, true)
			defer destination.Destroy()
			fault()
			if err := g.verify(source, destination); err == nil || !strings.Contains(err.Error(), want) {
				g.Errorf("got %v, want %q", err, want)
			}
		}
		const another = "is not the one that the guest is writing"
		twin := filepath.Join(g.dir, "twin"+filepath.Ext(g.image))
		g.qemuImg("convert", "--force-share", "-O", filepath.Ext(g.image)[1:], g.image, twin)
		check(twin, another, func() {})

		there := mountImage(g, g.image)
		destination := g.launch(there.path, true)
		must.Do(g, g.verify(source, destination))
		there.failReads.Store(true) // as NFS does to a descriptor that has lost its lease
		if err := g.verify(source, destination); err == nil {
			g.Error("a descriptor that fails every read passed its check")
		}
		there.failReads.Store(false)
		check(there.path, "has not answered", there.stall)
		there.endStall()

		check(g.image, another, func() { must.Do(g, os.Rename(twin, g.image)) })
		g.awaitLines(source, "checked", 8)
		if n := there.written.Load(); n > 0 {
			g.Errorf("a copy that never ran wrote to the image %d times", n)
		}
	})
}

func TestAGuestWaitsOutItsStoragesErrors(t *testing.T) {
	forEachFormat(t, checkDisk, 0o600, func(g *diskGuest) {
		here := mountImage(g, g.image)
		vm := g.launch(here.path, false)
		g.awaitLines(vm, "checked", 8)
		faults := map[string]func(bool){"No space left": here.full.Store, "Input/output error": here.failReads.Store}
		strike := func() {
			for want, fault := range faults {
				fault(true)
				g.await("the keeper reports "+want, func() bool { return strings.Contains(must.Get(vm.DiskStatus()).Fault, want) })
				fault(false)
				g.awaitLines(vm, "checked", 8)
			}
		}
		g.awaitDirect(vm)
		strike()
		must.Do(g, vm.PrepareTracking(g.Context(), time.Hour))
		strike()
		g.awaitLines(g.move(vm, g.image), "checked", 8)
	})
}

// A whole move, by the agents.
func TestAMoveIsRefusedOntoAReplacedImageAndAFullDiskShows(t *testing.T) {
	l := newLab(t, "fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}")
	g := buildDiskGuest(t, filepath.Dir(l.file), "qcow2", checkDisk, 0o600)
	storage := mountImage(t, g.image)
	path := filepath.Join(g.dir, "link.qcow2")
	must.Do(t, os.Symlink(storage.path, path))
	l.up().ferry("vm", "create", "guest", "--at", "r0h0", "--memory", "128MiB", "--max-silence", "5s", "--accelerator", "tcg",
		"--disk", path, "--kernel", g.spec.Guest.Kernel, "--initrd", g.spec.Guest.Initrd, "--cmdline", g.spec.Guest.Cmdline)
	g.await("the guest writes", func() bool { return storage.written.Load() > 0 })
	l.ferry("move", "guest", "--to", "r1h0")

	shows := func(state string) func() bool {
		return func() bool { return strings.Contains(l.try("vm", "list").String(), state) }
	}
	storage.full.Store(true)
	g.await("the VM shows its disk's error", shows("disk-error"))
	storage.full.Store(false)
	g.await("the VM runs again", shows("running"))

	must.Do(t, os.Remove(path))
	g.qemuImg("create", "-f", "qcow2", path, "32M")
	if r := l.try("move", "guest", "--to", "r0h0"); r.code == 0 || !strings.Contains(r.String(), "is not the one that the guest is writing") {
		t.Errorf("want the move to refuse the other image: %v", r)
	}

	l.ferry("vm", "stop", "--force", "guest")
	for _, host := range []string{"r0h0", "r1h0"} {
		if r := l.try("vm", "start", "guest", "--at", host); r.code == 0 || !strings.Contains(r.String(), "--new-disk") {
			t.Errorf("want %s to refuse to boot from the other image: %v", host, r)
		}
	}
	l.ferry("vm", "start", "guest", "--at", "r0h0", "--new-disk")
	l.ferry("vm", "stop", "--force", "guest")
	l.ferry("vm", "start", "guest", "--at", "r1h0")
}

// readBase is a guest's script. It checks its backing file's data, and discards what it writes.
const readBase = `
while :; do
	dd if=/dev/vda count=1 iflag=direct status=none | grep -aq 'from the base' || echo "FAILED to read the base"
	dd if=/dev/urandom of=/dev/vda bs=1M seek=8 count=1 oflag=direct status=none || echo "FAILED to write"
	blkdiscard -o 8388608 -l 1048576 /dev/vda || echo "FAILED to discard"
	echo checked
done`

func TestAGuestReadsItsBackingFileAndDiscards(t *testing.T) {
	g := newDiskGuest(t, "qcow2", readBase, 0o600)
	base := filepath.Join(g.dir, "base.img")
	contents := append([]byte("from the base"), make([]byte, 1<<20)...)[:1<<20]
	must.Do(t, os.WriteFile(base, contents, 0o400))
	g.qemuImg("rebase", "-u", "-F", "raw", "-b", base, g.image)
	path := mountImage(t, g.image).path
	awaitDiscard := func(vm *keeper.Copy) {
		g.awaitDirect(vm)
		g.awaitLines(vm, "checked", 2)
		g.await("a discard frees the image's blocks", func() bool {
			g.console(vm) // which says why, if the guest has failed or died
			var status unix.Stat_t
			must.Do(t, unix.Stat(g.image, &status))
			return status.Blocks*512 < 1<<19
		})
	}
	vm := g.launch(path, false)
	awaitDiscard(vm)
	awaitDiscard(g.move(vm, path))

	if out, err := exec.Command("qemu-io", "-f", "raw", "-c", "write 0 1", base).CombinedOutput(); !errors.As(err, new(*exec.ExitError)) {
		t.Errorf("another program could write the backing file: %s", out)
	}
	if !bytes.Equal(must.Get(os.ReadFile(base)), contents) {
		t.Error("the backing file has changed")
	}
}

// fillCache is a guest's script. It slowly reads its disk into its page cache, to which only the device writes.
const fillCache = `
exec 3</dev/vda
while :; do
	dd bs=64k count=1 of=/dev/null status=none <&3
	echo checked
	sleep 0.5
done`

// A read is at the storage while a pass protects and copies the guest's memory. On the direct path
// its data then arrives unseen, which shows that this test can fail.
func TestTrackingSeesAReadThatOutlastsAPass(t *testing.T) {
	g := newDiskGuest(t, "raw", fillCache, 0o600)
	noise := make([]byte, 32*fleet.MiB)
	rand.Read(noise)
	must.Do(t, os.WriteFile(g.image, noise, 0))
	here := mountImage(t, g.image)
	vm := g.launch(here.path, false)
	g.awaitLines(vm, "checked", 1)
	g.awaitDirect(vm)
	tracker := must.Get(memory.Track(vm.Memory()))
	defer tracker.Close()
	all := memory.Span{End: vm.Memory().Pages()}

	missedPages := func() (missed int) {
		here.stall()
		g.await("a read is at the storage", func() bool { return here.waiting.Load() > 0 })
		must.Do(t, tracker.Protect(all))
		before := dump(t, vm)
		here.endStall()
		g.awaitLines(vm, "checked", 2)
		g.pause(vm)
		defer vm.Resume(nil)
		after := dump(t, vm)
		for page := range memory.PagesOf(must.Get(tracker.Written(all, nil))) {
			copy(before[page*fleet.PageSize:][:fleet.PageSize], after[page*fleet.PageSize:])
		}
		for at := 0; at < len(after); at += fleet.PageSize {
			if !bytes.Equal(before[at:][:fleet.PageSize], after[at:][:fleet.PageSize]) {
				missed++
			}
		}
		return missed
	}
	if missedPages() == 0 {
		t.Error("tracking saw a direct read, so this test shows nothing")
	}
	if missed := missedPages(); missed > 0 { // the pause has left the disk on the served path
		t.Errorf("tracking missed %d pages", missed)
	}
}

// writeSectors is a guest's script. It keeps writing the first nine sectors of every sixteen. With
// fewer than eight, BusyBox's dd would write through the guest's page cache.
const writeSectors = `
for round in $(seq 100000); do
	dd if=/dev/zero of=/dev/vda bs=4608 count=1 seek=$((round % 64 * 8192)) oflag=direct,seek_bytes status=none || echo "FAILED to write"
	echo checked
done`

// QEMU takes FUSE to have blocks of 4 KiB, so it reads a block for each of this guest's writes.
func TestAFailedReadDoesNotRuinTheRestOfABlock(t *testing.T) {
	g := newDiskGuest(t, "raw", writeSectors, 0o600)
	old := make([]byte, fleet.MiB)
	rand.Read(old) // QEMU's buffer may still hold another block
	must.Do(t, os.WriteFile(g.image, old, 0))
	here := mountImage(t, g.image)
	vm := g.launch(here.path, false)
	g.awaitDirect(vm)
	g.awaitLines(vm, "checked", 2)

	here.failReads.Store(true)
	reads := here.read.Load()
	g.await("reads fail", func() bool { return here.read.Load() > reads+4 })
	g.await("the keeper reports that", func() bool { return strings.Contains(must.Get(vm.DiskStatus()).Fault, "a read failed") })
	here.failReads.Store(false)
	g.awaitLines(vm, "checked", 2)
	g.wantOtherSectorsUnchanged(old)
}

// wantOtherSectorsUnchanged checks the sectors that writeSectors does not write.
func (g *diskGuest) wantOtherSectorsUnchanged(old []byte) {
	g.Helper()
	const sector = 512
	image := must.Get(os.ReadFile(g.image))
	for at := 0; at < len(old); at += sector {
		if at/sector%16 >= 9 && !bytes.Equal(image[at:][:sector], old[at:][:sector]) {
			g.Fatalf("the sector at %d has changed, and the guest never wrote it", at)
		}
	}
}

// The storage stalls at the worst moment, when QEMU has begun to switch, and for longer than a
// client would need to fill the guest's TAP.
func TestAGuestLosesNoFrameWhileItsDiskChangesPath(t *testing.T) {
	reserve(t, 2, fleet.GiB)
	dir := must.Get(os.MkdirTemp(workDir, "disk-"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	image := filepath.Join(dir, "disk.raw")
	must.Do(t, os.WriteFile(image, make([]byte, fleet.MiB), 0o600))
	here := mountImage(t, image)
	c := newFrameClient(t, func(g *fleet.Guest) { g.Disk = here.path })
	waiter := diskGuest{TB: t}

	must.Do(t, c.running.PrepareTracking(t.Context(), time.Hour))
	here.stallOnlyProbes.Store(true)
	here.stall()
	must.Do(t, c.running.EndTracking())
	waiter.await("QEMU's main loop waits for the storage", func() bool { return here.waiting.Load() > 0 })
	c.add(4000)
	here.endStall()
	c.awaitReplies(c.sent)
	waiter.awaitDirect(c.running.Copy)
}

// The storage works, but is slower than the guest's policy allows a switch to be.
func TestADiskChangesItsPathOnlyWhenThatFitsThePolicy(t *testing.T) {
	g := newDiskGuest(t, "qcow2", checkDisk, 0o600)
	const maxSilence = time.Second
	here := mountImage(t, g.image)
	vm := g.launch(here.path, false)
	g.awaitLines(vm, "checked", 8)
	g.awaitDirect(vm)

	here.latency.Store(int64(maxSilence))
	if err := vm.PrepareTracking(t.Context(), maxSilence); err == nil || !strings.Contains(err.Error(), here.path) || !isDirect(vm) {
		t.Fatalf("want the disk to stay as it is, and the error to name it: %v", err)
	}
	here.latency.Store(0)
	g.await("the disk changes over", func() bool { return vm.PrepareTracking(t.Context(), maxSilence) == nil })

	here.latency.Store(int64(maxSilence))
	must.Do(t, vm.EndTracking())
	for end := time.Now().Add(8 * maxSilence); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if isDirect(vm) {
			t.Fatal("the disk went back to the direct path on slow storage")
		}
	}
	here.latency.Store(0)
	g.awaitDirect(vm)
	g.awaitLines(vm, "checked", 8)
}

// ruinCluster makes a qcow2 image's entry for one of its first clusters point into the middle of another.
func (g *diskGuest) ruinCluster(n uint64) {
	const firstTableOffset, entrySize, flags = 40, 8, 1 << 63
	must.Do(g, exec.Command("qemu-io", "-c", "write 0 1M", g.image).Run())
	image := must.Get(os.ReadFile(g.image))
	follow := func(offset uint64) uint64 { return encoding.BigEndian.Uint64(image[offset:]) &^ flags }
	entry := follow(follow(firstTableOffset)) + n*entrySize
	encoding.BigEndian.PutUint64(image[entry:], (follow(entry)+512)|flags)
	must.Do(g, os.WriteFile(g.image, image, 0))
}

func TestAnImageThatQEMUGivesUpAsItStartsIsRefused(t *testing.T) {
	g := newDiskGuest(t, "qcow2", "", 0o600)
	g.ruinCluster(0)
	g.spec.Guest.Disk = g.image
	tap := idlePort(g)
	defer tap.Close()
	vm, err := keeper.Launch(t.Context(), keeper.Config{Dir: g.dir, GuestDirs: guestfile.Anywhere}, g.spec, nil, tap, false)
	if err == nil {
		vm.Destroy()
	}
	if err == nil || !strings.Contains(err.Error(), "qemu-img check") {
		t.Errorf("booting gave %v", err)
	}
}

func TestARuinedImageDoesNotEndItsGuest(t *testing.T) {
	g := newDiskGuest(t, "qcow2", "echo booted; read go; dd if=/dev/vda of=/dev/null bs=64k skip=9 count=1 iflag=direct; sleep 1h", 0o600)
	g.ruinCluster(9)
	vm := g.launch(g.image, false)
	g.await("the guest has booted", func() bool { return strings.Contains(g.console(vm), "booted") })
	g.awaitDirect(vm)
	must.Get(vm.Console(0, []byte("\n")))
	g.await("the keeper reports the damage", func() bool {
		g.console(vm) // which says why, if the guest has died
		status, _ := vm.DiskStatus()
		return status.Fault != ""
	})
	if err := vm.PrepareTracking(t.Context(), time.Hour); err == nil || !strings.Contains(err.Error(), "qemu-img check") {
		t.Errorf("preparing a move gave %v", err)
	}
	must.Get(vm.DiskStatus())
}

// An operator resumes the source's memory, although the destination has run and written.
func TestASourceThatResumesAfterItsReleaseReadsTheImagesTablesAgain(t *testing.T) {
	g := newDiskGuest(t, "qcow2", "echo booted; read go; dd if=/dev/urandom of=/dev/vda bs=64k count=8 oflag=direct; echo wrote; sleep 1h", 0o600)
	source := g.launch(g.image, false)
	g.await("the guest has booted", func() bool { return strings.Contains(g.console(source), "booted") })
	destination := g.launch(g.image, true)
	must.Do(t, g.verify(source, destination))
	must.Do(t, g.load(source, destination, g.pause(source)))
	must.Do(t, source.Release(nil))
	for _, vm := range []*keeper.Copy{destination, source} {
		must.Do(t, vm.Resume(nil))
		must.Get(vm.Console(0, []byte("\n")))
		g.await("the guest has written", func() bool { return strings.Contains(g.console(vm), "wrote") })
		g.pause(vm) // which writes the tables out
		must.Do(t, vm.Destroy())
	}
	g.qemuImg("check", "--force-share", g.image)
}
