package test

import (
	"strings"
	"testing"
)

// Bugs 1881 and 2004. The disk's old image is left on one host, the disk itself on the other, and Ferry has not moved the domain.
func TestNoBootUsesAnImageThatADetachedDiskHasLeft(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "") + "<controller type='scsi' model='virtio-scsi'/>" +
		strings.Replace(diskXML(l.image("data.old", 'B'), "raw", "sda", ""), "virtio", "scsi", 1))
	here.sh(`cd %s; virsh dumpxml db --inactive >old.xml; virsh blockcopy db sda $PWD/data.new --transient-job --wait --pivot
		virsh dumpxml db --inactive >new.xml`, l.shared)
	l.expect(0, "vm stop db --force")
	there.sh("virsh define %s/new.xml; virsh start db", l.shared)
	l.eventuallyRuns("vm", "adopt", "db", "--at", there.name, "--max-silence", "10s")
	there.sh("virsh detach-disk db sda --persistent")
	l.expect(0, "vm stop db --force")

	there.sh("virsh define %s/old.xml", l.shared)
	there.wantRefusal("data.new", "virsh start db")
	l.expect(3, "vm start db --at r1h0", "data.new", "--new-disk")
	there.sh("virsh define %s/new.xml", l.shared)
	l.expect(0, "vm start db --at r1h0")
}
