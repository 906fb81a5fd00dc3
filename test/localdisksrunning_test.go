package test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/lab/drive"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/system/must"
)

// flushRecords is a guest's script. Three workers flush numbered records, each to a sector of its own,
// scattered over a disk of 256 MiB.
const flushRecords = `
work() {
	for n in $(seq $1 3 500000); do
		echo "record $n" | dd of=/dev/vda bs=512 seek=$((n * 1031 % 524288)) oflag=direct conv=sync,fsync status=none && echo "flushed $n."
	done
}
for worker in 1 2 3; do work $worker & done
wait`

// A flushingGuest is the VM "log" of a lab. The test remembers what it has flushed, outside the hosts.
type flushingGuest struct {
	*lab
	image   string
	flushed [3]int        // the last record of each worker
	said    func() string // what the guest has reported so far

	neverRuns bool // a domain's new QEMU is frozen as its disk arrives
}

func newFlushingGuest(t *testing.T, format string) *flushingGuest {
	g := &flushingGuest{image: "log." + format, lab: newLab(t, `
name: flushing
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB, drives: true}
vms: [{group: idle, at: [r0], memory: 16MiB}]
`).up()}
	image := must.Get(linux.Recipe{Ferry: "busybox", Script: flushRecords}.Build(filepath.Join(filepath.Dir(g.file), "initrd")))
	g.qemuImg("create", "-f", format, g.onDrive("r0h0", g.image), "256M")
	spec := diskGuestSpec(image).Guest
	g.ferry("vm", "create", "log", "--at", "r0h0", "--memory", "128MiB", "--max-silence", "2s",
		"--kernel", spec.Kernel, "--initrd", spec.Initrd, "--cmdline", spec.Cmdline, "--disk", filepath.Join(g.dir, "nodes/local", g.image))
	g.said = func() string { return g.try("vm", "console", "log", "--log").stdout }
	g.awaitFlushes()
	return g
}

func (g *flushingGuest) qemuImg(args ...string) {
	g.t.Helper()
	if out, err := exec.Command("qemu-img", args...).CombinedOutput(); err != nil {
		g.t.Fatalf("qemu-img %s: %v: %s", args[0], err, out)
	}
}

// awaitFlushes returns once every worker has flushed more.
func (g *flushingGuest) awaitFlushes() {
	g.t.Helper()
	before := g.flushed
	if !soon(func() bool {
		for _, found := range regexp.MustCompile(`flushed (\d+)\.`).FindAllStringSubmatch(g.said(), -1) {
			n := must.Get(strconv.Atoi(found[1]))
			g.flushed[n%3] = max(g.flushed[n%3], n)
		}
		return g.flushed[0] > before[0] && g.flushed[1] > before[1] && g.flushed[2] > before[2]
	}) {
		g.t.Fatalf("the guest has stopped flushing, at %v", g.flushed)
	}
}

// awaitNewFlushes does not count the flushes that came before the call.
func (g *flushingGuest) awaitNewFlushes() {
	g.t.Helper()
	g.awaitFlushes()
	g.awaitFlushes()
}

// wantEveryRecord reads the disk of a guest that does not run.
func (g *flushingGuest) wantEveryRecord(host string) {
	raw := filepath.Join(g.t.TempDir(), "raw")
	g.qemuImg("convert", "-f", filepath.Ext(g.image)[1:], g.onDrive(host, g.image), raw)
	disk := must.Get(os.Open(raw))
	defer disk.Close()
	sector := make([]byte, 512)
	for _, last := range g.flushed {
		for n := last; n > 0; n -= 3 {
			if must.Get(disk.ReadAt(sector, int64(n*1031%524288*512))); !bytes.HasPrefix(sector, fmt.Appendf(nil, "record %d\n", n)) {
				g.t.Fatalf("record %d of %v was flushed, and %s has %.20q there", n, g.flushed, host, sector)
			}
		}
	}
	g.t.Log("every record is there, up to", g.flushed)
}

func TestARunningGuestKeepsEveryFlushedWriteAsItsLocalDiskMoves(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"raw", "qcow2"} {
		t.Run(format, func(t *testing.T) {
			g := newFlushingGuest(t, format)
			for _, to := range []string{"r1h0", "r0h0", "r1h0"} {
				t.Log(g.ferry("move", "log", "--to", to))
				g.awaitFlushes()
			}
			g.ferry("lab", "power", "off", "r0h0", "r1h0")
			g.ferry("lab", "power", "on", "r0h0", "r1h0")
			g.wantEveryRecord("r1h0")
			if _, err := os.Stat(g.onDrive("r0h0", g.image)); err == nil {
				t.Error("the source could boot its old copy")
			}
			g.eventuallyRuns("vm", "start", "log")
		})
	}
}

// cutDestinationAsTheDiskArrives freezes the store in the pause, so that the ledger seldom hears of the move before the power is cut.
func (g *flushingGuest) cutDestinationAsTheDiskArrives(vm string) <-chan result {
	stores := []int{g.pid("store0"), g.pid("store1"), g.pid("store2")}
	signalStores := func(signal syscall.Signal) {
		for _, pid := range stores {
			must.Do(g.t, syscall.Kill(pid, signal))
		}
	}
	moved := make(chan result)
	go func() { moved <- g.try("move", vm, "--to", "r1h0", "--deadline", "1m") }()
	g.awaitLabelOf(g.image, "r0h0", "leaving|spare")
	signalStores(syscall.SIGSTOP)
	thaw := time.AfterFunc(5*time.Second, func() { signalStores(syscall.SIGCONT) }) // a late pause needs the store
	var frozen []int
	if g.neverRuns {
		frozen = incomingQEMUs(g.image)
	}
	g.awaitLabelOf(g.image, "r1h0", "arrived|live")
	for _, pid := range frozen {
		must.Do(g.t, syscall.Kill(pid, syscall.SIGSTOP))
	}
	g.ferry("lab", "power", "off", "r1h0")
	thaw.Reset(0)
	soon(func() bool { return strings.Contains(g.try("vm", "list", vm).stdout, "in-doubt") })
	return moved
}

// incomingQEMUs lists those that libvirt has started to receive the domain with that UUID.
func incomingQEMUs(uuid string) (pids []int) {
	for _, dir := range must.Get(filepath.Glob("/proc/[0-9]*")) {
		if command, _ := os.ReadFile(dir + "/cmdline"); bytes.Contains(command, []byte("\x00-uuid\x00"+uuid)) && bytes.Contains(command, []byte("\x00-incoming\x00")) {
			pids = append(pids, must.Get(strconv.Atoi(filepath.Base(dir))))
		}
	}
	return pids
}

func TestAGuestThatDiesAsItArrivesBootsOnlyBesideItsNewDisk(t *testing.T) {
	g := newFlushingGuest(t, "raw")
	moved := g.cutDestinationAsTheDiskArrives("log")
	for _, way := range []string{"--resume", "--boot"} {
		r := g.try("recover", "log", way, "--fenced")
		if t.Log(r); r.code == 0 {
			t.Fatalf("recover %s went through without the host of the true disk", way)
		}
	}
	g.ferry("lab", "power", "on", "r1h0")
	g.awaitLabelOf(g.image, "r1h0", "live")
	if r := g.try("recover", "log", "--resume"); r.code == 0 {
		t.Fatalf("the old memory was resumed: %v", r)
	}
	g.wantEveryRecord("r1h0")
	g.eventuallyRuns("recover", "log", "--boot")
	if vm := g.vm("log"); vm.Host != "r1h0" || vm.State != "running" {
		t.Errorf("the VM is %+v", vm)
	}
	t.Log(<-moved)
}

func TestLocalDisksUnderFaultsInTheHandover(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]string{
		"agents are killed and frozen": `
steps: [{bounce: db-0, via: [r1h0, r0h0], moves: 3, deadline: 4m}]
faults:
  - {when: {phase: paused}, do: kill, target: source, for: 1s}
  - {when: {phase: transferred}, do: freeze, target: destination, for: 2s}
  - {when: {phase: committed}, do: kill, target: destination, for: 1s}
  - {when: {phase: resumed, nth: 2}, do: kill, target: source, for: 1s}`,
		"the destination loses power before the disk has arrived": `
steps: [{move: db, to: r1h0, deadline: 1m, expect: any}, {wait: 3s}, {recover: db-0}]
faults: [{when: {phase: committed}, do: crash, target: destination, for: 1s}]`,
		"both hosts lose power in turn": `
steps: [{move: db, to: r1h0, deadline: 2m}, {wait: 3s}, {move: db, to: r0h0, deadline: 2m}]
faults:
  - {when: {phase: transferred}, do: crash, target: destination, for: 1s}
  - {when: {phase: committed}, do: crash, target: source, for: 1s}`,
	} {
		for prefix, hypervisor := range map[string]string{"": "qemu", "libvirt: ": "libvirt"} {
			t.Run(prefix+name, func(t *testing.T) {
				report := newLab(t, `
name: local-disk-faults
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB}
vms: [{group: db, at: [r0h0], memory: 192MiB, hypervisor: `+hypervisor+`, disk: local, disk_size: 16MiB, policy: {max_silence: 1s}}]
traffic: [{to: db, from: [r1h1], rate: 100}]`+story).run()
				for _, m := range report.Moves {
					if strings.Contains(m.Reason, "has not confirmed") {
						t.Errorf("a move waited in vain for the labels of the one before (bug 412): %+v", m)
					}
				}
			})
		}
	}
}

// Bug 489.
func TestAVMWhoseDisksSourceIsWipedIsToldHowToMoveOn(t *testing.T) {
	_, r := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}
vms: [{group: db, at: [r0], memory: 192MiB, hypervisor: qemu, disk: local, disk_size: 16MiB, policy: {max_silence: 1s}}]
steps: [{move: db, to: r1h0, deadline: 2m}, {wait: 21s}, {drain: r1, deadline: 1m, expect: refused}]
faults: [{when: {phase: resumed}, do: wipe, target: source, for: 1s}]`).judged()
	if r.code != 0 || !strings.Contains(r.String(), "ferry recover db-0 --lose-writes r0h0") || strings.Contains(r.String(), "vm reboot") {
		t.Error(r)
	}
}

func TestARunningDomainTakesItsConfigDriveAlong(t *testing.T) {
	l := newLab(t, `
name: config-drive
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB, drives: true}
vms: [{group: db, at: [r0], memory: 192MiB, hypervisor: libvirt, policy: {max_silence: 10s}}]
`).up()
	config := []byte(strings.Repeat("a config drive, ", 1024))
	const manager = 123 // a user, who owns the domain's directory
	dir := l.onDrive("r0h0", "db")
	must.Do(t, errors.Join(os.Mkdir(dir, 0o750), os.Chown(dir, manager, manager), os.WriteFile(dir+"/config.iso", config, 0o644)))
	// A script that joins paths can leave two slashes.
	must.Get(l.virshOn("r0h0", "attach-disk", "db-0", l.dir+"/nodes/local/db//config.iso", "vdb", "--mode", "readonly", "--sourcetype", "file", "--config"))
	for _, step := range [][2]string{{"destroy", "stopped"}, {"start", "running"}} {
		must.Get(l.virshOn("r0h0", step[0], "db-0"))
		if !soon(func() bool { return l.vm("db-0").State == step[1] }) {
			t.Fatalf("the domain is listed as %+v", l.vm("db-0"))
		}
	}
	l.ferry("move", "db-0", "--to", "r1h0", "--dry-run")
	l.ferry("move", "db-0", "--to", "r1h0")
	if found, err := os.ReadFile(l.onDrive("r1h0", "db/config.iso")); !bytes.Equal(found, config) {
		t.Errorf("the image has not arrived: %v", err)
	}
	if made := must.Get(os.Stat(l.onDrive("r1h0", "db"))).Sys().(*syscall.Stat_t); made.Uid != manager || made.Gid != manager || made.Mode&0o777 != 0o750 {
		t.Errorf("its directory belongs to %d:%d, with the mode %o", made.Uid, made.Gid, made.Mode)
	}
}

// moveAwayAndRewind drains r0h0, and then gives it back the drive that it had before.
func (g *flushingGuest) moveAwayAndRewind() {
	g.ferry("vm", "delete", "idle-0")
	copyDrive := func(from, to string) {
		g.ferry("lab", "power", "off", "r0h0")
		must.Do(g.t, drive.Copy(filepath.Join(g.dir, "nodes/r0h0", to), filepath.Join(g.dir, "nodes/r0h0", from)))
		g.ferry("lab", "power", "on", "r0h0")
	}
	copyDrive("disk.image", "old")
	g.eventuallyRuns("vm", "start", "log", "--at", "r0h0")
	g.ferry("drain", "r0")
	copyDrive("old", "disk.image")
	g.eventuallyRuns("host", "check", "r0")
}

func TestARewoundHostsOldDiskIsNeverTakenForTheTrueOne(t *testing.T) {
	g := newFlushingGuest(t, "raw")
	g.moveAwayAndRewind()
	staysAway := func(args ...string) {
		t.Helper()
		if r := g.try(args...); g.vm("log").Host != "r1h0" {
			t.Fatalf("ferry %v took the VM to its old disk: %v", args, r)
		}
	}
	staysAway("undrain", "r0", "--return")
	g.ferry("lab", "power", "off", "r1h0")
	g.ferry("lab", "power", "on", "r1h0")
	soon(func() bool { return g.vm("log").State == "lost" })
	g.eventuallyRuns("undrain", "r0")
	staysAway("vm", "start", "log", "--at", "r0h0")
	g.ferry("vm", "stop", "log")
	staysAway("drain", "r1")
}

// Each trouble strikes a prepared copy, while the guest's writes are being followed.
func TestAGuestOutlastsTheTroublesOfItsDisksCopy(t *testing.T) {
	g := newFlushingGuest(t, "qcow2")
	g.ferry("vm", "delete", "idle-0")
	ballast := g.onDrive("r1h0", "ballast")
	for n, trouble := range []func(){
		func() {},
		func() {
			file := must.Get(os.Create(ballast))
			defer file.Close()
			_ = syscall.Fallocate(int(file.Fd()), 0, 0, 1<<40) // which fails once the drive is full
			if !soon(func() bool {
				return bytes.Contains(must.Get(os.ReadFile(filepath.Join(g.dir, "logs/r0h0.log"))), []byte("no space left"))
			}) {
				t.Error("no move has named the full drive")
			}
		},
	} {
		job := fmt.Sprint("ahead", n)
		g.ferry("drain", "r0", "--prepare", "--id", job)
		trouble()
		g.awaitFlushes()
		g.ferry("cancel", job)
		must.Do(t, os.RemoveAll(ballast))
	}
	g.ferry("drain", "r0", "--prepare")
	must.Do(t, syscall.Kill(g.keeperOn("r0h0"), syscall.SIGKILL))
	g.awaitFlushes()
	g.awaitFlushes()
	t.Log(g.ferry("drain", "r0"))
	g.awaitFlushes()
	g.ferry("vm", "stop", "log", "--force")
	g.wantEveryRecord("r1h0")
}

func (g *flushingGuest) keeperOn(host string) int {
	return g.findProcess(host, func(command string) bool {
		return strings.Contains(command, "keeper") && !strings.Contains(command, "qemu")
	})
}

func (l *lab) processOn(host, argument string) int {
	return l.findProcess(host, func(command string) bool { return strings.Contains(command, argument) })
}

func (l *lab) findProcess(host string, matches func(command string) bool) int {
	network := must.Get(os.Readlink(fmt.Sprintf("/proc/%d/ns/net", l.pid(host))))
	for _, process := range must.Get(filepath.Glob("/proc/[0-9]*")) { // libvirt gives QEMU an environment of its own
		command, _ := os.ReadFile(process + "/cmdline") // the process may have ended
		if found, _ := os.Readlink(process + "/ns/net"); found == network && matches(string(command)) {
			return must.Get(strconv.Atoi(filepath.Base(process)))
		}
	}
	l.t.Fatal("no such process runs on", host)
	return 0
}

func TestARewoundHostBootsNoOldDiskWhileTheTrueOneIsDown(t *testing.T) {
	g := newFlushingGuest(t, "raw")
	g.moveAwayAndRewind()
	g.ferry("lab", "power", "off", "r1h0")
	g.eventuallyRuns("host", "down", "r1h0")
	g.eventuallyRuns("undrain", "r0")
	if !soon(func() bool {
		r := g.try("vm", "start", "log", "--fenced")
		return r.code == 0 || strings.Contains(r.stderr, g.image)
	}) || g.vm("log").Host != "r1h0" {
		t.Fatalf("the VM was not kept from its old disk: %+v", g.vm("log"))
	}
	staysAway := func(args ...string) {
		t.Helper()
		if r := g.try(args...); g.vm("log").Host != "r1h0" {
			t.Fatalf("ferry %v took the VM to its old disk: %v", args, r)
		}
	}
	must.Do(t, os.Remove(filepath.Join(g.dir, "nodes/r1h0/disk.image"))) // the host comes back with an empty drive
	g.ferry("lab", "power", "on", "r1h0")
	g.eventuallyRuns("host", "up", "r1h0")
	g.eventuallyRuns("vm", "stop", "log") // it was lost, so its disk gets no new generation
	staysAway("vm", "start", "log", "--at", "r0h0")
	staysAway("drain", "r1", "--deadline", "20s")
}
