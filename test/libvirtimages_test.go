package test

import (
	"fmt"
	"testing"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// In these tests a running domain writes a shared disk, and reads images on its host's own drive.

// newLabWithDrives gives each host a drive of its own for libvirt's directory of images.
func newLabWithDrives(t *testing.T) (l *libvirtLab, here, there *libvirtHost) {
	l, here, there = newLibvirtLab(t)
	for _, h := range []*libvirtHost{here, there} {
		h.sh("mkdir -p %s; mkfs.ext4 -q /run/drive 64M; mount -o loop /run/drive %[1]s", libvirt.ImagesDir)
	}
	return l, here, there
}

// Bug 991.
func TestADomainThatNamesItsBaseMovesOnlyToAnEqualOne(t *testing.T) {
	const base = libvirt.ImagesDir + "/base.raw"
	l, here, there := newLabWithDrives(t)
	own, other, top := l.image("own.raw", 'A'), l.image("other.raw", 'B'), l.shared+"/top.qcow2"
	here.sh("cp %s %s; qemu-img create -q -f qcow2 -F raw -b %[2]s %s", own, base, top)
	here.adopt(diskXML(top, "qcow2", "vda", fmt.Sprintf("<backingStore type='file'><format type='raw'/><source file='%s'/></backingStore>", base)))
	there.sh("cp %s %s", other, base)
	there.awaitRefusal(base)

	there.sh("cp %s %s.new; mv %[2]s.new %[2]s", own, base) // the first file on each drive has the same inode
	l.moveDomain("move", "db", "--to", there.name)
	there.awaitTicks("db")

	l.expect(0, "vm stop db --force")
	l.expect(0, "vm start db --at "+here.name)
	here.awaitTicks("db")
}

// Bug 992.
func TestADrainBringsAnImageThatWasAttachedAfterItsPreparation(t *testing.T) {
	const image = libvirt.ImagesDir + "/seed.iso"
	l, here, there := newLabWithDrives(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	l.ferry("drain", here.name, "--prepare")
	seed := l.image("seed.iso", 'B')
	here.sh("cp %s %s; virsh attach-disk db %[2]s vdb --sourcetype file --mode readonly --persistent", seed, image)

	l.expect(0, "drain "+here.name)
	there.awaitTicks("db")
	there.sh("cmp %s %s", seed, image)
}

// Bug 993.
func TestADryRunVetsAnImageThatComesWithoutADisk(t *testing.T) {
	const image = libvirt.ImagesDir + "/seed.iso"
	l, here, there := newLabWithDrives(t)
	there.confine()
	here.sh("cp %s %s", l.image("seed.iso", 'B'), image)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "") + diskXML(image, "raw", "vdb", "<readonly/>"))
	there.awaitRefusal(image, "try: ferry allow read-only:"+image+"\n")

	there.confine(libvirt.ImagesDir)
	l.moveDomain("move", "db", "--to", there.name)
	there.awaitTicks("db")
}

// Bug 992.
func TestADrainBringsAnImageThatWasRewrittenAfterItsPreparation(t *testing.T) {
	const image = libvirt.ImagesDir + "/seed.iso"
	l, here, there := newLabWithDrives(t)
	here.sh("cp %s %s", l.image("first.iso", 'B'), image)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "") + diskXML(image, "raw", "vdb", "<readonly/>"))
	l.ferry("drain", here.name, "--prepare")
	second := l.image("second.iso", 'C')
	here.sh("cp %s %s", second, image)

	l.expect(0, "drain "+here.name+" --deadline 2m")
	there.awaitTicks("db")
	there.sh("cmp %s %s", second, image)
}

// Bug 992.
func TestADrainBringsAnImageAgainThatWasDeletedAfterItsPreparation(t *testing.T) {
	const image = libvirt.ImagesDir + "/seed.iso"
	l, here, there := newLabWithDrives(t)
	seed := l.image("seed.iso", 'B')
	here.sh("cp %s %s", seed, image)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "") + diskXML(image, "raw", "vdb", "<readonly/>"))
	l.ferry("drain", here.name, "--prepare")
	there.sh("rm %s", image)

	l.expect(0, "drain "+here.name+" --deadline 2m")
	there.awaitTicks("db")
	there.sh("cmp %s %s", seed, image)
}
