package priority

import (
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// bulkThreads holds the id of each thread that is doing bulk work. No lock guards it: a thread
// that has just given up its priority could hold one for long.
var bulkThreads sync.Map

// A Bulk is one goroutine's long work, which no paused VM waits for. That work has ordinary
// priority, whatever SetLowLatency and SetRealtimeBriefly give to the rest of the process. Only
// that goroutine may use the Bulk, and may repeat either call.
type Bulk struct{ thread int }

// Begin ties the goroutine to a thread of ordinary priority.
func (b *Bulk) Begin() {
	if b.thread != 0 || !lowLatency.Load() {
		return
	}
	runtime.LockOSThread()
	b.thread = unix.Gettid()
	bulkThreads.Store(b.thread, nil)
	setThreadBulk(0)
}

func setThreadBulk(id int) {
	setScheduling(id, unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: ordinaryNice, Runtime: uint64(lowLatencySlice)})
}

// End gives the thread back to the process.
func (b *Bulk) End() {
	if b.thread == 0 {
		return
	}
	bulkThreads.Delete(b.thread)
	if isBrieflyRealtime.Load() {
		setThreadBrieflyRealtime(0)
	} else {
		setThreadLowLatency(0)
	}
	b.thread = 0
	runtime.UnlockOSThread()
}

func isBulk(thread int) bool {
	_, found := bulkThreads.Load(thread)
	return found
}
