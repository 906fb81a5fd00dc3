package disk

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// Each change happens while the VM is stopped. Every way to open the disk must then agree.
func TestOnlyAVMsOwnDiskIsGivenToQEMU(t *testing.T) {
	for _, test := range []struct {
		name, script string
		same         bool
	}{
		{"written", "qemu-io -c 'write 0 1M' disk.qcow2", true},
		{"resized", "qemu-img resize disk.qcow2 2M", true},
		{"renamed and linked", "mv disk.qcow2 other.qcow2; ln -s other.qcow2 disk.qcow2", true},
		{"copied", "cp disk.qcow2 copy; mv copy disk.qcow2", false},
		{"copied with its attributes", "cp -a disk.qcow2 copy; mv copy disk.qcow2", false},
		{"deleted and restored", "cp -a disk.qcow2 copy; rm disk.qcow2; cp -a copy disk.qcow2", false},
		{"given another base", "truncate -s 1M copy; mv copy base.img", false},
		{"given a changed base", "truncate -s 2M base.img", false},
		{"given no base", "qemu-img rebase -u -b '' disk.qcow2", false},
	} {
		t.Run(test.name, func(t *testing.T) {
			dir := t.TempDir()
			t.Chdir(dir)
			path := dir + "/disk.qcow2"
			qemuImg(t, "create", "-f", "raw", "base.img", "1M")
			qemuImg(t, "create", "-f", "qcow2", "-F", "raw", "-b", "base.img", path)
			id := must.Get(Identify(guestfile.Anywhere, path))
			must.Get(Identify(guestfile.Anywhere, path)) // as for another VM
			if out, err := exec.Command("sh", "-ec", test.script).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}

			_, staging := Open(guestfile.Anywhere, path, id, true)
			_, booting := Open(guestfile.Anywhere, path, id, false)
			for _, err := range []error{Check(guestfile.Anywhere, path, id), staging, booting} {
				if test.same && err != nil || !test.same && (err == nil || !strings.Contains(err.Error(), "is not the one")) {
					t.Errorf("got %v", err)
				}
			}
		})
	}
}

// A twin, on a machine that was cloned from the same template, differs only in its marks.
func TestATwinOfADiskIsRefused(t *testing.T) {
	path := t.TempDir() + "/disk.img"
	must.Do(t, os.WriteFile(path, make([]byte, 1<<20), 0o600))
	must.Get(Identify(guestfile.Anywhere, path)) // the template has been used before
	template := make([]byte, 4096)
	n, err := unix.Getxattr(path, marksAttribute, template)
	id := must.Get(Identify(guestfile.Anywhere, path))
	must.Do(t, Check(guestfile.Anywhere, path, id))
	if errors.Is(err, unix.EOPNOTSUPP) {
		return // this file system has only fingerprints
	}
	must.Do(t, unix.Setxattr(path, marksAttribute, template[:n], 0))
	if err := Check(guestfile.Anywhere, path, id); err == nil || !strings.Contains(err.Error(), "lacks the VM's mark") {
		t.Errorf("got %v", err)
	}
}

// A snapshot of the storage puts back the file's bytes and attributes, and leaves it the same file.
func TestADiskThatWasRolledBackIsRefused(t *testing.T) {
	path := t.TempDir() + "/disk.img"
	old := make([]byte, 1<<20)
	must.Do(t, os.WriteFile(path, old, 0o600))
	id := must.Get(Identify(guestfile.Anywhere, path))
	if _, mark := id.Parts(); mark == "" {
		return // this file system has only fingerprints
	}
	first := must.Get(NextGeneration(guestfile.Anywhere, path, id, 0))
	snapshot := make([]byte, 32)
	snapshot = snapshot[:must.Get(unix.Getxattr(path, generationAttribute, snapshot))]

	must.Do(t, os.WriteFile(path, bytes.Repeat([]byte{1}, len(old)), 0o600))
	second := must.Get(NextGeneration(guestfile.Anywhere, path, id, first))
	must.Do(t, CheckGeneration(guestfile.Anywhere, path, id, second))
	must.Do(t, CheckGeneration(guestfile.Anywhere, path, id, first)) // as after a restore of the store

	must.Do(t, os.WriteFile(path, old, 0o600))
	must.Do(t, unix.Setxattr(path, generationAttribute, snapshot, 0))
	_, _ = NextGeneration(guestfile.Anywhere, path, id, second) // a late agent must not make it pass
	if err := CheckGeneration(guestfile.Anywhere, path, id, second); err == nil || !strings.Contains(err.Error(), "rolled back") {
		t.Errorf("the old image passes for the VM's own: %v", err)
	}
}
