package test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/drive"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/test/cmdline"
)

// The reflectors are restored too, since the VM's route would show that it has moved.
func TestAHostThatIsRestoredWithTheStoreBootsNoOldDisk(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("qemu")).up()
	restored := []string{"store0", "store1", "store2", "controller0", "controller1", "reflector0", "reflector1", "r0h0"}
	copyDrives := func(from, to string) {
		l.ferry(cmdline.With([]string{"lab", "power", "off"}, restored...)...)
		for _, node := range restored {
			must.Do(t, drive.Copy(filepath.Join(l.dir, "nodes", node, to), filepath.Join(l.dir, "nodes", node, from)))
		}
		l.ferry(cmdline.With([]string{"lab", "power", "on"}, restored...)...)
	}
	l.ferry("vm", "stop", "db-0", "--force")
	copyDrives("disk.image", "backup")
	l.eventually("the disk has moved", func() bool {
		return l.try("drain", "r0").code == 0 && l.vm("db-0").Host == "r1h0"
	})
	l.eventuallyRuns("vm", "start", "db-0")
	l.ferry("vm", "stop", "db-0", "--force")

	l.ferry("lab", "power", "off", "r1h0")
	copyDrives("backup", "disk.image")
	l.eventuallyRuns("host", "down", "r1h0")
	var started result
	if soon(func() bool { started = l.try("vm", "start", "db-0", "--fenced"); return started.code == 0 }) {
		t.Fatal("r0h0 has booted the VM from its old disk")
	}
	if !strings.Contains(started.stderr, "ferry recover db-0 --lose-writes r1h0") {
		t.Errorf("the refusal gives no way out: %v", started)
	}
	l.ferry("host", "down", "r1h0", "--fenced")
	l.ferry("host", "remove", "r1h0")
	for _, command := range []string{"vm start db-0", "vm start db-0 --fenced --new-disk", "vm reboot db-0", "recover db-0 --boot --fenced"} {
		if r := l.try(strings.Fields(command)...); r.code == 0 {
			t.Fatalf("ferry %s has booted the VM from its old disk", command)
		}
	}
	l.ferry("recover", "--lose-writes", "r1h0")
	l.ferry("vm", "start", "db-0", "--fenced")
	l.awaitLabel("r0h0", "live")
}
