package test

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/keeper"
)

// These tests move a real Linux between keepers by hand, so that they can stall its
// storage at an exact step of the move.

// checkDisk is a guest's script. Three workers keep writing new data to their own parts
// of the disk, and reading it back. Worker 0 writes once, and then only reads.
const checkDisk = `
work() {
	for round in $(seq 100000); do
		if [ $1 != 0 ] || [ $round = 1 ]; then
			block=$((round / 2 % 60 * 4 + $1))
			head -c 131072 /dev/urandom >/tmp/wrote$1
			dd if=/tmp/wrote$1 of=/dev/vda bs=128k seek=$block oflag=direct status=none || echo "FAILED to write"
		fi
		dd if=/dev/vda bs=128k skip=$block count=1 iflag=direct status=none | cmp -s - /tmp/wrote$1 || echo "FAILED to read back"
		echo "checked $1"
	done
}
for worker in 0 1 2 3; do work $worker & done
wait`

// obeyDisk is a guest's script. It runs reboot or poweroff once its disk says so.
const obeyDisk = `
echo booted
until order=$(dd if=/dev/vda count=1 iflag=direct status=none | grep -aoE 'reboot|poweroff'); do sleep 0.1; done
dd if=/dev/zero of=/dev/vda count=1 oflag=direct status=none
$order -f`

// A diskGuest is a Linux guest that runs a script, and has a disk.
type diskGuest struct {
	testing.TB
	dir, image string
	spec       fleet.Spec
}

func newDiskGuest(t *testing.T, format, script string, mode os.FileMode) *diskGuest {
	reserve(t, 2, fleet.GiB)
	dir, err := os.MkdirTemp(workDir, "disk-")
	must.Do(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	return buildDiskGuest(t, dir, format, script, mode)
}

func buildDiskGuest(t *testing.T, dir, format, script string, mode os.FileMode) *diskGuest {
	image, err := linux.Recipe{Ferry: "busybox", Script: script}.Build(filepath.Join(dir, "initrd")) // the script never ends
	must.Do(t, err)
	g := &diskGuest{TB: t, dir: dir, image: filepath.Join(dir, "disk."+format), spec: diskGuestSpec(image)}
	g.qemuImg("create", "-f", format, g.image, "32M")
	must.Do(t, os.Chmod(g.image, mode))
	return g
}

func diskGuestSpec(image linux.Image) fleet.Spec {
	spec := fleet.Spec{
		Name: "linux", NIC: fleet.NIC{MAC: fleet.MAC{2}, IP: netip.MustParseAddr("100.64.0.1")}, Memory: 128 * fleet.MiB,
		Hypervisor: fleet.QEMU, Guest: image.Guest("linux", fleet.Workload{}),
	}
	spec.Guest.Accelerator = fleet.TCG
	spec.Guest.CPUs = 1
	return spec
}

// forEachFormat runs a test with a raw and with a qcow2 image.
func forEachFormat(t *testing.T, script string, mode os.FileMode, test func(*diskGuest)) {
	t.Parallel()
	for _, format := range []string{"raw", "qcow2"} {
		t.Run(format, func(t *testing.T) { test(newDiskGuest(t, format, script, mode)) })
	}
}

func (g *diskGuest) qemuImg(args ...string) {
	g.Helper()
	if out, err := exec.Command("qemu-img", args...).CombinedOutput(); err != nil {
		g.Fatalf("qemu-img %s: %v: %s", args[0], err, out)
	}
}

// launch starts a copy on a host that sees the image at path.
func (g *diskGuest) launch(path string, staged bool) *keeper.Copy {
	g.Helper()
	tap := idlePort(g)
	defer tap.Close()
	spec := g.spec
	spec.Guest.Disk = path
	dirs := append(guestfile.Dirs{g.dir}, guestfile.Anywhere...) // the first takes a device's lock file
	vm, err := keeper.Launch(g.Context(), keeper.Config{Dir: g.dir, GuestDirs: dirs}, spec, nil, tap, staged)
	must.Do(g, err)
	g.Cleanup(func() { vm.Destroy(); vm.Close() })
	return vm
}

// await waits for something that must happen, however slow the machine is.
func (g *diskGuest) await(what string, happened func() bool) {
	g.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !happened(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			g.Fatalf("waited in vain until %s", what)
		}
	}
}

// console returns what the guest has printed on this copy, which must not be a failure.
func (g *diskGuest) console(vm *keeper.Copy) string {
	g.Helper()
	var text []byte
	for offset := int64(0); ; {
		output, err := vm.Console(offset, nil)
		if errors.Is(err, keeper.ErrGone) {
			g.Fatalf("the guest has died: %s", vm.CauseOfDeath())
		}
		if len(output.Text) == 0 {
			break
		}
		text, offset = append(text, output.Text...), output.Next
	}
	if bytes.Contains(text, []byte("FAILED")) {
		g.Fatalf("the guest says:\n%s", text)
	}
	return string(text)
}

// awaitLines waits for the guest to print a word so many more times.
func (g *diskGuest) awaitLines(vm *keeper.Copy, word string, more int) {
	g.Helper()
	want := strings.Count(g.console(vm), word) + more
	g.await("the guest says "+word, func() bool { return strings.Count(g.console(vm), word) >= want })
}

// pause takes a guest as far as its saved device state.
func (g *diskGuest) pause(source *keeper.Copy) (devices []byte) {
	g.Helper()
	g.prepare(source)
	must.Do(g, source.Pause(time.Hour))
	devices, err := source.SaveDevices()
	must.Do(g, err)
	return devices
}

func (g *diskGuest) prepare(source *keeper.Copy) {
	g.Helper()
	must.Do(g, source.PrepareTracking(g.Context(), time.Hour))
	g.await("the guest is ready to pause", func() bool {
		ready, err := source.PreparePause(time.Hour)
		must.Do(g, err)
		return ready
	})
}

// verify has a staged copy prove that it has the source's disk, and keep it open.
func (g *diskGuest) verify(source, destination *keeper.Copy) error {
	return destination.VerifyDisk(g.Context(), must.Get(source.DiskStatus()).Identity, time.Hour)
}

// awaitDirect returns once QEMU has the image open itself, and is using it.
func (g *diskGuest) awaitDirect(vm *keeper.Copy) {
	g.Helper()
	g.await("QEMU opens the image", func() bool { return isDirect(vm) })
	must.Get(vm.DiskStatus()) // the keeper answers when it has finished the switch
}

func isDirect(vm *keeper.Copy) bool {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", vm.Memory().Pid))
	images := slices.DeleteFunc(descriptors, func(link string) bool {
		target, _ := os.Readlink(link)
		return target != vm.Spec().Guest.Disk
	})
	return len(images) > 1 // the first is the one that the keeper passed
}

// load gives a staged copy all of a paused one. That is the last step before the commit.
func (g *diskGuest) load(source, destination *keeper.Copy, devices []byte) error {
	g.Helper()
	must.Do(g, destination.Memory().Clear())
	must.Do(g, destination.Memory().Fill(0, dump(g, source)))
	return destination.LoadDevices(devices)
}

// move stages a copy at path, and makes it the one that runs.
func (g *diskGuest) move(source *keeper.Copy, path string) *keeper.Copy {
	g.Helper()
	destination := g.launch(path, true)
	must.Do(g, g.verify(source, destination))
	must.Do(g, g.load(source, destination, g.pause(source)))
	g.console(source)
	must.Do(g, source.Release(nil))
	must.Do(g, destination.Resume(nil))
	must.Do(g, source.Destroy())
	return destination
}

func TestAMovedGuestRebootsAndPowersOff(t *testing.T) {
	g := newDiskGuest(t, "raw", obeyDisk, 0o600)
	order := func(command string) {
		image, err := os.OpenFile(g.image, os.O_WRONLY, 0)
		must.Do(t, err)
		defer image.Close()
		_, err = image.WriteString(command)
		must.Do(t, err)
	}
	reboot := func(vm *keeper.Copy) {
		boots := strings.Count(g.console(vm), "booted")
		order("reboot")
		g.await("the guest has rebooted", func() bool { return strings.Count(g.console(vm), "booted") > boots })
	}
	vm := g.launch(g.image, false)
	g.await("the guest has booted", func() bool { return strings.Contains(g.console(vm), "booted") })

	vm = g.move(vm, g.image)
	reboot(vm)

	vm = g.move(g.move(g.move(vm, g.image), g.image), g.image)
	g.pause(vm)
	must.Do(t, vm.Resume(nil)) // the pause is called off
	reboot(vm)

	vm = g.move(vm, g.image)
	order("poweroff")
	g.await("the guest has powered off", func() bool {
		select {
		case <-vm.Gone():
			return true
		default:
			return false
		}
	})
	if cause := vm.CauseOfDeath(); !strings.Contains(cause, "exited with status 0; the guest powered itself off") {
		t.Errorf("the guest did not power off cleanly: %s", cause)
	}
}

func TestAGuestWritesToAnImageThatOnlyRootMayWrite(t *testing.T) {
	forEachFormat(t, checkDisk, 0o600, func(g *diskGuest) {
		vm := g.launch(mountImage(g, g.image).path, false)
		g.awaitDirect(vm)
		g.awaitLines(vm, "checked", 8)
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", vm.Memory().Pid))
		if err != nil || strings.Contains(string(status), "Uid:\t0") {
			g.Errorf("QEMU runs as root: %s, %v", status, err)
		}
	})
}

func TestADestinationNeverReadsItsStalePageCache(t *testing.T) {
	forEachFormat(t, checkDisk, 0o666, func(g *diskGuest) {
		here, there := mountImage(g, g.image), mountImage(g, g.image)
		there.pinInCache(g)
		vm := g.launch(here.path, false)
		g.awaitLines(vm, "checked 0", 1)
		g.awaitLines(g.move(vm, there.path), "checked 0", 3)
	})
}

func TestNothingAfterTheCommitWaitsForStorage(t *testing.T) {
	forEachFormat(t, checkDisk, 0o666, func(g *diskGuest) {
		here, there := mountImage(g, g.image), mountImage(g, g.image)
		source, destination := g.launch(here.path, false), g.launch(there.path, true)
		g.awaitLines(source, "checked", 8)
		must.Do(g, g.verify(source, destination))
		must.Do(g, g.load(source, destination, g.pause(source)))
		must.Do(g, source.Release(nil))

		there.stall()
		defer there.endStall()
		g.resumeDespiteStall(destination)
		there.endStall()
		g.awaitLines(destination, "checked", 8)
	})
}

// The image's first-level table is too large to travel with the guest, so the destination must read
// it. QEMU 10 would do that only after the commit (bug 163).
func TestADestinationThatCannotReadItsImageFailsBeforeTheCommit(t *testing.T) {
	g := newDiskGuest(t, "qcow2", checkDisk, 0o600)
	g.qemuImg("create", "-f", "qcow2", "-o", "cluster_size=4096", g.image, "200G")
	there := mountImage(g, g.image)
	source, destination := g.launch(g.image, false), g.launch(there.path, true)
	g.awaitLines(source, "checked", 8)
	must.Do(g, g.verify(source, destination))
	devices := g.pause(source)

	there.failReads.Store(true)
	if err := g.load(source, destination, devices); err == nil || errors.Is(err, hypervisor.ErrDevicesRejected) {
		t.Fatalf("the load should fail for a reason that may pass, and gave %v", err)
	}
	must.Do(g, errors.Join(destination.Destroy(), source.Resume(nil)))
	g.awaitLines(source, "checked", 8)
}

// resumeDespiteStall returns once the guest's memory shows that it runs.
func (g *diskGuest) resumeDespiteStall(vm *keeper.Copy) {
	g.Helper()
	before := dump(g, vm)
	resumed := make(chan error, 1)
	go func() { resumed <- vm.Resume(nil) }()
	g.await("Resume returns", func() bool { return len(resumed) > 0 })
	must.Do(g, <-resumed)
	g.await("the guest runs", func() bool { return !bytes.Equal(before, dump(g, vm)) })
}

// The storage stalls, or fails, from the start of a pause until the guest runs again. A guest
// that is filling a qcow2 image has QEMU write its tables in the pause, so this one has filled it.
func TestAnImageTakesNoPartInAPause(t *testing.T) {
	forEachImage(t, checkDisk, func(g *diskGuest) {
		here, there := mountImage(g, g.image), mountImage(g, g.image)
		source, destination := g.launch(here.path, false), g.launch(there.path, true)
		defer here.endStall()
		defer there.endStall()
		pauseAnd := func(fault func()) []byte {
			g.awaitLines(source, "checked", 8)
			g.prepare(source)
			must.Do(g, source.Pause(time.Hour))
			fault()
			return must.Get(source.SaveDevices())
		}
		pauseAnd(here.stall)
		g.resumeDespiteStall(source) // the pause is called off
		here.endStall()

		pauseAnd(func() { here.failReads.Store(true) })
		must.Do(g, source.Resume(nil))
		here.failReads.Store(false)

		must.Do(g, g.verify(source, destination))
		there.stall()
		must.Do(g, g.load(source, destination, pauseAnd(here.stall)))
		g.resumeDespiteStall(destination)
		there.endStall()
		g.awaitLines(destination, "checked", 8)
	})
}

// forEachImage is forEachFormat with an overlay too, and with every cluster allocated.
func forEachImage(t *testing.T, script string, test func(*diskGuest)) {
	t.Parallel()
	for _, kind := range []string{"raw", "qcow2", "overlay"} {
		t.Run(kind, func(t *testing.T) {
			g := newDiskGuest(t, strings.Replace(kind, "overlay", "qcow2", 1), script, 0o600)
			if kind == "overlay" {
				base := filepath.Join(g.dir, "base.qcow2")
				g.qemuImg("create", "-f", "qcow2", base, "32M")
				g.qemuImg("rebase", "-u", "-F", "qcow2", "-b", base, g.image)
			}
			must.Do(t, exec.Command("qemu-io", "-f", filepath.Ext(g.image)[1:], "-c", "write 0 32M", g.image).Run())
			test(g)
		})
	}
}

func TestAGuestIsNotPausedWhileItsStorageIsStalled(t *testing.T) {
	forEachFormat(t, checkDisk, 0o666, func(g *diskGuest) {
		here := mountImage(g, g.image)
		vm := g.launch(here.path, false)
		g.awaitLines(vm, "checked", 8)
		must.Do(g, vm.PrepareTracking(g.Context(), time.Hour))
		here.stall()
		defer here.endStall()
		g.await("a request is stuck", func() bool { return here.waiting.Load() > 0 })

		if ready, _ := vm.PreparePause(time.Millisecond); ready {
			g.Error("the guest is said to be ready for a pause")
		}
		if err := vm.Pause(time.Hour); err == nil || !strings.Contains(err.Error(), here.path) {
			g.Errorf("the pause gave %v, and not an error that names the disk", err)
		}
		before := dump(g, vm)
		g.await("the guest runs", func() bool { return !bytes.Equal(before, dump(g, vm)) })
		here.endStall()
		g.awaitLines(g.move(vm, g.image), "checked", 8)
	})
}

// The source waits in two places: as a move begins, and just before its pause.
func TestASourceWaitsTenSecondsForItsOwnStorageWithTheGuestRunning(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"tracking", "pause"} {
		t.Run(step, func(t *testing.T) {
			g := newDiskGuest(t, "raw", checkDisk, 0o600)
			here := mountImage(t, g.image)
			vm := g.launch(here.path, false)
			g.awaitLines(vm, "checked", 8)
			g.awaitDirect(vm)
			if step == "pause" {
				must.Do(t, vm.PrepareTracking(t.Context(), time.Hour))
			}
			here.stallWrites()
			defer here.endStall()
			g.await("a write is stuck", func() bool { return here.waiting.Load() > 0 })

			var err error
			if step == "tracking" {
				err = vm.PrepareTracking(t.Context(), time.Hour)
			} else {
				g.await("the keeper gives up", func() (ready bool) {
					ready, err = vm.PreparePause(time.Hour) // if the hold lapsed, the reads that followed would count as answers
					return ready || err != nil
				})
			}
			if err == nil || !gaveUpOnStorage.MatchString(err.Error()) {
				t.Errorf("want the keeper to wait for the storage, and then name it: %v", err)
			}
			before := dump(g, vm)
			g.await("the guest runs", func() bool { return !bytes.Equal(before, dump(g, vm)) })
			here.endStall()
			g.awaitLines(g.move(vm, g.image), "checked", 8)
		})
	}
}

var gaveUpOnStorage = regexp.MustCompile(`has not answered for (\d\d|\d+m).*the guest was not paused`) // ten seconds or more

// A whole move, by the agents. Only writes stall, since the hosts of a lab share one mount. Either host may be the one to give up.
func TestAMoveWaitsForStalledStorageWithTheGuestRunning(t *testing.T) {
	l := newLab(t, "fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}")
	g := buildDiskGuest(t, filepath.Dir(l.file), "raw", checkDisk, 0o600)
	storage := mountImage(t, g.image)
	defer storage.endStall()
	l.up().ferry("vm", "create", "guest", "--at", "r0h0", "--memory", "128MiB", "--max-silence", "5s", "--accelerator", "tcg",
		"--disk", storage.path, "--kernel", g.spec.Guest.Kernel, "--initrd", g.spec.Guest.Initrd, "--cmdline", g.spec.Guest.Cmdline)
	g.await("the guest writes", func() bool { return storage.written.Load() > 0 })

	storage.stallWrites()
	g.await("a write is stuck", func() bool { return storage.waiting.Load() > 0 })
	if r := l.try("move", "guest", "--to", "r1h0"); r.code == 0 || !gaveUpOnStorage.MatchString(r.String()) {
		t.Errorf("want the move to wait for the storage, and then name it: %v", r)
	}

	storage.endStall()
	l.ferry("move", "guest", "--to", "r1h0")
	before := storage.written.Load()
	g.await("the guest writes on its new host", func() bool { return storage.written.Load() > before+8 })
}

func TestAHostWhoseStorageIsStalledRefusesTheGuest(t *testing.T) {
	g := newDiskGuest(t, "raw", "", 0o600)
	there := mountImage(t, g.image)
	there.stall()
	g.spec.Guest.Disk = there.path
	if err := keeper.Admit(g.spec, guestfile.Anywhere); err == nil || !strings.Contains(err.Error(), "has not answered") {
		t.Errorf("got %v", err)
	}
}

// Every pause here finds requests that are waiting, and must carry them along.
func TestABusyDiskLosesNothingThroughMovesAndCalledOffPauses(t *testing.T) {
	forEachFormat(t, checkDisk, 0o666, func(g *diskGuest) {
		hosts := []*mount{mountImage(g, g.image), mountImage(g, g.image)}
		vm := g.launch(hosts[0].path, false)
		for step := 1; step <= 12; step++ {
			if step%2 == 0 {
				g.awaitDirect(vm)
			}
			g.awaitLines(vm, "checked", 6)
			g.prepare(vm)
			time.Sleep(200 * time.Millisecond) // for the workers' next requests to arrive
			if step%3 == 0 {
				g.pause(vm)
				must.Do(g, vm.Resume(nil))
				must.Do(g, vm.EndTracking())
			} else {
				vm = g.move(vm, hosts[step%2].path)
			}
		}
		for worker := range 4 {
			g.awaitLines(vm, fmt.Sprint("checked ", worker), 2)
		}
		if g.pause(vm); strings.HasSuffix(g.image, ".qcow2") {
			g.qemuImg("check", "--force-share", g.image)
		}
	})
}
