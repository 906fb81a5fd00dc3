package hosts

import (
	"testing"

	"github.com/tallowmere/ferry/internal/move/trace"
)

func TestADomainsDefinitionOutlastsAnEditAndPowerCutsInItsMoves(t *testing.T) {
	m := newHeldMover(t, 0) // without a disk, no lock keeps a second copy from running
	m.on(addressOf[m.here], "virsh autostart db")

	m.moveAndAt(trace.Copying, "", func() error {
		_, err := m.tryOn(addressOf[m.here], `virsh dumpxml --inactive db | sed 's#</name>#&<title>edited</title>#' | virsh define /dev/stdin`)
		return err
	})
	wantText(t, m.on(addressOf[m.here], "virsh dumpxml --inactive db"), "<title>edited</title>")

	// A real move can be over before the source's file system has written its journal.
	m.awaitAutostart()
	m.on(addressOf[m.here], "sync; mount -o remount,commit=600 /")
	m.cutSourcesPowerAt(trace.Resumed)
	// Without the link that the hook has put into /run, no flag may lead to a definition.
	m.on(addressOf[m.here], `running=$(virsh list --name)
		flagged=$(unshare --mount sh -c 'mount -t tmpfs tmpfs /run && find -L /etc/libvirt/qemu/autostart -type f')
		[ -z "$running$flagged" ]`)
	m.here, m.there = m.there, m.here
	m.awaitAutostart()
	m.db.awaitOnlyOn(m.here, m.there)
	m.until(func() error {
		_, err := m.try("ferry audit") // which names the definition until the agent has removed its marker
		return err
	})

	m.cutSourcesPowerAt(trace.Copying)
	m.until(func() error {
		_, err := m.tryOn(addressOf[m.here], "virsh start db") // the hook refuses until the ledger shows that the move has ended
		return err
	})
	m.awaitAutostart()
}

// cutSourcesPowerAt starts a move, and returns when its source has lost power at a phase, and runs libvirt again.
func (m *heldMover) cutSourcesPowerAt(phase trace.Phase) {
	m.t.Helper()
	source := addressOf[m.here]
	cut := make(chan struct{})
	m.mu.Lock()
	m.phase = phase
	m.strike = func() {
		m.CutPower(source)
		close(cut)
	}
	m.mu.Unlock()
	m.run("ferry move db --to %s --detach", m.there)
	select {
	case <-cut:
	case <-m.context().Done():
		m.t.Fatalf("the move never came to %s", phase)
	}
	m.boot(source)
	m.startLibvirt(source)
	m.on(source, "ferry doctor --wait 2m")
}

func (m *heldMover) awaitAutostart() {
	m.t.Helper()
	m.until(func() error {
		_, err := m.tryOn(addressOf[m.here], "virsh list --autostart --name | grep -qx db")
		return err
	})
}

// Bug 321. QEMU's entry must reach the NFS server although its host loses power at once.
func TestOnlyADomainWhoseImagesAreKnownIsEvacuated(t *testing.T) {
	c := newLibvirtCluster(t)
	here, there := addressOf["r0h0"], addressOf["r1h0"]
	for n, name := range []string{"plain", "hidden"} {
		spec := domainSpec{name: name, n: 61 + n, bridges: []string{"br0"}, disks: 1}
		c.startDomain(here, spec)
		c.adopt("r0h0", spec)
	}
	c.on(here, `
		systemctl kill --signal STOP ferry-agent
		virsh snapshot-create-as hidden top --disk-only --no-metadata --diskspec vda,file=/var/tmp/top`)
	c.CutPower(here)
	c.until(func() error { // the server keeps a dead client's locks for a while
		c.try("ferry host evacuate r0h0 --fenced")
		_, err := c.tryOn(there, "virsh list --name | grep -qx plain")
		return err
	})
	c.expect(1, "ferry host evacuate r0h0 --fenced", "hidden", "switched to another image")
	c.on(there, `[ "$(virsh list --all --name)" = plain ]`)
}
