package test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

func (l *lab) wantPing(vm listedVM, from string) {
	l.t.Helper()
	l.ferry("lab", "exec", "--tenant", vm.Tenant, "--host", from, "--", "ping", "-n", "-c", "1", "-i", "0.1", "-w", "120", vm.IP)
}

func TestAVMIsStoppedAndStartedWithItsAddresses(t *testing.T) {
	l := newLab(t, twoTenants).up()
	before := l.vm("db-0")
	l.ferry("move", "db-0", "--to", "r0h1")
	l.ferry("vm", "stop", "db-0")
	if vm := l.vm("db-0"); vm.State != "stopped" || vm.Host != "r0h1" {
		t.Fatalf("after the stop: %+v", vm)
	}
	l.ferry("audit")
	l.ferry("drain", "r0h1")
	if vm := l.vm("db-0"); vm.State != "stopped" || vm.Host == "r0h1" {
		t.Fatalf("after the drain: %+v", vm)
	}

	l.ferry("vm", "start", "db-0", "--at", "r1h0")
	l.wantPing(before, "r0h1")
	l.ferry("vm", "reboot", "db", "web")
	l.wantPing(before, "r1h1")
	if vm := l.vm("db-0"); vm.State != "running" || vm.Host != "r1h0" || vm.MAC != before.MAC {
		t.Errorf("after the reboot: %+v", vm)
	}
	if console := l.ferry("vm", "console", "db-0"); !strings.Contains(console, "stand-in") {
		t.Errorf("the console shows %q", console)
	}
	l.ferry("move", "db-0", "--to", "r0h0")
	l.wantPing(before, "r1h1")
	l.ferry("audit")
}

func TestALinuxGuestThatHasMovedIsUntrackedAndObeysItsPowerButton(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}
vms: [{group: web, at: r0h0, memory: 192MiB, hypervisor: qemu, fill: {zero: 0.9}, policy: {max_silence: 5s}}]
`).up()
	l.ferry("move", "web-0", "--to", "r1h0")
	qemu, _ := l.process("qemu-system", "-incoming")
	l.eventually("none of the guest's memory is registered for tracking", func() bool {
		return !strings.Contains(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/smaps", qemu)))), " uw ")
	})
	l.ferry("vm", "stop", "web-0", "--timeout", "1h") // so only the guest itself can end it
	l.ferry("vm", "start", "web-0")
	l.wantPing(l.vm("web-0"), "r0h0")
}

func TestAStoppedVMOutlastsADrainAndAWipe(t *testing.T) {
	l := newLab(t, fourHosts).up()
	old := l.createStandIn("db", "acme", "--at", "r0h1")
	l.createStandIn("gone", "acme", "--at", "r1h1")
	l.ferry("vm", "stop", "db", "gone", "--force")
	l.ferry("vm", "delete", "gone")
	l.ferry("drain", "r0h1")
	l.ferry("undrain", "r0h1")
	l.ferry("vm", "policy", "db", "--max-silence", "777ms")
	host := l.vm("db").Host
	agent := l.kill(host)
	agent.start()
	l.eventually("the host has kept the latest record", func() bool {
		record, _ := os.ReadFile(*agent.flag("--data") + "/stopped/db.record")
		return strings.Contains(string(record), "777000000")
	})

	l.wipeStore()
	if web := l.createStandIn("web", "acme"); web.IP == old.IP {
		t.Errorf("the stopped VM's address %s was given out again", old.IP)
	}
	if vm := l.vm("db"); vm.State != "stopped" || vm.Host != host || l.try("vm", "list", "gone").code == 0 {
		t.Errorf("after the wipe there are:\n%s", l.ferry("vm", "list"))
	}
	l.eventuallySays("vm show db", "777ms")
	l.ferry("vm", "start", "db")
	l.wantPing(old, "r1h0")
}

func TestAVMOutlastsAWipeTogetherWithItsHost(t *testing.T) {
	l := newLab(t, fourHosts).up()
	old := l.createStandIn("db", "acme", "--at", "r0h1")
	l.createStandIn("gone", "acme", "--at", "r0h1")
	l.ferry("vm", "delete", "gone")
	l.ferry("vm", "stop", "db", "--force")
	l.kill("r0h1").sh(silence)
	store := l.kill("store0")
	must.Do(t, os.RemoveAll(*store.flag("--data")))
	store.start()

	l.eventually("r0h1 is fenced", func() bool { return l.try("host", "down", "r0h1", "--fenced").code == 0 })
	l.eventually("db starts", func() bool { return l.try("vm", "start", "db", "--at", "r1h1").code == 0 })
	l.wantPing(old, "r1h0")
	if l.try("vm", "list", "gone").code == 0 {
		t.Errorf("after the wipe there are:\n%s", l.ferry("vm", "list"))
	}
}

func TestAVMDoesNotBootFromAnImageThatWasRolledBack(t *testing.T) {
	l := newLab(t, "fleet: {racks: 1, hosts_per_rack: 1, host_memory: 1GiB}").up()
	image := l.makeImage("db.qcow2")
	l.ferry(blankGuest("db", "bank", image)...)
	l.ferry("vm", "reboot", "--force", "db")
	l.ferry("vm", "stop", "--force", "db")
	must.Do(t, unix.Setxattr(image, "user.ferry.generation", []byte("1"), unix.XATTR_REPLACE)) // as in a snapshot from the second run
	if r := l.try("vm", "start", "db"); r.code == 0 || !strings.Contains(r.String(), "rolled back") {
		t.Errorf("want the image to be refused: %v", r)
	}
	l.ferry("vm", "start", "db", "--new-disk")
	l.ferry("vm", "reboot", "--force", "db")
}
