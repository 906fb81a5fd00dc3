package test

import "testing"

// Bug 669. No agent has a copy of such a VM, so only the controllers can put its record back.
func TestADisconnectedExternalVMOutlastsAWipeUnlessItWasDeleted(t *testing.T) {
	l := newLab(t, fourHosts).up()
	host := l.kill("r0h1")
	const plug = "ip link add outer type veth peer name inner"
	host.sh(plug + " && ip link add gone type veth")
	host.start()
	l.eventually("the VM is connected", func() bool {
		return l.try("vm", "create", "outer", "--at", "r0h1", "--interface", "outer", "--tenant", "acme", "--mac", "02:77:00:00:00:01").code == 0
	})
	l.ferry("vm", "create", "gone", "--at", "r0h1", "--interface", "gone", "--tenant", "acme", "--mac", "02:77:00:00:00:02")
	old := l.vm("outer")
	host.sh("ip link delete outer && ip link delete gone")
	l.eventuallySays("vm list outer", "disconnected")
	l.ferry("vm", "delete", "gone")

	l.wipeStore()
	if web := l.createStandIn("web", "acme"); web.IP == old.IP {
		t.Fatalf("the external VM's address %s was given out again", old.IP)
	}
	if l.try("vm", "list", "gone").code == 0 {
		t.Errorf("after the wipe there are:\n%s", l.ferry("vm", "list"))
	}
	host.sh(plug)
	l.eventually("the VM is connected again", func() bool { return l.vm("outer").State == old.State })
	l.ferry("vm", "delete", "outer")
}
