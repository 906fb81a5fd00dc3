package test

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// Bug 994. No other host may send a definition that names this disk without bringing it, or that has such an element.
func TestATransientDomainBootsAgainOnItsOwnHostWhateverItHas(t *testing.T) {
	const image = libvirt.ImagesDir + "/db.raw"
	l, here, there := newLabWithDrives(t)
	here.confine()
	here.sh("cp %s %s", l.image("db.raw", 'A'), image)
	scratch, base := l.shared+"/scratch.qcow2", l.image("base.raw", 'B')
	here.sh("qemu-img create -q -f qcow2 -u -F raw -b /gone.raw %s 1M", scratch)
	chain := "<backingStore type='file'><format type='raw'/><source file='" + base + "'/></backingStore>"
	here.start("db", domainXML("db", diskXML(image, "raw", "vda", "")+diskXML(scratch, "qcow2", "vdb", chain+"<transient/>")))
	here.sh("virsh destroy db; virsh undefine db; virsh create /run/domain.xml")
	l.ferry("vm", "adopt", "db", "--at", here.name, "--max-silence", "10s")
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Transient })

	l.expect(0, "vm reboot db --timeout 1s")
	here.awaitTicks("db")
	l.expect(0, "vm stop db --force")
	l.expect(0, "vm start db")
	here.awaitTicks("db")

	l.expect(0, "vm stop db --force")
	here.sh("printf '#!/bin/sh\\n[ $1/$2 != db/start ]' | install /dev/stdin /etc/libvirt/hooks/qemu.d/refuse")
	if failed := l.try("vm", "start", "db"); failed.code == 0 || !strings.Contains(failed.String(), "libvirt cannot start the domain") {
		t.Fatalf("libvirt's hook has not refused the start: %v", failed)
	}
	here.sh("rm /etc/libvirt/hooks/qemu.d/refuse")
	l.expect(0, "vm start db --new-disk") // even a failed start ends the image log
	here.awaitTicks("db")
	here.sh("virsh dumpxml db | grep %s", base)
	there.awaitRefusal("transient")
}

// Bug 995.
func TestATransientDomainDoesNotStartOnAnotherBase(t *testing.T) {
	const base, top = libvirt.ImagesDir + "/base.raw", libvirt.ImagesDir + "/top.qcow2"
	l, here, _ := newLabWithDrives(t)
	own := l.image("own.raw", 'A')
	here.sh("cp %s %s; qemu-img create -q -f qcow2 -F raw -b %[2]s %s", own, base, top)
	here.adopt(diskXML(top, "qcow2", "vda", ""))
	here.sh("virsh undefine db")
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Transient && p.Log.Mark != "" })
	l.expect(0, "vm stop db --force")

	here.sh("cp %s %s.new; mv %[2]s.new %[2]s", l.image("other.raw", 'B'), base)
	l.expect(3, "vm start db", base)
	here.sh("cp %s %s.new; mv %[2]s.new %[2]s", own, base)
	l.expect(0, "vm start db --new-disk")
	here.awaitTicks("db")
}
