package test

import "testing"

// Bug 775.
func TestLibvirtThatRestartsAsADomainArrivesBelievesInNoSavedMemory(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	there.holdStarts("migrate")
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	there.sh("virsh define /dev/stdin <<'END'\n%s\nEND\ntouch /run/hold", here.sh("virsh dumpxml --inactive db"))
	l.ferry("move", "db", "--to", there.name, "--id", "move", "--detach")
	there.sh("until [ -e /run/held ]; do sleep 0.02; done")
	there.kill(there.pids("libvirtd")...)
	there.sh("rm /run/held")
	there.startLibvirt()
	l.ferry("attach", "move")
	there.awaitTicks("db")
	if !there.succeeds("virsh dominfo db | grep 'Managed save: *no'") {
		t.Error("libvirt believes in saved memory, so a drain would leave the stopped domain behind")
	}
}
