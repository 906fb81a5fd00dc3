package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

// A stopped VM's image is its own under any name, and a copy of it is not.
func TestAStoppedVMsImageIsKnownUnderAnyName(t *testing.T) {
	l := newLab(t, "fleet: {racks: 1, hosts_per_rack: 1, host_memory: 1GiB}").up()
	l.makeImage("base.qcow2")
	image := l.makeImage("db.qcow2", "-b", "base.qcow2", "-F", "qcow2")
	l.ferry(blankGuest("db", "bank", image)...)
	l.ferry("vm", "stop", "--force", "db")
	dir := filepath.Dir(image)
	create := func(script, name string) result {
		t.Helper()
		if out, err := exec.Command("sh", "-ec", "cd "+dir+"; "+script).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", script, err, out)
		}
		return l.try(blankGuest(name, "rival", filepath.Join(dir, name+".qcow2"))...)
	}
	marks := func() int { return must.Get(unix.Getxattr(image, "user.ferry.marks", nil)) }

	for name, script := range map[string]string{
		"copy":    "cp -a db.qcow2 copy.qcow2",
		"sibling": "qemu-img create -f qcow2 -b base.qcow2 -F qcow2 sibling.qcow2",
	} {
		if r := create(script, name); r.code != 0 {
			t.Errorf("%s: %v", script, r)
		}
	}
	before := marks()
	for _, step := range []struct{ name, script string }{
		{"symbolic", "ln -s db.qcow2 symbolic.qcow2"},
		{"hard", "ln db.qcow2 hard.qcow2"},
		{"spy", "qemu-img create -f qcow2 -b hard.qcow2 -F raw spy.qcow2"},
		{"rebased", "qemu-img rebase -u -b '' db.qcow2; ln db.qcow2 rebased.qcow2"},
	} {
		if r := create(step.script, step.name); r.code == 0 || !strings.Contains(r.String(), "is in use by the VM db") {
			t.Errorf("%s: %v", step.script, r)
		}
	}
	if marks() != before {
		t.Error("a VM that was refused has marked the image, and enough of those would push its owner's mark out")
	}

	// Nor does --new-disk take it.
	l.ferry("vm", "stop", "--force", "copy")
	must.Do(t, os.Rename(filepath.Join(dir, "hard.qcow2"), filepath.Join(dir, "copy.qcow2")))
	if r := l.try("vm", "start", "copy", "--new-disk"); r.code == 0 || !strings.Contains(r.String(), "is in use by the VM db") {
		t.Errorf("--new-disk: %v", r)
	}
	l.ferry("vm", "start", "db", "--new-disk")
	l.ferry("vm", "delete", "db")
	l.ferry("vm", "start", "copy", "--new-disk")
}

// Neither base is in a directory base-images, as none was before Ferry asked for that.
func TestAStoppedVMsBackingFileIsNotGivenToAnotherVM(t *testing.T) {
	l := newLab(t, "fleet: {racks: 1, hosts_per_rack: 1, host_memory: 1GiB}").up()
	base := l.makeImage("base.qcow2")
	middle := l.makeImage("middle.qcow2", "-b", "base.qcow2", "-F", "qcow2")
	l.ferry(blankGuest("db", "bank", l.makeImage("db.qcow2", "-b", "middle.qcow2", "-F", "qcow2"))...)
	gone := l.makeImage("gone.qcow2")
	l.ferry(blankGuest("gone", "bank", gone)...)
	l.ferry("vm", "stop", "--force", "db", "gone")
	must.Do(t, os.Remove(gone)) // a disk that the host cannot find hinders nobody

	link := filepath.Join(filepath.Dir(base), "link.qcow2")
	must.Do(t, os.Link(base, link))
	for _, image := range []string{base, middle, link} {
		if r := l.try(blankGuest("writer", "shop", image)...); r.code == 0 || !strings.Contains(r.String(), "is a backing file of the VM db") {
			t.Fatalf("%s: %v", image, r)
		}
	}
	l.ferry(blankGuest("sibling", "shop", l.makeImage("sibling.qcow2", "-b", "middle.qcow2", "-F", "qcow2"))...)
	l.ferry("vm", "start", "db")
	l.ferry("vm", "delete", "db", "sibling")
	l.ferry(blankGuest("writer", "shop", base)...)
}

// An overlay that only its own host has is, to every other host, one that is not there.
func TestABackingFileIsNotGivenAwayWhileItsOverlaysHostIsSilent(t *testing.T) {
	l := newLab(t, "fleet: {racks: 2, hosts_per_rack: 1, host_memory: 1GiB}").up()
	base := l.makeImage("base.qcow2")
	overlay := l.makeImage("db.qcow2", "-b", "base.qcow2", "-F", "qcow2")
	l.ferry(blankGuest("db", "bank", overlay)...)
	l.ferry("vm", "stop", "--force", "db")
	agent := l.kill("r0h0")
	must.Do(t, os.Rename(overlay, overlay+".local"))
	l.eventuallySays("host check r0h0 --wait 0", "does not answer")

	create := blankGuest("writer", "shop", base)
	create[slices.Index(create, "r0h0")] = "r1h0"
	if r := l.try(create...); r.code != 3 || !strings.Contains(r.String(), "may be a backing file of the VM db") {
		t.Fatal(r)
	}
	agent.start() // and finds that the overlay is gone
	l.eventually("the disk is given out", func() bool { return l.try(create...).code == 0 })
}

// Two VMs of version 0.1.0 may share an image. Here a link does that.
func TestARebootLeavesAVMRunningWhoseDiskWouldBeRefused(t *testing.T) {
	l := newLab(t, "fleet: {racks: 1, hosts_per_rack: 1, host_memory: 1GiB}").up()
	ours, theirs := l.makeImage("db.qcow2"), l.makeImage("other.qcow2")
	l.ferry(blankGuest("db", "bank", ours)...)
	l.ferry(blankGuest("other", "bank", theirs)...)
	l.ferry("vm", "stop", "--force", "other")
	must.Do(t, os.Rename(ours, ours+".own"))
	must.Do(t, os.Link(theirs, ours))
	if r := l.try("vm", "reboot", "--force", "db"); r.code != 3 || !strings.Contains(r.String(), "is in use by the VM other") || l.vm("db").State != "running" {
		t.Fatalf("db is %s, after: %v", l.vm("db").State, r)
	}
	must.Do(t, os.Rename(ours+".own", ours))
	l.ferry("vm", "reboot", "--force", "db")
}

// Bug 150. Once the image has been replaced, the running guest holds the only copy of its disk.
func TestARebootLeavesAVMRunningThatItsHostWouldNotBoot(t *testing.T) {
	l := newLab(t, "fleet: {racks: 1, hosts_per_rack: 1, host_memory: 1GiB}").up()
	image, blank := filepath.Join(filepath.Dir(l.file), "db.img"), make([]byte, 1<<20)
	must.Do(t, os.WriteFile(image, blank, 0o600))
	l.ferry(blankGuest("db", "bank", image)...)
	wantLeftRunning := func(reason string) {
		t.Helper()
		if r := l.try("vm", "reboot", "--force", "db"); r.code != 3 || !strings.Contains(r.String(), reason) || l.vm("db").State != "running" {
			t.Fatalf("db is %s, after: %v", l.vm("db").State, r)
		}
	}

	file := must.Get(os.OpenFile(image, os.O_WRONLY, 0))
	must.Get(file.WriteString("KDMV"))
	must.Do(t, file.Close())
	wantLeftRunning("looks like a VMDK image")

	must.Do(t, os.Remove(image))
	must.Do(t, os.WriteFile(image, blank, 0o600))
	wantLeftRunning("a copy or a replacement")
}
