package keeper

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

func (r *rig) currentTie() tie {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.tie
}

// endKeeper returns once the keeper has ended.
func (r *rig) endKeeper(signal unix.Signal) {
	r.Helper()
	keeper := must.Get(unix.Dup(ipc.Descriptor(r.currentTie().keeper)))
	defer unix.Close(keeper)
	must.Do(r, unix.PidfdSendSignal(keeper, signal, nil, 0))
	if !ipc.AwaitFor(keeper, testTimeout) {
		r.Fatal("the keeper is still there")
	}
}

// hypervisorIsDoomed is for a keeper that has just ended. The kernel has signalled its hypervisor by then, if it ever will.
func (r *rig) hypervisorIsDoomed() bool {
	status := r.status()
	return !strings.Contains(status, "VmSize") || regexp.MustCompile(`ShdPnd:\t\w*100\n`).MatchString(status)
}

func (r *rig) wantNotGone() {
	r.Helper()
	select {
	case <-r.Gone():
		r.Fatal("the copy is said to be gone:", r.CauseOfDeath())
	default:
	}
}

func TestAGuestOutlivesItsKeeper(t *testing.T) {
	r := start(t, small, false)
	sum := r.add(1).Value
	for n, signal := range []unix.Signal{unix.SIGKILL, unix.SIGSEGV, unix.SIGKILL} { // the second is a crash
		label := fmt.Sprint("label ", n)
		must.Do(t, r.Relabel([]byte(label)))
		r.endKeeper(signal)
		if sum++; r.add(1).Value != sum {
			t.Fatal("the guest has lost its memory")
		}
		r.wantGate(fleet.Running, label)
		r.wantNotGone()
	}

	r.Close()
	r.restartAgent()
	r.endKeeper(unix.SIGKILL)
	must.Do(t, r.Pause(time.Hour))
	r.wantStill()
	must.Do(t, r.Resume(nil))
	r.wantRunning()
	must.Do(t, r.ShutDown(0))
	r.wantGone()
	if _, noted := r.config.StopNotes.Read(small.Name); !noted || r.socket() != "" {
		t.Errorf("the shutdown is noted: %t; the keeper has left %q", noted, r.socket())
	}
}

func TestAKeeperIsReplacedThoughNobodyCallsIt(t *testing.T) {
	r := start(t, small, false)
	outcome := make(chan error, 1)
	r.Replaced(func(err error) { outcome <- err })
	r.endKeeper(unix.SIGKILL)
	must.Do(t, <-outcome)
	must.Do(t, unix.Kill(r.Memory().Pid, unix.SIGKILL))
	r.wantGone()
}

// Each successor is killed a little later in its start than the one before.
func TestAGuestOutlivesSuccessorsThatDie(t *testing.T) {
	t.Parallel()
	r := start(t, small, false)
	wanted := fmt.Sprintf("%s\x00%s\x00%d\x00", ProcessName, small.Name, r.Memory().Pid)
	r.endKeeper(unix.SIGKILL)
	for delay := range 3 {
		r.eventually("a successor has been killed", func() bool {
			for _, entry := range must.Get(os.ReadDir("/proc")) {
				var pid int
				if line, _ := os.ReadFile("/proc/" + entry.Name() + "/cmdline"); string(line) == wanted {
					must.Get(fmt.Sscan(entry.Name(), &pid))
					time.Sleep(time.Duration(delay) * time.Millisecond)
					return unix.Kill(pid, unix.SIGKILL) == nil
				}
			}
			return false
		})
	}
	must.Do(t, r.Relabel([]byte("later")))
	r.wantRunning()
	r.wantNotGone()
}

// The agent was frozen for longer than successorTimeout.
func TestAnAgentThatHearsASuccessorLateReplacesThatOne(t *testing.T) {
	r := start(t, small, false)
	r.mu.Lock()
	thaw := sync.OnceFunc(r.mu.Unlock)
	defer thaw()
	r.signalKeeper(unix.SIGKILL)
	if !ipc.AwaitFor(ipc.Descriptor(r.keeper), testTimeout) {
		t.Fatal("the keeper is still there")
	}
	cmd := hypervisor.Self(ProcessName, small.Name)
	conn := must.Get(spawn(t.Context(), cmd, order{Reattach: true, Agent: r.agent}, r.state.File))
	r.eventually("the successor has greeted", func() bool { return ipc.Await(conn.Fd(), time.Now()) })

	over, end := context.WithCancel(t.Context())
	end()
	next, _, shared, err := awaitGreeting(over, cmd.Process, conn, true)
	must.Do(t, err)
	ipc.CloseAll(shared)
	r.tie.Close()
	r.tieTo(next)
	if !ipc.AwaitFor(ipc.Descriptor(next.keeper), testTimeout) || !next.outlivesKeeper() {
		t.Error("the successor has not ended, or has left no state")
	}
	thaw()
	r.wantGate(fleet.Running, "launched")
	r.wantRunning()
}

func TestQEMUOutlivesItsKeeperAndMovesOn(t *testing.T) {
	t.Parallel()
	spec := counting(t)
	source := start(t, spec, false)
	for range 2 { // once as it was booted, and once as it has arrived
		source.wantCounting()
		identity := must.Get(source.DiskStatus()).Identity
		source.endKeeper(unix.SIGKILL)
		source.wantCounting()
		if now := must.Get(source.DiskStatus()).Identity; string(now) != string(identity) {
			t.Errorf("the disk's identity was %s, and is %s", identity, now)
		}

		destination := start(t, spec, true)
		must.Do(t, destination.LoadDevices(handOver(source, destination))) // which proves that the disk is still locked
		source.wantStill()
		must.Do(t, errors.Join(destination.Resume(nil), source.Destroy()))
		source.wantGone()
		source = destination
	}
	source.wantCounting()
}

func TestQEMUOutlivesAKeeperThatServesItsDiskAndTheMoveGoesOn(t *testing.T) {
	t.Parallel()
	spec := counting(t)
	source, destination := start(t, spec, false), start(t, spec, true)
	must.Do(t, source.PrepareTracking(t.Context(), time.Hour))
	source.endKeeper(unix.SIGKILL) // perhaps as the guest reads its boot sector
	source.wantCounting()
	must.Do(t, source.Copy.Pause(time.Hour)) // which fails unless the disk has stayed on the served path
	must.Do(t, source.Resume(nil))
	must.Do(t, destination.LoadDevices(handOver(source, destination)))
	must.Do(t, destination.Resume(nil))
	destination.wantCounting()
}

// Its source still has the VM.
func TestAStagedCopyDiesWithItsKeeper(t *testing.T) {
	r := start(t, small, true)
	must.Do(t, r.Commit([]byte("committed")))
	r.endKeeper(unix.SIGKILL)
	if !r.hypervisorIsDoomed() {
		t.Error("the copy has outlived its keeper")
	}
	r.wantGone()
	if err := r.Resume(nil); !errors.Is(err, ErrGone) {
		t.Errorf("resuming the copy gave %v", err)
	}
}

func TestAPauseEndsWithItsKeeper(t *testing.T) {
	r := start(t, small, false)
	must.Do(t, r.Pause(time.Hour))
	r.endKeeper(unix.SIGKILL)
	if err := r.Release([]byte("released")); !errors.Is(err, ErrNotPaused) {
		t.Errorf("a release gave %v", err)
	}
	r.wantGate(fleet.Running, "launched")
	r.wantRunning()
}

func (r *rig) release() {
	r.Helper()
	must.Do(r, errors.Join(r.Pause(time.Hour), r.Release([]byte("released"))))
	r.wantGate(fleet.Released, "released")
}

func TestAReleasedCopyStaysSoUnderItsNextKeepers(t *testing.T) {
	r := start(t, small, false)
	r.endKeeper(unix.SIGKILL)
	r.release()
	for range 2 {
		r.endKeeper(unix.SIGKILL)
		r.wantGate(fleet.Released, "released")
		must.Do(t, r.Release([]byte("released"))) // as if its answer had been lost
		must.Do(t, r.Commit([]byte("released")))  // which probes the hypervisor
		r.wantStill()
	}
	must.Do(t, r.Resume([]byte("resumed")))
	r.endKeeper(unix.SIGKILL)
	r.wantGate(fleet.Running, "resumed")
	r.wantRunning()
}

// countingOnQcow2 has an image that QEMU closes as it saves its devices.
func countingOnQcow2(t *testing.T) fleet.Spec {
	spec := counting(t)
	raw := spec.Guest.Disk
	spec.Guest.Disk += ".qcow2"
	must.Do(t, exec.Command("qemu-img", "convert", "-f", "raw", "-O", "qcow2", raw, spec.Guest.Disk).Run())
	return spec
}

func TestQEMUOutlivesItsKeeperAtEachStepOfAPause(t *testing.T) {
	t.Parallel()
	spec := countingOnQcow2(t)
	source, destination := start(t, spec, false), start(t, spec, true)
	steps := []func(){
		func() { source.beginMigration(time.Hour) },
		func() { must.Do(t, source.Copy.Pause(time.Hour)) },
		func() { must.Get(source.SaveDevices()) },
		func() { must.Do(t, source.Release(nil)); source.wantGate(fleet.Released, "") },
	}
	for last := range steps {
		source.wantCounting()
		for _, step := range steps[:last+1] {
			step()
		}
		source.endKeeper(unix.SIGKILL)
	}
	source.wantGate(fleet.Released, "")
	source.wantStill()
	must.Do(t, source.Resume(nil))
	source.wantCounting()

	must.Do(t, destination.LoadDevices(handOver(source, destination)))
	must.Do(t, destination.Resume(nil))
	destination.wantCounting()
}

func TestAnAgentThatHasBeenCutOffStartsNoKeeper(t *testing.T) {
	r := start(t, small, false)
	old := r.Copy
	defer old.Close()
	r.restartAgent()
	r.release()
	r.endKeeper(unix.SIGKILL)
	if err := old.Resume(nil); !errors.Is(err, ErrGone) {
		t.Errorf("the old agent's resume gave %v", err)
	}
	r.wantGate(fleet.Released, "released")
	r.wantStill()
}

// killKeeperAndAgent gives neither a moment to notice the other's end.
func (r *rig) killKeeperAndAgent() {
	r.Helper()
	keeper := must.Get(unix.Dup(ipc.Descriptor(r.currentTie().keeper)))
	defer unix.Close(keeper)
	r.stopKeeper()
	region := must.Get(r.Memory().Detached()) // for the test to go on reading
	region.Pid = r.Memory().Pid
	r.Close()
	r.memory.Store(&region)
	must.Do(r, unix.PidfdSendSignal(keeper, unix.SIGKILL, nil, 0))
	if !ipc.AwaitFor(keeper, testTimeout) {
		r.Fatal("the keeper is still there")
	}
}

func TestAGuestOutlivesItsKeeperAtAnyTime(t *testing.T) {
	r := start(t, small, false)
	sum := r.add(1).Value
	must.Do(t, r.Relabel([]byte("latest")))
	r.killKeeperAndAgent()
	r.wantRunning()
	r.restartAgent()

	must.Do(t, r.Pause(time.Hour))
	r.killKeeperAndAgent()
	r.restartAgent()
	r.wantGate(fleet.Running, "latest")
	if r.add(1).Value != sum+1 {
		t.Error("the guest has lost its memory")
	}

	r.release()
	r.killKeeperAndAgent()
	r.wantStill()
	r.restartAgent()
	r.wantGate(fleet.Released, "released")
	r.wantStill()
}

func TestAGuestThatEndsWithNoKeeperLeavesNothing(t *testing.T) {
	r := start(t, small, false)
	r.killKeeperAndAgent()
	must.Do(t, unix.Kill(r.Memory().Pid, unix.SIGKILL))
	r.eventually("the hypervisor has ended", func() bool { return !strings.Contains(r.status(), "FDSize:\t64") })
	if left := adoptAll(t, r.config.Dir); len(left) != 0 || r.socket()+r.files(specSuffix)+r.files(stateSuffix) != "" {
		t.Errorf("adopted %d copies, and found the files %q", len(left), r.files(""))
	}
}

func TestAGuestOutlivesAKeeperWhoseFilesWereDeleted(t *testing.T) {
	r := start(t, small, false)
	removeFiles(r.socket())
	r.release()
	r.endKeeper(unix.SIGKILL)
	r.wantGate(fleet.Released, "released")
	r.Close()
	r.restartAgent()
	must.Do(t, r.Resume(nil))
	r.wantRunning()
}

func TestACopyNeverGetsASecondKeeper(t *testing.T) {
	r := start(t, small, false)
	r.stopKeeper()
	defer r.signalKeeper(unix.SIGCONT)
	if _, err := r.wantOrphan(small).replaceKeeper(); err == nil || errors.Is(err, ErrGone) || !strings.Contains(err.Error(), "another keeper may have") {
		t.Errorf("starting a second keeper gave %v", err)
	}
}

// hypervisorsStore is what a guest that broke into its hypervisor would find there.
func (r *rig) hypervisorsStore() *os.File {
	s, _, err := r.currentTie().state.read()
	must.Do(r, err)
	process, store, err := s.Store.find()
	must.Do(r, err)
	process.Close()
	r.Cleanup(func() { store.Close() })
	return store
}

// A watchedDriver calls a function as its guest resumes.
type watchedDriver struct {
	hypervisor.Driver
	look func()
}

func (watchedDriver) Memory() memory.Region       { return memory.Region{} }
func (watchedDriver) StoreFd() int                { return 0 }
func (watchedDriver) Export(*ipc.Descriptors) any { return nil }
func (d watchedDriver) Resume() error             { d.look(); return nil }

func newWatchedKeeper(t *testing.T, from fleet.Gate, look func(*keeper)) *keeper {
	k := &keeper{gate: gate{state: from}, machine: hypervisor.Machine{TAP: os.Stdin}, hasRun: true}
	k.saved = saved{file: must.Get(createStateFile(filepath.Join(t.TempDir(), "state"))), store: must.Get(ipc.NewDescriptorStore())}
	k.driver = watchedDriver{look: func() { look(k) }}
	k.save()
	return k
}

// If the keeper died just then, its guest would be lost, or would run and be taken for released.
func TestAKeeperSavesAnOpenGateBeforeItsGuestRuns(t *testing.T) {
	for _, from := range []fleet.Gate{fleet.Staged, fleet.Released} {
		var survives bool
		k := newWatchedKeeper(t, from, func(k *keeper) {
			s, found, _ := k.saved.file.read()
			survives = found && !s.Released && must.Get(ipc.HasMessage(k.saved.store.File()))
		})
		if must.Do(t, k.resume(nil)); !survives {
			t.Errorf("a guest that was %s runs before its state is saved", from)
		}
	}
}

func TestNoKeeperFollowsOneThatCouldNotSaveItsGate(t *testing.T) {
	k := newWatchedKeeper(t, fleet.Running, nil)
	k.saved.file.Close()
	k.gate.state = fleet.Released
	if k.save(); must.Get(ipc.HasMessage(k.saved.store.File())) {
		t.Error("another keeper could resume the released copy")
	}
}

func TestAThrottledGuestOutlivesAKeeperThatDiesInAStall(t *testing.T) {
	t.Parallel()
	r := start(t, small, false)
	must.Do(t, r.Throttle(maxShare, time.Hour))
	r.guard.stop() // so that only the next keeper can end the stall
	r.stopKeeper()
	must.Do(t, unix.Kill(r.Memory().Pid, unix.SIGSTOP)) // unless the keeper has
	r.eventually("the guest is stalled", func() bool { return strings.Contains(r.status(), "T (stopped)") })
	r.endKeeper(unix.SIGKILL)
	r.wantRunning()
	r.wantNotGone()
}

// This guest ignores its power button.
func TestQEMUsShutdownOutlastsItsKeeper(t *testing.T) {
	t.Parallel()
	r := start(t, counting(t), false)
	must.Do(t, r.ShutDown(time.Hour))
	r.endKeeper(unix.SIGKILL)
	r.wantCounting()
	if err := r.Pause(time.Hour); err == nil || !strings.Contains(err.Error(), errShuttingDown.Error()) {
		t.Fatalf("under the next keeper, a pause gave %v", err)
	}

	left, _, err := r.currentTie().state.read()
	must.Do(t, err)
	if grace := left.CutAt - hypervisor.SinceBoot(); grace > time.Hour || grace < time.Hour/2 {
		t.Errorf("of an hour's grace, %v are left", grace)
	}
	must.Do(t, r.ShutDown(0))
	r.wantGone()
	if _, noted := r.config.StopNotes.Read(small.Name); !noted {
		t.Error("the shutdown is not noted")
	}
}
