package keeper

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/cgroup"
	"github.com/tallowmere/ferry/internal/system/cores"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/oom"
)

// The supervisor is one process on each host. It starts a new keeper for any copy whose keeper has
// died, so that no guest waits for an agent that is dead or frozen. It holds nothing that a guest
// needs, and decides nothing: the new keeper follows the state file, whose lock admits only one
// keeper. See journal/bugs/bug-219-a-guest-without-keeper-or-agent.md.

const (
	supervisorName = "ferry-supervisor"
	supervisorLock = "supervisor.lock"
)

func init() {
	if os.Args[0] == supervisorName {
		superviseCopies(os.Args[1])
		unix.Exit(0)
	}
}

// Supervise keeps a supervisor running for the copies in dir, until ctx ends. The supervisor then
// runs for as long as any of those copies exists, or until the next agent's supervisor replaces it.
func Supervise(ctx context.Context, dir string, log *slog.Logger) {
	for again := true; again; again = wait.For(ctx, successorRetryInterval) {
		if err := runSupervisor(ctx, dir); ctx.Err() == nil {
			log.Warn("the keepers' supervisor has ended, and is started again", "error", err)
		}
	}
}

func runSupervisor(ctx context.Context, dir string) error {
	cmd := hypervisor.Self(supervisorName, dir)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	cmd.SysProcAttr = &unix.SysProcAttr{Setsid: true}
	agentLives, err := cmd.StdinPipe()
	if err == nil {
		err = cores.Start(cmd)
	}
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { agentLives.Close() })()
	err = cgroup.Detach(ctx, cgroup.Group{
		Name:        fmt.Sprint(supervisorName, "-", cmd.Process.Pid),
		Description: "Supervisor of Ferry's keepers",
		Pids:        []int{cmd.Process.Pid},
		Stop:        cgroup.Stop{Signal: unix.SIGKILL, Timeout: exitTimeout},
	})
	if err != nil {
		cmd.Process.Kill()
	}
	return errors.Join(err, cmd.Wait())
}

// superviseCopies is the life of a supervisor.
func superviseCopies(dir string) {
	ignoreStraySignals()
	_ = oom.SetScore(os.Getpid(), oom.NeverKilled) // it takes CAP_SYS_RESOURCE
	replaceLastSupervisor(dir)
	var watching sync.WaitGroup
	var watched sync.Map
	findCopies := func() {
		files, _ := os.ReadDir(dir) // a directory that has been cleared has no new copies
		for _, file := range files {
			path := filepath.Join(dir, file.Name())
			if filepath.Ext(path) != stateSuffix {
				continue
			}
			if _, known := watched.LoadOrStore(path, true); !known {
				watching.Go(func() {
					defer watched.Delete(path)
					superviseCopy(path)
				})
			}
		}
	}
	findCopies()
	for agentLives := true; agentLives; findCopies() { // only an agent makes copies
		agentLives = !ipc.Await(unix.Stdin, time.Now().Add(findCopiesInterval))
	}
	watching.Wait()
}

// replaceLastSupervisor kills the supervisor of an earlier agent, whose program may be older than
// the keepers' program. If that fails, two supervisors do no harm.
func replaceLastSupervisor(dir string) {
	lock, err := unix.Open(filepath.Join(dir, supervisorLock), unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return
	}
	if last := openLockHolder(uintptr(lock)); last != nil {
		defer last.Close()
		_ = unix.PidfdSendSignal(ipc.Descriptor(last), unix.SIGKILL, nil, 0) // fails only if it has ended
		ipc.AwaitFor(ipc.Descriptor(last), exitTimeout)
	}
	_ = lockForLife(uintptr(lock))
}

// openLockHolder returns a non-blocking pidfd of the process that has locked a file, or nil.
func openLockHolder(file uintptr) *os.File {
	pid := lockHolder(file)
	handle, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return nil
	}
	if lockHolder(file) != pid { // the number may be another process's by now
		unix.Close(handle)
		return nil
	}
	return os.NewFile(uintptr(handle), "lock holder")
}

// superviseCopy starts a new keeper whenever a copy's keeper has died. It returns once the state
// file has neither a keeper nor a state.
func superviseCopy(path string) {
	file, err := openStateFile(path)
	if err != nil {
		return
	}
	defer file.Close()
	for {
		if keeper := openLockHolder(file.Fd()); keeper != nil {
			awaitExit(keeper)
			keeper.Close()
			time.Sleep(agentsHeadStart)
			continue
		}
		s, found, err := file.read()
		if err == nil && !found {
			return
		}
		if err == nil {
			err = startUnattended(file, s)
		}
		if err != nil && file.keeperPid() == 0 {
			time.Sleep(successorRetryInterval)
		}
	}
}

func startUnattended(file stateFile, s state) error {
	next, _, shared, err := tie{state: file, agent: noAgent}.startSuccessor(context.Background(), s.Order.Machine.Spec.Name, s.Store.Pid)
	if err != nil {
		return err
	}
	ipc.CloseAll(shared)
	return next.Close()
}
