package oom

import (
	"os"
	"os/signal"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// A guard has a child, its bait, which never runs, and which the kernel kills first. The guard
// traces the bait, so the bait stops as it begins to exit. The kernel picks no other victim while
// the last one still has its address space, for up to two seconds (mm/oom_kill.c), and in that time
// the guard frees the file. It can get no memory meanwhile, so it must need none (watch.go).
//
// See journal/bugs/bug-690-a-staged-copy-gets-a-vm-killed.md.

const guardName, baitName = "ferry-memory-guard", "ferry-oom-bait"

// These are the descriptors that a guard is given.
const fileFd, tokenFd, linkFd = 3, 4, 5

// An init function has the main thread to itself, and only the thread that started the bait can trace it.
func init() {
	switch os.Args[0] {
	case guardName:
		if err := guard(os.Args[1], os.Args[2]); err != nil {
			unix.Exit(1)
		}
		unix.Exit(0)
	case baitName: // its guard has died
		unix.Exit(0)
	}
}

// guard is the life of a guard.
func guard(vm, sizeText string) error {
	size, err := strconv.ParseInt(sizeText, 10, 64)
	if err != nil {
		return err
	}
	bait, err := startBait(vm)
	if err != nil {
		return err
	}
	defer func() {
		bait.Kill()
		_ = unix.PtraceDetach(bait.Pid) // fails only if it has ended
		awaitStop(bait.Pid)
	}()
	go func() {
		awaitHolders()
		takeToken(tokenFd)
		bait.Kill()
	}()
	_ = SetScore(os.Getpid(), NeverKilled) // a guard is small, so it is among the last victims anyway

	// The kernel drops programs' pages before it kills, so this runs the code once, and locks what that took.
	_ = unix.Mlockall(unix.MCL_CURRENT | unix.MCL_FUTURE | unix.MCL_ONFAULT) // or else the guard may be too late
	takeToken(-1)
	free(-1, newBallast(fleet.PageSize), 1)

	ballast := newBallast(min(fleet.Bytes(size)/ballastDivisor, largestBallast))
	signal.Ignore(unix.SIGCHLD, unix.SIGURG) // a handler's stack may need a new page
	score, err := unix.Open(scorePath(bait.Pid), unix.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if errno := watch(bait.Pid, score, []byte(strconv.Itoa(KilledFirst)), ballast, size); errno != 0 {
		return errno
	}
	return nil
}

// awaitHolders returns once the caller has hung up, and the last holder that it named has ended or keeps the memory.
func awaitHolders() {
	caller := ipc.New(os.NewFile(linkFd, "caller"))
	var holder *os.File
	for {
		passed, err := caller.Receive(new(struct{}))
		if err != nil || len(passed) != 1 {
			break
		}
		holder.Close()
		holder = passed[0]
	}
	defer holder.Close()
	for holder != nil && ipc.Await(tokenFd, time.Now()) && !ipc.Await(ipc.Descriptor(holder), time.Now().Add(time.Hour)) {
	}
}

func startBait(vm string) (*os.Process, error) {
	unix.CloseOnExec(fileFd) // or the bait would hold the lock too
	cmd := hypervisor.Self(baitName, vm)
	cmd.SysProcAttr = &unix.SysProcAttr{Ptrace: true}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	awaitStop(cmd.Process.Pid)
	return cmd.Process, unix.PtraceSetOptions(cmd.Process.Pid, unix.PTRACE_O_TRACEEXIT|unix.PTRACE_O_EXITKILL)
}

// newBallast takes memory that can be given back without a lock. It is nil if there is none.
func newBallast(size fleet.Bytes) []byte {
	ballast, _ := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	_ = unix.Munlock(ballast)
	_ = unix.Madvise(ballast, unix.MADV_HUGEPAGE) // only speed depends on it
	_ = unix.Madvise(ballast, unix.MADV_POPULATE_WRITE)
	return ballast
}
