package store_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/must"
)

// BenchmarkSwap times the write that opens or settles a move, on three members
// that hold 120,000 VMs, at about the rate of a busy drain.
func BenchmarkSwap(b *testing.B) {
	c := startCluster(b, 3)
	incarnation := must.Get(c.ledger.Incarnation(b.Context()))
	vms := make([]fleet.VM, 120_000)
	for i := range vms {
		vms[i] = filler(i, incarnation)
	}
	began := time.Now()
	must.Work(c.ledger.Create(b.Context(), vms...))
	b.Logf("created %d VMs in %v", len(vms), time.Since(began))

	swaps := func(b *testing.B) {
		var took []time.Duration
		for i := 0; b.Loop(); i++ {
			vm := &vms[i*7919%len(vms)]
			old := ledger.Entry{VM: *vm, Exists: true, Incarnation: incarnation}
			vm.Sequence++
			began := time.Now()
			if _, swapped, err := c.ledger.Swap(b.Context(), old, *vm); !swapped {
				b.Fatalf("not swapped: %v", err)
			}
			took = append(took, time.Since(began))
			time.Sleep(5 * time.Millisecond)
		}
		slices.Sort(took)
		for unit, share := range map[string]float64{"p50-ms": 0.5, "p90-ms": 0.9, "p99-ms": 0.99, "p99.9-ms": 0.999, "worst-ms": 1} {
			b.ReportMetric(took[int(share*float64(len(took)-1))].Seconds()*1e3, unit)
		}
		b.ReportMetric(0, "ns/op")
	}
	b.Run("healthy", swaps)
	order := c.settle()
	c.signal(order[1], syscall.SIGSTOP)
	b.Run("follower frozen", swaps)
	c.signal(order[1], syscall.SIGCONT)
	c.kill(order[1])
	c.start(order[1])
	b.Run("follower rejoining", swaps)
	c.kill(c.settle()[0])
	b.Run("leader killed", swaps)

	for i := range 3 {
		c.kill(i)
	}
	began = time.Now()
	for i := range 3 {
		c.start(i)
	}
	must.Get(c.ledger.Incarnation(b.Context()))
	b.Logf("after all were killed, serving again in %v", time.Since(began))
}
