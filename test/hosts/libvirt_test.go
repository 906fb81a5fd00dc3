package hosts

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/test/rig"
)

func newLibvirtCluster(t *testing.T) *cluster {
	t.Helper()
	c := newCluster(t, "r0h0", "r1h0")
	c.startLibvirt(addressOf["r0h0"], addressOf["r1h0"])
	return c
}

func TestDomainsAreDrainedAndBroughtHomeTenTimes(t *testing.T) {
	c := newLibvirtCluster(t)
	home := addressOf["r0h0"]
	for _, host := range []string{home, addressOf["r1h0"]} { // see apicInQEMU
		c.on(host, `echo 'domains-may-use: ["qemu:commandline"]' >>/etc/ferry/agent.yaml; systemctl restart ferry-agent; ferry doctor --wait 2m`)
	}
	specs := []domainSpec{
		{name: "huge", n: 61, bridges: []string{"br0"}, disks: 1, hugePages: true},
		{name: "uefi", n: 62, bridges: []string{"br0"}, disks: 2, uefi: true},
		{name: "twice", n: 63, bridges: []string{"br0", "br1"}, queues: 2},
	}
	for _, spec := range specs {
		c.startDomain(home, spec)
	}
	c.on(home, "virsh autostart huge")
	const describe = "for domain in huge uefi twice; do virsh dumpxml --inactive $domain; done; virsh list --autostart --name"
	before := c.on(home, describe)

	c.run("ferry network create back --subnet %s", secondSubnet)
	c.on(gateway, `
		ip netns add back
		ip link add back type veth peer eth0 address 02:00:00:00:00:02 netns back
		ip -n back address add 10.9.0.2/24 dev eth0
		ip -n back link set eth0 up`)
	c.run("ferry vm create back --tenant back --interface back --mac 02:00:00:00:00:02 --ip 10.9.0.2 --at gateway")

	var domains []*domain
	for _, spec := range specs {
		domains = append(domains, c.adopt("r0h0", spec))
	}
	domains[1].run("[ -d /sys/firmware/efi ]")
	domains[2].run("ip link set eth1 up; ip address add %s/24 dev eth1", specs[2].ip(1))
	own := c.createGuest("own", "r0h0", strings.Replace(smallGuest, "--cmdline '", "--cmdline 'ip=100.64.0.50 ", 1))
	checks := []func(){c.ping("back", specs[2].ip(1)), c.ping("client", own.ip)}
	for _, d := range domains {
		d.startWorkload()
		checks = append(checks, c.ping("client", d.ip))
	}

	for round := 1; round <= 10; round++ {
		report := c.run("ferry drain r0h0")
		c.logf("round %d: %s", round, report)
		wantText(t, report, "4 VMs moved", "r0h0 is safe to power off")
		if strings.Contains(report, "does not verify") {
			t.Error("QEMU has copied a domain's memory")
		}
		for _, d := range domains {
			d.awaitOnlyOn("r1h0", "r0h0")
		}
		c.logf("%s", c.run("ferry undrain r0h0 --return"))
		for _, d := range domains {
			d.awaitOnlyOn("r0h0", "r1h0")
		}
	}
	for _, check := range checks {
		check()
	}
	for _, d := range domains {
		d.checkWorkload("r0h0", "r1h0")
	}
	c.run("ferry audit")

	c.run("ferry vm release huge uefi twice")
	if after := c.on(home, describe); after != before {
		t.Errorf("the definitions were\n%s\nand have become\n%s", before, after)
	}
	c.on(home, `
		ip address add 100.64.0.2/10 dev br0
		ip address add 10.9.0.3/24 dev br1
		for ip in 100.64.0.61 100.64.0.62 100.64.0.63 10.9.0.63; do ping -c 1 -w 60 $ip; done`)
}

func wantText(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("%q is missing from:\n%s", part, text)
		}
	}
}

// expect runs a command that must exit with a code, and checks what it prints.
func (c *cluster) expect(code int, command string, parts ...string) {
	c.t.Helper()
	out := c.run("code=0; %s 2>&1 || code=$?; [ $code = %d ]", command, code)
	c.logf("%s", out)
	wantText(c.t, out, parts...)
}

func TestFerryFollowsLibvirtAndNamesWhatCannotMove(t *testing.T) {
	c := newLibvirtCluster(t)
	here, there := addressOf["r0h0"], addressOf["r1h0"]
	spec := domainSpec{name: "db", n: 61, bridges: []string{"br0"}, disks: 1, hugePages: true}
	c.startDomain(here, spec)
	c.expect(0, "ferry drain r0h0 --dry-run", "Ferry does not manage these domains")
	c.expect(1, "ferry drain r0h0", "NOT safe", "libvirt runs the domain db on r0h0")
	c.on(here, "ip address add 100.64.0.2/10 dev br0; ping -c 1 -w 120 %s", spec.ip(0))
	c.expect(0, "ferry vm adopt db --at r0h0 --join br0=default "+emulatedPause, spec.ip(0)) // although the host is held
	db := c.adopt("r0h0", spec)
	c.run("ferry undrain r0h0")
	c.expect(3, "ferry vm delete db", "only libvirt can destroy it")
	c.run("ferry vm reboot db --force")
	db.awaitShell()

	const dryRun = "ferry drain r0h0 --dry-run"
	for _, obstacle := range []struct{ host, make, remove, want string }{
		{there, "ip link delete br0", "ip link add br0 up type bridge", "no bridge br0"},
		{there, "echo 0 >/proc/sys/vm/nr_hugepages", "echo 64 >/proc/sys/vm/nr_hugepages", "of huge pages"},
		{there, "touch /tmp/other; mount --bind /tmp/other " + rig.Guests + "/db-0.img", "umount " + rig.Guests + "/db-0.img", "is another file here"},
		{rig.Storage, "cd " + rig.Export + "; mv db-0.img db-0.old; truncate -s 16M db-0.img", "cd " + rig.Export + "; mv db-0.old db-0.img", "has been replaced"},
		{here, "truncate -s 1M /var/tmp/block.img; losetup /dev/loop7 /var/tmp/block.img; virsh attach-disk db /dev/loop7 vdy --cache none", "virsh detach-disk db vdy", "cannot tell that two hosts share it"},
		{here, "truncate -s 1M /var/tmp/local.img; virsh attach-disk db /var/tmp/local.img vdz", "virsh detach-disk db vdz", "outside this host's directories for guests"},
	} {
		c.on(obstacle.host, "%s", obstacle.make)
		for _, host := range []string{here, there} {
			c.on(host, "ls -l %s", rig.Guests) // or NFS would remember which file a name used to lead to
		}
		c.expect(3, dryRun, obstacle.want)
		c.on(obstacle.host, "%s", obstacle.remove)
	}
	c.until(func() error {
		_, err := c.try(dryRun) // the guest takes a while to let go of the local disk
		return err
	})

	c.expect(0, "ferry drain r0h0 --prepare", "prepared: 1 of 1")
	c.on(there, `[ -z "$(virsh list --all --name)" ]`)
	c.expect(0, "ferry drain r0h0", "safe to power off")
	c.run("ferry undrain r0h0")
	db.awaitOnlyOn("r1h0", "r0h0")

	c.on(there, "virsh destroy db")
	c.awaitState("db", "stopped")
	c.on(there, "virsh start db")
	db.awaitShell()
	c.awaitState("db", "running")

	c.on(there, "virsh destroy db")
	c.on(here, "virsh define /var/lib/ferry/agent/departed/db.xml; virsh start db")
	c.expect(1, "ferry audit", "libvirt has the domain db on r0h0, but the ledger has it on r1h0")
	c.expect(3, "ferry host check r0h0", "behind Ferry's back")
	c.run("ferry vm adopt db --at r0h0")
	db.awaitShell()
	c.run("ferry audit")

	c.on(there, "modprobe -r kvm_amd; modprobe kvm_amd nested=0; systemctl restart libvirtd; virsh domcapabilities --virttype kvm >/dev/null")
	c.startDomain(here, domainSpec{name: "nested", n: 62, nested: true})
	c.run("ferry vm adopt nested --at r0h0 %s", emulatedPause)
	c.expect(3, dryRun, "nested cannot run on any other host", "its CPU lacks")
}

func TestTheLibvirtGuideWorks(t *testing.T) {
	s := newSite(t, rig.Storage, control, gateway, addressOf["r0h0"], addressOf["r1h0"])
	s.startLibvirt(addressOf["r0h0"], addressOf["r1h0"])
	s.startDomain(addressOf["r0h0"], domainSpec{name: "web", n: 60, bridges: []string{"br0"}, disks: 1})
	s.startDomain(addressOf["r0h0"], domainSpec{name: "cache", n: 61, bridges: []string{"br1"}})

	script := "PS4='+ ${SECONDS}s '; exec >guide.log 2>&1; set -x\n"
	forEmulation := strings.NewReplacer("ferry vm adopt ", "ferry vm adopt "+emulatedPause+" ", "--wait 1m", "--wait 3m")
	guide := string(must.Get(os.ReadFile("../../docs/libvirt.md")))
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(guide, -1) {
		script += forEmulation.Replace(block[1])
	}
	_, err := s.Run(s.contextFor(3*stepTimeout), script+awaitMorePings)
	log := s.readFile("guide.log")
	if err != nil {
		t.Fatalf("the guide stopped:\n%s", log)
	}
	t.Log(log)
	wantText(t, log, "libvirt runs the domain web on r0h0", "r0h0 is safe to power off")
	wantText(t, s.on(addressOf["r0h0"], "virsh list --name"), "web", "cache")
	checkPings(t, s.readFile("ping.log"))
}
