package test

import "testing"

// Bug 803.
func TestNoDomainIsRestartedForABlockJob(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	base, top := l.image("base.raw", 'A'), l.shared+"/db.qcow2"
	here.sh("head -c 4M /dev/urandom >>%s; qemu-img create -f qcow2 -F raw -b %[1]s %s", base, top)
	here.adopt(diskXML(top, "qcow2", "vda", ""))
	here.sh("virsh blockpull db vda --bytes --bandwidth 1")
	l.expect(3, "drain r0h0 --dry-run", "db cannot be moved")

	l.expect(0, "vm policy db --if-stuck restart")
	l.expect(0, "drain r0h0 --deadline 5m --detach --id patient")
	l.eventually("the drain has turned to the domain", func() bool {
		return l.countInLogs("r0h0*", "block job")+l.countInLogs("r0h0*", "has been told to shut down") > 0
	})
	if l.countInLogs("r0h0*", "has been told to shut down") > 0 {
		t.Fatal("the guest has been told to shut down")
	}
	here.sh("virsh blockjob db vda --bandwidth 0")
	l.expect(0, "attach patient", "1 VM moved", "safe to power off")
	there.awaitTicks("db")
}
