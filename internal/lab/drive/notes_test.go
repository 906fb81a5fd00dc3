package drive_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/drive/drivetest"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

func TestTheAgentsNotesStayWrittenAndStayRemoved(t *testing.T) {
	d := drivetest.New(t, 64*fleet.MiB)
	const uuid = "6f1c0a52-9d0e-4c57-8a3b-1f2e3d4c5b6a"
	markers, stops := libvirt.MarkersIn(d.Dir), keeper.StopNotes(filepath.Join(d.Dir, "stopped"))
	for name, note := range map[string]struct {
		write, remove func() error
		exists        func() bool
	}{
		"a moving domain's marker": {
			func() error { return markers.Write(libvirt.Marker{Name: "db", UUID: uuid}) },
			func() error { return markers.Remove(uuid) },
			func() bool { return len(markers.All()) > 0 },
		},
		"the note that a VM has shut down": {
			func() error { return stops.Write(keeper.StopNote{Spec: fleet.Spec{Name: "db"}}) },
			func() error { return stops.Remove("db") },
			func() bool { return len(stops.VMs()) > 0 },
		},
	} {
		must.Do(t, note.write())
		if d.Reboot(0); !note.exists() {
			t.Errorf("a power cut has lost %s", name)
		}
		must.Do(t, note.remove())
		if d.Reboot(0); note.exists() {
			t.Errorf("a power cut has brought back %s", name)
		}
	}
}

// Bug 564.
func TestShutdownsThatAreNotedOnAFullDiskOutlastAPowerCut(t *testing.T) {
	d := drivetest.New(t, 16*fleet.MiB)
	stops, vms := keeper.StopNotes(filepath.Join(d.Dir, "stopped")), []string{"db", "web"}
	must.Do(t, stops.KeepBlanks(len(vms)))
	for i, size := 0, 1<<20; size >= 512; i++ {
		if err := durable.WriteFile(filepath.Join(d.Dir, fmt.Sprint(i)), make([]byte, size)); errors.Is(err, syscall.ENOSPC) {
			size /= 2
		} else {
			must.Do(t, err)
		}
	}
	for _, vm := range vms {
		must.Do(t, stops.Write(keeper.StopNote{Spec: fleet.Spec{Name: vm}, Label: make([]byte, 5000)}))
	}
	if _, err := os.Stat(filepath.Join(string(stops), "0.blank")); err == nil {
		t.Error("the disk was not full")
	}
	d.Reboot(0)
	for _, vm := range vms {
		if note, _ := stops.Read(vm); note.Spec.Name != vm {
			t.Errorf("the note of %s is %+v", vm, note)
		}
	}
}
