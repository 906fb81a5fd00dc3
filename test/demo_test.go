package test

import (
	"encoding/json"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/lab/judge"
	"github.com/tallowmere/ferry/internal/system/must"
)

// The whole lab stands still now and then, as on a virtual machine whose host is busy.
func TestTheDemoNeedsNoFileAndKnowsAStallOfTheMachine(t *testing.T) {
	l := newLab(t, shipped(t, "demo.yaml"))
	ended := make(chan result, 1)
	go func() { ended <- l.try("demo", "--json") }()
	l.eventually("the drain has begun", func() bool { return l.countProcesses("ferry-keeper\x00") > 7 || len(ended) > 0 })
	for range 3 {
		var pids []int
		for _, dir := range l.processes() {
			pids = append(pids, must.Get(strconv.Atoi(filepath.Base(dir))))
		}
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
			for _, pid := range pids {
				syscall.Kill(pid, signal)
			}
			time.Sleep(150 * time.Millisecond)
		}
	}
	r := <-ended
	var report judge.Report
	if err := json.Unmarshal([]byte(r.stdout), &report); err != nil || !report.MachineStalled || committed(&report) != 6 {
		t.Fatalf("want six moves, and a report of the stalls; got %v", r)
	}
	for _, promise := range []judge.Check{judge.OneCopy, judge.IdenticalMemory, judge.NeverLost, judge.SequenceOrder} {
		if report.Promises[promise] != judge.Held {
			t.Errorf("%s is %s", promise, report.Promises[promise])
		}
	}
}
