// Package delays measures how long the machine keeps a lab's threads from running.
//
// The kernel counts each thread's wait for a core. Waits for a disk or for a lock in the kernel are
// sampled. Neither includes a thread's own sleep, nor its wait for a message, so Ferry's own slowness
// does not show here. Whether a delay explains anything is left to the judge.
package delays

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/system/cputime"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Watch looks at every process in /proc until ctx ends, so it must run in the lab's sandbox. It asks
// nodeOf which node a process belongs to.
func Watch(ctx context.Context, nodeOf func(pid int) string, found func(record.Delay)) {
	runtime.LockOSThread() // to measure its own CPU time
	defer runtime.UnlockOSThread()
	w := watcher{proc: "/proc", nodeOf: nodeOf}
	w.look(0)
	for last, going := time.Now(), true; going; {
		busyBefore := cputime.OfThread()
		going = wait.For(ctx, lookInterval)
		waited := w.look(time.Since(last))
		now := time.Now()
		// What it has spent neither asleep nor on a core, it has lost, as when the whole machine stands still.
		waited[record.TheLab] += max(now.Sub(last)-lookInterval-(cputime.OfThread()-busyBefore), 0)
		found(record.Delay{Start: last, End: now, Waited: waited})
		last = now
	}
}

// A watcher has the kernel's counts at the last look.
type watcher struct {
	proc   string
	nodeOf func(pid int) string
	queued map[string]time.Duration // by the thread's directory
	stolen time.Duration
}

// look returns each node's delay since the last look, which was so long ago.
func (w *watcher) look(since time.Duration) map[string]time.Duration {
	waited, queued := map[string]time.Duration{}, map[string]time.Duration{}
	processes, _ := os.ReadDir(w.proc) // without it there is no evidence, and the judge excuses nothing
	for _, process := range processes {
		pid, err := strconv.Atoi(process.Name())
		if err != nil {
			continue
		}
		node := w.nodeOf(pid)
		threads, _ := filepath.Glob(filepath.Join(w.proc, process.Name(), "task", "*")) // the pattern is well formed
		for _, thread := range threads {
			queued[thread] = max(queuedFor(thread), w.queued[thread])
			waited[node] += queued[thread] - w.queued[thread]
			if isStuckInKernel(thread) {
				waited[node] += since
			}
		}
	}
	stolen := w.stolenFromOurCores()
	waited[record.TheLab] += max(stolen-w.stolen, 0)
	w.queued, w.stolen = queued, stolen
	return waited
}

// queuedFor is zero for a thread that has ended.
func queuedFor(thread string) (queued time.Duration) {
	text, _ := os.ReadFile(filepath.Join(thread, "schedstat"))
	var ran time.Duration
	_, _ = fmt.Sscan(string(text), &ran, &queued)
	return queued
}

func isStuckInKernel(thread string) bool {
	text, _ := os.ReadFile(filepath.Join(thread, "stat")) // the thread may have ended
	return bytes.HasPrefix(text[bytes.LastIndexByte(text, ')')+1:], []byte(" D"))
}

// stolenFromOurCores is how long their own hypervisor has not run them, if this machine is a VM.
func (w *watcher) stolenFromOurCores() (stolen time.Duration) {
	const stealField, tick = 8, 10 * time.Millisecond // proc_stat(5)
	var ours unix.CPUSet
	_ = unix.SchedGetaffinity(0, &ours) // fails only for a process that does not exist
	text, _ := os.ReadFile(filepath.Join(w.proc, "stat"))
	for line := range bytes.Lines(text) {
		fields := bytes.Fields(line)
		if len(fields) <= stealField {
			continue
		}
		if core, err := strconv.Atoi(string(bytes.TrimPrefix(fields[0], []byte("cpu")))); err == nil && ours.IsSet(core) {
			ticks, _ := strconv.Atoi(string(fields[stealField]))
			stolen += time.Duration(ticks) * tick
		}
	}
	return stolen
}
