package test

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// awaitImageLog returns the path of the log on which the ledger's definition of a domain rests.
func (l *libvirtLab) awaitImageLog(name string) (path string) {
	l.t.Helper()
	l.awaitDefinition(name, func(p libvirt.Portable) bool { path = p.Log.Path; return p.Log.Mark != "" })
	return path
}

func (h *libvirtHost) logsImages(name string) bool {
	return !strings.Contains(h.sh("virsh qemu-monitor-command %s --hmp info trace-events bdrv_open_common", name), "state 0")
}

// adoptOnOldShare adopts db, whose disk and log are in the shared directory old.
func (h *libvirtHost) adoptOnOldShare() (log string) {
	h.sh("mkdir %s/old", h.shared)
	h.adoptOther("db", diskXML(h.image("old/db.raw", 'A'), "raw", "vda", ""))
	return h.awaitImageLog("db")
}

// rescueFromOldShare has that directory refuse writes until mend is called, and switches db to a copy elsewhere.
func (h *libvirtHost) rescueFromOldShare() (mend func()) {
	mend = func() { h.sh("chattr -R -i %s/old", h.behind) }
	h.t.Cleanup(mend)
	h.sh("virsh suspend db; chattr -R +i %s/old", h.behind)
	h.sh(roundTheDoor+"virsh blockcopy db vda %s/rescued.raw --transient-job --wait --pivot; virsh resume db", h.shared)
	return mend
}

// Bug 695.
func TestQEMULetsGoOfAnImageLogThatIsNoLongerNeeded(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	names := []string{"local", "released"}
	for _, name := range names {
		here.adoptOther(name, "")
		if l.awaitImageLog(name); !here.logsImages(name) {
			t.Fatal("QEMU logs nothing of", name)
		}
	}
	here.sh("virsh blockcopy local vda /var/cache/local.raw --transient-job --wait --pivot")
	l.expect(0, "vm release released")
	for _, name := range names {
		l.eventually("QEMU has closed the log of "+name, func() bool {
			return !here.logsImages(name) && !here.succeeds("ls -l /proc/$(cat /run/libvirt/qemu/%s.pid)/fd | grep -F %s/.", name, l.shared)
		})
	}
	here.sh("virsh blockcopy local vda %s/back.raw --transient-job --wait --pivot", l.shared)
	l.awaitDefinition("local", func(p libvirt.Portable) bool { return p.Log.Mark != "" && strings.Contains(p.Definition, "back.raw") })
}

// Bug 695.
func TestADomainNeedsNothingOfAShareThatItHasLeft(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	old := here.adoptOnOldShare()
	here.rescueFromOldShare()
	l.expect(0, "vm stop db --force")
	l.expect(0, "vm start db --at r0h0")
	here.awaitTicks("db")
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Log.Mark != "" && p.Log.Path != old })
}

// Bug 694.
func TestNoEvacuationTrustsALogThatWasWriteProtected(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	log := here.adoptOnOldShare()
	here.kill(here.pids(l.bin)...)
	mend := here.rescueFromOldShare()
	l.eventually("the mark is two seconds old", func() bool { return here.succeeds("[ $(($(date +%%s) - $(stat -c %%Y %s))) -gt 2 ]", log) })
	here.powerOff()
	mend()
	l.expect(1, "host evacuate r0h0 --fenced", "QEMU may have been unable to write it")
}

// Bug 694. The log is left as storage would leave it that has failed each write for a while.
func TestAKeeperWithdrawsALogThatHasMissedAnEntry(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	log := here.adoptOnOldShare()
	here.kill(here.pids(l.bin)...)
	here.sh(roundTheDoor+"size=$(stat -c %%s %s); virsh blockcopy db vda %s/rescued.raw --transient-job --wait --pivot; truncate -cs $size %[1]s", log, l.shared)
	soon(func() bool { return !here.succeeds("test -e %s", log) })
	here.powerOff()
	l.expect(1, "host evacuate r0h0 --fenced")
	l.expect(3, "vm start db --fenced --lose-state", "may lack the image with its last writes")
}

// Bug 694. The log is left as storage that fails each write would leave it. The keeper
// is killed too, since such storage would fail its deletion of the log.
func TestNoEvacuationTrustsALogThatHasMissedAnEntry(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	log := here.adoptOnOldShare()
	here.kill(here.pids(l.bin, "ferry-")...)
	here.sh("size=$(stat -c %%s %s); virsh blockcopy db vda %s/rescued.raw --transient-job --wait --pivot; truncate -cs $size %[1]s", log, l.shared)
	here.powerOff()
	l.expect(1, "host evacuate r0h0 --fenced")
	l.expect(3, "vm start db --fenced --lose-state", "may lack the image with its last writes")
	if there.succeeds("virsh domblklist db | grep old/db.raw") {
		t.Error("the domain has booted from its older image")
	}
}

// Bug 761.
func TestATransientDomainWithALocalDiskStartsAgain(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.sh("cp %s /var/cache/db.raw", l.image("db.raw", 'A'))
	here.adoptOther("db", diskXML("/var/cache/db.raw", "raw", "vda", ""))
	here.sh("virsh undefine db; virsh blockcopy db vda /var/cache/second.raw --wait --pivot")
	l.expect(0, "vm stop db --force")
	l.expect(0, "vm start db")
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return here.succeeds("grep mark-%s '%s'", p.Log.Mark, p.Log.Path) })
	here.sh("virsh domblklist db | grep second.raw; virsh destroy db")
	l.eventuallySays("vm list db", "stopped")
	l.expect(0, "vm start db")
	here.awaitTicks("db")

	l.awaitDefinition("db", func(p libvirt.Portable) bool { return here.succeeds("grep mark-%s '%s'", p.Log.Mark, p.Log.Path) })
	here.kill(here.pids(l.bin)...)
	here.sh("virsh blockcopy db vda /var/cache/third.raw --wait --pivot; virsh destroy db")
	here.startAgent()
	l.eventuallySays("vm start db", "switched to another image")
}
