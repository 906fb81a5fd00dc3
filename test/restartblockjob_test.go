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
	l.eventually("more moves have failed than a hot VM is allowed", func() bool {
		return l.countInLogs("r0h0*", "block job") > 3 || l.countInLogs("r0h0*", "has been told to shut down") > 0
	})
	l.wantNoShutdown()
	here.sh("virsh blockjob db vda --bandwidth 0")
	l.expect(0, "attach patient", "1 VM moved", "safe to power off")
	there.awaitTicks("db")
}
