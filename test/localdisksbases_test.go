package test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"libvirt.org/go/libvirtxml"

	"github.com/tallowmere/ferry/internal/system/must"
)

// localPath is where a host's VMs find a file of its drive.
func (l *lab) localPath(name string) string { return filepath.Join(l.dir, "nodes/local", name) }

// installImage puts a raw image of 1 MiB, full of one byte, at a name.
func (l *lab) installImage(host, name string, fill byte) {
	must.Do(l.t, os.WriteFile(l.onDrive(host, "new"), bytes.Repeat([]byte{fill}, 1<<20), 0o644))
	must.Do(l.t, os.Rename(l.onDrive(host, "new"), l.onDrive(host, name)))
}

func (l *lab) makeOverlay(host, name, base string) {
	must.Get(exec.Command("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", base, l.onDrive(host, name)).Output())
}

func (l *lab) shutOffDomain(host string) {
	l.t.Helper()
	must.Get(l.virshOn(host, "destroy", "db-0"))
	l.eventually("the domain is stopped", func() bool { return l.vm("db-0").State == "stopped" })
}

// setSecondDisk changes the next boot of db-0.
func (l *lab) setSecondDisk(host, format string, source libvirtxml.DomainDiskSource) {
	l.editDomain(host, func(d *libvirtxml.Domain) {
		d.Devices.Disks = append(d.Devices.Disks[:1], libvirtxml.DomainDisk{
			Driver: &libvirtxml.DomainDiskDriver{Name: "qemu", Type: format}, Source: &source, Target: &libvirtxml.DomainDiskTarget{Dev: "vdb", Bus: "virtio"},
		})
	})
}

func (l *lab) localFile(name string) libvirtxml.DomainDiskSource {
	return libvirtxml.DomainDiskSource{File: &libvirtxml.DomainDiskSourceFile{File: l.localPath(name)}}
}

// wantStoppedDomainStays drains r0, and opens it again. The dry run has to give the same reason.
func (l *lab) wantStoppedDomainStays(reason string) {
	l.t.Helper()
	dryRun := l.ferry("drain", "r0", "--dry-run")
	for _, said := range []string{l.ferry("drain", "r0"), dryRun} {
		if l.vm("db-0").Host != "r0h0" || !strings.Contains(strings.Join(strings.Fields(said), " "), reason) {
			l.t.Fatalf("db-0 is on %s, and had to stay because of %q:\n%s", l.vm("db-0").Host, reason, said)
		}
	}
	l.ferry("undrain", "r0")
}

func TestADomainGoesOnlyWhereItsBasesNameLeadsToTheSameImage(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("libvirt")).up()
	for host, version := range map[string]string{"r0h0": "1.raw", "r1h0": "2.raw"} {
		l.installImage(host, version, version[0])
		must.Do(t, os.Symlink(version, l.onDrive(host, "current.raw")))
	}
	l.makeOverlay("r0h0", "top.qcow2", "current.raw")
	l.setSecondDisk("r0h0", "qcow2", l.localFile("top.qcow2"))
	l.shutOffDomain("r0h0")
	l.wantStoppedDomainStays("has other contents")

	must.Do(t, os.Remove(l.onDrive("r1h0", "current.raw")))
	l.ferry("drain", "r0")
	if found, err := os.ReadFile(l.onDrive("r1h0", "current.raw")); l.vm("db-0").Host != "r1h0" || !bytes.HasPrefix(found, []byte("111")) {
		t.Errorf("the domain is on %s, and its base begins with %.3q: %v", l.vm("db-0").Host, found, err)
	}
}

func TestADomainStaysWithADeviceThatCannotBeIdentified(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("libvirt")).up()
	for _, host := range []string{"r0h0", "r1h0"} { // no driver has this number
		must.Get(exec.Command("mknod", l.onDrive(host, "data"), "b", "240", "7").Output())
	}
	l.setSecondDisk("r0h0", "raw", libvirtxml.DomainDiskSource{Block: &libvirtxml.DomainDiskSourceBlock{Dev: l.localPath("data")}})
	if r := l.try("drain", "r0", "--dry-run"); r.code == 0 || !strings.Contains(r.String(), "WWID") {
		t.Errorf("the device of the next boot was no obstacle: %v", r)
	}
	l.shutOffDomain("r0h0")
	l.wantStoppedDomainStays("has no WWID")
}

func TestAnotherDomainsDiskNeverBecomesABase(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("libvirt")).up()
	l.installImage("r0h0", "golden.raw", 'g')
	l.installImage("r1h0", "golden.raw", 'g')
	builder := filepath.Join(t.TempDir(), "builder.xml")
	must.Do(t, os.WriteFile(builder, []byte(`<domain type='qemu'><name>builder</name><memory unit='MiB'>16</memory><os><type>hvm</type></os><devices>`+
		diskXML(l.localPath("golden.raw"), "raw", "vda", "")+`</devices></domain>`), 0o600))
	must.Get(l.virshOn("r1h0", "define", builder))
	l.makeOverlay("r0h0", "clone.qcow2", "golden.raw")
	must.Get(l.virshOn("r0h0", "attach-disk", "db-0", l.localPath("clone.qcow2"), "vdb", "--subdriver", "qcow2", "--sourcetype", "file", "--config"))
	l.shutOffDomain("r0h0")
	l.wantStoppedDomainStays("a disk that builder writes")

	l.ferry("vm", "start", "db-0")
	if r := l.try("drain", "r0", "--dry-run"); r.code == 0 || !strings.Contains(r.String(), "builder") {
		t.Errorf("the builder was no obstacle to the running clone: %v", r)
	}
	must.Get(l.virshOn("r1h0", "undefine", "builder"))
	l.shutOffDomain("r0h0")
	if said := l.ferry("drain", "r0", "--dry-run"); strings.Contains(said, "not moved") {
		t.Errorf("the dry run still leaves the clone behind:\n%s", said)
	}
	if said := l.ferry("drain", "r0"); l.vm("db-0").Host != "r1h0" {
		t.Errorf("the clone has stayed, although nobody writes its base:\n%s", said)
	}
}

func TestAGuestNeverResumesOnABaseThatWasReplacedAfterItsCopy(t *testing.T) {
	g := newFlushingGuest(t, "qcow2")
	g.ferry("vm", "stop", "log", "--force")
	g.installImage("r0h0", "base.raw", 0)
	g.installImage("r1h0", "base.raw", 0)
	g.qemuImg("create", "-f", "qcow2", "-F", "raw", "-b", "base.raw", g.onDrive("r0h0", g.image), "256M")
	g.ferry("vm", "start", "log", "--at", "r0h0", "--new-disk")
	g.ferry("drain", "r0", "--prepare")
	g.installImage("r1h0", "base.raw", 1)
	if r := g.try("drain", "r0", "--deadline", "20s"); r.code == 0 || g.vm("log").Host != "r0h0" {
		t.Fatalf("the guest is on %s: %v", g.vm("log").Host, r)
	}
	g.eventually("the guest runs on", func() bool { return g.vm("log").State == "running" })
}
