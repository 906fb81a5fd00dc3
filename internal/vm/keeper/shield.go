package keeper

import (
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// A keeper's end can cost its VM a move or some silence, so nothing short of SIGKILL may end one by accident.

// ignoreStraySignals takes those that end a process unless it asks for them. They are caught, and
// not ignored, since the hypervisor would inherit that.
func ignoreStraySignals() {
	signal.Notify(make(chan os.Signal, 1), unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGABRT)
}

// These are values of oom_score_adj.
const neverKilled, killedFirst = -1000, 1000

// ordinaryOOMScore is the one that the keeper has inherited, unless that shields the agent.
var ordinaryOOMScore = sync.OnceValue(func() int {
	text, _ := os.ReadFile("/proc/self/oom_score_adj")
	score, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return max(score, 0)
})

// steerOOMKiller has a host that is out of memory end a staged copy first, which costs only its move,
// and never a keeper, which frees nothing by itself. Call it whenever the hypervisor is new, since that
// inherits the keeper's score, and when its guest has arrived.
func (k *keeper) steerOOMKiller() {
	score := ordinaryOOMScore()
	if k.machine.Staged && !k.hasRun {
		score = killedFirst
	}
	// A hypervisor whose score cannot be set must not get that of a keeper which is shielded.
	if setOOMScore(k.driver.Memory().Pid, score) == nil {
		_ = setOOMScore(os.Getpid(), neverKilled) // it takes CAP_SYS_RESOURCE
	}
}

func setOOMScore(pid, score int) error {
	return os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte(strconv.Itoa(score)), 0)
}
