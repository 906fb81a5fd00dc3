// Package priority sets how soon the kernel runs a thread that wakes.
//
// A paused VM waits for a dozen threads to wake in a row, in its keepers and its
// agents. On a busy host each of them could wait out another thread's time slice.
// Every call does what the kernel and the caller's privileges allow, and ignores
// failure, since only speed depends on it.
package priority

import (
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// SetRealtime puts every thread of this process, and those that they start,
// ahead of all ordinary work. It is for a process that only ever works briefly.
func SetRealtime() { SetProcessRealtime(os.Getpid()) }

// SetProcessRealtime is SetRealtime for another process.
func SetProcessRealtime(pid int) { EachThread(pid, SetThreadRealtime) }

// SetThreadRealtime is SetRealtime for one thread: the caller's, if id is 0.
func SetThreadRealtime(id int) {
	setScheduling(id, unix.SchedAttr{Policy: unix.SCHED_RR, Priority: realtimePriority})
}

// ResetThread returns the calling thread to ordinary priority, for long work.
func ResetThread() { setThreadNice(0, ordinaryNice) }

// ResetProcess undoes SetProcessRealtime.
func ResetProcess(pid int) { EachThread(pid, func(id int) { setThreadNice(id, ordinaryNice) }) }

// SetLowLatency gives this process a large weight and short time slices, so that
// it runs soon after it wakes. It is for a daemon that also does long work, which
// must not starve the VMs beside it.
func SetLowLatency() {
	lowLatency.Store(true)
	setGroupNice(lowLatencyNice)
	EachThread(os.Getpid(), setThreadLowLatency)
}

// SetTimerSlack lets the kernel wake this process's threads that much late, and so less often.
func SetTimerSlack(slack time.Duration) {
	EachThread(os.Getpid(), func(id int) {
		_ = os.WriteFile("/proc/"+strconv.Itoa(id)+"/timerslack_ns", strconv.AppendInt(nil, int64(slack), 10), 0)
	})
}

// lowLatency is whether SetLowLatency has been called.
var lowLatency atomic.Bool

func setThreadLowLatency(id int) {
	setScheduling(id, unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: lowLatencyNice, Runtime: uint64(lowLatencySlice)})
}

// SetMaxWeight gives a child of this process the largest weight that there is.
// Unlike real-time priority that shuts nobody out, so it is safe for a running guest.
func SetMaxWeight(pid int) { setProcessNice(pid, maxWeightNice) }

// ResetWeight undoes SetMaxWeight.
func ResetWeight(pid int) { setProcessNice(pid, ordinaryNice) }

func setProcessNice(pid, nice int) {
	setGroupNice(nice)
	EachThread(pid, func(id int) { setThreadNice(id, nice) })
}

func setThreadNice(id, nice int) {
	setScheduling(id, unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: int32(nice)})
}

func setScheduling(thread int, attr unix.SchedAttr) { _ = unix.SchedSetAttr(thread, &attr, 0) }

// EachThread calls do for every thread of a process. It goes round twice, to catch a thread
// that was being created the first time.
func EachThread(pid int, do func(id int)) {
	for range 2 {
		for _, id := range threads(pid) {
			do(id)
		}
	}
}

func threads(pid int) (ids []int) {
	entries, _ := os.ReadDir("/proc/" + strconv.Itoa(pid) + "/task")
	for _, entry := range entries {
		if id, err := strconv.Atoi(entry.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}
