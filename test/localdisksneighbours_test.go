package test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

func TestAStalledShareOfAnotherDomainHoldsUpNoLocalDisk(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	overlay := libvirt.ImagesDir + "/db.qcow2"
	here.sh("qemu-img create -f qcow2 -F raw -b %s %s", l.localImage(here), overlay)
	here.adopt(diskXML(overlay, "qcow2", "vda", ""))
	here.sh("qemu-img create -f qcow2 %s/other.qcow2 1M", l.shared)
	for _, h := range l.hosts {
		h.sh("ln -s %s %s/share", l.shared, libvirt.ImagesDir)
		h.sh("virsh define /dev/stdin <<'END'\n%s\nEND", domainXML("other", diskXML(libvirt.ImagesDir+"/share/other.qcow2", "qcow2", "vda", "")))
	}
	l.freeze(l.server)
	defer syscall.Kill(l.server, syscall.SIGCONT)
	l.expect(0, "move db --to r1h0 --deadline 2m")
	there.awaitTicks("db")
}

func TestATemplateStaysWithACloneOfTheOtherKind(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("libvirt")).up()
	l.ferry("host", "label", "r0h0", "zone=pci")
	wantKept := func(image, clone string) {
		for _, flag := range []string{"--dry-run", "--deadline=2m"} {
			said := strings.Join(strings.Fields(l.ferry("drain", "r0", flag)), " ")
			if _, err := os.Stat(l.onDrive("r0h0", image)); err != nil || !strings.Contains(said, "that "+clone+" reads") {
				t.Errorf("%s had to stay with %s: %v\n%s", image, clone, err, said)
			}
		}
		l.ferry("undrain", "r0")
	}
	createStopped := func(name, image string, flags ...string) {
		l.ferry(append([]string{"vm", "create", name, "--at", "r0h0", "--memory", "64MiB", "--disk", l.localPath(image)}, flags...)...)
		l.ferry("vm", "stop", name, "--force")
	}
	l.shutOffDomain("r0h0")
	l.makeOverlay("r0h0", "web.qcow2", "db-0.raw")
	createStopped("web", "web.qcow2", "--require", "zone=pci")
	wantKept("db-0.raw", "web")

	l.installImage("r0h0", "golden.raw", 'g')
	createStopped("golden", "golden.raw")
	l.makeOverlay("r0h0", "clone.qcow2", "golden.raw")
	l.setSecondDisk("r0h0", "qcow2", l.localFile("clone.qcow2"))
	wantKept("golden.raw", "db-0")
}
