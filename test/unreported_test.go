package test

import "testing"

// Bug 164. One QEMU is in a network namespace of its own, as in a container. The other host shares the machine.
func TestNoHostIsSafeWhileAQEMUThatLibvirtHasNotStartedRunsThere(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	const qemu = "qemu-system-x86_64 -m 16 -nodefaults -display none -pidfile /run/bare.pid"
	l.ferry("cordon", there.name)
	l.ferry("drain", here.name)
	for _, command := range []string{qemu, "unshare --net --fork " + qemu} {
		here.daemon("bare", "sh", "-c", command+"; true")
		l.eventually("the QEMU runs", func() bool { return l.try("host", "check", here.name, "--wait", "0").code != 0 })
		l.wantFailure("(qemu-system-x86_64) runs a guest", "host", "check", here.name, "--wait", "0")
		l.ferry("host", "check", there.name)
		here.sh("until test -s /run/bare.pid; do sleep 0.05; done; kill $(cat /run/bare.pid); while test -e /run/bare.pid; do sleep 0.05; done")
		l.ferry("host", "check", here.name)
	}
}

// Bug 1215.
func TestADomainThatItsManagerHasDeletedBootsNowhere(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	here.sh("virsh dumpxml --inactive db >/run/db.xml")
	remove := func() {
		here.sh("virsh destroy db; virsh undefine db")
		l.eventually("db is stopped", func() bool { return l.vm("db").State == "stopped" })
		l.wantFailure("has been undefined", "vm", "start", "db")
	}
	remove()
	l.wantFailure("has been undefined", "vm", "start", "db", "--at", there.name)
	here.sh("virsh define /run/db.xml")
	l.ferry("vm", "start", "db")

	remove()
	l.ferry("drain", here.name)
	l.wantFailure("has been undefined", "vm", "start", "db")
	if defined := there.sh("virsh list --all --name"); defined != "" {
		t.Errorf("the drain has defined %q elsewhere", defined)
	}
	l.ferry("vm", "start", "db", "--new-disk")
	there.awaitTicks("db")
}
