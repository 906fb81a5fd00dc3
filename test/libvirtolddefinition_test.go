package test

import (
	"testing"

	"github.com/tallowmere/ferry/internal/system/knownbug"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// In these tests an operator defines a domain's XML from before its snapshot again.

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

	bug := knownbug.Expect(t, 869, "has booted the base")
	defer bug.End()
	if again := l.try("vm", "reboot", "db"); here.runsWithoutTheSnapshot() {
		bug.Errorf("the second reboot has booted the base: %v", again)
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

	bug := knownbug.Expect(t, 1003, "has booted the base")
	defer bug.End()
	if evacuated := l.try("host", "evacuate", here.name, "--fenced"); there.runsWithoutTheSnapshot() {
		bug.Errorf("the evacuation has booted the base: %v", evacuated)
	}
}
