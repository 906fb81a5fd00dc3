package test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/oom"
)

// Bug 690. The test kills what the kernel would: package oom shows that on a host that really runs out.
func TestAStagedDomainGivesWayWhenItsHostRunsOutOfMemory(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.start("db", strings.Replace(domainXML("db", diskXML(l.image("db.raw", 'A'), "raw", "vda", "")), ">32</memory>", ">96</memory>", 1))
	l.ferry("vm", "adopt", "db", "--at", here.name, "--max-silence", "10s")
	firstVictim := func() int {
		for _, pid := range there.pids() {
			if score, _ := oom.Score(pid); score == oom.KilledFirst {
				return pid
			}
		}
		return 0
	}

	l.ferry("drain", here.name, "--prepare")
	l.eventually("the kernel has a first victim", func() bool { return firstVictim() != 0 })
	must.Do(t, syscall.Kill(firstVictim(), syscall.SIGKILL))
	l.eventually("the copy is given up", func() bool { return l.countInLogs(there.name+"-agent", oom.ErrFreed.Error()) > 0 })

	var staged atomic.Int64
	l.at(trace.Transferred, func() {
		for _, pid := range there.pids(qemuProgram) {
			score, _ := oom.Score(pid)
			staged.Store(int64(score))
		}
	})
	l.moveDomain("drain", here.name)
	there.awaitTicks("db")
	if staged.Load() != oom.KilledFirst {
		t.Errorf("the staged QEMU had the score %d", staged.Load())
	}
	l.eventually("the domain that runs is no first victim", func() bool { return firstVictim() == 0 })
}
