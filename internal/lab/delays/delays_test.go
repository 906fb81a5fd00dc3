package delays

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestOnlyWaitsForTheMachineAreDelays(t *testing.T) {
	w := watcher{proc: t.TempDir(), nodeOf: func(pid int) string { return fmt.Sprint("node", pid) }}
	thread := func(pid, id int, state string, queued time.Duration) {
		dir := filepath.Join(w.proc, fmt.Sprint(pid), "task", fmt.Sprint(id))
		must.Do(t, os.MkdirAll(dir, 0o755))
		must.Do(t, os.WriteFile(filepath.Join(dir, "schedstat"), fmt.Appendf(nil, "999 %d 7\n", queued), 0o644))
		must.Do(t, os.WriteFile(filepath.Join(dir, "stat"), fmt.Appendf(nil, "%d (a) D) %s 1", id, state), 0o644))
	}
	thread(1, 1, "R", time.Hour)
	thread(3, 3, "S", time.Hour)
	w.look(0)
	thread(1, 1, "R", time.Hour+time.Second)
	thread(1, 5, "S", time.Second)
	thread(2, 2, "D", 0)
	thread(3, 3, "T", time.Hour) // frozen by a fault
	if got := w.look(time.Minute); got["node1"] != 2*time.Second || got["node2"] != time.Minute || got["node3"] != 0 {
		t.Errorf("the delays are %v", got)
	}
}

// A kernel that did not count would make the judge blame Ferry for every stall.
func TestThisKernelCountsWaitsForACore(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for began := time.Now(); queuedFor("/proc/thread-self") == 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("no wait was counted; the kernel needs CONFIG_SCHED_INFO")
		}
	}
}
