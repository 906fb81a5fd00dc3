// Package oomtest lets a test stand in for the kernel's OOM killer.
package oomtest

import (
	"os"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/ferry/internal/vm/oom"
)

// Bait waits until a guard that the calling process has started for the VM is ready, and returns the guard's bait.
func Bait(t testing.TB, vm string) *os.Process {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		all, _ := procfs.AllProcs()
		for _, p := range all {
			args, _ := p.CmdLine()
			if len(args) != 2 || args[0] != "ferry-oom-bait" || args[1] != vm || parent(parent(p.PID)) != os.Getpid() {
				continue
			}
			if score, _ := oom.Score(p.PID); score == oom.KilledFirst {
				bait, _ := os.FindProcess(p.PID) // which never fails on Linux
				return bait
			}
		}
	}
	t.Fatalf("nothing that the kernel would kill first frees the memory of %s", vm)
	return nil
}

func parent(pid int) int {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := p.Stat() // zero if the process has ended
	return stat.PPID
}
