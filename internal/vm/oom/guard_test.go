package oom_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/cgroup"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/memory"
	"github.com/tallowmere/ferry/internal/vm/oom"
	"github.com/tallowmere/ferry/internal/vm/oom/oomtest"
)

const size = 256 * fleet.MiB

var contents = bytes.Repeat([]byte{7}, int(fleet.MiB))

// guarded returns memory whose last megabyte is written.
func guarded(t *testing.T) (memory.Region, *oom.Guard, *os.Process) {
	return guardedWith(t.Context(), t)
}

func guardedWith(ctx context.Context, t *testing.T) (memory.Region, *oom.Guard, *os.Process) {
	region := must.Get(hypervisor.NewMemory(size))
	t.Cleanup(func() { region.File.Close() })
	must.Get(region.File.WriteAt(contents, int64(size-fleet.MiB)))
	guard := must.Get(oom.NewGuard(ctx, oom.Memory{VM: t.Name(), File: region.File, Size: size}, slog.Default()))
	return region, guard, oomtest.Bait(t, t.Name())
}

func awaitEnd(t *testing.T, guard *oom.Guard) {
	t.Helper()
	select {
	case <-guard.Freed():
	case <-time.After(time.Minute):
		t.Fatal("the guard has not ended")
	}
}

func TestMemoryIsFreedWhenTheBaitIsKilled(t *testing.T) {
	region, guard, bait := guarded(t)
	bait.Kill()
	awaitEnd(t, guard)
	if held, err := must.Get(region.Allocated()), guard.Keep(); held != 0 || !errors.Is(err, oom.ErrFreed) {
		t.Errorf("the file holds %v, and Keep says %v", held, err)
	}
}

// Bug 690.
func TestAGuardThatIsKilledIsReplaced(t *testing.T) {
	region, guard, first := guarded(t)
	must.Do(t, unix.Kill(must.Get(must.Get(procfs.NewProc(first.Pid)).Stat()).PPID, unix.SIGKILL))
	bait := first
	for bait.Pid == first.Pid {
		bait = oomtest.Bait(t, t.Name())
	}
	if held := must.Get(region.Allocated()); held != fleet.MiB {
		t.Errorf("the death of its guard has left the file %v", held)
	}
	bait.Kill()
	awaitEnd(t, guard)
	if held := must.Get(region.Allocated()); held != 0 {
		t.Errorf("the file holds %v", held)
	}
}

func TestMemoryThatIsKeptIsNeverFreed(t *testing.T) {
	region, guard, bait := guarded(t)
	must.Do(t, guard.Keep())
	bait.Kill()
	awaitEnd(t, guard)
	if held := must.Get(region.Allocated()); held != fleet.MiB {
		t.Errorf("the file holds %v", held)
	}
}

func TestAGuardOutlivesItsCallerAndAdmitsNoOther(t *testing.T) {
	self := os.NewFile(uintptr(must.Get(unix.PidfdOpen(os.Getpid(), 0))), "holder")
	defer self.Close()
	caller, die := context.WithCancel(t.Context())
	region, guard, bait := guardedWith(caller, t)
	must.Do(t, guard.Follow(self))
	die()
	next := oom.Memory{VM: t.Name(), File: region.File, Size: size}
	impatient, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := oom.NewGuard(impatient, next, slog.Default()); err == nil {
		t.Error("the memory has two guards")
	}
	bait.Kill()
	awaitEnd(t, guard)
	if held := must.Get(region.Allocated()); held != 0 {
		t.Errorf("the file holds %v", held)
	}
	must.Get(oom.NewGuard(t.Context(), next, slog.Default())).Close()
}

func TestAVictimGetsItsScoreBack(t *testing.T) {
	ordinary := must.Get(oom.Score(os.Getpid()))
	cmd := exec.Command("cat")
	defer must.Get(cmd.StdinPipe()).Close()
	must.Do(t, cmd.Start())
	go cmd.Wait()
	victim := must.Get(oom.Choose(cmd.Process.Pid))
	defer victim.Close()
	chosen := must.Get(oom.Score(cmd.Process.Pid))
	must.Do(t, victim.Reprieve())
	if reprieved := must.Get(oom.Score(cmd.Process.Pid)); chosen != oom.KilledFirst || reprieved != ordinary {
		t.Errorf("the scores were %d and then %d", chosen, reprieved)
	}
}

// Bug 690. The host is a memory cgroup, and its running VM is the test's own process, which is by far the largest.
// The writers of the copy are what runs out of memory, so one of them holds the file's lock at that moment.
func TestAHostThatRunsOutOfMemoryLosesOnlyTheCopy(t *testing.T) {
	const resident, limit = 512 * fleet.MiB, 700 * fleet.MiB
	host := os.Getenv("FERRY_TEST_HOST")
	if host == "" {
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), "FERRY_TEST_HOST="+newMemoryCgroup(t, limit))
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("the running VM: %v\n%s", err, output)
		}
		return
	}
	must.Do(t, os.WriteFile(filepath.Join(host, "cgroup.procs"), []byte(strconv.Itoa(os.Getpid())), 0))
	must.Get(unix.Mmap(-1, 0, int(resident), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE))
	region, guard, _ := guarded(t)
	const writers = 4
	var writing sync.WaitGroup
	for first := range fleet.Bytes(writers) {
		writing.Go(func() {
			for at := first * fleet.MiB; at < size; at += writers * fleet.MiB {
				if _, err := guard.Writer(region.File).WriteAt(contents, int64(at)); err != nil {
					return
				}
			}
		})
	}
	writing.Wait()
	if err := guard.Keep(); !errors.Is(err, oom.ErrFreed) {
		t.Errorf("the copy cannot have fitted, and Keep says %v", err)
	}
}

// newMemoryCgroup makes one without swap, as near to the caller's own as the kernel allows.
func newMemoryCgroup(t *testing.T, limit fleet.Bytes) (dir string) {
	parent, limitFile, swapFile := memoryController()
	dir = must.Get(os.MkdirTemp(parent, "ferry-test-"))
	t.Cleanup(func() {
		for deadline := time.Now().Add(time.Minute); errors.Is(unix.Rmdir(dir), unix.EBUSY) && time.Now().Before(deadline); {
			time.Sleep(10 * time.Millisecond)
		}
	})
	if err := os.WriteFile(filepath.Join(dir, limitFile), fmt.Append(nil, int64(limit)), 0); err != nil {
		t.Fatalf("%v; enable the memory controller in %s", err, parent)
	}
	if _, err := os.Stat(filepath.Join(dir, swapFile)); err == nil { // a kernel without swap has none
		must.Do(t, os.WriteFile(filepath.Join(dir, swapFile), []byte("0"), 0))
	}
	return dir
}

// memoryController returns a cgroup whose children can have a limit on memory, and the names of their settings.
// Under version 2 that cannot be one with processes, so it is an ancestor of the caller's.
func memoryController() (dir, limitFile, swapFile string) {
	for _, group := range must.Get(must.Get(procfs.Self()).Cgroups()) {
		if slices.Contains(group.Controllers, "memory") {
			return filepath.Join("/sys/fs/cgroup/memory", group.Path), "memory.limit_in_bytes", "memory.swappiness"
		}
	}
	root := must.Get(cgroup.Dir("/"))
	for dir = must.Get(cgroup.DirOf(os.Getpid())); dir != root; dir = filepath.Dir(dir) {
		if bytes.Contains(must.Get(os.ReadFile(filepath.Join(dir, "cgroup.subtree_control"))), []byte("memory")) {
			break
		}
	}
	return dir, "memory.max", "memory.swap.max"
}
