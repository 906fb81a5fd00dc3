package test

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

func (h *libvirtHost) createPool(dir string) {
	h.sh("mkdir -p %[1]s; virsh pool-create-as images dir --target %[1]s", dir)
}

// Bug 860.
func TestALocalDiskThatIsAPoolsVolumeMoves(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	image := l.localImage(here)
	here.createPool(libvirt.ImagesDir)
	here.adopt("<disk type='volume'><driver type='raw'/><source pool='images' volume='db.raw'/><target dev='vda' bus='virtio'/></disk>")
	there.awaitRefusal("storage pool images")
	there.createPool(libvirt.ImagesDir)
	l.expect(0, "move db --to r1h0 --deadline 2m")
	there.awaitTicks("db")
	l.expect(0, "vm stop db --force")
	l.eventually("the first copy is a spare", func() bool { return !here.succeeds("test -e %s", image) })

	l.image("db.raw", 'B')
	here.sh("virsh pool-destroy images")
	here.createPool(l.shared)
	if said := l.ferry("drain", "r1h0"); l.vm("db").Host != "r1h0" || !strings.Contains(said, "volume") {
		t.Fatal("the domain had to stay away from a pool with another file of that name:", said)
	}
	here.sh("virsh pool-destroy images")
	here.createPool(libvirt.ImagesDir)
	l.expect(0, "undrain r1h0")
	l.expect(0, "drain r1h0")
	l.eventuallyRuns("vm", "start", "db")
	here.awaitTicks("db")
}

// Bug 861.
func TestALocalDiskOfTheNextBootMovesWithItsRunningDomain(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.localImage(here), "raw", "vda", ""))
	next := libvirt.ImagesDir + "/next.raw"
	here.sh("head -c 1M /dev/urandom >%[1]s; virsh attach-disk db %[1]s vdb --config", next)
	written := make(chan string, 1)
	l.at(trace.Pausing, func() {
		written <- here.sh("echo late | dd of=%[1]s conv=notrunc status=none; md5sum %[1]s", next)
	})
	l.expect(0, "move db --to r1h0 --deadline 2m")
	if got, want := there.sh("md5sum %s", next), <-written; got != want {
		t.Errorf("the disk has arrived as %s, want %s", got, want)
	}
	l.eventually("the source cannot boot its copy", func() bool { return !here.succeeds("test -e %s", next) })
	l.expect(0, "vm reboot db --force")
	there.sh("virsh domblklist db | grep next.raw")
}

// Bug 861. The domain's other disk is shared.
func TestADiskOfTheNextBootStaysWithAnybodyElseWhoUsesIt(t *testing.T) {
	const next, other = libvirt.ImagesDir + "/next.raw", libvirt.ImagesDir + "/other.raw"
	l, here, there := newLabWithDrives(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	here.sh("head -c 1M /dev/urandom | tee %[2]s >%[1]s; virsh attach-disk db %[1]s vdb --config; virsh attach-disk db %[2]s vdc --config", next, other)
	sum := here.sh("md5sum %s", next)

	l.ferry("drain", here.name, "--prepare")
	idle := strings.TrimSpace(here.sh("sleep 600 3>>%s >/dev/null 2>&1 & echo $!", next))
	l.ferry("drain", here.name, "--deadline", "5m", "--id", "held", "--detach")
	l.eventuallySays("explain held db", "another program has "+next+" open")
	l.ferry("cancel", "held")
	if r := l.try("attach", "held"); r.code == 0 || l.vm("db").Host != here.name || there.succeeds("test -e %s", next) {
		t.Fatal("the disk has left a program that has it open:", r)
	}
	here.sh("kill %s; test -e %s", idle, next)
	l.ferry("undrain", here.name)

	l.ferry("drain", here.name, "--prepare")
	here.sh("virsh detach-disk db vdc --config; virsh define /dev/stdin <<'END'\n%s\nEND", domainXML("web", diskXML(other, "raw", "vda", "")))
	l.expect(0, "drain "+here.name+" --deadline 2m")
	if got := there.sh("md5sum %s", next); got != sum {
		t.Errorf("the disk has arrived as %s, want %s", got, sum)
	}
	l.eventually("the source cannot boot its copy", func() bool { return !here.succeeds("test -e %s", next) })
	here.sh("test -e %s", other)
}

// Bug 862.
func TestADryRunRefusesABaseThatIsNamedFromBehindALink(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.sh("cd %s; mkdir -p far/own; ln -s far/own link; cp %s far/db.raw; qemu-img create -f qcow2 -F raw -b ../db.raw link/db.qcow2", libvirt.ImagesDir, l.localImage(here))
	here.adopt(diskXML(libvirt.ImagesDir+"/link/db.qcow2", "qcow2", "vda", ""))
	there.awaitRefusal(`".." after a symbolic link`)
}

// Bug 863.
func TestADrainNamesAStoppedTransientDomainWhoseDiskStays(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adopt(diskXML(l.localImage(here), "raw", "vda", ""))
	here.sh("virsh undefine db")
	l.expect(0, "vm stop db --force")
	l.expect(0, "drain r0h0 --dry-run", "db", "transient")
	l.expect(0, "drain r0h0", "db", "transient")
	l.expect(0, "undrain r0h0")
	l.expect(0, "vm start db")
}
