package agent

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

func guestWithLocalDisk(t *testing.T) (localFiles, fleet.VM) {
	t.Setenv("TMPDIR", "/var/tmp") // which is not in memory
	files := localFiles{dirs: guestfile.Dirs{t.TempDir()}}
	vm := fleet.VM{Spec: fleet.Spec{Name: "db", Memory: 64 * fleet.MiB, Hypervisor: fleet.QEMU, Guest: fleet.DefaultGuest}}
	vm.Guest.Disk = filepath.Join(files.dirs[0], "db.raw")
	must.Do(t, os.WriteFile(vm.Guest.Disk, make([]byte, fleet.MiB), 0o600))
	vm.Guest.DiskID = must.Get(disk.Identify(files.dirs, vm.Guest.Disk))
	return files, vm
}

func TestARefusalSaysWhyAGuestsLocalDiskCannotBeCopied(t *testing.T) {
	for cause, status := range map[string]hypervisor.DiskStatus{
		"ferry vm reboot db":           {},
		"another hard link":            {MayBeCopied: true},
		"storage that every host sees": {NotLocal: true},
	} {
		files, vm := guestWithLocalDisk(t)
		must.Do(t, os.Link(vm.Guest.Disk, vm.Guest.Disk+".link"))
		needs := must.Get(json.Marshal(files.ofRunningGuest(vm.Spec, status)))
		must.Do(t, os.Remove(vm.Guest.Disk))
		if err := (&api{guestDirs: files.dirs}).admitGuest(t.Context(), vm, needs); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want a refusal that says %q", err, cause)
		}
	}
}

func TestAGuestsLocalDiskPassesForSharedOnlyWithItsSourcesLabel(t *testing.T) {
	files, vm := guestWithLocalDisk(t)
	for _, label := range []handover.DiskLabel{{}, {State: handover.DiskLive, Peer: "r1h0"}} { // of equal epochs
		offered := files.ofRunningGuest(vm.Spec, hypervisor.DiskStatus{MayBeCopied: true})
		isShared := offered.Beside == label
		offered.Beside = label
		if admit := must.Get(files.expectRunning(t.Context(), vm, &offered)); (admit == nil) != isShared {
			t.Errorf("that a disk with the label %+v is copied is %v", label, admit != nil)
		}
	}
}

func TestAGuestsLocalDiskStaysWhileAnotherVMsOverlayIsOnIt(t *testing.T) {
	files, template := guestWithLocalDisk(t)
	set, _, err := files.ofGuest(template.Spec)
	must.Do(t, err)
	clone := template
	clone.Name, clone.Guest.Disk = "web", filepath.Join(files.dirs[0], "web.qcow2")
	kept := []fleet.VM{template}
	writers := &diskWriters{clones: openCloneList(t.TempDir()), dirs: files.dirs, kept: func() []fleet.VM { return kept }}
	must.Do(t, writers.checkOwn(t.Context(), set, 0))
	must.Get(exec.Command("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", "db.raw", clone.Guest.Disk).Output())
	kept = append(kept, clone)
	if err := writers.checkOwn(t.Context(), set, 0); err == nil || !strings.Contains(err.Error(), "web reads") {
		t.Errorf("got %v, want a refusal that names the clone", err)
	}
}

// Bug K6.
func TestAGuestsLocalDiskStaysWithAnOverlayThatBelongsToNoVM(t *testing.T) {
	for _, name := range []string{"web.qcow2", "clones/of/db/web.img"} {
		files, template := guestWithLocalDisk(t)
		set, _, err := files.ofGuest(template.Spec)
		must.Do(t, err)
		writers := &diskWriters{clones: openCloneList(t.TempDir()), dirs: files.dirs, kept: func() []fleet.VM { return []fleet.VM{template} }}
		overlay := filepath.Join(files.dirs[0], name)
		must.Do(t, os.MkdirAll(filepath.Dir(overlay), 0o755))
		base := must.Get(filepath.Rel(filepath.Dir(overlay), template.Guest.Disk))
		must.Get(exec.Command("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", base, overlay).Output())
		if err := writers.checkOwn(t.Context(), set, 0); err == nil || !strings.Contains(err.Error(), overlay+" reads") {
			t.Errorf("got %v, want a refusal that names %s", err, overlay)
		}

		// The guest has written its disk since, as after a block commit.
		must.Do(t, os.Chtimes(template.Guest.Disk, time.Time{}, time.Now().Add(time.Second)))
		if err := writers.checkOwn(t.Context(), set, 0); err != nil {
			t.Errorf("an overlay that is of no use keeps the disk here: %v", err)
		}
	}
}
