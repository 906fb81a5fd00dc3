package agent

import (
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

var (
	preparedFor = flag.Duration("prepared-for", time.Minute, "how long BenchmarkRefresh waits before it drains")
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
			var left fleet.Bytes
			for range looks {
				time.Sleep(*preparedFor / 2 / looks)
				now, _ := move.Progress()
				left += now.Left
			}
			last, _ := move.Progress()
			if report := r.drain(move); report != nil {
				of := func(bytes fleet.Bytes) float64 { return float64(bytes) / float64(vm.Memory) }
				b.Logf("%-12s in all %.3f; left, on average over the second half %.3f, and at the end %.3f; the drain sent %.3f",
					name, of(report.Sent), of(left/looks), of(last.Left), of(report.Sent-report.Ahead.Sent))
			}
		})
	}
	running.Wait()
}
