package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// Each of these tests is a way in which a guest could once lose a write that it had flushed, or the use of its disk.

// writeFarAndNear is a guest's script. At each order it begins a write: first one for which a qcow2
// image needs a new table, and then one for which it needs only a cluster.
const writeFarAndNear = `
head -c 65536 /dev/urandom >/tmp/wrote
put() { dd if=/tmp/wrote of=/dev/vda bs=64k seek=$1 oflag=direct conv=fsync status=none || echo "FAILED to write"; }
put 0
echo booted
for round in $(seq 100); do
	read go; put $((round * 16384)) & far=$!
	read go; put $round & near=$!
	until [ $(awk '{print $2}' /sys/block/vda/inflight) = 2 ]; do sleep 0.1; done
	echo "began $round"
	wait $far $near
	for block in $round $((round * 16384)); do
		dd if=/dev/vda bs=64k skip=$block count=1 iflag=direct status=none | cmp -s - /tmp/wrote || echo "FAILED to read back block $block"
	done
	echo "checked $round"
done`

// QEMU would cache the tables of so large an image in slices. A write is then lost if QEMU retries
// the two in a certain order, as it does in about one round of three.
func TestALargeImageLosesNothingWhenItsStorageIsFull(t *testing.T) {
	g := newDiskGuest(t, "qcow2", writeFarAndNear, 0o600)
	g.qemuImg("resize", g.image, "1T")
	here := mountImage(t, g.image)
	vm := g.launch(here.path, false)
	g.awaitWord(vm, "booted")
	g.awaitDirect(vm)

	for round := 1; round <= 9; round++ {
		refused := here.refused.Load()
		here.cannotGrow.Store(true)
		here.stallWrites()
		must.Get(vm.Console(0, []byte("\n")))
		g.await("the first write is at the storage", func() bool { return here.waiting.Load() > 0 })
		must.Get(vm.Console(0, []byte("\n")))
		g.awaitWord(vm, fmt.Sprint("began ", round))
		here.endStall()
		g.await("both writes have failed", func() bool { return here.refused.Load() >= refused+2 })
		here.cannotGrow.Store(false)
		g.awaitWord(vm, fmt.Sprint("checked ", round))
	}
}

func (g *diskGuest) awaitWord(vm *keeper.Copy, word string) {
	g.Helper()
	g.await("the guest says "+word, func() bool { return strings.Contains(g.console(vm), word) })
}

// fillImage is a guest's script. With the smallest clusters, each write needs a new block of reference counts.
const fillImage = `
for block in $(seq 100000); do
	dd if=/dev/zero of=/dev/vda bs=256k seek=$block count=1 oflag=direct status=none || echo "FAILED to write"
	echo checked
done`

// The image may not grow while QEMU opens it, and QEMU cannot change over before it has written its tables.
func TestAnImageThatGrowsAsItsPathChangesGoesOnWorking(t *testing.T) {
	g := newDiskGuest(t, "qcow2", fillImage, 0o600)
	g.qemuImg("create", "-f", "qcow2", "-o", "cluster_size=512,refcount_bits=64", g.image, "8G")
	here := mountImage(t, g.image)
	here.latency.Store(int64(time.Millisecond)) // so that a write is nearly always under way
	vm := g.launch(here.path, false)
	g.awaitLines(vm, "checked", 2)
	for range 8 {
		must.Do(t, vm.PrepareTracking(t.Context(), time.Hour))
		probes := here.probed.Load()
		must.Do(t, vm.EndTracking())
		g.await("QEMU opens the image", func() bool { return here.probed.Load() > probes })
		g.awaitLines(vm, "checked", 2)
	}
}

// keeperOf is QEMU's parent, unless another keeper has replaced that.
func keeperOf(vm *keeper.Copy) (pid int) {
	successor := fmt.Sprintf("ferry-keeper\x00%s\x00%d\x00", vm.Spec().Name, vm.Memory().Pid)
	for _, path := range must.Get(filepath.Glob("/proc/[0-9]*/cmdline")) {
		if line, _ := os.ReadFile(path); string(line) == successor {
			must.Get(fmt.Sscanf(path, "/proc/%d", &pid))
			return pid
		}
	}
	_, rest, _ := strings.Cut(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/status", vm.Memory().Pid)))), "PPid:")
	must.Get(fmt.Sscan(rest, &pid))
	return pid
}

// killKeeperAndAgent leaves the guest with no keeper, and nobody to start one.
func (g *diskGuest) killKeeperAndAgent(vm *keeper.Copy) {
	pid := keeperOf(vm)
	must.Do(g, unix.Kill(pid, unix.SIGSTOP))
	vm.Close()
	must.Do(g, unix.Kill(pid, unix.SIGKILL))
	g.await("the keeper has ended", func() bool { return unix.Kill(pid, 0) != nil })
}

// killKeeperAndGuest lets the guest run for a second without its keeper.
func (g *diskGuest) killKeeperAndGuest(vm *keeper.Copy) {
	g.killKeeperAndAgent(vm)
	time.Sleep(time.Second)
	must.Do(g, unix.Kill(vm.Memory().Pid, unix.SIGKILL))
}

// QEMU is waiting for its keeper to read a block, of which the guest is writing a part.
func TestAKeepersDeathDoesNotRuinTheRestOfABlock(t *testing.T) {
	g := newDiskGuest(t, "raw", writeSectors, 0o600)
	old := make([]byte, fleet.MiB)
	rand.Read(old)
	must.Do(t, os.WriteFile(g.image, old, 0))
	here := mountImage(t, g.image)
	vm := g.launch(here.path, false)
	g.awaitDirect(vm)
	g.awaitLines(vm, "checked", 2)

	here.failReads.Store(true)
	reads := here.read.Load()
	g.await("reads fail", func() bool { return here.read.Load() > reads+4 })
	g.killKeeperAndGuest(vm)
	g.await("QEMU has ended", func() bool { return here.opened.Load() == 0 })
	g.wantOtherSectorsUnchanged(old)
}

// The kernel does not hand the next keeper a read that the dead one had taken.
func TestAGuestGoesOnWritingAfterItsKeepersDeath(t *testing.T) {
	g := newDiskGuest(t, "raw", writeSectors, 0o600)
	old := make([]byte, fleet.MiB)
	rand.Read(old)
	must.Do(t, os.WriteFile(g.image, old, 0))
	here := mountImage(t, g.image)
	vm := g.launch(here.path, false)
	g.awaitDirect(vm)
	g.awaitLines(vm, "checked", 2)

	here.failReads.Store(true)
	reads := here.read.Load()
	g.await("reads fail", func() bool { return here.read.Load() > reads+4 })
	g.replaceKeeper(vm)
	here.failReads.Store(false)
	g.awaitLines(vm, "checked", 2)
	g.wantOtherSectorsUnchanged(old)
}

// replaceKeeper kills a guest's keeper, and returns once it has another.
func (g *diskGuest) replaceKeeper(vm *keeper.Copy, then ...func()) {
	outcome := make(chan error, 1)
	vm.Replaced(func(err error) { outcome <- err })
	must.Do(g, unix.Kill(keeperOf(vm), unix.SIGKILL))
	for _, do := range then {
		do()
	}
	select {
	case err := <-outcome:
		must.Do(g, err)
	case <-vm.Gone():
		g.Fatal("the guest has died with its keeper")
	}
}

// The storage is slow, so each keeper dies with requests that it has read and not answered.
func TestAGuestLosesNoWriteToKeepersThatDieAsTheyServeItsDisk(t *testing.T) {
	forEachFormat(t, checkDisk, 0o600, func(g *diskGuest) {
		here := mountImage(g, g.image)
		vm := g.launch(here.path, false)
		must.Do(g, vm.PrepareTracking(g.Context(), time.Hour))
		g.awaitLines(vm, "checked", 4)
		here.latency.Store(int64(20 * time.Millisecond))
		for range 4 {
			written := here.written.Load()
			g.await("the guest writes", func() bool { return here.written.Load() > written })
			g.console(vm)
			g.replaceKeeper(vm)
			g.awaitLines(vm, "checked", 4)
		}
		here.latency.Store(0)
		vm = g.move(vm, here.path)
		for worker := range 4 {
			g.awaitLines(vm, fmt.Sprint("checked ", worker), 1)
		}
		if g.pause(vm); strings.HasSuffix(g.image, ".qcow2") {
			g.qemuImg("check", "--force-share", g.image)
		}
	})
}

// Nobody starts a keeper until the next agent does. The disk must stay locked meanwhile.
func TestAGuestLosesNoWriteToKeepersThatDieWithTheirAgents(t *testing.T) {
	g := newDiskGuest(t, "qcow2", checkDisk, 0o600)
	vm := g.launch(g.image, false)
	g.awaitLines(vm, "checked", 4)
	for _, step := range []func(){
		func() { vm = g.move(vm, g.image) }, // so that QEMU has yet to open the image itself
		func() { g.awaitDirect(vm) },
		func() { g.prepare(vm) },
		func() { g.pause(vm) },
	} {
		step()
		g.console(vm)
		g.killKeeperAndAgent(vm)
		if said, _ := exec.Command("qemu-img", "info", g.image).CombinedOutput(); !strings.Contains(string(said), `"write" lock`) {
			t.Errorf("the image is not locked: %s", said)
		}
		for _, orphan := range must.Get(keeper.Orphans(g.dir)) {
			if adopted, err := orphan.Adopt(); err == nil { // the move's source may not have ended yet
				t.Cleanup(func() { adopted.Destroy(); adopted.Close() })
				vm = adopted
			}
		}
		for worker := range 4 {
			g.awaitLines(vm, fmt.Sprint("checked ", worker), 2)
		}
	}
	g.pause(vm)
	g.qemuImg("check", "--force-share", g.image)
}

func TestAGuestsDiskWorksWhileItHasNeitherKeeperNorAgent(t *testing.T) {
	g := newDiskGuest(t, "qcow2", checkDisk, 0o600)
	agent, agentEnds := context.WithCancel(t.Context())
	go keeper.Supervise(agent, g.dir, slog.Default())
	vm := g.launch(g.image, false)
	g.awaitLines(vm, "checked", 4)
	g.prepare(vm) // so that the keeper serves the disk
	agentEnds()
	g.killKeeperAndAgent(vm)
	defer unix.Kill(vm.Memory().Pid, unix.SIGKILL)
	for range 10 {
		before := must.Get(os.Stat(g.image)).ModTime()
		if time.Sleep(time.Second); must.Get(os.Stat(g.image)).ModTime().Equal(before) {
			t.Fatal("the guest's disk has stalled")
		}
	}
}

// QEMU is waiting for the storage, in the middle of opening the image for itself.
func TestAGuestOutlivesAKeeperThatDiesAsItsDiskChangesPath(t *testing.T) {
	g := newDiskGuest(t, "qcow2", checkDisk, 0o600)
	here := mountImage(t, g.image)
	vm := g.launch(here.path, false)
	g.awaitLines(vm, "checked", 4)
	must.Do(t, vm.PrepareTracking(t.Context(), time.Hour))
	here.stallOnlyProbes.Store(true)
	here.stall()
	must.Do(t, vm.EndTracking())
	g.await("QEMU waits", func() bool { return here.waiting.Load() > 0 })
	g.replaceKeeper(vm, here.endStall)
	g.awaitLines(vm, "checked", 8)
	g.awaitDirect(vm)
	g.awaitLines(vm, "checked", 8)
	g.pause(vm)
	g.qemuImg("check", "--force-share", g.image)
}

// Only the dead keeper has heard why QEMU stopped the guest.
func TestAGuestThatWaitsForItsStorageOutlivesItsKeeper(t *testing.T) {
	g := newDiskGuest(t, "qcow2", fillImage, 0o600)
	g.qemuImg("resize", g.image, "32G")
	here := mountImage(t, g.image)
	vm := g.launch(here.path, false)
	g.awaitDirect(vm)
	g.awaitLines(vm, "checked", 2)

	here.cannotGrow.Store(true)
	g.await("the guest waits", func() bool { return must.Get(vm.DiskStatus()).Fault != "" })
	g.replaceKeeper(vm)
	here.cannotGrow.Store(false)
	g.awaitLines(vm, "checked", 2)
	must.Do(t, vm.PrepareTracking(t.Context(), time.Hour))
	g.awaitLines(vm, "checked", 2)
}

// A QEMU that is killed cannot take back a write that is stuck at a device, and that write could
// land on top of what the guest writes after it has been started on another host.
func TestADeviceStaysLockedUntilADeadGuestsWritesHaveLanded(t *testing.T) {
	g := newDiskGuest(t, "raw", checkDisk, 0o600)
	here := mountImage(t, g.image)
	device := strings.TrimSpace(string(must.Get(exec.Command("losetup", "--find", "--show", here.path).Output())))
	t.Cleanup(func() { exec.Command("losetup", "--detach", device).Run() })
	defer here.endStall()
	vm := g.launch(device, false)
	g.awaitLines(vm, "checked", 8)
	g.awaitDirect(vm)
	lockFile := must.Get(os.Open(must.Get(filepath.Glob(g.dir + "/.device-*.lock"))[0]))
	defer lockFile.Close()
	isLocked := func() bool {
		found := unix.Flock_t{Type: unix.F_WRLCK}
		must.Do(t, unix.FcntlFlock(lockFile.Fd(), unix.F_OFD_GETLK, &found))
		return found.Type != unix.F_UNLCK
	}

	here.stallWrites()
	g.await("a write is stuck", func() bool { return here.waiting.Load() > 0 })
	g.killKeeperAndGuest(vm)
	if !isLocked() {
		t.Error("another host could boot from the device while a write is on its way there")
	}
	here.endStall()
	g.await("the device is free", func() bool { return !isLocked() })
}
