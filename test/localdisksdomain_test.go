package test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/system/must"
)

// flushRecordsTwice is flushRecords for two local disks. The workers report on the first disk, which is shared.
const flushRecordsTwice = `
put() { echo "$1" | dd of=/dev/$2 bs=512 seek=$3 oflag=direct conv=sync,fsync status=none; }
work() {
	for n in $(seq $1 3 500000); do
		at=$((n * 1031 % 524288))
		put "record $n" vdb $at && put "record $n" vdc $at && put "flushed $n." vda $1
	done
}
for worker in 1 2 3; do work $worker & done
wait`

// A flushingDomain is the domain db-0. It writes a shared disk, a local raw one through the host's page
// cache, and a local qcow2 overlay of a local base image.
type flushingDomain struct {
	*flushingGuest
	reports string // the path of the shared disk
}

const reportsSize = 4 * 512

var imagesOfDomain = []string{"log.raw", "log.qcow2"}

func newFlushingDomain(t *testing.T, edits ...func(*libvirtxml.Domain)) flushingDomain {
	d := flushingDomain{flushingGuest: &flushingGuest{lab: newLab(t, `
name: flushing-domain
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB, drives: true}
vms: [{group: db, at: [r0], memory: 192MiB, hypervisor: libvirt, disk: true, disk_size: 16MiB, policy: {max_silence: 2s}}]
`).up()}}
	d.qemuImg("create", d.onDrive("r0h0", "log.raw"), "256M")
	d.qemuImg("create", d.onDrive("r0h0", "base.raw"), "256M")
	d.qemuImg("create", "-f", "qcow2", "-b", "base.raw", "-F", "raw", d.onDrive("r0h0", "log.qcow2"))

	guest := diskGuestSpec(must.Get(linux.Recipe{Ferry: "busybox", Script: flushRecordsTwice}.Build(filepath.Join(filepath.Dir(d.file), "initrd")))).Guest
	definition := d.editDomain("r0h0", func(definition *libvirtxml.Domain) {
		definition.OS.Kernel, definition.OS.Initrd, definition.OS.Cmdline = guest.Kernel, guest.Initrd, guest.Cmdline
		for i, cache := range []string{"writeback", "none"} {
			definition.Devices.Disks = append(definition.Devices.Disks, libvirtxml.DomainDisk{
				Driver: &libvirtxml.DomainDiskDriver{Name: "qemu", Type: filepath.Ext(imagesOfDomain[i])[1:], Cache: cache},
				Source: &libvirtxml.DomainDiskSource{File: &libvirtxml.DomainDiskSourceFile{File: d.dir + "/nodes/local/./" + imagesOfDomain[i]}}, // as a script may spell it
				Target: &libvirtxml.DomainDiskTarget{Dev: "vd" + "bc"[i:i+1], Bus: "virtio"},
			})
		}
		for _, edit := range edits {
			edit(definition)
		}
	})
	must.Get(d.virshOn("r0h0", "destroy", "db-0"))
	d.awaitState("stopped")
	d.start("r0h0")
	d.reports = d.inSandbox(definition.Devices.Disks[0].Source.File.File)
	d.said = func() string { return string(must.Get(os.ReadFile(d.reports))[:reportsSize]) }
	d.image = definition.UUID
	d.awaitFlushes()
	return d
}

// forgetFlushes is for a domain that does not run. Its next boot counts from one again.
func (d flushingDomain) forgetFlushes() {
	reports := must.Get(os.OpenFile(d.reports, os.O_WRONLY, 0))
	defer reports.Close()
	must.Get(reports.Write(make([]byte, reportsSize)))
	clear(d.flushed[:])
}

func (d flushingDomain) awaitState(state string) {
	d.t.Helper()
	d.eventually("the domain is "+state, func() bool { return strings.Contains(d.try("vm", "list", "db-0").stdout, state) })
}

func (d flushingDomain) start(host string) {
	d.t.Helper()
	d.eventuallyObeyed("libvirt starts the domain on "+host, func() error {
		_, err := d.virshOn(host, "start", "db-0")
		return err
	})
	d.awaitState("running")
}

// wantDisksOnlyOn is for a domain that does not run.
func (d flushingDomain) wantDisksOnlyOn(host, other string) {
	for _, image := range imagesOfDomain {
		(&flushingGuest{lab: d.lab, image: image, flushed: d.flushed}).wantEveryRecord(host)
		if _, err := os.Stat(d.onDrive(other, image)); err == nil {
			d.t.Errorf("%s could boot its old copy of %s", other, image)
		}
	}
}

func (d flushingDomain) wantNoBitmap(host string) {
	d.t.Helper()
	d.eventually("QEMU has nothing of Ferry's", func() bool {
		nodes, err := d.virshOn(host, "qemu-monitor-command", "db-0", "query-named-block-nodes")
		return err == nil && !strings.Contains(nodes, "ferry-writes")
	})
}

func TestARunningDomainKeepsEveryFlushedWriteAsItsLocalDisksMove(t *testing.T) {
	d := newFlushingDomain(t)
	must.Do(t, os.WriteFile(d.onDrive("r1h0", "log.qcow2"), []byte("a stranger's"), 0o600))
	if r := d.try("drain", "r0", "--dry-run"); r.code == 0 || !strings.Contains(r.String(), "another file is at") {
		t.Fatalf("a stranger's file was no obstacle: %v", r)
	}
	must.Do(t, os.Remove(d.onDrive("r1h0", "log.qcow2")))

	d.eventuallyRuns("drain", "r0", "--prepare", "--id", "ahead")
	d.ferry("cancel", "ahead")
	d.wantNoBitmap("r0h0")
	d.ferry("drain", "r0", "--prepare")
	d.awaitFlushes()
	t.Log(d.ferry("drain", "r0", "--deadline", "2m"))
	d.awaitFlushes()
	t.Log(d.ferry("undrain", "r0", "--return", "--deadline", "2m"))
	d.awaitFlushes()

	d.ferry("drain", "r0", "--prepare")
	must.Get(d.virshOn("r0h0", "blockresize", "db-0", "vdb", "300M"))
	must.Get(d.virshOn("r0h0", "blockresize", "db-0", "vdc", "300M"))
	t.Log(d.ferry("drain", "r0", "--deadline", "2m"))
	d.awaitFlushes()
	d.ferry("lab", "power", "off", "r0h0", "r1h0")
	d.ferry("lab", "power", "on", "r0h0", "r1h0")
	d.wantDisksOnlyOn("r1h0", "r0h0")
	d.start("r1h0")

	d.eventuallyRuns("undrain", "r0")
	d.eventuallyRuns("drain", "r1", "--prepare", "--id", "orphaned")
	must.Do(t, syscall.Kill(d.pid("r1h0"), syscall.SIGSTOP))
	d.ferry("lab", "power", "off", "r0h0")
	keeper, _ := d.process("ferry-domain-keeper")
	d.restartAgent("r1h0", keeper)
	d.wantNoBitmap("r1h0")
}

func TestADomainThatDiesAsItArrivesBootsOnlyBesideItsNewDisks(t *testing.T) {
	t.Parallel()
	t.Run("the source keeps its power", func(t *testing.T) { loseAnArrivingDomain(t, false) })
	t.Run("the source loses power", func(t *testing.T) { loseAnArrivingDomain(t, true) })
}

func loseAnArrivingDomain(t *testing.T, cutsSource bool) {
	d := newFlushingDomain(t)
	moved := d.cutDestinationAsTheDiskArrives("db-0")
	if r := d.try("recover", "db-0", "--resume", "--fenced"); r.code == 0 {
		t.Fatalf("the old memory was resumed without the host of the true disks: %v", r)
	}
	if cutsSource {
		d.ferry("lab", "power", "off", "r0h0")
		d.ferry("lab", "power", "on", "r0h0")
	}
	if _, err := d.virshOn("r0h0", "start", "db-0"); err == nil {
		t.Fatal("the source has booted its old disks")
	}
	d.ferry("lab", "power", "on", "r1h0")
	d.awaitLabelOf(d.image, "r1h0", "live")
	d.eventually("the disks have their names", func() bool { return allocatedBytes(d.onDrive("r1h0", "log.qcow2")) > 0 })
	d.wantDisksOnlyOn("r1h0", "r0h0")
	d.start("r1h0")
	t.Log(<-moved)
}
