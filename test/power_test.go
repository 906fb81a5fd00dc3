package test

import (
	"fmt"
	"os"
	"strings"
	"testing"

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
