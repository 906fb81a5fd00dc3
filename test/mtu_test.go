package test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

func TestAHostWhoseLinkIsTooSmallIsGivenNoVM(t *testing.T) {
	l := newLab(t, fourHosts).up()
	l.ferry("network", "create", "big", "--subnet", "10.9.0.0/24", "--mtu", "8000")
	l.ferry("vm", "create", "jumbo", "--tenant", "big", "--memory", "4MiB", "--at", "r0h0")
	shrink := func(host string) {
		if out, err := exec.Command("nsenter", fmt.Sprint("--target=", l.pid(host)), "--net", "ip", "link", "set", "eth0", "mtu", "1600").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	shrink("r1h0")
	if r := l.try("move", "jumbo", "--to", "r1h0", "--dry-run"); r.code != 3 || !strings.Contains(r.stdout+r.stderr, "MTU of 8000") {
		t.Errorf("the dry run gives %v", r)
	}

	l.ferry("vm", "stop", "jumbo", "--force")
	l.ferry("drain", "r0")
	if host := l.vm("jumbo").Host; host != "r1h1" {
		t.Fatalf("the stopped VM belongs to %s", host)
	}

	// If no host will do, the VM stays, and the drain ends.
	l.ferry("undrain", "r0")
	shrink("r0h0")
	shrink("r0h1")
	l.ferry("drain", "r1h1")
	if host := l.vm("jumbo").Host; host != "r1h1" {
		t.Errorf("the stopped VM belongs to %s", host)
	}
}

func TestAVMBootsOnAHostWhoseLinkIsLargeEnough(t *testing.T) {
	l := newLab(t, fourHosts).up()
	l.ferry("network", "create", "big", "--subnet", "10.9.0.0/24", "--mtu", "8000")
	l.ferry("vm", "create", "old", "--tenant", "big", "--memory", "4MiB", "--at", "r0h0")
	l.ferry("vm", "stop", "old", "--force")
	l.ferry("vm", "create", "ballast", "--memory", "64MiB", "--at", "r0h1") // so that r0h0 is the emptier
	if out, err := exec.Command("nsenter", fmt.Sprint("--target=", l.pid("r0h0")), "--net", "ip", "link", "set", "eth0", "mtu", "1600").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	l.eventually("r0h0 has reported its MTU, and the VM starts elsewhere", func() bool { return l.try("vm", "start", "old", "--at", "r0").code == 0 })
	l.ferry("vm", "create", "new", "--tenant", "big", "--memory", "4MiB", "--at", "r0")
}
