package agent

import (
	"flag"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

var (
	preparedFor = flag.Duration("prepared-for", time.Minute, "how long the benchmarks leave their VMs prepared")
	writerSeed  = flag.Uint64("writer-seed", 1, "the seed of BenchmarkRefresh's VMs")
)

var writers = map[string]fleet.Dirty{
	"zipf":         {Rate: 5 * fleet.MBps, Pattern: fleet.Zipf, WorkingSet: 0.5},
	"zipf-256B":    {Rate: 5 * fleet.MBps, Pattern: fleet.Zipf, WorkingSet: 0.5, BytesPerPage: 256},
	"zipf-fast":    {Rate: 40 * fleet.MBps, Pattern: fleet.Zipf, WorkingSet: 0.5},
	"uniform-slow": {Rate: fleet.MBps, WorkingSet: 0.5},
	"uniform-fast": {Rate: 40 * fleet.MBps, WorkingSet: 0.25},
	"drifting":     {Rate: 10 * fleet.MBps, Pattern: fleet.Zipf, WorkingSet: 0.15, Drift: 20 * time.Second},
	"bursty":       {Rate: fleet.MBps, Pattern: fleet.Zipf, WorkingSet: 0.5, Burst: fleet.Burst{Rate: 100 * fleet.MBps, For: time.Second, Every: 20 * time.Second}},
}

// BenchmarkRefresh prepares a real VM for each kind of writer, waits, and drains them. It
// logs bytes as multiples of the VM's memory. Run it with -benchtime 1x.
func BenchmarkRefresh(b *testing.B) {
	var running sync.WaitGroup
	for name, dirty := range writers {
		vm := testVM
		vm.Memory, vm.Workload = 128*fleet.MiB, fleet.Workload{Seed: *writerSeed, Dirty: dirty}
		r := newRigWith(b, vm)
		running.Go(func() {
			move := r.prepare()
			time.Sleep(*preparedFor / 2)
			const looks = 100
			tracker := must.Get(memory.Track(r.a.copy().Keeper().Memory()))
			defer tracker.Close()
			dirtied := must.Get(tracker.Dirtied())
			var left fleet.Bytes
			for range looks {
				time.Sleep(*preparedFor / 2 / looks)
				now, _ := move.Progress()
				left += now.Left
			}
			last, _ := move.Progress()
			faults := (must.Get(tracker.Dirtied()) - dirtied).Per(*preparedFor/2) / fleet.PageSize
			if report := r.drain(move); report != nil {
				of := func(bytes fleet.Bytes) float64 { return float64(bytes) / float64(vm.Memory) }
				b.Logf("%-12s in all %.3f; left, on average over the second half %.3f, and at the end %.3f; the drain sent %.3f; %.0f faults a second",
					name, of(report.Sent), of(left/looks), of(last.Left), of(report.Sent-report.Ahead.Sent), float64(faults))
			}
		})
	}
	running.Wait()
}

// BenchmarkIdlePreparation measures what VMs that write nothing cost both agents together,
// in the second half of their wait. Most of their memory is holes, so that large ones fit.
func BenchmarkIdlePreparation(b *testing.B) {
	for count, size := range map[int]fleet.Bytes{30: 64 * fleet.MiB, 1: 64 * fleet.GiB} {
		b.Run(fmt.Sprintf("%dx%v", count, size), func(b *testing.B) {
			vm := sleeper()
			vm.Memory, vm.Workload.Fill.Zero = size, 0.99
			for range count {
				newRigWith(b, vm).prepare()
			}
			time.Sleep(*preparedFor / 2)
			before := cpuTime()
			time.Sleep(*preparedFor / 2)
			b.ReportMetric(float64(cpuTime()-before)/float64(*preparedFor/2), "cores")
			var heap runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&heap)
			b.ReportMetric(float64(heap.HeapAlloc)/float64(fleet.MiB), "heap-MiB")
		})
	}
}

func cpuTime() time.Duration {
	var now unix.Timespec
	must.Work(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}
