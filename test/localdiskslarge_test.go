package test

import (
	"os"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 711. The image is made as virt-manager makes one, and has 320 MiB of tables.
func TestADomainWithALargeQcow2ImageMoves(t *testing.T) {
	d := newFlushingDomain(t)
	must.Get(d.virshOn("r0h0", "destroy", "db-0"))
	d.awaitState("stopped")
	d.forgetFlushes()
	d.qemuImg("create", "-f", "qcow2", "-o", "preallocation=metadata,lazy_refcounts=on", d.onDrive("r0h0", "log.qcow2"), "2T")
	d.editDomain("r0h0", diskTuning{"none", "native", 2, false}.apply)
	d.start("r0h0")
	for _, host := range []string{"r1h0", "r0h0"} {
		d.awaitNewFlushes()
		t.Log(d.ferry("move", "db-0", "--to", host, "--deadline", "5m"))
	}
	d.awaitNewFlushes()
	must.Get(d.virshOn("r0h0", "destroy", "db-0"))
	image, large := d.onDrive("r0h0", "log.qcow2"), d.onDrive("r0h0", "large.qcow2")
	d.qemuImg("check", "-r", "all", image) // a QEMU that is killed leaves lazy counts out of date
	must.Do(t, os.Rename(image, large))
	d.qemuImg("create", "-f", "qcow2", "-b", "large.qcow2", "-F", "qcow2", image, "256M") // the part that has records
	d.wantDisksOnlyOn("r0h0", "r1h0")
}
