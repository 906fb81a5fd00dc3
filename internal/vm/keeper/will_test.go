package keeper

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/knownbug"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

func (r *rig) currentTie() tie {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.tie
}

func (r *rig) awaitRest() {
	r.Helper()
	r.eventually("the keeper has a will", func() bool { return must.Get(r.currentTie().hasWill()) })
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
	wanted := fmt.Sprintf("%s\x00%s\x00%d\x00", processName, small.Name, r.Memory().Pid)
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

// The agent was frozen for longer than successorTimeout. The first keeper's will may by then say that a disk
// is served which is not, and a move would not track what that disk writes to memory.
func TestAnAgentThatHearsASuccessorLateKeepsThatOnesWill(t *testing.T) {
	r := start(t, small, false)
	r.mu.Lock()
	thaw := sync.OnceFunc(r.mu.Unlock)
	defer thaw()
	r.signalKeeper(unix.SIGKILL)
	if !ipc.AwaitFor(ipc.Descriptor(r.keeper), testTimeout) {
		t.Fatal("the keeper is still there")
	}
	cmd := hypervisor.Self(processName, small.Name)
	conn := must.Get(spawn(t.Context(), cmd, order{Inherit: true}, r.will))
	r.eventually("the successor has greeted", func() bool { return ipc.Await(conn.Fd(), time.Now()) })

	over, end := context.WithCancel(t.Context())
	end()
	next, _, shared, err := awaitGreeting(over, cmd.Process, conn, true)
	must.Do(t, err)
	ipc.CloseAll(shared)
	r.tie.Close()
	r.tieTo(next)
	if !ipc.AwaitFor(ipc.Descriptor(next.keeper), testTimeout) || !must.Get(next.hasWill()) {
		t.Error("the successor has not ended, or has left no will")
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
		source.awaitRest()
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

// release returns once the keeper has made the will of a released copy.
func (r *rig) release() {
	r.Helper()
	must.Do(r, errors.Join(r.Pause(time.Hour), r.Release([]byte("released"))))
	r.wantGate(fleet.Released, "released")
}

// The first keeper's will says that the guest may run, and holds the lifeline too.
func TestAReleasedCopyStaysSoUnderItsNextKeepers(t *testing.T) {
	r := start(t, small, false)
	first := r.currentTie()
	r.endKeeper(unix.SIGKILL)
	r.release()
	if _, err := first.hasWill(); err == nil {
		t.Error("the agent still holds the first keeper's will")
	}
	for range 2 {
		r.endKeeper(unix.SIGKILL)
		r.wantGate(fleet.Released, "released")
		must.Do(t, r.Commit([]byte("released"))) // which probes the hypervisor
		r.wantStill()
	}
	must.Do(t, r.Resume([]byte("resumed")))
	r.endKeeper(unix.SIGKILL)
	r.wantGate(fleet.Running, "resumed")
	r.wantRunning()
}

func TestQEMUOutlivesItsKeeperAtEachStepOfAPause(t *testing.T) {
	t.Parallel()
	spec := counting(t)
	raw := spec.Guest.Disk
	spec.Guest.Disk += ".qcow2" // which QEMU closes as it saves its devices
	must.Do(t, exec.Command("qemu-img", "convert", "-f", "raw", "-O", "qcow2", raw, spec.Guest.Disk).Run())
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

// The next agent would find no keeper, and say that the VM is lost.
func TestQEMUDiesWithTheLastWhoCouldFindIt(t *testing.T) {
	t.Parallel()
	r := start(t, counting(t), false)
	r.awaitRest()
	r.mu.Lock() // as if the agent were frozen
	must.Do(t, unix.PidfdSendSignal(ipc.Descriptor(r.keeper), unix.SIGKILL, nil, 0))
	if !ipc.AwaitFor(ipc.Descriptor(r.keeper), testTimeout) || r.hypervisorIsDoomed() {
		t.Error("the guest has not outlived its keeper")
	}
	r.will.Close()
	r.mu.Unlock()
	r.eventually("QEMU has ended", func() bool { return !strings.Contains(r.status(), "VmSize") })
}

// process returns zero unless the copy has a process of that name, which is not its first keeper.
func (r *rig) process(name string) (pid int) {
	wanted := fmt.Sprintf("%s\x00%s\x00%d\x00", name, r.spec.Name, r.Memory().Pid)
	for _, entry := range must.Get(os.ReadDir("/proc")) {
		if line, _ := os.ReadFile("/proc/" + entry.Name() + "/cmdline"); string(line) == wanted {
			must.Get(fmt.Sscan(entry.Name(), &pid))
		}
	}
	return pid
}

// awaitDeputy returns once a deputy has a will.
func (r *rig) awaitDeputy() (pid int) {
	r.Helper()
	r.eventually("a deputy has the will", func() bool {
		if pid = r.process(deputyName); pid == 0 {
			return false
		}
		handle := must.Get(unix.PidfdOpen(pid, 0))
		defer unix.Close(handle)
		orders := os.NewFile(uintptr(must.Get(unix.PidfdGetfd(handle, unix.Stdin, 0))), "orders")
		defer orders.Close()
		locker := must.Get(ipc.ReadLocker(orders, new(order))).File(0, "locker")
		defer locker.Close()
		return must.Get(ipc.LockerIsFull(locker))
	})
	return pid
}

func TestAGuestOutlivesItsKeepersWhileItHasNoAgent(t *testing.T) {
	t.Parallel()
	r := start(t, small, false)
	sum := r.add(1).Value
	must.Do(t, errors.Join(r.Relabel([]byte("latest")), r.Pause(time.Hour)))
	first := must.Get(unix.Dup(ipc.Descriptor(r.keeper)))
	defer unix.Close(first)
	r.Close()

	second := r.awaitDeputy()
	must.Do(t, unix.PidfdSendSignal(first, unix.SIGKILL, nil, 0))
	r.eventually("the deputy is the keeper", func() bool { return r.process(processName) == second })
	r.awaitDeputy()
	must.Do(t, unix.Kill(second, unix.SIGKILL))
	r.eventually("another deputy is the keeper", func() bool { next := r.process(processName); return next != 0 && next != second })
	r.awaitDeputy()

	r.restartAgent()
	r.wantGate(fleet.Running, "latest")
	if r.add(1).Value != sum+1 {
		t.Error("the guest has lost its memory")
	}
	r.eventually("the last deputy has gone", func() bool { return r.process(deputyName) == 0 })
}

func TestADeputyThatIsKilledIsReplaced(t *testing.T) {
	t.Parallel()
	r := start(t, small, false)
	sum := r.add(1).Value
	keeper := must.Get(unix.Dup(ipc.Descriptor(r.keeper)))
	defer unix.Close(keeper)
	r.Close()
	for range 2 {
		deputy := must.Get(unix.PidfdOpen(r.awaitDeputy(), 0))
		defer unix.Close(deputy)
		must.Do(t, unix.PidfdSendSignal(deputy, unix.SIGKILL, nil, 0))
		if !ipc.AwaitFor(deputy, testTimeout) {
			t.Fatal("the deputy is still there")
		}
	}

	last := r.awaitDeputy()
	must.Do(t, unix.PidfdSendSignal(keeper, unix.SIGKILL, nil, 0))
	r.eventually("the deputy is the keeper", func() bool { return r.process(processName) == last })
	r.restartAgent()
	if r.add(1).Value != sum+1 {
		t.Error("the guest has lost its memory")
	}
}

func TestADeputyIsDueAsSoonAsTheAgentHasHungUp(t *testing.T) {
	k := &keeper{driver: watchedDriver{}, gate: gate{state: fleet.Running}}
	k.loseAgent(io.EOF)
	if left := k.deputy.wait(time.Now()); left > 0 {
		t.Errorf("for another %v, the guest would die with its keeper", left)
	}
}

// That agent would see its keeper die with no will, and say that the VM is lost while it ran.
func TestNoDeputyTakesOverFromAnAgentThatHasNotHungUp(t *testing.T) {
	for cause, wanted := range map[error]bool{io.EOF: true, unix.EPIPE: true, unix.ETOOMANYREFS: false} {
		k := &keeper{driver: watchedDriver{}, gate: gate{state: fleet.Running}}
		if k.loseAgent(cause); k.deputy.due.IsZero() == wanted {
			t.Errorf("after %v, a deputy is due at %v", cause, k.deputy.due)
		}
	}
}

// The keeper is stuck, or dies at the same instant as its agent.
func TestAGuestOutlivesItsKeeperAtAnyTime(t *testing.T) {
	bug := knownbug.Expect(t, 14, "has died with its keeper")
	defer bug.End()
	r := start(t, small, false)
	r.will.Close()
	r.endKeeper(unix.SIGKILL)
	if r.hypervisorIsDoomed() {
		bug.Error("the guest has died with its keeper")
	}
}

// A watchedDriver only calls a function as its copy is released or resumed.
type watchedDriver struct {
	hypervisor.Driver
	look func()
}

func (d watchedDriver) EndTracking()  {}
func (d watchedDriver) ReleaseDisk()  { d.look() }
func (d watchedDriver) Resume() error { d.look(); return nil }

// If the keeper died just then, a successor would run a guest that is released, or take one that runs for released.
func TestAKeeperTakesItsWillBackBeforeThatBecomesUntrue(t *testing.T) {
	for change, from := range map[op]fleet.Gate{opRelease: fleet.Paused, opResume: fleet.Released} {
		locker := must.Get(ipc.NewLocker())
		defer locker.Close()
		must.Do(t, locker.Put(will{}, nil))
		k := &keeper{gate: gate{state: from, watchdog: time.Now().Add(time.Hour)}, testament: testament{locker: locker, made: true}, hasRun: true}
		k.driver = watchedDriver{look: func() {
			if must.Get(ipc.LockerIsFull(locker.File())) {
				t.Errorf("at its %s, the keeper still has its will", change)
			}
		}}
		must.Get(k.do(request{Op: change}, nil))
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

	var left will
	for _, fd := range must.Get(ipc.ReadLocker(r.currentTie().will, &left)) {
		unix.Close(fd)
	}
	if grace := left.CutAt - hypervisor.SinceBoot(); grace > time.Hour || grace < time.Hour/2 {
		t.Errorf("of an hour's grace, %v are left", grace)
	}
	must.Do(t, r.ShutDown(0))
	r.wantGone()
	if _, noted := r.config.StopNotes.Read(small.Name); !noted {
		t.Error("the shutdown is not noted")
	}
}
