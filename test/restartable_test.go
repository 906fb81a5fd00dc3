package test

import (
	"strings"
	"testing"
)

func (l *libvirtLab) wantNoShutdown() {
	l.t.Helper()
	if l.countInLogs("r0h0*", "has been told to shut down") > 0 {
		l.t.Fatal("the guest has been told to shut down")
	}
}

// Bugs 800, 801 and 804.
func TestADomainThatCouldNotBootAgainIsLeftRunning(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	image, cd := l.image("db.raw", 'A'), l.image("cd.raw", 'B')
	here.adopt(diskXML(image, "raw", "vda", "")+diskXML(cd, "raw", "vdb", "<readonly/>"), "--if-stuck", "restart")
	const reboot = "vm reboot db --force"

	here.sh("mv %s %[1]s.true; cp %[1]s.true %[1]s", image)
	for _, command := range []string{"drain r0h0 --dry-run", "drain r0h0 --deadline 1m", reboot} {
		if r := l.try(strings.Fields(command)...); r.code != 3 || !strings.Contains(strings.Join(strings.Fields(r.String()), " "), "has been replaced") {
			t.Fatalf("ferry %s said: %v", command, r)
		}
	}
	here.sh("rm %s", image)
	l.expect(3, reboot, "was left running", image)
	here.sh("mv %s.true %[1]s; mv %s %[2]s.old", image, cd)
	l.expect(3, reboot, "was left running", cd)
	here.sh("cp %s.old %[1]s; virsh setmaxmem db 1040M --config", cd)
	l.expect(3, reboot, "was left running", "enlarged")
	l.wantNoShutdown()

	// Another CD is no obstacle, nor is growth that fits.
	here.sh("virsh setmaxmem db 1000M --config")
	l.expect(0, reboot)
	here.awaitTicks("db")
}

// Bug 800. The guest ignores its power button, so the test decides when the shutdown ends.
func TestNoRebootBootsAnImageThatWasReplacedDuringItsShutdown(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	image := l.image("db.raw", 'A')
	here.adopt(diskXML(image, "raw", "vda", ""))
	rebooted := make(chan result, 1)
	go func() { rebooted <- l.try("vm", "reboot", "db", "--timeout", "5m") }()
	l.eventually("the shutdown has begun", func() bool { return l.countInLogs("r0h0*", "has been told to shut down") > 0 })
	here.sh("mv %s %[1]s.true; mv %s %[1]s; virsh destroy db", image, l.image("stale.raw", 'B'))
	if r := <-rebooted; r.code == 0 || !strings.Contains(r.String(), "replaced") || strings.Contains(here.console("db"), "B") {
		t.Fatalf("the reboot has not stopped at the stale image: %v", r)
	}
	here.sh("mv %s.true %[1]s", image)
	l.expect(0, "vm start db --at r0h0")
	here.awaitTicks("db")
}

// Bugs 869 and 871.
func TestARebootKeepsTheWritesOfABackupsOverlay(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	here.sh(`virsh dumpxml db --inactive >/run/old.xml; virsh snapshot-create-as db backup --disk-only --no-metadata
		virsh dumpxml db --inactive >/run/new.xml; virsh define /run/old.xml`)
	l.expect(3, "vm reboot db --force", "was left running", "db.backup")

	here.sh("virsh define /run/new.xml")
	rebooted := make(chan result, 1)
	go func() { rebooted <- l.try("vm", "reboot", "db", "--timeout", "5m") }()
	l.eventually("the shutdown has begun", func() bool { return l.countInLogs("r0h0*", "has been told to shut down") > 0 })
	here.sh("virsh blockcommit db vda --active --pivot; rm %s/db.backup; virsh destroy db", l.shared)
	if r := <-rebooted; r.code != 0 {
		t.Fatal("a backup that has ended during the shutdown has kept the domain off:", r)
	}
	here.awaitTicks("db")
}

// Bug 869.
func TestNoRebootBootsAnOldDefinitionThatWasMadeDuringItsShutdown(t *testing.T) {
	const snapshot = "virsh snapshot-create-as db new --disk-only --no-metadata"
	for name, test := range map[string]struct{ before, during string }{
		"an earlier snapshot": {snapshot, "true"},
		"a snapshot":          {"true", snapshot},
		"a block copy":        {"true", "virsh blockcopy db vda $PWD/db.new --transient-job --pivot"},
	} {
		t.Run(name, func(t *testing.T) {
			l, here, _ := newLibvirtLab(t)
			here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
			here.sh("virsh dumpxml db --inactive >/run/old.xml; %s", test.before)
			rebooted := make(chan result, 1)
			go func() { rebooted <- l.try("vm", "reboot", "db", "--timeout", "5m") }()
			l.eventually("the shutdown has begun", func() bool { return l.countInLogs("r0h0*", "has been told to shut down") > 0 })
			here.sh("cd %s; %s; virsh dumpxml db --migratable >/run/new.xml; virsh define /run/old.xml; virsh destroy db", l.shared, test.during)
			if r := <-rebooted; r.code == 0 || !strings.Contains(r.String(), "db.new") || here.succeeds("virsh list --name | grep -x db") {
				t.Fatalf("the reboot has not stopped at the old definition: %v", r)
			}
			here.sh("virsh define /run/new.xml")
			l.expect(0, "vm start db --at r0h0")
			here.sh("virsh domblklist db | grep db.new")
		})
	}
}

// Bug 801.
func TestADomainIsLeftRunningIfItsHostLacksWhatItsNextBootNeeds(t *testing.T) {
	l, here, _ := newLibvirtLab(t)
	here.sh("ip link add backup type bridge; mkdir %s/logs", l.shared)
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "") + "<interface type='bridge'><source bridge='backup'/><model type='virtio'/></interface>")
	const reboot = "vm reboot db --force"

	here.sh("ip link delete backup")
	l.expect(3, reboot, "was left running", "bridge backup")
	l.expect(0, "cordon r0h0") // bug 1424: the other host lacks the bridge too
	l.expect(3, reboot, "was left running", "on r1h0", "bridge backup")
	l.expect(0, "uncordon r0h0")
	here.sh("ip link add backup type bridge")
	here.sh(`echo "<serial type='file'><source path='%[1]s/logs/db'/><target port='1'/></serial>" | virsh attach-device db /dev/stdin --config; rmdir %[1]s/logs`, l.shared)
	l.expect(3, reboot, "was left running", "/logs")
	l.wantNoShutdown()

	here.sh("mkdir %s/logs", l.shared)
	l.expect(0, reboot)
	here.awaitTicks("db")
}
