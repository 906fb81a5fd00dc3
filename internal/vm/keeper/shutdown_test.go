package keeper

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// obedient is a guest whose boot sector echoes its serial port, and powers off at the power button.
func obedient(t *testing.T) fleet.Spec {
	spec := counting(t)
	disk := must.Get(os.OpenFile(spec.Guest.Disk, os.O_WRONLY, 0))
	defer disk.Close()
	must.Get(disk.Write([]byte{
		0xfa,                                     // cli
		0xba, 0x02, 0x06, 0xb8, 0x00, 0x01, 0xef, // enable the power button's event, at port 0x602
		0xba, 0xf8, 0x03, 0xb0, '>', 0xee, // write a prompt to port 0x3f8
		0xba, 0xfd, 0x03, 0xec, 0xa8, 0x01, 0x74, 0x05, // loop: if a byte has come,
		0xba, 0xf8, 0x03, 0xec, 0xee, //                      echo it
		0xba, 0x00, 0x06, 0xed, 0xf6, 0xc4, 0x01, 0x74, 0xea, // loop until the button is pressed
		0xba, 0x04, 0x06, 0xb8, 0x00, 0x20, 0xef, // power off
		0xf4, // hlt
	}))
	return spec
}

func (r *rig) awaitConsole(text string) {
	r.Helper()
	r.eventually("the console shows "+text, func() bool { return strings.Contains(string(must.Get(r.Console(0, nil)).Text), text) })
}

// wantStopNote waits for the keeper to end.
func (r *rig) wantStopNote(want bool) {
	r.Helper()
	r.wantGone()
	note, found := r.config.StopNotes.Read(r.spec.Name)
	if found != want || found && (note.Spec != r.spec || string(note.Label) != "launched") {
		r.Errorf("found a note: %v, want %v; %+v", found, want, note)
	}
}

func TestQEMUsGuestUsesItsConsoleAndObeysItsPowerButton(t *testing.T) {
	for name, ask := range map[string]func(*rig){
		"its agent": func(r *rig) { must.Do(r, r.ShutDown(time.Hour)) },
		"its systemd": func(r *rig) {
			must.Do(r, unix.Kill(r.Memory().Pid, hostShutdownSignal))
			r.signalKeeper(hostShutdownSignal)
		},
	} {
		r := start(t, obedient(t), false)
		r.awaitConsole(">")
		must.Get(r.Console(0, []byte("hello")))
		r.awaitConsole(">hello")
		ask(r)
		r.wantStopNote(true)
		if cause := r.CauseOfDeath(); !strings.Contains(cause, "powered itself off") {
			t.Errorf("asked by %s: %s", name, cause)
		}
	}
}

// poweringOff is a guest that prints a prompt, and powers off once its counter is P.
func poweringOff(t *testing.T) fleet.Spec {
	spec := counting(t)
	disk := must.Get(os.OpenFile(spec.Guest.Disk, os.O_WRONLY, 0))
	defer disk.Close()
	must.Get(disk.Write([]byte{
		0xfa, 0x31, 0xc0, 0x8e, 0xd8, // cli; xor ax, ax; mov ds, ax
		0xba, 0xf8, 0x03, 0xb0, '>', 0xee, // write a prompt to port 0x3f8
		0x80, 0x3e, 0x00, 0x80, 'P', 0x75, 0xf9, // loop until the counter is P
		0xba, 0x04, 0x06, 0xb8, 0x00, 0x20, 0xef, // power off
		0xf4, // hlt
	}))
	return spec
}

// Bug 1423. The keeper may die at any instant, and then only the note says why QEMU has gone.
func TestQEMUOutlastsItsGuestUntilTheShutdownIsNoted(t *testing.T) {
	spec := poweringOff(t)
	r := start(t, spec, false)
	r.awaitConsole(">")
	qemu := must.Get(unix.PidfdOpen(r.Memory().Pid, 0))
	defer unix.Close(qemu)
	ram := must.Get(os.OpenFile(fmt.Sprint("/proc/self/fd/", r.Memory().File.Fd()), os.O_WRONLY, 0))
	defer ram.Close()
	must.Get(ram.WriteAt([]byte("P"), counterPage*int64(fleet.PageSize)))
	ipc.AwaitFor(qemu, testTimeout)
	if _, noted := r.config.StopNotes.Read(spec.Name); !noted {
		t.Error("QEMU has exited, and there is no note")
	}
}

func TestQEMUsGuestThatPowersOffBetweenTwoKeepersLeavesANote(t *testing.T) {
	spec := poweringOff(t)
	r := start(t, spec, false)
	r.awaitConsole(">")
	pid, keeper := r.Memory().Pid, must.Get(unix.Dup(ipc.Descriptor(r.keeper)))
	defer unix.Close(keeper)
	ram := must.Get(os.OpenFile(fmt.Sprint("/proc/self/fd/", r.Memory().File.Fd()), os.O_WRONLY, 0))
	defer ram.Close()
	r.Close()
	must.Do(t, unix.PidfdSendSignal(keeper, unix.SIGKILL, nil, 0))
	ipc.AwaitFor(keeper, testTimeout)

	must.Get(ram.WriteAt([]byte("P"), counterPage*int64(fleet.PageSize)))
	r.eventually("the guest has stopped", func() bool {
		return !slices.ContainsFunc(must.Get(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))), func(thread string) bool {
			status, _ := os.ReadFile(thread)
			return strings.Contains(string(status), "State:\tR")
		})
	})
	for _, c := range adoptAll(t, r.config.Dir) {
		defer c.Close()
	}
	r.eventually("the shutdown is noted", func() bool { _, noted := r.config.StopNotes.Read(spec.Name); return noted })
}

func TestQEMUsPowerIsCutIfItsGuestDoesNotShutDown(t *testing.T) {
	r := start(t, counting(t), false)
	r.wantCounting()
	must.Do(t, r.ShutDown(time.Hour))
	if r.Pause(time.Hour) == nil {
		t.Fatal("a guest that is shutting down was paused, and could have moved away")
	}
	r.wantCounting()
	must.Do(t, r.ShutDown(aWhile))
	r.wantStopNote(true)
}

func TestOnlyACopyThatWasShutDownLeavesANote(t *testing.T) {
	tests := []struct {
		story  string
		staged bool
		end    func(*rig)
		noted  bool
	}{
		{"it is shut down", false, func(r *rig) { must.Do(r, r.ShutDown(time.Hour)) }, true},
		{"its power is cut", false, func(r *rig) { must.Do(r, r.ShutDown(0)) }, true},
		{"its host shuts down", false, func(r *rig) { r.signalKeeper(hostShutdownSignal) }, true},
		{"its host shuts down in a pause that is called off", false, func(r *rig) {
			must.Do(r, r.Pause(time.Hour))
			r.signalKeeper(hostShutdownSignal)
			r.wantStill()
			must.Do(r, r.Resume([]byte("launched")))
		}, true},
		{"its host shuts down after its release", false, func(r *rig) {
			must.Do(r, r.Pause(time.Hour))
			must.Do(r, r.Release(nil))
			r.signalKeeper(hostShutdownSignal)
			r.wantStill()
			r.wantGate(fleet.Released, "")
			must.Do(r, r.Destroy())
		}, false},
		{"its host shuts down while it is staged", true, func(r *rig) { r.signalKeeper(hostShutdownSignal) }, false},
		{"its hypervisor is killed", false, func(r *rig) { must.Do(r, unix.Kill(r.Memory().Pid, unix.SIGKILL)) }, false},
		{"it is destroyed", false, func(r *rig) { must.Do(r, r.Destroy()) }, false},
	}
	for _, test := range tests {
		t.Run(test.story, func(t *testing.T) {
			r := start(t, small, test.staged)
			test.end(r)
			r.wantStopNote(test.noted)
		})
	}
}
