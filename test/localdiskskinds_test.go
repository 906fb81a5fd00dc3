package test

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/knownbug"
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
	bug := knownbug.Expect(t, 861, "next.raw")
	defer bug.End()
	if r := l.try("move", "db", "--to", "r1h0", "--deadline", "2m"); r.code != 0 {
		bug.Error(r)
	} else if !there.succeeds("test -e %s", next) {
		t.Error("the domain has moved without its disk")
	}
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
