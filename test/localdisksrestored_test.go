package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/lab/drive"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/test/cmdline"
)

// restoreDrives copies one image of some nodes' drives over another, while those nodes are off.
func (l *lab) restoreDrives(from, to string, nodes ...string) {
	l.ferry(cmdline.With([]string{"lab", "power", "off"}, nodes...)...)
	for _, node := range nodes {
		must.Do(l.t, drive.Copy(filepath.Join(l.dir, "nodes", node, to), filepath.Join(l.dir, "nodes", node, from)))
	}
	l.ferry(cmdline.With([]string{"lab", "power", "on"}, nodes...)...)
}

func TestADeletedVMThatARestoreBringsBackTakesNoOtherVMsDisk(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("qemu")).up()
	restored := []string{"store0", "store1", "store2", "controller0", "controller1", "reflector0", "reflector1"}
	l.ferry("vm", "stop", "db-0", "--force")
	l.ferry("host", "label", "r0h0", "zone=pci")
	l.restoreDrives("disk.image", "backup", restored...)
	l.eventuallyRuns("vm", "delete", "db-0")
	l.eventuallyRuns("vm", "create", "heir", "--at", "r0h0", "--memory", "64MiB", "--disk", l.localPath("db-0.raw"), "--require", "zone=pci")
	l.ferry("vm", "stop", "heir", "--force")
	l.restoreDrives("backup", "disk.image", restored...)
	l.eventually("both VMs are listed", func() bool {
		listed := l.try("vm", "list").stdout
		return strings.Count(listed, " stopped ") == 2
	})

	// As on a disk that has not booted since the upgrade, nothing but its marks names its guest.
	_ = unix.Removexattr(l.onDrive("r0h0", "db-0.raw"), "user.ferry.guest")
	for _, flags := range [][]string{{"--dry-run"}, nil} {
		said := l.ferry(cmdline.With([]string{"drain", "r0"}, flags...)...)
		if _, err := os.Stat(l.onDrive("r0h0", "db-0.raw")); err != nil || !strings.Contains(said, "in use by the VM heir") {
			t.Errorf("the disk had to stay with heir: %v\n%s", err, said)
		}
	}
	l.ferry("undrain", "r0")
	l.ferry("vm", "delete", "db-0")
	l.ferry("vm", "start", "heir")
}

func TestAStoppedGuestTakesNoDomainsDisk(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("libvirt")).up()
	l.installImage("r0h0", "data.raw", 'd')
	l.ferry("vm", "create", "old", "--at", "r0h0", "--memory", "64MiB", "--disk", l.localPath("data.raw"))
	l.ferry("vm", "stop", "old", "--force")
	l.setSecondDisk("r0h0", "raw", l.localFile("data.raw"))
	l.shutOffDomain("r0h0")
	l.wantStoppedDomainStays("a disk that old writes")
	if _, err := os.Stat(l.onDrive("r0h0", "data.raw")); err != nil {
		t.Errorf("the guest has taken the domain's disk away: %v", err)
	}
}

// The reflectors are restored too, since the VM's route would show that it has moved.
func TestAHostThatIsRestoredWithTheStoreBootsNoOldDisk(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("qemu")).up()
	restored := []string{"store0", "store1", "store2", "controller0", "controller1", "reflector0", "reflector1", "r0h0"}
	l.ferry("vm", "stop", "db-0", "--force")
	l.restoreDrives("disk.image", "backup", restored...)
	l.eventually("the disk has moved", func() bool {
		return l.try("drain", "r0").code == 0 && l.vm("db-0").Host == "r1h0"
	})
	l.eventuallyRuns("vm", "start", "db-0")
	l.ferry("vm", "stop", "db-0", "--force")

	l.ferry("lab", "power", "off", "r1h0")
	l.restoreDrives("backup", "disk.image", restored...)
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

func TestLibvirtStartsNoDomainFromTheOldDiskOfARestoredHost(t *testing.T) {
	l := newLab(t, fleetWithLocalDisk("libvirt")).up()
	restored := []string{"store0", "store1", "store2", "controller0", "controller1", "reflector0", "reflector1", "r0h0"}
	l.shutOffDomain("r0h0")
	l.restoreDrives("disk.image", "backup", restored...)
	l.eventually("libvirt has started the domain from its true disk", func() bool {
		_, _ = l.virshOn("r0h0", "start", "db-0") // which fails until the leader has confirmed the domain
		return strings.Contains(l.try("vm", "list").stdout, " running ")
	})
	l.shutOffDomain("r0h0")
	l.eventually("the disk has moved", func() bool {
		return l.try("drain", "r0").code == 0 && l.vm("db-0").Host == "r1h0"
	})

	l.ferry("lab", "power", "off", "r1h0")
	l.restoreDrives("backup", "disk.image", restored...)
	l.eventually("the leader has declined to confirm the domain", func() bool {
		declined := l.countInLogs("controller*", "ferry recover db-0 --lose-writes r1h0") > 0
		_, _ = l.virshOn("r0h0", "start", "db-0")
		state, _ := l.virshOn("r0h0", "domstate", "db-0")
		if strings.Contains(state, "running") {
			t.Fatal("libvirt has started the domain from its old disk")
		}
		return declined && strings.Contains(state, "shut off")
	})
	l.eventuallyRuns("host", "down", "r1h0")
	l.ferry("recover", "--lose-writes", "r1h0")
	l.eventually("the start that was held back has been made", func() bool {
		state, _ := l.virshOn("r0h0", "domstate", "db-0")
		return strings.Contains(state, "running")
	})
}
