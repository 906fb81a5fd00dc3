package test

import (
	"encoding/json"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// The source loses power in mid-copy, and comes back after the job has ended.
func TestAMoveWhoseVMHasDiedIsNotCalledAborted(t *testing.T) {
	l := newLab(t, fourHosts).up()
	outcome := func() string {
		var job listedJob
		must.Do(t, json.Unmarshal([]byte(l.try("attach", "slow", "--json").stdout), &job))
		return job.Outcome
	}
	keeper, _ := l.process("ferry-keeper", "idle-0")
	agent := l.pid("r0h0")
	l.ferry("move", "idle-0", "--to", "r1h0", "--id", "slow", "--bandwidth", "20Mbit", "--deadline", "15s", "--detach")
	l.awaitLog("r0h0", "copying")
	must.Do(t, syscall.Kill(agent, syscall.SIGSTOP)) // which takes less time than to find it again
	source := l.kill("r0h0")
	l.killCopy(keeper)
	first := outcome()

	source.start()
	l.eventually("the job says that idle-0 is lost", func() bool { return outcome() == "lost" })
	if first != "unknown" {
		t.Errorf("the job ended %s after its VM had died, and is lost now", first)
	}
}
