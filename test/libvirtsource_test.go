package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// In these tests the source has been broken into, or has an ordinary domain that must not be taken for an attack.

// confine gives a host the guest-dirs of a real one. A lab's hosts allow every path.
func (h *libvirtHost) confine(mayUse ...string) {
	h.agent[slices.Index(h.agent, "--guest-dirs")+1] = h.shared
	h.agent = append(h.agent, "--domains-may-use", strings.Join(append(mayUse, "/var/log/db.console"), ","))
	h.kill(h.pids(h.bin)...)
	h.startAgent()
}

// Bug 698.
func TestARunningDomainMovesWithADiskInLibvirtsOwnDirectory(t *testing.T) {
	const path = "/var/lib/libvirt/images/db.raw"
	l, here, there := newLabWithDrives(t)
	here.confine()
	there.confine()
	here.sh("cp %s %s", l.image("db.raw", 'A'), path)
	here.adopt(diskXML(path, "raw", "vda", ""))
	l.expect(0, "move db --to r1h0")
	there.awaitTicks("db")
}

func TestASourceCannotRunAProgramOnItsDestination(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	program := "#!/bin/sh\nid -u >/var/log/intruder\n"
	must.Do(t, os.WriteFile(filepath.Join(l.behind, "program"), []byte(program), 0o755))
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))
	// Whoever has broken into the source does this, long after the adoption.
	here.sh(`echo "<interface type='ethernet'><script path='%s/program'/><model type='virtio'/><rom enabled='no'/></interface>" >/run/card.xml
		virsh attach-device db /run/card.xml --live`, l.shared)
	there.awaitRefusal("WARNING: for db, and only if you trust every host with root on the others: ferry allow devices/interface/script")

	here.sh("virsh desc db --live $(head -c 60000 /dev/urandom | base64 -w0)")
	there.awaitRefusal("devices/interface/script")

	// A source that lies says nothing of that in the dry run. So does one whose title is this long, even compressed.
	here.sh("virsh desc db --live --title $(head -c 60000 /dev/urandom | base64 -w0)")
	moved := l.moveUntilRefused("devices/interface/script")
	if user, err := there.attempt("cat /var/log/intruder"); err == nil {
		t.Errorf("the source's program has run on the destination, as user %s. The move: %v", user, moved)
	}
	if !strings.Contains(moved.String(), "devices/interface/script") || here.awaitTicks("db") == "" {
		t.Errorf("the move must say why it failed, and leave the guest running: %v", moved)
	}
}

// plantDataFile returns a disk whose header names a data file only while libvirt starts a QEMU on this host. A source can
// change the header so, after every look at it. The test has a hook of libvirt's find the moment.
func (h *libvirtHost) plantDataFile(source *libvirtHost, path string) (disk string) {
	source.sh("cd %s; qemu-img create -q -f qcow2 -o data_file=%s,data_file_raw=on planted 1M; qemu-img create -q -f qcow2 plain 1M; cp plain loot.qcow2", h.shared, path)
	h.sh(`install /dev/stdin /etc/libvirt/hooks/qemu.d/plant <<'END'
#!/bin/sh
cd %s
case $1/$2 in
db/prepare) cat planted >loot.qcow2 ;;
db/started) cat plain >loot.qcow2 ;;
esac
END`, h.shared)
	return diskXML(h.shared+"/loot.qcow2", "qcow2", "vdb", "")
}

// The definition names only an image on the shared storage. QEMU finds the other file in that image's header.
func TestASourceCannotReadAFileOfItsDestination(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	there.confine()
	there.sh("yes secret | head -c 1M >/var/lib/secret")
	here.adopt(diskXML(l.image("db.raw", 'A'), "raw", "vda", "") + there.plantDataFile(here, "/var/lib/secret"))
	moved := l.moveUntilRefused("has opened")
	if l.vm("db").Host != here.name || !strings.Contains(moved.String(), `has opened "/var/lib/secret"`) {
		t.Errorf("the source's guest may now read the destination's file: %v", moved)
	}
}

// All domains run as one user, so QEMU can open another's memory through /proc. That file has no path to check.
func TestASourceCannotReadAnotherGuestsMemory(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	there.confine("/var/log/bank.console")
	inAFile := strings.NewReplacer("<devices>", "<memoryBacking><source type='memfd'/></memoryBacking><devices>")
	there.start("bank", inAFile.Replace(domainXML("bank", diskXML(l.image("bank.raw", 'B'), "raw", "vda", ""))))
	memory := there.sh("find /proc/$(cat /run/libvirt/qemu/bank.pid)/fd -lname '/memfd:*'")
	there.sh("ln -s %s /var/lib/loot", memory) // a real source guesses the numbers; a lab's would find the same process
	here.start("db", inAFile.Replace(domainXML("db", diskXML(l.image("db.raw", 'A'), "raw", "vda", "")+there.plantDataFile(here, "/var/lib/loot"))))
	l.ferry("vm", "adopt", "db", "--at", here.name, "--max-silence", "10s")
	moved := l.moveUntilRefused("has opened")
	if l.vm("db").Host != here.name || !strings.Contains(moved.String(), `has opened "/memfd:`) {
		t.Fatalf("the source's guest may now read another's memory: %v", moved)
	}

	l.eventually("the last attempt's copy has ended", func() bool { return len(there.pids("ferry-domain-keeper")) == 0 })
	there.sh("rm /etc/libvirt/hooks/qemu.d/plant; cd %s; cat plain >loot.qcow2", l.shared)
	l.ferry("move", "db", "--to", there.name) // its own memory is no obstacle
}

// The check of what QEMU has open must let these through. SeaBIOS stands in for UEFI's firmware.
func TestADomainWithVariablesAndItsMemoryInAFileMoves(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	there.confine()
	here.start("db", strings.NewReplacer(
		"</os>", "<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader><nvram template='/usr/share/seabios/bios.bin'/></os>",
		"<devices>", "<memoryBacking><source type='file'/></memoryBacking><devices><graphics type='vnc'><listen type='socket'/></graphics>",
	).Replace(domainXML("db", diskXML(l.image("db.raw", 'A'), "raw", "vda", ""))))
	l.ferry("vm", "adopt", "db", "--at", here.name, "--max-silence", "10s")
	l.ferry("move", "db", "--to", there.name)
	there.awaitTicks("db")
}

func TestADomainFromVirtInstallMoves(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.confine()
	there.confine()
	here.sh("qemu-img create -q -f qcow2 -b %s -F raw %s/db.qcow2", l.image("base.raw", 'A'), l.shared)
	here.start("db", strings.NewReplacer(
		"DISK", l.shared+"/db.qcow2",
		`<console type="pty"/>`, `<console type="pty"><log file="/var/log/db.console" append="on"/></console>`,
	).Replace(string(must.Get(os.ReadFile("testdata/virt-install.xml")))))
	l.ferry("vm", "adopt", "db", "--at", here.name, "--max-silence", "10s")
	for _, to := range []*libvirtHost{there, here} {
		l.ferry("move", "db", "--to", to.name)
		if to.awaitTicks("db") == "" {
			t.Errorf("the guest does not run on %s", to.name)
		}
	}
}
