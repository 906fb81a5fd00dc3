package keeper

import (
	"os"
	"os/signal"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/oom"
)

// A keeper's end can cost its VM a move or some silence, so nothing short of SIGKILL may end one by accident.

// ignoreStraySignals takes those that end a process unless it asks for them. They are caught, and
// not ignored, since the hypervisor would inherit that.
func ignoreStraySignals() {
	signal.Notify(make(chan os.Signal, 1), unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGABRT)
}

// ordinaryOOMScore is the one that the keeper has inherited, unless that shields the agent.
var ordinaryOOMScore = sync.OnceValue(func() int {
	score, _ := oom.Score(os.Getpid())
	return max(score, 0)
})

// steerOOMKiller has a host that is out of memory end a staged copy first, which costs only its move,
// and never a keeper, which frees nothing by itself. Call it whenever the hypervisor is new, since that
// inherits the keeper's score, and when its guest has arrived. The guest's memory outlasts that kill,
// and is left to the agent's oom.Guard.
func (k *keeper) steerOOMKiller() {
	score := ordinaryOOMScore()
	if k.machine.Staged && !k.hasRun {
		score = oom.KilledFirst
	}
	// A hypervisor whose score cannot be set must not get that of a keeper which is shielded.
	if oom.SetScore(k.driver.Memory().Pid, score) == nil {
		_ = oom.SetScore(os.Getpid(), oom.NeverKilled) // it takes CAP_SYS_RESOURCE
	}
}
