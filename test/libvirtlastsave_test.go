package test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"syscall"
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

// Bug 1000. The share has only the domain's CD.
func TestAForcedStopKeepsATransientDomainWhoseShareHasStalled(t *testing.T) {
	for name, title := range map[string]string{"unedited": "old", "edited": "new"} {
		t.Run(name, func(t *testing.T) {
			l, here, _ := newLibvirtLab(t)
			disks := diskXML(l.localImage(here), "raw", "vda", "") + `<disk type='file' device='cdrom'><source file='` + l.image("cd.iso", 'B') +
				`'><seclabel model='dac' relabel='no'/></source><target dev='hdc'/><readonly/></disk>`
			here.sh("virsh create /dev/stdin <<'END'\n%s\nEND\nvirsh desc db --title old", domainXML("db", disks))
			l.expect(0, "vm adopt db --at "+here.name)
			l.awaitDefinition("db", func(p libvirt.Portable) bool {
				return p.Transient && p.Log.Mark != "" && strings.Contains(p.Definition, "<title>old")
			})

			l.freeze(l.server)
			defer syscall.Kill(l.server, syscall.SIGCONT)
			here.kill(here.pids(l.bin)...)
			here.sh("virsh desc db --title %s", title)
			here.startAgent()
			l.eventuallySays("vm list db", "running")
			l.expect(0, "vm stop db --force")
			if here.succeeds("virsh list --name | grep -x db") {
				t.Fatal("db still runs")
			}
			syscall.Kill(l.server, syscall.SIGCONT)
			l.expect(0, "vm start db")
			here.sh("virsh desc db --title | grep -x %s; virsh domblklist db | grep cd.iso", title)
		})
	}
}

// Bug 1002.
func TestAnUndefinedDomainStartsAgainWithTheDisksThatItHadLast(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	here.sh("virsh undefine db; virsh attach-disk db %s vdb", l.image("added.raw", 'B'))
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Transient && p.Log.Mark != "" })
	l.expect(0, "vm stop db --force")
	l.expect(0, "vm start db")
	if !here.hasSecondDisk() {
		t.Error("db has lost a disk")
	}
}

// Bugs 1003 and 1004.
func TestAnEvacuationGoesByTheImagesThatADomainHadLast(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	cd := l.image("cd.raw", 'B')
	here.adoptOther("touched", diskXML(l.image("touched.raw", 'A'), "raw", "vda", "")+diskXML(cd, "raw", "vdb", "<readonly/>"))
	here.adoptOther("optional", diskXML(l.image("optional.raw", 'A'), "raw", "vda", "")+`<disk type='file' device='cdrom'><source file='`+cd+`.none' startupPolicy='optional'/><target dev='hdc'/><readonly/></disk>`)
	here.adoptOther("db", "")
	for _, name := range []string{"touched", "optional"} {
		l.awaitDefinition(name, func(p libvirt.Portable) bool { return p.Log.Mark != "" })
	}
	here.sh(`touch -d @1000 %s; virsh dumpxml db --inactive >/run/old.xml; virsh snapshot-create-as db top --disk-only --no-metadata
		virsh define /run/old.xml; virsh desc db --config --title last`, cd)
	l.awaitDefinition("db", func(p libvirt.Portable) bool {
		return strings.Contains(p.Definition, "<title>last") && p.Log.Mark != "" &&
			here.succeeds("grep %s %s && sha256sum /etc/libvirt/qemu/db.xml | grep %s", p.Log.Mark, p.Log.Path, p.Log.Revision.Digest)
	})
	l.awaitDefinition("touched", func(p libvirt.Portable) bool {
		return slices.ContainsFunc(p.Files, func(f libvirt.File) bool { return f.Modified == 1000e9 })
	})
	here.powerOff()
	l.expect(1, "host evacuate r0h0 --fenced", "db.top")
	there.awaitTicks("touched")
	there.awaitTicks("optional")
	l.expect(0, "vm start db --fenced --new-disk")
}

// Bug 1005.
func TestAStoppedTransientDomainStartsFromACompactedImage(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	image := l.localImage(here)
	here.adopt(diskXML(image, "raw", "vda", ""))
	here.sh("virsh undefine db")
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Transient && p.Log.Mark != "" })
	l.expect(0, "vm stop db --force")
	here.sh("cp --sparse=always %s %[1]s.new; mv %[1]s.new %[1]s", image)
	l.expect(0, "vm start db")
	here.awaitTicks("db")
}
