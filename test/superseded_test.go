package test

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/knownbug"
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

// The other host runs the domain by hand, and nobody adopts it there.
func TestNoBootUsesAnImageThatAnUnadoptedRunHasLeft(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	bug := knownbug.Expect(t, 2117, "has booted from its old image")
	defer bug.End()
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	here.sh("virsh dumpxml db --inactive >%s/old.xml", l.shared)
	l.expect(0, "vm stop db --force")
	there.sh("virsh create %s/old.xml; virsh blockcopy db vda %[1]s/db.new --wait --pivot", l.shared)
	there.awaitTicks("db")
	there.sh("virsh destroy db")

	var start result
	l.eventually("the start is judged", func() bool {
		start = l.try("vm", "start", "db", "--at", here.name)
		return start.code == 0 || strings.Contains(start.String(), "--new-disk")
	})
	if start.code == 0 {
		bug.Errorf("db has booted from its old image")
	}
}
