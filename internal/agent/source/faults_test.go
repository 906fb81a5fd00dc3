package source

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A faultingVCPU is always busy, and meets 100,000 faults a second for some time.
type faultingVCPU struct {
	began    time.Time
	faultFor time.Duration
}

func (v faultingVCPU) faults() int64 {
	return int64(min(time.Since(v.began), v.faultFor) / (10 * time.Microsecond))
}

func (v faultingVCPU) Dirtied() (fleet.Bytes, error) {
	return fleet.Bytes(v.faults()) * fleet.PageSize, nil
}

func (v faultingVCPU) EachThread(each func(string, int64, time.Duration)) {
	each("1", v.faults(), time.Since(v.began))
}

func TestAPassWaitsForAVMThatHasLostTooMuchAndAPauseDoesNot(t *testing.T) {
	tests := []struct {
		story          string
		maxSlowdown    float64
		faultFor       time.Duration
		paused         bool
		waits, givenUp bool
	}{
		{"the default policy", 0.9, time.Hour, false, false, false},
		{"a strict one", 0.05, time.Second, false, true, false},
		{"faults that go on although nothing is protected", 0.05, time.Hour, false, true, true},
		{"the last pass", 0.05, time.Hour, true, false, false},
	}
	for _, test := range tests {
		synctest.Test(t, func(t *testing.T) {
			ctx, giveUp := context.WithCancelCause(t.Context())
			defer giveUp(nil)
			pacer := newFaultPacer(ctx, giveUp, faultingVCPU{time.Now(), test.faultFor}, func() fleet.Policy { return fleet.Policy{MaxSlowdown: test.maxSlowdown} })
			time.Sleep(time.Second)
			if test.paused {
				defer pacer.notePause()()
			}
			began := time.Now()
			pacer.Await()
			blamed := strings.Contains(fmt.Sprint(pacer.blame(nil)), "raise max_slowdown")
			if waited := time.Since(began); (waited > 0) != test.waits || (ctx.Err() != nil) != test.givenUp || blamed != test.waits {
				t.Errorf("%s: the pass has waited %v, the move has ended with %v, and blamed is %v", test.story, waited, context.Cause(ctx), blamed)
			}
		})
	}
}

// BenchmarkAWriterUnderEndlessPasses reports the share of its time that a thread spends in the kernel, as it rewrites 16 MiB without rest.
func BenchmarkAWriterUnderEndlessPasses(b *testing.B) {
	for _, maxSlowdown := range []float64{1, 0.2, 0.05} {
		b.Run(fmt.Sprint("max_slowdown=", maxSlowdown), func(b *testing.B) {
			file := os.NewFile(uintptr(must.Get(unix.MemfdCreate("guest", unix.MFD_CLOEXEC))), "guest")
			defer file.Close()
			region := memory.Region{File: file, Faults: must.Get(memory.OpenFaults()), Pid: os.Getpid(), Size: 16 * fleet.MiB}
			defer region.Faults.Close()
			must.Work(file.Truncate(int64(region.Size)))
			must.Work(memory.EnableTracking(region.Faults))
			ram := must.Get(region.Map())
			defer ram.Close()
			region.Base = uintptr(unsafe.Pointer(&ram[0]))

			ctx, end := context.WithCancelCause(b.Context())
			tracker := must.Get(memory.Track(region))
			defer tracker.Close()
			tracker.Pace(newFaultPacer(ctx, end, tracker, func() fleet.Policy { return fleet.Policy{MaxSlowdown: maxSlowdown} }))
			clear(ram)

			var before, after unix.Rusage
			var writing sync.WaitGroup
			writing.Go(func() {
				runtime.LockOSThread()
				must.Work(unix.Getrusage(unix.RUSAGE_THREAD, &before))
				for ctx.Err() == nil {
					clear(ram)
				}
				must.Work(unix.Getrusage(unix.RUSAGE_THREAD, &after))
			})
			for b.Loop() {
				must.Get(tracker.Harvest(region.Whole(), nil))
				time.Sleep(time.Millisecond)
			}
			end(nil)
			writing.Wait()
			inKernel := float64(after.Stime.Nano() - before.Stime.Nano())
			b.ReportMetric(inKernel/float64(b.Elapsed()), "lost")
			b.ReportMetric(float64(after.Minflt-before.Minflt)/b.Elapsed().Seconds(), "faults/s")
		})
	}
}
