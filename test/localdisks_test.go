package test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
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

	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/fleet"
	ferrylab "github.com/tallowmere/ferry/internal/lab"
	"github.com/tallowmere/ferry/internal/lab/drive"
	"github.com/tallowmere/ferry/internal/lab/libvirtd"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/system/must"
)

func fleetWithLocalDisk(hypervisor string) string {
	return `
name: local-disk
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB, host_link: 200Mbit}
vms: [{group: db, count: 1, at: [r0], memory: 192MiB, hypervisor: ` + hypervisor + `, disk: local, disk_size: 64MiB}]
`
}

// onDrive is the path of a file among a host's local disks.
func (l *lab) onDrive(host, name string) string {
	return l.inSandbox(filepath.Join(l.dir, "nodes", host, "disk/guests", name))
}

func (l *lab) inSandbox(path string) string { return must.Get(sandbox.Find(l.dir)).Path(path) }

// writeToDisk flushes a random block to the disk of db-0, and returns the digest of the whole disk.
func (l *lab) writeToDisk(host string) [sha256.Size]byte {
	file := must.Get(os.OpenFile(l.onDrive(host, "db-0.raw"), os.O_WRONLY|os.O_SYNC, 0))
	defer file.Close()
	must.Get(file.WriteAt([]byte(rand.Text()), 1<<20))
	return sha256.Sum256(must.Get(os.ReadFile(file.Name())))
}

// wantDiskOnlyOn fails unless db-0 is stopped on a host, which alone has its disk.
func (l *lab) wantDiskOnlyOn(host string, digest [sha256.Size]byte) {
	l.t.Helper()
	if vm := l.vm("db-0"); vm.Host != host || vm.State != "stopped" {
		l.t.Fatalf("want db-0 stopped on %s, got %+v", host, vm)
	}
	for _, other := range []string{"r0h0", "r1h0"} {
		if found, err := os.ReadFile(l.onDrive(other, "db-0.raw")); other == host && sha256.Sum256(found) != digest || other != host && err == nil {
			l.t.Fatalf("the disk belongs on %s, and %s has %d bytes with another digest: %v", host, other, len(found), err)
		}
	}
}

// lastSent is how much the latest move of a disk sent.
func (l *lab) lastSent() fleet.Bytes {
	var last []string
	for _, log := range must.Get(filepath.Glob(filepath.Join(ferrylab.LogDir(l.dir), "controller*.log"))) {
		for _, found := range regexp.MustCompile(`"time":"([^"]+)".*local disks have moved.*"sent":(\d+)`).FindAllStringSubmatch(string(must.Get(os.ReadFile(log))), -1) {
			if last == nil || found[1] > last[1] {
				last = found
			}
		}
	}
	return fleet.Bytes(must.Get(strconv.Atoi(last[2])))
}

func (l *lab) awaitLabel(host, state string) { l.awaitLabelOf("db-0.raw", host, state) }

// awaitLabelOf takes a pattern for the state.
func (l *lab) awaitLabelOf(image, host, state string) {
	l.t.Helper()
	wanted := regexp.MustCompile(`"state":"(` + state + `)"`)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		if label, _ := os.ReadFile(l.onDrive(host, ".ferry-label."+image)); wanted.Match(label) {
			return
		} else if time.Now().After(deadline) {
			l.t.Fatalf("the label on %s is %.200q, and not %s", host, label, state)
		}
	}
}

func TestAStoppedGuestTakesItsLocalDiskAwayAndHome(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("qemu")).up()
	l.ferry("vm", "stop", "db-0", "--force")
	flushed := l.writeToDisk("r0h0")

	drained := make(chan result)
	go func() { drained <- l.try("drain", "r0") }()
	l.awaitLabel("r1h0", "incoming")
	l.ferry("lab", "power", "off", "r1h0")
	l.ferry("lab", "power", "on", "r1h0")
	if r := <-drained; r.code != 0 {
		t.Fatal(r)
	}
	l.ferry("lab", "power", "off", "r0h0", "r1h0")
	l.ferry("lab", "power", "on", "r0h0", "r1h0")
	l.eventuallyRuns("vm", "start", "db-0")
	l.ferry("vm", "stop", "db-0", "--force")
	l.wantDiskOnlyOn("r1h0", flushed)

	flushed = l.writeToDisk("r1h0")
	t.Log(l.ferry("undrain", "r0", "--return"))
	l.wantDiskOnlyOn("r0h0", flushed)
	if sent := l.lastSent(); sent != fleet.PageSize {
		t.Errorf("the return sent %v, and one block had changed", sent)
	}
	if r := l.try("vm", "start", "db-0", "--at", "r1h0"); r.code == 0 {
		t.Errorf("the VM was started beside its spare: %v", r)
	}
	l.ferry("vm", "start", "db-0")
}

// Such a disk has no label yet (bug 960).
func TestAStartLeavesAGuestWithALocalDiskThatHasNeverMoved(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("qemu")).up()
	l.ferry("vm", "stop", "db-0", "--force")
	flushed := l.writeToDisk("r0h0")
	l.ferry("cordon", "r1h0")
	l.ferry("drain", "r0")
	l.ferry("uncordon", "r1h0")
	if r := l.try("vm", "start", "db-0"); r.code != 3 || !strings.Contains(r.stderr, "ferry drain r0h0") {
		t.Errorf("want a refusal that names the way on, got %v", r)
	}
	l.wantDiskOnlyOn("r0h0", flushed)
	l.ferry("drain", "r0h0")
	l.wantDiskOnlyOn("r1h0", flushed)
	l.ferry("vm", "start", "db-0")
}

// eventuallyRuns repeats a command while the fleet comes back from a power cut.
func (l *lab) eventuallyRuns(args ...string) {
	l.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		if r := l.try(args...); r.code == 0 {
			return
		} else if time.Now().After(deadline) {
			l.t.Fatalf("ferry %s: %v", strings.Join(args, " "), r)
		}
	}
}

func TestAStoppedVMWaitsForTheHostThatMayHaveItsDisk(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("qemu")).up()
	l.ferry("vm", "stop", "db-0", "--force")
	flushed := l.writeToDisk("r0h0")
	drained := make(chan result)
	go func() { drained <- l.try("drain", "r0", "--deadline", "8s") }()
	l.awaitLabel("r1h0", "incoming")
	for allocatedBytes(l.onDrive("r1h0", ".ferry-copy.db-0.raw")) == 0 {
		time.Sleep(time.Millisecond)
	}
	// Nobody carries the source's label to the destination, which then vanishes.
	controllers := []int{l.pid("controller0"), l.pid("controller1")}
	signalAll := func(signal syscall.Signal) {
		for _, pid := range controllers {
			must.Do(t, syscall.Kill(pid, signal))
		}
	}
	signalAll(syscall.SIGSTOP)
	l.awaitLabel("r0h0", "leaving")
	l.ferry("lab", "power", "off", "r1h0")
	signalAll(syscall.SIGCONT)
	if r := <-drained; r.code == 0 {
		t.Fatalf("the rack was called drained: %v", r)
	}
	if r := l.try("host", "check", "r0"); r.code == 0 || !strings.Contains(r.stdout+r.stderr, "leaving for r1h0") {
		t.Errorf("nothing says that r0h0 must keep its power: %v", r)
	}
	l.eventuallyRuns("undrain", "r0")

	const advice = "ferry recover db-0 --lose-writes r1h0"
	wantRefusal := func(saying string, args ...string) {
		t.Helper()
		if r := l.try(args...); r.code == 0 || !strings.Contains(r.stdout+r.stderr, saying) {
			t.Fatalf("ferry %v: want a refusal that says %q, got %v", args, saying, r)
		}
	}
	wantRefusal(advice, "vm", "start", "db-0")
	wantRefusal("not declared down", "recover", "db-0", "--lose-writes", "r1h0")
	l.eventuallyRuns("host", "down", "r1h0")
	wantRefusal(advice, "vm", "start", "db-0", "--fenced")
	wantRefusal("no writes to give up", "recover", "db-0", "--lose-writes", "r0h0")
	l.ferry("recover", "db-0", "--lose-writes", "r1h0")
	l.wantDiskOnlyOn("r0h0", flushed)
	l.ferry("vm", "start", "db-0")
}

func allocatedBytes(path string) int64 {
	var status syscall.Stat_t
	_ = syscall.Stat(path, &status) // a missing file has none
	return status.Blocks * 512
}

func TestAShutOffDomainTakesItsDefinitionAndItsImagesAlong(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("libvirt")).up()
	shutOff := func(host string) {
		must.Get(l.virshOn(host, "destroy", "db-0"))
		if !soon(func() bool { return l.vm("db-0").State == "stopped" }) {
			t.Fatalf("the domain is listed as %+v", l.vm("db-0"))
		}
	}
	config := []byte(strings.Repeat("a config drive, ", 1024))
	must.Do(t, os.WriteFile(l.onDrive("r0h0", "config.iso"), config, 0o644))
	must.Get(l.virshOn("r0h0", "attach-disk", "db-0", filepath.Join(l.dir, "nodes/local/config.iso"), "vdb", "--mode", "readonly", "--sourcetype", "file", "--config"))
	must.Get(l.virshOn("r0h0", "autostart", "db-0"))
	shutOff("r0h0")
	flushed := l.writeToDisk("r0h0")
	l.editDomain("r0h0", func(d *libvirtxml.Domain) {
		d.OS.Loader = &libvirtxml.DomainLoader{Path: "/usr/share/seabios/bios-256k.bin", Readonly: "yes", Type: "pflash"}
		d.OS.NVRam = &libvirtxml.DomainNVRam{Template: "/usr/share/seabios/bios.bin"}
		d.Devices.TPMs = []libvirtxml.DomainTPM{{Model: "tpm-tis", Backend: &libvirtxml.DomainTPMBackend{Emulator: &libvirtxml.DomainTPMBackendEmulator{Version: "2.0"}}}}
	})
	must.Get(l.virshOn("r0h0", "start", "db-0"))
	l.eventually("the domain runs", func() bool { return l.vm("db-0").State == "running" })
	shutOff("r0h0")
	firmware := l.firmwareOn("r0h0", "a variable")

	if said := l.ferry("drain", "r0"); !strings.Contains(said, "given to another host, and still stopped: db-0") {
		t.Errorf("the drain said:\n%s", said)
	}
	l.wantDiskOnlyOn("r1h0", flushed)
	if _, err := l.virshOn("r0h0", "dominfo", "db-0"); err == nil {
		t.Error("the source still has the definition")
	}
	if !regexp.MustCompile(`Autostart: +enable`).MatchString(must.Get(l.virshOn("r1h0", "dominfo", "db-0"))) {
		t.Error("the domain has lost its autostart flag")
	}
	if found, err := os.ReadFile(l.onDrive("r1h0", "config.iso")); !bytes.Equal(found, config) {
		t.Errorf("the read-only image has not arrived: %v", err)
	}
	if l.firmwareOn("r1h0", "") != firmware {
		t.Error("the UEFI variables or the TPM have not arrived")
	}
	must.Get(l.virshOn("r1h0", "start", "db-0"))
	if !soon(func() bool { return l.vm("db-0").State == "running" }) {
		t.Fatalf("Ferry has not connected the domain on its new host: %+v", l.vm("db-0"))
	}
	shutOff("r1h0")
	flushed = l.writeToDisk("r1h0")
	firmware = l.firmwareOn("r1h0", "a later variable")
	t.Log(l.ferry("undrain", "r0", "--return"))
	l.wantDiskOnlyOn("r0h0", flushed)
	if l.firmwareOn("r0h0", "") != firmware {
		t.Error("the domain has come home to its old UEFI variables or TPM")
	}
	must.Get(l.virshOn("r0h0", "start", "db-0"))
}

// editDomain changes the definition with which db-0 next starts.
func (l *lab) editDomain(host string, edit func(*libvirtxml.Domain)) (definition libvirtxml.Domain) {
	must.Do(l.t, definition.Unmarshal(must.Get(l.virshOn(host, "dumpxml", "--inactive", "db-0"))))
	edit(&definition)
	path := filepath.Join(l.t.TempDir(), "db.xml")
	must.Do(l.t, os.WriteFile(path, []byte(must.Get(definition.Marshal())), 0o600))
	must.Get(l.virshOn(host, "define", path))
	return definition
}

// firmwareOn writes into the UEFI variables of db-0, and returns those and the state of its TPM.
func (l *lab) firmwareOn(host, variable string) string {
	dir := l.onDrive(host, "../libvirt/lib/libvirt") + "/"
	variables := must.Get(os.OpenFile(dir+"qemu/nvram/db-0_VARS.fd", os.O_WRONLY, 0))
	defer variables.Close()
	must.Get(variables.WriteString(variable))
	tpm := must.Get(filepath.Glob(dir + "swtpm/*/tpm2/*.permall"))
	if len(tpm) != 1 {
		l.t.Fatalf("%s has the TPMs %q", host, tpm)
	}
	return string(must.Get(os.ReadFile(variables.Name()))) + string(must.Get(os.ReadFile(tpm[0])))
}

// The guest has an overlay, whose base image only its first host has.
func TestARestoredStoreCannotBootTheSpareOfALocalDisk(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("qemu")).up()
	l.ferry("vm", "delete", "db-0")
	local := filepath.Join(l.dir, "nodes/local")
	overlay := func(host string, args ...string) error {
		cmd := exec.Command(args[0], append(args[1:], "top.qcow2")...)
		cmd.Dir = l.onDrive(host, "")
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%v on %s: %w: %s", args, host, err, out)
		}
		return nil
	}
	must.Do(t, overlay("r0h0", "qemu-img", "create", "-f", "qcow2", "-b", "db-0.raw", "-F", "raw"))
	l.ferry("vm", "create", "top", "--at", "r0h0", "--memory", "64MiB", "--disk", filepath.Join(local, "top.qcow2"))
	l.ferry("vm", "stop", "top", "--force")

	controlPlane := []string{"store0", "store1", "store2", "controller0", "controller1"}
	copyDrives := func(from, to string) {
		l.ferry(append([]string{"lab", "power", "off"}, controlPlane...)...)
		for _, node := range controlPlane {
			must.Do(t, drive.Copy(filepath.Join(l.dir, "nodes", node, to), filepath.Join(l.dir, "nodes", node, from)))
		}
		l.ferry(append([]string{"lab", "power", "on"}, controlPlane...)...)
	}
	copyDrives("disk.image", "backup")
	l.eventuallyRuns("drain", "r0")
	must.Do(t, overlay("r1h0", "qemu-io", "-c", "write -P 7 0 4k"))

	l.ferry("lab", "power", "off", "r0h0", "r1h0")
	copyDrives("backup", "disk.image")
	l.ferry("lab", "power", "on", "r0h0")
	l.eventuallyRuns("host", "down", "r1h0")
	for _, command := range []string{"vm start top", "vm start top --fenced", "vm start top --fenced --new-disk", "recover top --boot --fenced", "recover top --lose-writes r1h0", "vm reboot top"} {
		r := l.try(strings.Fields(command)...)
		if t.Log(command, r); r.code == 0 {
			t.Fatalf("ferry %s went through beside a spare", command)
		}
	}
	l.ferry("lab", "power", "on", "r1h0")
	l.eventuallyRuns("host", "up", "r1h0")
	l.eventuallyRuns("vm", "start", "top")
	l.ferry("vm", "stop", "top", "--force")
	must.Do(t, overlay(l.vm("top").Host, "qemu-io", "-c", "read -P 7 0 4k"))
}

func (l *lab) virshOn(host string, args ...string) (string, error) {
	uri := "qemu+unix:///system?socket=" + must.Get(sandbox.Find(l.dir)).Path(libvirtd.Daemon(host).Socket())
	began := time.Now()
	out, err := exec.Command("virsh", append([]string{"--connect", uri}, args...)...).CombinedOutput()
	l.note(began, host+": virsh "+strings.Join(args, " "), fmt.Sprintf("error: %v\n%s", err, out))
	if err != nil {
		return "", fmt.Errorf("virsh %v on %s: %w: %s", args, host, err, out)
	}
	return string(out), nil
}
