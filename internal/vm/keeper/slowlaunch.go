package keeper

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/move/limits"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

// A SlowLaunch is the error of a staged copy that has not started within its limit. The copy has
// been killed, and another launch may well succeed.
type SlowLaunch struct {
	Stacks string // where the keeper and its hypervisor were waiting
}

func (SlowLaunch) Error() string {
	return fmt.Sprintf("the hypervisor did not finish starting in %v; the agent's log shows where it waited", limits.Launch)
}

// limitLaunch gives up with a SlowLaunch, unless ctx ends first.
func limitLaunch(ctx context.Context, keeper *os.Process, giveUp context.CancelCauseFunc) {
	if !wait.Awake(ctx, limits.Launch) {
		return
	}
	stacks := kernelStacks(fmt.Sprint(keeper.Pid))
	if keeper.Signal(unix.SIGQUIT) == nil {
		time.Sleep(stackDumpTime)
		goroutines, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fd/2", keeper.Pid)) // a keeper that is stuck writes none
		stacks += string(goroutines)
	}
	giveUp(SlowLaunch{stacks})
}

// kernelStacks describes each thread of a process, and of its children. It leaves out what it cannot read.
func kernelStacks(pid string) string {
	var stacks, children strings.Builder
	threads, _ := filepath.Glob("/proc/" + pid + "/task/*") // the pattern is well formed
	for _, thread := range threads {
		read := func(name string) string {
			text, _ := os.ReadFile(filepath.Join(thread, name))
			return strings.TrimSpace(string(text))
		}
		fmt.Fprintf(&stacks, "%s %s, in %s, system call %s\n%s\n", thread, read("comm"), read("wchan"), read("syscall"), read("stack"))
		for child := range strings.FieldsSeq(read("children")) {
			children.WriteString(kernelStacks(child))
		}
	}
	return stacks.String() + children.String()
}

// dumpStacksOnQuit makes SIGQUIT write the keeper's goroutines to its standard error, which
// becomes a file in memory. The keeper runs on.
func dumpStacksOnQuit() {
	if file, err := hypervisor.NewStateFile(); err == nil {
		_ = unix.Dup3(int(file.Fd()), unix.Stderr, 0) // or else there are no stacks to read
		file.Close()
	}
	quit := make(chan os.Signal, 1)
	signal.Notify(quit, unix.SIGQUIT)
	go func() {
		for range quit {
			stacks := make([]byte, 64<<10)
			stacks = stacks[:runtime.Stack(stacks, true)]
			if os.Stderr.Truncate(0) == nil {
				_, _ = os.Stderr.WriteAt(stacks, 0) // nothing depends on it
			}
		}
	}()
}
