package keeper

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/guesttap/guesttaptest"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/memory"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

// counterPage is where the counting guest writes.
const counterPage = 8

// counting is a guest that boots at once: all it has is a boot sector, which
// counts in a register and copies that to memory.
func counting(t testing.TB) fleet.Spec {
	sector := make([]byte, 1<<20) // the BIOS wants a whole cylinder
	copy(sector, []byte{
		0x66, 0x31, 0xc0, // xor eax, eax
		0x8e, 0xd8, // mov ds, ax
		0x66, 0x40, // inc eax
		0x66, 0xa3, 0x00, 0x80, // mov [0x8000], eax
		0xf3, 0x90, // pause
		0xeb, 0xf6, // jmp to the inc
	})
	copy(sector[510:], []byte{0x55, 0xaa})
	spec := writer(16*fleet.MiB, 0)
	spec.Hypervisor, spec.Guest = fleet.QEMU, fleet.DefaultGuest
	spec.Guest.Accelerator, spec.Guest.Disk = fleet.TCG, filepath.Join(t.TempDir(), "disk")
	must.Do(t, os.WriteFile(spec.Guest.Disk, sector, 0o600))
	return spec
}

func (r *rig) count() uint32 {
	page := make([]byte, fleet.PageSize)
	must.Do(r, r.Memory().Read(counterPage, page))
	return binary.LittleEndian.Uint32(page)
}

func (r *rig) wantCounting() {
	r.Helper()
	from := r.count()
	r.eventually("the guest counts", func() bool { return r.count() > from+1000 })
}

// Pause first does what any move does to a VM's disk.
func (r *rig) Pause(watchdog time.Duration) error {
	if err := r.PrepareTracking(r.Context(), time.Hour); err != nil {
		return err
	}
	return r.Copy.Pause(watchdog)
}

// handOver takes a guest as far as the source's release.
func handOver(source, destination *rig) (devices []byte) {
	source.Helper()
	must.Do(source, destination.VerifyDisk(source.Context(), must.Get(source.DiskStatus()).Identity, time.Hour))
	must.Do(source, source.Pause(time.Hour))
	devices, err := source.SaveDevices()
	must.Do(source, err)
	must.Do(source, source.Release(nil))
	must.Do(source, errors.Join(destination.Memory().Clear(), destination.Memory().Fill(0, source.dump())))
	return devices
}

func TestQEMUCarriesOnFromMemoryAndDevices(t *testing.T) {
	spec := counting(t)
	source, destination := start(t, spec, false), start(t, spec, true)
	source.wantCounting()
	must.Do(t, destination.LoadDevices(handOver(source, destination)))
	destination.wantStill()
	if !bytes.Equal(source.dump(), destination.dump()) {
		t.Error("loading the devices changed memory")
	}

	tracker, err := memory.Track(destination.Memory())
	must.Do(t, err)
	defer tracker.Close()
	counter := memory.Span{First: counterPage, End: counterPage + 1}
	must.Do(t, tracker.Protect(counter))
	must.Do(t, destination.Resume(nil))
	destination.wantCounting()
	if written, err := tracker.Written(counter, nil); len(written) != 1 {
		t.Errorf("the guest's writes were not tracked: %v", err)
	}
	source.wantStill()

	left, _ := witness.ReadDir(source.config.Witness)
	arrived, _ := witness.ReadDir(destination.config.Witness)
	if last, first := left[0].Runs[0], arrived[0].Runs[0]; !last.Paused || !last.To.Before(first.From) {
		t.Errorf("the witnesses saw %v and then %v", last, first)
	}
}

func TestQEMUTakesTheDevicesOfALaterPause(t *testing.T) {
	spec := counting(t)
	source, destination := start(t, spec, false), start(t, spec, true)
	for range 2 {
		source.wantCounting()
		must.Do(t, destination.LoadDevices(handOver(source, destination)))
		must.Do(t, destination.UnloadDevices())
		if !bytes.Equal(source.dump(), destination.dump()) {
			t.Error("unloading the devices changed memory")
		}
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", destination.Memory().Pid))
		if regexp.MustCompile(`RssShmem:\s+\d{1,3} kB`).Match(status) {
			t.Errorf("the new QEMU has not been given the guest's pages:\n%s", status)
		}
		must.Do(t, source.Resume(nil))
	}
	source.wantCounting()
	must.Do(t, destination.LoadDevices(handOver(source, destination)))
	reached := source.count()

	destination.Close()
	destination.restartAgent()
	must.Do(t, destination.Resume(nil))
	destination.wantCounting()
	if now := destination.count(); now < reached {
		t.Errorf("the guest's count went back from %d to %d", reached, now)
	}
	if err := destination.UnloadDevices(); err == nil {
		t.Error("a running copy gave up its devices")
	}
}

func TestAReleasedQEMUWaitsOutAFailedDestination(t *testing.T) {
	spec := counting(t)
	source, destination := start(t, spec, false), start(t, spec, true)
	source.wantCounting()
	devices := handOver(source, destination)
	if err := destination.LoadDevices(devices[:len(devices)/2]); err == nil {
		t.Error("loaded half of the device state")
	}
	must.Do(t, unix.Kill(source.Memory().Pid, unix.SIGCONT))
	source.Close()
	source.restartAgent()
	source.wantStill()

	must.Do(t, destination.Destroy())
	must.Do(t, source.Resume(nil))
	source.wantCounting()
}

// A frozen process is slow for whatever reason: its storage, swap, or a starved host.
func TestACommittedCopyIsToldAgainUntilItRuns(t *testing.T) {
	for _, end := range []unix.Signal{unix.SIGCONT, unix.SIGKILL} {
		spec := counting(t)
		source, destination := start(t, spec, false), start(t, spec, true)
		source.wantCounting()
		must.Do(t, destination.LoadDevices(handOver(source, destination)))
		must.Do(t, unix.Kill(destination.Memory().Pid, unix.SIGSTOP))

		resumed := make(chan error, 1)
		go func() { resumed <- destination.Resume(nil) }()
		select {
		case err := <-resumed:
			t.Fatalf("Resume returned before the guest ran: %v", err)
		case <-time.After(hypervisor.AnswerTimeout + time.Second):
		}
		if end == unix.SIGCONT { // the keeper is slow too
			destination.signalKeeper(unix.SIGSTOP)
			time.Sleep(replyTimeout + time.Second)
			destination.signalKeeper(unix.SIGCONT)
		}
		must.Do(t, unix.Kill(destination.Memory().Pid, end))
		if err := <-resumed; end == unix.SIGCONT {
			must.Do(t, err)
			destination.wantCounting()
		} else if !errors.Is(err, ErrGone) {
			t.Errorf("Resume gave %v for a copy that died without running", err)
		}
	}
}

func TestAnImageHasOneVMAtATime(t *testing.T) {
	spec := counting(t)
	second, err := os.MkdirTemp("", "keeper")
	must.Do(t, err)
	defer os.RemoveAll(second)
	wantInUse := func() {
		t.Helper()
		if _, err := Launch(t.Context(), Config{Dir: second, GuestDirs: guestfile.Anywhere}, spec, nil, os.Stdin, false); err == nil || !strings.Contains(err.Error(), "is in use") {
			t.Errorf("booting a second VM from the image gave %v", err)
		}
		if out, _ := exec.Command("qemu-io", "-f", "raw", "-c", "write 4k 4k", spec.Guest.Disk).CombinedOutput(); !bytes.Contains(out, []byte("lock")) {
			t.Errorf("qemu-io was not kept out: %s", out)
		}
	}
	source, destination := start(t, spec, false), start(t, spec, true)
	source.wantCounting()
	must.Do(t, destination.LoadDevices(handOver(source, destination)))
	wantInUse() // in the pause

	must.Do(t, errors.Join(destination.Resume(nil), source.Destroy()))
	source.wantGone()
	wantInUse()

	must.Do(t, destination.Destroy())
	destination.wantGone()
	start(t, spec, false).wantCounting()
}

func TestQEMUStaysPausedWhenItsMigrationFails(t *testing.T) {
	r := start(t, counting(t), false)
	r.wantCounting()
	r.beginMigration(time.Hour)
	must.Do(t, r.Pause(time.Hour))
	r.breakMigration()
	if _, err := r.SaveDevices(); err == nil || !strings.Contains(err.Error(), "has failed") {
		t.Fatalf("with its stream broken, the migration gave %v", err)
	}
	r.wantStill()
	must.Do(t, r.Resume(nil))
	r.wantCounting()
}

// beginMigration returns once QEMU has set up its migration, ahead of a pause.
func (r *rig) beginMigration(lease time.Duration) {
	r.Helper()
	must.Do(r, r.PrepareTracking(r.Context(), time.Hour))
	r.eventually("the VM is ready to pause", func() bool { return must.Get(r.PreparePause(lease)) })
}

// migrationStream waits until QEMU has filled its migration's socket, and returns that socket.
func (r *rig) migrationStream() (stream *os.File) {
	r.Helper()
	r.eventually("QEMU waits for its stream to be read", func() bool {
		_, _ = r.PreparePause(time.Hour) // begins another migration if one has failed, unless the VM is paused
		for fd := 3; fd < 100 && stream == nil; fd++ {
			file := r.borrowFromQEMU(fd)
			if unread, _ := unix.IoctlGetInt(ipc.Descriptor(file), unix.SIOCOUTQ); unread > 32<<10 {
				stream = file
			} else {
				file.Close()
			}
		}
		return stream != nil
	})
	return stream
}

func (r *rig) breakMigration() {
	stream := r.migrationStream()
	defer stream.Close()
	must.Do(r, unix.Shutdown(ipc.Descriptor(stream), unix.SHUT_RDWR))
}

// borrowFromQEMU returns a copy of one of QEMU's descriptors, or nil if it has no such one.
func (r *rig) borrowFromQEMU(fd int) *os.File {
	process := must.Get(unix.PidfdOpen(r.Memory().Pid, 0))
	defer unix.Close(process)
	copied, _ := unix.PidfdGetfd(process, fd, 0)
	return os.NewFile(uintptr(copied), "borrowed")
}

// A migration begins while the guest runs. Whatever then becomes of it, QEMU neither stops nor
// resumes the guest by itself, and a later pause still hands over the guest as it is then.
func TestQEMUsEarlyMigrationNeverTouchesTheGate(t *testing.T) {
	stories := map[string]func(r *rig){
		"the pause follows late": func(r *rig) { r.migrationStream().Close() },
		"the lease runs out": func(r *rig) {
			must.Get(r.PreparePause(0))
			time.Sleep(aWhile)
		},
		"the migration fails": func(r *rig) {
			r.breakMigration()
			r.migrationStream().Close()
		},
		"the guest is throttled": func(r *rig) {
			must.Do(r, r.Throttle(0.9, time.Hour))
			for range 20 {
				must.Get(r.PreparePause(0))
			}
			must.Do(r, r.Throttle(0, 0))
		},
		"a pause is called off before its devices are saved": func(r *rig) {
			must.Do(r, r.Pause(time.Hour))
			r.wantStill()
			must.Do(r, r.Resume(nil))
		},
		"a pause is called off afterwards": func(r *rig) {
			must.Do(r, r.Pause(time.Hour))
			must.Get(r.SaveDevices())
			r.wantStill()
			must.Do(r, r.Resume(nil))
		},
	}
	for story, happen := range stories {
		t.Run(story, func(t *testing.T) {
			spec := counting(t)
			source, destination := start(t, spec, false), start(t, spec, true)
			source.wantCounting()
			source.beginMigration(time.Hour)
			happen(source)
			source.wantCounting()

			source.beginMigration(time.Hour)
			must.Do(t, destination.LoadDevices(handOver(source, destination)))
			reached := source.count()
			must.Do(t, destination.Resume(nil))
			destination.wantCounting()
			if now := destination.count(); now < reached {
				t.Errorf("the guest's count went back from %d to %d", reached, now)
			}
			source.wantStill()
		})
	}
}

func TestQEMUIsResumedByTheWatchdog(t *testing.T) {
	r := start(t, counting(t), false)
	for range 3 {
		r.wantCounting()
		must.Do(t, r.PrepareTracking(t.Context(), time.Hour))
		must.Do(t, r.Throttle(0.5, time.Hour))
		must.Do(t, r.Copy.Pause(20*time.Millisecond))
		if _, err := r.SaveDevices(); !errors.Is(err, ErrNotPaused) {
			must.Do(t, err)
		}
	}
	r.wantCounting()
}

func TestQEMUIsNotPausedIfItsDiskCouldHaveWrittenUnseen(t *testing.T) {
	r := start(t, counting(t), false)
	must.Do(t, r.PrepareTracking(t.Context(), time.Hour))
	r.Close()
	r.restartAgent()
	if err := r.Copy.Pause(time.Hour); err == nil || !strings.Contains(err.Error(), "unseen") {
		t.Errorf("the pause gave %v", err)
	}
	r.wantCounting()
}

func TestAGuestLosesItsHeadStart(t *testing.T) {
	r := start(t, counting(t), false)
	r.eventually("QEMU has an ordinary share", func() bool {
		now, err := unix.SchedGetAttr(r.Memory().Pid, 0)
		return err == nil && now.Policy == unix.SCHED_NORMAL && now.Nice == 0
	})
}

func TestTheAgentHearsWhyQEMUDied(t *testing.T) {
	r := start(t, counting(t), false)
	for fd, line := range map[int]string{1: "Kernel panic\r\n", 2: "assertion failed\n"} {
		log := r.borrowFromQEMU(fd)
		log.WriteString(line)
		log.Close()
	}
	must.Do(t, unix.Kill(r.Memory().Pid, unix.SIGKILL))
	if err := r.Relabel(nil); err != nil && !errors.Is(err, ErrGone) { // a call may cross the news
		t.Error(err)
	}
	r.wantGone()
	const want = `the hypervisor was ended by SIGKILL; QEMU said "assertion failed"; the console ends "Kernel panic"`
	if got := r.CauseOfDeath(); got != want {
		t.Errorf("got %s", got)
	}
}

func TestQEMUIsNotResumedWithoutItsDevices(t *testing.T) {
	if err := start(t, counting(t), true).Resume(nil); err == nil {
		t.Error("resumed an empty copy")
	}
}

func TestAPausedQEMUTakesNoFrame(t *testing.T) {
	r := start(t, counting(t), false)
	must.Do(t, r.Pause(time.Hour))
	r.send(1)
	time.Sleep(aWhile)
	if !ipc.Await(ipc.Descriptor(r.TAP()), time.Now()) {
		t.Error("the frame has left the TAP, and would be lost with this copy")
	}
}

// The counting guest has no driver, so QEMU keeps the first frame and reads no more.
func TestAQEMUGuestThatTakesNoFramesCanStillBePaused(t *testing.T) {
	t.Parallel()
	r := start(t, counting(t), false)
	for range 3 {
		r.send(0)
	}
	r.beginMigration(time.Hour)
	must.Do(t, r.Pause(time.Hour))
	if held := len(guesttaptest.Waiting(r.TAP())); held < 2 {
		t.Errorf("the port has %d frames, and QEMU can have read only one of 3", held)
	}
}

func TestQEMUsFramesAreReleasedIfThePauseDoesNotCome(t *testing.T) {
	r := start(t, counting(t), false)
	r.beginMigration(aWhile)
	r.send(0)
	r.eventually("the port is empty", func() bool { return !ipc.Await(ipc.Descriptor(r.TAP()), time.Now()) })
}

// The check at admission is for a clear answer. The one that counts is made as the
// file is opened, since a link could be planted between the two.
func TestQEMUGetsNoFileFromOutsideTheGuestDirectories(t *testing.T) {
	spec := counting(t)
	secret := filepath.Join(t.TempDir(), "secret")
	must.Do(t, os.WriteFile(secret, make([]byte, fleet.MiB), 0o644))
	dirs := guestfile.Dirs{filepath.Dir(spec.Guest.Disk)}
	link := filepath.Join(dirs[0], "planted")
	must.Do(t, os.Symlink(secret, link))

	sockets := must.Get(os.MkdirTemp("", "keeper")) // a test's name would not fit in a socket's path
	defer os.RemoveAll(sockets)

	for name, file := range map[string]*string{"disk": &spec.Guest.Disk, "kernel": &spec.Guest.Kernel, "initrd": &spec.Guest.Initrd} {
		honest := *file
		*file = link
		if err := Admit(spec, dirs); err == nil || !strings.Contains(err.Error(), "is outside") {
			t.Errorf("admitting the %s: %v", name, err)
		}
		unchecked := order{Machine: hypervisor.Machine{Spec: spec, GuestDirs: dirs}, Socket: filepath.Join(sockets, name+socketSuffix)}
		port, wire := guesttaptest.NewPort(t)
		defer port.Close()
		defer unix.Close(wire)
		if _, err := launch(t.Context(), port, unchecked); err == nil || !strings.Contains(err.Error(), "is outside") {
			t.Errorf("opening the %s: %v", name, err)
		}
		*file = honest
	}
}

func TestGuestsThatAHostRefuses(t *testing.T) {
	tests := []struct {
		want string
		edit func(*fleet.Guest)
	}{
		{"storage that every host sees", func(g *fleet.Guest) { g.Disk += ".missing" }},
		{"at that path on every host", func(g *fleet.Guest) { g.Kernel = "/no/such/kernel" }},
		{"chmod", func(g *fleet.Guest) { g.Kernel = g.Disk }},
		{"unsupported machine type", func(g *fleet.Guest) { g.Machine = "pc-q35-99.0" }},
		{"with its version", func(g *fleet.Guest) { g.Machine = "q35" }},
		{"avx512f, avx512vbmi, ", func(g *fleet.Guest) { g.CPU = "Icelake-Server" }},
		{"unsupported machine type", func(g *fleet.Guest) { g.Machine = "pc-q35-rhel9.6.0" }}, // by Debian's QEMU, and not by Ferry
		{"can run guests of its own", func(g *fleet.Guest) { g.CPU, g.Accelerator = "Nehalem,+vmx", fleet.KVM }},
		{"one NIC and at most one disk", func(g *fleet.Guest) { g.Devices = "virtio-net-pci" }},
		{"requested feature", func(g *fleet.Guest) { g.CPU = "Icelake-Server" }},
		{"differs from host to host", func(g *fleet.Guest) { g.CPU = "host" }},
		{"may not have a romfile", func(g *fleet.Guest) { g.Devices = "virtio-rng-pci,romfile=/etc/passwd" }},
		{"vfio-pci cannot be tracked", func(g *fleet.Guest) { g.Devices = "pvpanic vfio-pci,host=01:00.0" }},
	}
	for _, test := range tests {
		spec := counting(t)
		test.edit(&spec.Guest)
		if err := Admit(spec, guestfile.Anywhere); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("got %v, want %q", err, test.want)
		}
	}
}

func BenchmarkQEMUHandover(b *testing.B) {
	spec, s := counting(b), stopwatch{}
	source := start(b, spec, false)
	for b.Loop() {
		var destination *rig
		var devices []byte
		s.time("launch", func() { destination = start(b, spec, true) })
		source.wantCounting()
		must.Do(b, destination.VerifyDisk(b.Context(), must.Get(source.DiskStatus()).Identity, time.Hour))
		s.time("prepare", func() { source.beginMigration(time.Hour) })
		s.time("pause", func() { must.Do(b, source.Copy.Pause(time.Hour)) })
		s.time("save", func() { devices, _ = source.SaveDevices() })
		must.Do(b, errors.Join(destination.Memory().Clear(), destination.Memory().Fill(0, source.dump())))
		s.time("load", func() { must.Do(b, destination.LoadDevices(devices)) })
		s.time("resume", func() { must.Do(b, destination.Resume(nil)) })
		must.Do(b, source.Destroy())
		source = destination
		b.ReportMetric(float64(len(devices)), "device-bytes")
	}
	s.report(b)
}

// The agent asks again and again, and never pauses: it has lost its turn.
func TestAHoldEndsWithinHalfOfMaxSilenceHoweverOftenItIsRenewed(t *testing.T) {
	t.Parallel()
	const maxSilence = time.Second
	r := start(t, counting(t), false)
	r.wantCounting()
	r.beginMigration(maxSilence)
	if r.Held() == 0 {
		t.Error("the agent is not told of the hold")
	}
	r.eventually("the hold is let go", func() bool { return !must.Get(r.PreparePause(maxSilence)) && r.Held() == 0 })
	if err := r.PausePrepared(time.Hour); !errors.Is(err, ErrHoldLapsed) {
		t.Fatalf("a pause without a hold gave %v", err)
	}
	r.wantCounting()

	// This guest has no driver, so it does not take the second hold's marker.
	r.eventually("a later hold leads to a pause", func() bool {
		return must.Get(r.PreparePause(maxSilence)) && r.PausePrepared(time.Hour) == nil
	})
	r.wantStill()
}
