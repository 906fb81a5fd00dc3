// Package priority says how soon the kernel should run a thread that wakes.
//
// A paused VM waits for a dozen wakings in a row, in its keepers and its
// agents. On a busy host each could wait out another thread's time slice.
// Every call does what the kernel and the caller's privileges allow, since only
// speed depends on it.
package priority

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// Real-time priorities.
const rushed, hurried = 1, 2

// Niceness: the lower it is, the larger a thread's weight.
const ordinary, prompted, favoured = 0, -10, -20

// slice is how long a prompted thread runs at a time.
const slice = 500 * time.Microsecond

// Hurry puts every thread of this process, and those that they start, ahead of
// all ordinary work. It is for a process that only ever works briefly.
func Hurry() { HurryProcess(os.Getpid()) }

// HurryProcess is Hurry for another process.
func HurryProcess(pid int) { eachThread(pid, HurryThread) }

// HurryThread is Hurry for one thread: the caller's, if id is 0.
func HurryThread(id int) {
	unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: hurried}, 0)
}

// Prompt gives this process a large weight and short time slices, so that it
// runs soon after it wakes. It is for a daemon that also does long work, which
// must not starve the VMs beside it.
func Prompt() {
	weighSession(prompted)
	eachThread(os.Getpid(), prompt)
}

func prompt(id int) {
	unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: prompted, Runtime: uint64(slice)}, 0)
}

// Favour gives a child of this process the largest weight that there is. Unlike
// HurryProcess it shuts nobody out, so it is safe for a running guest.
func Favour(pid int) { weigh(pid, favoured) }

// Disfavour undoes Favour.
func Disfavour(pid int) { weigh(pid, ordinary) }

func weigh(pid, nice int) {
	weighSession(nice)
	eachThread(pid, func(id int) { weighThread(id, nice) })
}

func weighThread(id, nice int) {
	unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: int32(nice)}, 0)
}

// weighSession is for autogroups, with which niceness counts only within a
// session. It leaves alone a session that is somebody else's.
func weighSession(nice int) {
	if session, _ := unix.Getsid(0); session == os.Getpid() {
		os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(nice)), 0)
	}
}

// Yield returns the calling thread to ordinary priority, for long work.
func Yield() { yield(0) }

// YieldProcess undoes HurryProcess.
func YieldProcess(pid int) { eachThread(pid, yield) }

func yield(id int) { weighThread(id, ordinary) }

// eachThread goes round twice, for a thread that was being born the first time.
func eachThread(pid int, do func(id int)) {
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
