// Package cores keeps an agent's copying off the cores that its busy or pinned guests use.
//
// The agent has a high CPU weight, to keep pauses short, so a guest's thread that shared a core
// with the copying would get only a tenth of that core. The package changes only the agent's own
// CPU affinity, and never a guest's or the host's. It ignores failures, because only speed is at
// stake.
package cores

import (
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/priority"
)

// Of lists the cores on which a thread may run. Thread 0 is the calling thread.
func Of(thread int) (cores []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(thread, &set) != nil {
		return nil
	}
	for core, count := 0, set.Count(); len(cores) < count; core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// Pin restricts a thread to the given cores. Thread 0 is the calling thread.
func Pin(thread int, cores []int) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	_ = unix.SchedSetaffinity(thread, &set) // the thread may have ended
}

var reserved atomic.Pointer[[]int]

// Reserved lists the cores that this process leaves to guests while it copies.
func Reserved() []int {
	if cores := reserved.Load(); cores != nil {
		return *cores
	}
	return nil
}

var confinement struct {
	sync.RWMutex       // held for reading while a child starts
	all, now     []int // the process's cores before and since it was confined, or nil if it is not
}

// allowed lists the cores that the process has when it is not confined.
func allowed() []int {
	confinement.RLock()
	defer confinement.RUnlock()
	if confinement.all != nil {
		return confinement.all
	}
	return Of(os.Getpid())
}

// Avoid keeps every thread of this process off the given cores, and allows all the process's other
// cores. It does nothing while a child is starting, so call it repeatedly.
func Avoid(cores []int) {
	all := allowed()
	rest := without(all, cores)
	if len(rest) == len(all) {
		rest = nil
	}
	c := &confinement
	if !c.TryLock() { // waiting for one child's start would hold up the starts of all others
		return
	}
	defer c.Unlock()
	if slices.Equal(rest, c.now) {
		return
	}
	if c.all, c.now = all, rest; len(rest) == 0 {
		c.all, rest = nil, all
	}
	priority.EachThread(os.Getpid(), func(id int) { Pin(id, rest) })
}

func without(cores, unwanted []int) []int {
	return slices.DeleteFunc(slices.Clone(cores), func(core int) bool { return slices.Contains(unwanted, core) })
}

// Start starts a child process that may use all the cores, even while Avoid is in force. Otherwise
// a keeper would inherit the agent's affinity, and pass it to its guest for life.
func Start(cmd *exec.Cmd) error {
	c := &confinement
	c.RLock()
	defer c.RUnlock()
	if c.all != nil {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		Pin(0, c.all)
		defer Pin(0, c.now)
	}
	return cmd.Start()
}
