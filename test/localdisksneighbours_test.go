package test

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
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

// Bug 762.
func TestATemplateStaysWithACloneWhoseShareHasStalled(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	template := l.localImage(here)
	here.adopt(diskXML(template, "raw", "vda", ""))
	l.expect(0, "vm stop db --force")
	here.sh("qemu-img create -f qcow2 -F raw -b %s %s/clone.qcow2", template, l.shared)
	here.sh("virsh define /dev/stdin <<'END'\n%s\nEND", domainXML("clone", diskXML(l.shared+"/clone.qcow2", "qcow2", "vda", "")))
	soon(func() bool { return here.succeeds("grep -rq clone.qcow2 %s", here.data) })
	l.freeze(l.server)
	defer syscall.Kill(l.server, syscall.SIGCONT)
	here.kill(here.pids(l.bin)...)
	here.startAgent()
	said := strings.Join(strings.Fields(l.ferry("drain", "r0h0", "--deadline=2m")), " ")
	if !here.succeeds("test -e %s", template) || !strings.Contains(said, "that clone reads") {
		t.Fatal("the template had to stay with its clone:", said)
	}
	here.sh("virsh undefine clone")
	l.eventually("the template can leave", func() bool {
		l.ferry("undrain", "r0h0")
		l.ferry("drain", "r0h0", "--deadline=2m")
		return l.vm("db").Host == "r1h0"
	})
}

// Bug 1422.
func TestATemplateStaysWithACloneOnAShareThatNoDefinitionHasShown(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.confine()
	template := l.localImage(here)
	here.adopt(diskXML(template, "raw", "vda", ""))
	l.expect(0, "vm stop db --force")
	wantKept := func(why string) {
		t.Helper()
		said := strings.Join(strings.Fields(l.ferry("drain", "r0h0", "--deadline=2m")), " ")
		if !here.succeeds("test -e %s", template) || !strings.Contains(said, why) {
			t.Fatal("the template had to stay with its clone:", said)
		}
		l.ferry("undrain", "r0h0")
	}
	here.sh("qemu-img create -f qcow2 -F raw -b %s %s/clone.qcow2", template, l.shared)
	wantKept("clone.qcow2 reads")

	l.freeze(l.server)
	defer syscall.Kill(l.server, syscall.SIGCONT)
	here.sh("virsh define /dev/stdin <<'END'\n%s\nEND", domainXML("clone", diskXML(l.shared+"/clone.qcow2", "qcow2", "vda", "")))
	time.Sleep(time.Second) // for which a listing of the domains is good
	wantKept("clone may be a linked clone")
}

// Bug 772.
func TestASpareThatAShutOffDomainUsesIsNotOverwritten(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	image, link := l.localImage(here), libvirt.ImagesDir+"/rescued.raw"
	here.adopt(diskXML(image, "raw", "vda", ""))
	l.expect(0, "vm stop db --force")
	l.expect(0, "drain r0h0")
	l.expect(0, "undrain r0h0")
	here.sh("ln -s %s %s", disk.HiddenPath(image), link)
	here.sh("virsh define /dev/stdin <<'END'\n%s\nEND", domainXML("rescued", diskXML(link, "raw", "vda", "")))
	l.eventuallySays("drain r1h0 --dry-run", "rescued") // a dry run may go by a listing that is a second old
	if l.expect(0, "drain r1h0", "rescued"); !here.succeeds("test -e %s", link) {
		t.Fatal("the other domain has lost its disk")
	}
	here.sh("virsh undefine rescued")
	l.expect(0, "undrain r1h0")
	if l.expect(0, "drain r1h0"); l.vm("db").Host != "r0h0" {
		t.Error("db has not come back")
	}
}

// Bug 961.
func TestATemplateStaysWithAStoppedTransientClone(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	template, overlay := l.localImage(here), libvirt.ImagesDir+"/clone.qcow2"
	here.adopt(diskXML(template, "raw", "vda", ""))
	l.expect(0, "vm stop db --force")
	here.sh("qemu-img create -f qcow2 -F raw -b %s %s", template, overlay)
	here.adoptOther("clone", diskXML(overlay, "qcow2", "vda", ""))
	here.sh("virsh undefine clone")
	l.expect(0, "vm stop clone --force")
	wantKeptBy := func(reader string) {
		said := strings.Join(strings.Fields(l.ferry("drain", "r0h0")), " ")
		if !here.succeeds("test -e %s", template) || !strings.Contains(said, "that "+reader+" reads") {
			t.Fatalf("the template had to stay with %s: %s", reader, said)
		}
		l.expect(0, "undrain r0h0")
	}
	wantKeptBy("clone")
	l.expect(0, "vm release clone")
	wantKeptBy(overlay) // bug K6
	here.sh("rm %s", overlay)
	if said := l.ferry("drain", "r0h0"); l.vm("db").Host != "r1h0" {
		t.Error("a clone that is gone has held the template back:", said)
	}
}
