package guestbench

import (
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/ferry/internal/lab/topology"
)

// watchCPU returns a function that says how much CPU time the programs of some nodes have taken
// since, without guests' vCPUs. It misses the last cpuInterval of a program that ends meanwhile.
func watchCPU(nodes ...*topology.Namespace) (stop func() time.Duration) {
	first, last := map[int]float64{}, map[int]float64{}
	look := func(seen map[int]float64) {
		for _, node := range nodes {
			pids, _ := node.Pids() // the next look will do
			for _, pid := range pids {
				noteCPU(seen, pid)
			}
		}
	}
	look(first)
	done, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		for ticks := time.Tick(cpuInterval); ; {
			select {
			case <-ticks:
				look(last)
			case <-done:
				look(last)
				return
			}
		}
	}()
	return func() time.Duration {
		close(done)
		<-ended
		var total float64
		for id, used := range last {
			total += used - first[id]
		}
		return seconds(total)
	}
}

// noteCPU records the seconds of a process under its ID, and those of each vCPU, negated, under the
// thread's. A process's count keeps the time of its threads that have ended.
func noteCPU(seen map[int]float64, pid int) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	whole, err := process.Stat()
	if err != nil {
		return
	}
	if seen[pid] = whole.CPUTime(); !strings.HasPrefix(whole.Comm, "qemu") {
		return
	}
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if own, err := thread.Stat(); err == nil && strings.HasPrefix(own.Comm, "CPU ") {
			seen[thread.PID] = -own.CPUTime()
		}
	}
}
