package test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// Bug 962. A lock on the new base's digest stands in for the time that a large image takes to read.
func TestAStopKeepsTheSnapshotOfATransientDomain(t *testing.T) {
	const image = "/var/lib/libvirt/images/db.raw"
	l, here, _ := newLibvirtLab(t)
	here.sh("mkdir -p $(dirname %s) /run/libvirt/ferry-digests; cp %s %[1]s", image, l.image("db.raw", 'A'))
	here.adopt(diskXML(image, "raw", "vda", ""))
	here.sh("virsh undefine db")
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Transient && p.Log.Mark != "" })

	digest := fmt.Sprintf("/run/libvirt/ferry-digests/%x", sha256.Sum256([]byte(image)))
	here.daemon("flock", "flock", digest, "sh", "-c", "touch /run/locked; sleep 15")
	here.sh("until [ -f /run/locked ]; do sleep 0.05; done; virsh snapshot-create-as db top --disk-only --no-metadata")
	l.expect(0, "vm stop db --force")
	l.expect(0, "vm start db")
	here.sh("virsh domblklist db | grep db.top")
}

// Bug 985.
func TestATransientDomainStartsAgainOnceItsCDIsBack(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	cd := l.image("cd.iso", 'B')
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "") + `<disk type='file' device='cdrom'><source file='` + cd + `'/><target dev='hdc'/><readonly/></disk>`)
	here.sh("virsh undefine db")
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Transient && p.Log.Mark != "" })

	here.sh("mv %s %[1]s.away", cd)
	l.expect(0, "vm stop db --force")
	here.sh("mv %s.away %[1]s", cd)
	l.expect(0, "vm start db")
}
