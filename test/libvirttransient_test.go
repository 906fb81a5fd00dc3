package test

import (
	"testing"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// Bug 994. No other host may send a definition that names this disk without bringing it, or that has such an element.
func TestATransientDomainBootsAgainOnItsOwnHostWhateverItHas(t *testing.T) {
	const image = libvirt.ImagesDir + "/db.raw"
	l, here, there := newLabWithDrives(t)
	here.confine()
	here.sh("cp %s %s", l.image("db.raw", 'A'), image)
	here.start("db", domainXML("db", diskXML(image, "raw", "vda", "")+diskXML(l.image("scratch.raw", 'B'), "raw", "vdb", "<transient/>")))
	here.sh("virsh destroy db; virsh undefine db; virsh create /run/domain.xml")
	l.ferry("vm", "adopt", "db", "--at", here.name, "--max-silence", "10s")
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Transient })

	l.expect(0, "vm reboot db --timeout 1s")
	here.awaitTicks("db")
	l.expect(0, "vm stop db --force")
	l.expect(0, "vm start db")
	here.awaitTicks("db")
	there.awaitRefusal("transient")
}
