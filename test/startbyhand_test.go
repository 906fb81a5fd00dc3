package test

import (
	"testing"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// Bug 1881.
func TestVirshBootsNoOldImageOnAnotherHost(t *testing.T) {
	for name, isDown := range map[string]bool{"whose own host answers": false, "whose own host is down": true} {
		t.Run(name, func(t *testing.T) {
			l, here, there := newLibvirtLab(t)
			here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
			here.sh(`cd %s; virsh dumpxml db --inactive >old.xml; virsh save db memory; virsh restore memory
				virsh snapshot-create-as db top --disk-only --no-metadata; virsh dumpxml db --inactive >new.xml`, l.shared)
			here.awaitTicks("db")
			l.eventually("Ferry knows that db runs", func() bool { return l.vm("db").State == "running" && len(here.pids(keeperProgram)) > 0 })
			here.sh("cd %s; virsh save db later", l.shared)
			l.eventuallySays("vm list db", "stopped")
			if isDown {
				here.sh("virsh autostart db") // by which the next save is known
				l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Autostart.Always && p.Log.Mark != "" })
				here.powerOff()
				l.eventuallyRuns("host", "down", here.name, "--fenced")
			}

			for _, start := range []string{"create old.xml", "define old.xml; virsh start db", "restore memory", "restore later --xml old.xml"} {
				there.wantRefusal("the guest last wrote vda to "+l.shared+"/db.top", "cd "+l.shared+"; virsh "+start)
				if len(there.pids(qemuProgram)) > 0 {
					t.Fatal("the base has booted by virsh", start)
				}
			}
			there.sh("cd %s; virsh restore later; virsh destroy db; virsh create new.xml; virsh destroy db; virsh define new.xml; virsh start db", l.shared)
			l.eventuallyRuns("vm", "adopt", "db", "--at", there.name, "--max-silence", "10s")
			there.awaitTicks("db")
		})
	}
}

// The ledger's copy names the base, so only the operator knows the image with the guest's last writes.
func TestVirshBootsTheImageThatADeadHostNeverReported(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Log.Mark != "" })
	here.kill(here.pids(l.bin)...)
	here.sh("virsh snapshot-create-as db top --disk-only --no-metadata; virsh dumpxml db --inactive >%s/new.xml", l.shared)
	here.awaitTicks("db")
	here.powerOff()
	l.eventuallyRuns("host", "down", here.name, "--fenced")
	there.sh("virsh create %s/new.xml", l.shared)
	there.awaitTicks("db")
}
