package hosts

import (
	"strings"
	"testing"
)

// The hosts are as Debian 12 installs them: with Linux 6.1, and with AppArmor confining libvirtd and each QEMU.
func TestDomainsMoveOnPlainDebian12(t *testing.T) {
	c := newCluster(t, "r0h0", "r1h0")
	here, there := addressOf["r0h0"], addressOf["r1h0"]
	c.UseOldKernel()
	for _, host := range []string{here, there} {
		c.on(host, "sync")
		c.CutPower(host)
	}
	c.boot(here, there)
	for _, host := range []string{here, there} {
		c.on(host, "systemctl start apparmor")
	}
	c.startLibvirt(here, there)
	report := c.on(here, "uname -r; ferry doctor --wait 2m")
	c.logf("%s", report)
	wantText(t, report, "6.1.", "takes only libvirt's domains", "is sent again after 8ms")
	c.expect(3, "ferry vm create standin --at r1h0 --memory 16MiB", "takes only libvirt's domains")

	spec := domainSpec{name: "db", n: 61, bridges: []string{"br0"}, disks: 1}
	c.startDomain(here, spec)
	db := c.adopt("r0h0", spec)
	db.startWorkload()
	checkPings := c.ping("client", db.ip)
	c.drainAndReturn(db)
	wantText(t, c.on(here, "virsh dominfo db"), "apparmor", "(enforcing)")
	checkPings()
	db.checkWorkload("r0h0", "r1h0")
	c.run("ferry audit")
}

// drainAndReturn takes a domain from r0h0 to r1h0 and back, with its memory verified.
func (c *cluster) drainAndReturn(d *domain) {
	c.t.Helper()
	report := c.run("ferry drain r0h0")
	d.awaitOnlyOn("r1h0", "r0h0")
	report += c.run("ferry undrain r0h0 --return")
	d.awaitOnlyOn("r0h0", "r1h0")
	if c.logf("%s", report); strings.Contains(report, "does not verify") {
		c.t.Error("QEMU has copied the domain's memory")
	}
}
