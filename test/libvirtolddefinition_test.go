package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// In these tests an operator defines a domain's XML from before its snapshot again. See bugs 869 and 1003.

const snapshotAndForgetIt = `virsh dumpxml db --inactive >/run/old.xml
	virsh snapshot-create-as db top --disk-only --no-metadata; virsh define /run/old.xml`

func (h *libvirtHost) runsWithoutTheSnapshot() bool {
	return h.succeeds("virsh list --name | grep -x db") && !h.succeeds("virsh domblklist db | grep db.top")
}

func TestARebootThatIsRepeatedBootsNoOldDefinition(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	rebooted := make(chan result, 1)
	go func() { rebooted <- l.try("vm", "reboot", "db", "--timeout", "5m") }()
	l.eventually("the shutdown has begun", func() bool { return l.countInLogs("r0h0*", "has been told to shut down") > 0 })
	here.sh("%s; virsh destroy db", snapshotAndForgetIt)
	if first := <-rebooted; first.code == 0 {
		t.Fatalf("the first reboot has not stopped at the old definition: %v", first)
	}

	if again := l.try("vm", "reboot", "db"); here.runsWithoutTheSnapshot() || again.code == 0 || !strings.Contains(again.String(), "db.top") {
		t.Errorf("the second reboot was not refused for the snapshot: %v", again)
	}
}

func TestNoEvacuationBootsTheOldDefinitionOfADomainThatCrashed(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	here.sh(snapshotAndForgetIt)
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.StaleImage != "" })
	here.kill(here.pids(qemuProgram)...)
	l.eventually("libvirt has seen the crash", func() bool { return !here.succeeds("virsh list --name | grep -x db") })
	here.sh("virsh autostart db") // by which the next save is known
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Autostart != libvirt.Autostart{} })
	here.powerOff()

	l.expect(1, "host evacuate r0h0 --fenced", "db.top")
	if there.runsWithoutTheSnapshot() {
		t.Error("the evacuation has booted the base")
	}
}

// Bug 1202. The XML is from during a backup, whose overlay has since been committed.
func TestNoBootUsesAnOverlayThatHasBeenCommitted(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	here.sh("virsh snapshot-create-as db top --disk-only --no-metadata; virsh dumpxml db --inactive >/run/old.xml")
	here.awaitTicks("db")
	here.sh("virsh blockcommit db vda --active --pivot --wait; virsh define /run/old.xml")
	l.expect(3, "vm reboot db --force", "was left running", "db.top")
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.StaleImage != "" })
	here.powerOff()
	l.expect(1, "host evacuate r0h0 --fenced", "db.top", "--new-disk")
	if state := there.state("db"); state != "" {
		t.Error("the other host has the domain as", state)
	}
}

// No process of Ferry's runs, but for libvirt's hook.
func TestVirshStartsOnlyTheImagesThatAGuestWroteLast(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	here.kill(here.pids(l.bin, keeperProgram)...)
	here.sh(`virsh dumpxml db --inactive >/run/old.xml; virsh blockcopy db vda %s/db.new --transient-job --pivot
		virsh destroy db; virsh start db; virsh destroy db; virsh define /run/old.xml`, l.shared)
	for range 2 { // a refused start is no run
		if said, err := here.attempt("virsh start db"); err == nil || !strings.Contains(said, "db.new") || !strings.Contains(said, "--new-disk") {
			t.Fatal("virsh start said:", said)
		}
	}

	here.startAgent()
	l.eventually("Ferry knows that db has ended", func() bool { return l.vm("db").State != "running" })
	l.expect(3, "vm start db", "db.new")
	l.expect(3, "vm start db --at r1h0", "db.new")
	here.sh("printf '#!/bin/sh\\n[ $1/$2 != db/start ]' | install /dev/stdin /etc/libvirt/hooks/qemu.d/refuse")
	l.expect(1, "vm start db --new-disk", "libvirt cannot start")
	here.sh("rm /etc/libvirt/hooks/qemu.d/refuse")
	l.expect(3, "vm start db", "db.new")
	l.expect(0, "vm start db --new-disk")
	l.expect(0, "vm reboot db --force")
}

// Bug 995. The definition is saved again after its base has been replaced.
func TestNoEvacuationBootsAnOverlayOnAnotherBase(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	base, top := l.image("base.raw", 'A'), l.shared+"/top.qcow2"
	here.sh("qemu-img create -q -f qcow2 -F raw -b %s %s", base, top)
	here.adopt(diskXML(top, "qcow2", "vda", ""))
	here.sh("mv %s %s; virsh autostart db", l.image("other.raw", 'B'), base)
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Autostart.Always })
	here.powerOff()
	l.expect(1, "host evacuate r0h0 --fenced", base+" has been replaced")
}

// Bug 1219. An image cache touches each base that is in use.
func TestATouchedBaseIsStillTheSameFile(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	base, top := l.image("base.raw", 'A'), l.shared+"/top.qcow2"
	here.sh("qemu-img create -q -f qcow2 -F raw -b %s %s", base, top)
	here.adopt(diskXML(top, "qcow2", "vda", ""))
	there.daemon("cache", "sh", "-c", "for _ in $(seq 6000); do touch "+base+"; sleep 0.02; done")
	l.expect(0, "move db --to r1h0")
	l.expect(0, "move db --to r0h0")
	l.awaitDefinition("db", func(p libvirt.Portable) bool {
		return p.Log.Mark != "" && here.succeeds("grep %s %s", p.Log.Mark, p.Log.Path)
	})
	here.powerOff()
	l.expect(0, "host evacuate r0h0 --fenced")
	there.awaitTicks("db")
}

// An agent of 0.2.0 kept no record of images.
func TestAnUpgradedAgentRecordsTheImagesOfItsDomains(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adoptOther("running", diskXML(l.image("running.raw", 'A'), "raw", "vda", ""))
	here.adoptOther("stopped", diskXML(l.image("stopped.raw", 'A'), "raw", "vda", ""))
	l.expect(0, "vm stop stopped --force")
	here.kill(here.pids(l.bin, keeperProgram)...)
	const records = "/etc/libvirt/ferry-adopted/*.images"
	here.sh("rm %s", records)
	here.startAgent()
	l.eventually("both domains have a record", func() bool { return here.succeeds("test $(ls %s | wc -l) = 2", records) })

	for _, name := range []string{"running", "stopped"} {
		here.sh("virsh dumpxml %s --inactive | sed s,%[1]s.raw,other.raw, | virsh define /dev/stdin", name)
	}
	l.image("other.raw", 'B')
	l.expect(3, "vm reboot running --force", "running.raw")
	l.expect(3, "vm start stopped", "stopped.raw")
}

// The job has written the base since the definition was saved, but has not pivoted.
func TestADomainIsEvacuatedInTheMiddleOfACommit(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	base := l.image("db.raw", 'A')
	here.adopt(diskXML(base, "raw", "vda", ""))
	here.sh("virsh snapshot-create-as db top --disk-only --no-metadata; virsh blockcommit db vda --active --wait; virsh autostart db")
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Autostart.Always && p.Log.Mark != "" })
	here.kill(here.pids(l.bin)...)
	here.sh("sum=$(cksum <%s); while [ \"$sum\" = \"$(cksum <%[1]s)\" ]; do sleep 0.1; done", base)
	here.powerOff()
	l.expect(0, "host evacuate r0h0 --fenced")
	there.sh("virsh domblklist db | grep db.top")
}

// virsh has no --new-disk.
func TestVirshGivesADomainAnImageThatCannotBeAnOlderOne(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("first", 'A'), "raw", "vda", ""))
	l.image("second", 'B')
	l.image("third", 'C')
	swap := func(h *libvirtHost, image string, starts bool) {
		t.Helper()
		h.attempt("virsh destroy db") // its last start may have been refused
		h.sh("virsh dumpxml db | sed 's,%s/[a-z]*,%[1]s/%s,' | virsh define /dev/stdin", l.shared, image)
		if said, err := h.attempt("virsh start db"); (err == nil) != starts {
			t.Fatalf("with the image %s, virsh start said: %s", image, said)
		}
	}
	move := func(from, to *libvirtHost) {
		l.eventually("Ferry knows that db runs", func() bool { return l.vm("db").State == "running" && len(from.pids(keeperProgram)) > 0 })
		l.eventuallyRuns("move", "db", "--to", to.name)
	}
	swap(here, "second", true)
	swap(here, "first", false)
	swap(here, "second", true)
	move(here, there)
	swap(there, "first", false) // bug 1380
	swap(there, "third", true)
	there.sh("virsh blockcopy db vda %s/copy --transient-job --pivot", l.shared)
	move(there, here)
	swap(here, "third", false)
}

// Bug 1401.
func TestNoBootUsesANetworkDiskOnItsOldServer(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	diskOn := func(port int) string {
		here.sh("qemu-nbd --fork -t -e 8 -b 127.0.0.1 -p %d -x db -f raw %s >/dev/null 2>&1", port, l.image(fmt.Sprint("db.", port), 'A'))
		return fmt.Sprintf("<disk type='network'><driver type='raw'/><target dev='vda' bus='virtio'/><source protocol='nbd' name='db'><host name='127.0.0.1' port='%d'/></source></disk>", port)
	}
	here.adopt(diskOn(10901))
	here.sh("virsh dumpxml db --inactive >/run/old.xml; cat >/run/new.xml <<'END'\n%s\nEND", diskOn(10902))
	here.sh("virsh blockcopy db vda --xml /run/new.xml --reuse-external --transient-job --wait --pivot; virsh destroy db; virsh start db; virsh define /run/old.xml")
	l.eventually("Ferry knows that db runs", func() bool { return l.vm("db").State == "running" })
	l.expect(3, "vm reboot db --force", "nbd:db on 127.0.0.1:10902")
	here.wantRefusal("nbd:db on 127.0.0.1:10902", "virsh destroy db; virsh start db")
	here.sh("sed s/10901/10902/ /run/old.xml | virsh define /dev/stdin; virsh start db")
}

// Bug 1404. The domain has had a backup, a job that failed, a change of CD, and a boot on another host.
func TestADomainThatHasSwitchedImagesStillSwapsADisk(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "") + diskXML(l.image("data.raw", 'B'), "raw", "vdb", "") +
		"<disk type='file' device='cdrom'><source file='" + l.image("first.iso", 'C') + "'/><target dev='hdc'/></disk>")
	here.sh("virsh snapshot-create-as db top --disk-only --no-metadata; virsh blockcommit db vda --active --pivot --wait; virsh blockcommit db vdb --active --pivot --wait")
	here.wantRefusal("error", "virsh blockcopy db vda "+l.image("wrong", 'D')+" --reuse-external --format qcow2 --transient-job")
	here.sh("virsh change-media db hdc %s --update", l.image("second.iso", 'E'))
	l.expect(0, "vm stop db --force")
	l.expect(0, "vm start db --at r1h0")

	there.sh("qemu-io -c 'write 0 512' %s/data.top", l.shared) // an empty overlay would be as good as its base
	there.sh("virsh detach-disk db vdb --config; virsh attach-disk db %s/data.top vdc --subdriver qcow2 --config", l.shared)
	l.expect(3, "vm reboot db --force", "data.top")
	there.sh("virsh detach-disk db vdc --config; virsh attach-disk db %s vdc --config", l.image("new.raw", 'F'))
	l.expect(0, "vm reboot db --force")
}
