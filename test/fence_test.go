package test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// A lab's hosts share one kernel, which answers for a host that has no process left. These scripts end that, and undo it.
const (
	silence   = "ip rule add pref 1 blackhole"
	unsilence = "ip rule delete pref 1 blackhole"
)

// powerOff is cutPower for a host that is to be fenced. Its kernel answers nobody until libvirt starts again.
func (h *libvirtHost) powerOff() {
	h.cutPower()
	h.sh(silence)
}

// Bug 640. Only the agent is dead, and the VM runs on.
func TestNoHostIsFencedWhileItsKernelAnswers(t *testing.T) {
	l := newLab(t, fourHosts).up()
	l.createStandIn("db", "acme", "--at", "r0h1")
	host := l.kill("r0h1")
	l.eventuallyRuns("host", "down", "r0h1")
	const refusal = "r0h1 is not powered off: its kernel answers"
	for _, command := range []string{"host evacuate r0h1", "host down r0h1", "vm start db", "recover db --boot", "vm delete db", "host readdress r0h1 --addr 10.0.0.99"} {
		l.expect(3, command+" --fenced", refusal, "start the agent of r0h1")
	}
	for _, port := range []string{"7401", "7408"} { // a firewall stops the leader's probes, or the hosts'
		host.sh(silence + " ipproto 6 sport " + port)
		l.expect(3, "vm start db --fenced", refusal)
		host.sh(unsilence)
	}
	store, _ := l.openLedger() // bug 682: an earlier release let a group have a VM's name
	l.createStandIn("replica", "acme", "--at", "r1h0")
	l.eventually("the replica is in the group db", func() bool {
		entry := must.Get(store.VM(t.Context(), "replica"))
		next := entry.VM
		next.Group = "db"
		_, swapped, err := store.Swap(t.Context(), entry, next)
		return err == nil && swapped
	})
	l.expect(3, "recover db --boot --fenced", refusal)
	l.expect(3, "vm delete vm/db --fenced", refusal)
	if now := l.vm("db"); now.Host != "r0h1" {
		t.Errorf("the VM has gone to %s", now.Host)
	}
	if copies := l.countProcesses("ferry-keeper\x00db\x00"); copies != 1 {
		t.Errorf("the VM has %d copies", copies)
	}
}

// Bug 691.
func TestAHostThatIsDeclaredDownHidesNoForgottenVM(t *testing.T) {
	l := newLab(t, fourHosts).up()
	_, argv := l.process(filepath.Join(l.dir, "nodes", "store0", "certs"))
	data, old := argv[slices.Index(argv, "--data")+1], filepath.Join(t.TempDir(), "old")
	l.ferry("lab", "power", "off", "store0")
	must.Do(t, os.CopyFS(old, os.DirFS(data)))
	l.ferry("lab", "power", "on", "store0")
	l.eventuallyRuns("vm", "create", "db", "--at", "r1h0", "--memory", "8MiB")
	host := l.kill("r1h0")
	l.ferry("lab", "power", "off", "store0")
	must.Do(t, errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(old))))
	l.ferry("lab", "power", "on", "store0")
	l.eventuallyRuns("cordon", "r1h0")
	l.eventuallyRuns("host", "down", "r1h0")
	l.eventuallySays("host check r1h0 --wait 0", "r1h0 is declared down, but its kernel answers")
	host.sh(silence)
	l.eventuallyRuns("host", "down", "r1h0", "--fenced")
	l.eventuallyRuns("host", "check", "r1h0")
}

// Bugs 901 and 902.
func TestAFenceGoesByWhoseFirewallRejectsItsProbes(t *testing.T) {
	l := newLab(t, fourHosts).up()
	l.createStandIn("db", "acme", "--at", "r0h1")
	host := l.kill("r0h1")
	l.eventuallyRuns("host", "down", "r0h1")
	host.sh("nft 'add table ip own; add chain ip own in { type filter hook input priority 0; }; add rule ip own in ip protocol tcp reject with icmp admin-prohibited'")
	l.expect(3, "vm start db --fenced", "r0h1 is not powered off: its kernel answers")

	host.sh(silence)
	neighbour := l.netOf(filepath.Join(l.dir, "nodes", "r0h0", "certs"))
	l.shIn(neighbour, "nft 'add table ip other; add chain ip other out { type filter hook output priority 0; }; add rule ip other out tcp dport 7408 reject'")
	l.ferry("host", "down", "r0h1", "--fenced")
}
