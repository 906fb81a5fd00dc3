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
