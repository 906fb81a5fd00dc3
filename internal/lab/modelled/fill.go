package modelled

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/agent/source"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/storage"
	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/standin/guest"
)

// This file models what spares a first pass its bytes: compression, and the destination's reads of the VM's disk.

// onDisk is the memory that still holds blocks of the VM's disk.
func (c *vmCopy) onDisk() fleet.Bytes {
	written := float64(c.writer.dirtied(mark{}, c.writer.now())) / float64(c.spec.Memory)
	return fleet.Bytes((1 - written) * guest.CachedShare(c.spec.Workload.Fill) * float64(c.spec.Memory))
}

// compression counts all that the VM has written since its boot as random.
func (c *vmCopy) compression() precopy.Compression {
	now := c.writer.now()
	random := float64(c.writer.dirtied(mark{}, now)) / float64(c.spec.Memory) * c.changedShare(mark{}, now)
	ratio := 1 / (random + (1-random)/guest.Ratio(c.spec.Workload.Fill))
	return precopy.Compression{Ratio: ratio, Cores: compress.DefaultCores, Vector: true}
}

// A filler takes as long as a fill.Source would, which describes the methods. It and the sender
// take the VM's cached blocks from one heap, until they meet.
type filler struct {
	path path // from the storage

	rate, saved atomic.Int64

	mu      sync.Mutex
	left    fleet.Bytes
	latency time.Duration
	readAt  time.Time
}

func (s *sender) Fills() source.Fills { return &s.fill }

// take returns how much of that there was left.
func (f *filler) take(most fleet.Bytes) fleet.Bytes {
	f.mu.Lock()
	defer f.mu.Unlock()
	taken := min(most, f.left)
	f.left -= taken
	return taken
}

// start has the destination read so much, until the function that it returns is called.
func (f *filler) start(ctx context.Context, onDisk fleet.Bytes) (stop func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.left = onDisk
	ctx, cancel := context.WithCancel(ctx)
	var reading sync.WaitGroup
	if onDisk > 0 {
		reading.Go(func() { f.read(ctx) })
	}
	return func() {
		cancel()
		reading.Wait()
	}
}

func (f *filler) read(ctx context.Context) {
	for began := time.Now(); f.Left() > 0 && ctx.Err() == nil; {
		chunk := f.take(min(fleet.Rate(f.rate.Load()), f.path.rate()).In(bulkChunkTime))
		if chunk == 0 {
			wait.For(ctx, bulkChunkTime)
			began = time.Now()
			continue
		}
		// A real reader spreads its reads over the chunk's time, so they queue only if the chunk takes longer.
		due, carried := began.Add(bulkChunkTime), f.path.carry(began, chunk, bulk)
		f.mu.Lock()
		f.latency, f.readAt = storage.ServiceTime+max(carried.Sub(due), 0), time.Now()
		f.mu.Unlock()
		if carried.After(due) {
			due = carried
		}
		_ = sleepUntil(ctx, due) // the loop ends with ctx
		f.saved.Add(int64(chunk))
		began = time.Now().Add(-min(time.Since(due), catchUpTime))
	}
}

func (f *filler) Left() fleet.Bytes {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.left
}

func (f *filler) Latency() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.readAt) > probeEvery {
		return 0
	}
	return f.latency
}

func (f *filler) Limit(rate fleet.Rate) { f.rate.Store(int64(rate)) }
func (f *filler) Saved() fleet.Bytes    { return fleet.Bytes(f.saved.Load()) }
func (f *filler) Report() trace.Fill    { return trace.Fill{Read: f.Saved(), Saved: f.Saved()} }

// Wire leaves out the notes and the hashes, which are under 1% of what is read.
func (*filler) Wire() fleet.Bytes { return 0 }

// sendCold sends memory as well compressed as the host's cores allow, while all its moves send at their present rates.
func (s *sender) sendCold(ctx context.Context, bytes fleet.Bytes) error {
	rate := s.path.rate()
	if limit := s.pace.Rate(); limit > 0 {
		rate = min(rate, limit)
	}
	all := s.vm.keepers.compressing.Add(int64(rate))
	defer s.vm.keepers.compressing.Add(-int64(rate))
	return s.send(ctx, bytes, 1/s.vm.compression().Gain(fleet.Rate(all)), bulk)
}
