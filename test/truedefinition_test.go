package test

import (
	"os"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// Bug 514. The second host is left as an agent that keeps no definitions would leave it. The disk is read-only, so no image log helps.
func TestNoDomainBootsFromTheDefinitionOfAnEarlierOwner(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "<readonly/>"))
	l.awaitDefinition("db", func(libvirt.Portable) bool { return true })
	store, _ := l.openLedger()
	first := must.Get(store.Document(t.Context(), ledgerv1.DefinitionPrefix+"db"))
	l.expect(0, "move db --to r1h0")
	there.sh("virsh desc db --config --title edited; virsh destroy db")
	l.eventuallySays("vm list db", "stopped")
	there.powerOff()
	there.sh("rm -r /etc/libvirt/ferry-adopted")
	l.eventuallyRuns("host", "down", "r1h0", "--fenced")
	must.Do(t, store.PutDocument(t.Context(), ledgerv1.DefinitionPrefix+"db", first))
	l.expect(3, "vm start db --fenced --new-disk", "from before it came to its last host")

	there.boot()
	l.expect(0, "host up r1h0")
	l.expect(0, "vm start db --at r0h0")
	here.sh("virsh desc db --title | grep edited")
	l.eventually("the second host has given the domain up", func() bool { return there.state("db") == "" })
}

// restartThreeMembers stops the whole store, and gives each member's data directory to meanwhile.
func (l *lab) restartThreeMembers(meanwhile func(data string)) {
	for _, member := range []*stoppedDaemon{l.kill("store0"), l.kill("store1"), l.kill("store2")} {
		meanwhile(*member.flag("--data"))
		member.start()
	}
}

// Bug 515. One host comes back with its disk, and the other never does.
func TestDomainsOutlastAWipeAndAPowerCut(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""), onATenantsNetwork...)
	here.sh("virsh autostart db")
	here.adoptOther("released", "")
	there.adoptOther("far", "")
	l.expect(0, "vm release released")
	here.sh("virsh autostart released --disable") // so that only db could be on the bridge
	here.powerOff()
	there.powerOff()
	l.restartThreeMembers(func(data string) { must.Do(t, os.RemoveAll(data)) })
	here.startLibvirt()
	here.daemon("agent", here.agent...)

	l.eventuallySays("vm list db", domainIP)
	l.eventuallyRuns("host", "down", "r1h0", "--fenced")
	l.eventuallySays("vm list db", "running")
	l.eventuallySays("vm list far", "r1h0")
	here.sh(`virsh list --autostart --name | grep -x db; [ -z "$(ip link show master tenant)" ]`)
	if l.try("vm", "list", "released").code == 0 {
		t.Error("a released domain has come back")
	}
}

// Bug 641.
func TestNoEvacuationDropsAnEditThatTheLedgerHasMissed(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	for _, name := range []string{"db", "manual", "unedited"} {
		here.adoptOther(name, "")
		l.awaitDefinition(name, func(p libvirt.Portable) bool { return p.Log.Mark != "" })
	}
	here.sh(silence)
	noted := func() string { said, _ := here.attempt("cat %s/.ferry-*.revision", l.shared); return said }
	for _, edit := range []string{"virsh desc db --config --title edited", "virsh autostart manual --disable"} {
		before := noted()
		here.sh("%s", edit)
		soon(func() bool { return noted() != before })
	}
	here.cutPower()
	l.expect(1, "host evacuate r0h0 --fenced", "partial: 2 VMs", "would lose its last edit")
	there.awaitTicks("unedited")
	l.expect(0, "vm start db --fenced --lose-state")
	there.awaitTicks("db")
}

// Bug 963.
func TestNoEvacuationDropsAnEditOfATransientDomain(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	for _, name := range []string{"db", "unedited"} {
		here.adoptOther(name, "")
		here.sh("virsh undefine %s", name)
		l.awaitDefinition(name, func(p libvirt.Portable) bool {
			return p.Transient && p.Log.Mark != "" && here.succeeds("sleep 1; grep %s %s.revision", p.Log.Revision.Digest, p.Log.Path)
		})
	}
	here.sh(silence)
	noted := func() string { said, _ := here.attempt("cat %s/.ferry-*.revision", l.shared); return said }
	before := noted()
	here.sh("virsh destroy unedited; virsh desc db --title edited")
	soon(func() bool { return noted() != before })
	here.cutPower()
	l.expect(1, "host evacuate r0h0 --fenced", "would lose its last edit")
	there.awaitTicks("unedited")
}

func TestNoEvacuationDropsAnEditThatNoAgentHasSeen(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adoptOther("db", "")
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Log.Mark != "" })
	here.kill(here.pids(l.bin)...)
	here.sh("virsh desc db --config --title edited")
	soon(func() bool { return !here.succeeds("ls %s/.ferry-*.revision", l.shared) })
	here.powerOff()
	l.expect(1, "host evacuate r0h0 --fenced", "would lose its last edit")
}

func TestNoEvacuationDropsAnEditThatNoProcessOfFerrysHasSeen(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adoptOther("db", "")
	l.awaitDefinition("db", func(p libvirt.Portable) bool { return p.Log.Mark != "" })
	here.kill(here.pids(l.bin, "ferry-")...)
	here.sh("virsh desc db --config --title edited")
	here.powerOff()
	l.expect(1, "host evacuate r0h0 --fenced", "would lose its last edit")
	if state := there.state("db"); state != "" {
		t.Error("the other host has the domain without its edit, as", state)
	}
}

func TestADeadHostHoldsUpNoDomainAfterTheStoreRestarts(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adoptOther("db", "")
	l.expect(0, "vm stop db --force")
	there.powerOff()
	l.restartThreeMembers(func(string) {})
	l.eventuallyRuns("vm", "start", "db", "--at", here.name)
	here.awaitTicks("db")
}

// Bug 760. The domain is on no tenant's network.
func TestADomainIsTakenBackIfTheStoreHasRestartedWhileItsHostWasOff(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adoptOther("db", "")
	here.powerOff()
	l.restartThreeMembers(func(string) {})
	here.startLibvirt()
	here.daemon("agent", here.agent...)
	l.eventuallySays("vm list db", "running")
	l.expect(0, "vm stop db --force")

	here.sh("virsh start db")
	l.expect(0, "vm stop db --force") // bug 697
	if state := here.state("db"); !strings.HasPrefix(state, "shut off") {
		t.Errorf("after its stop, the domain is %s", state)
	}
}
