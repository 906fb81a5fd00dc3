package notes

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A GentleDisk reads a running guest's disk in bursts, one read at a time, and rests between them. The disk is closed
// meanwhile, so that it can be unplugged and taken away. It is for one goroutine.
type GentleDisk struct {
	Context context.Context
	Open    func(context.Context) (fill.Disk, error)
	Rate    fleet.Rate

	// MustWait says when the host has better things to do.
	MustWait func() bool

	disk      fill.Disk // nil between bursts
	endReader func()
	opening   time.Duration
	began     time.Time
	charged   fleet.Bytes
}

// Size opens the disk, and fails if that cannot be read, as an empty drive cannot.
func (g *GentleDisk) Size() (int64, error) {
	if err := g.beginBurst(); err != nil {
		return 0, err
	}
	return g.disk.Size(), nil
}

// ReadAt may still write into its buffer after it has failed.
func (g *GentleDisk) ReadAt(into []byte, offset int64) (int, error) {
	if g.disk != nil && (g.charged >= burstSize || time.Since(g.began) > longestBurst || g.MustWait()) {
		g.Close()
	}
	if err := g.beginBurst(); err != nil {
		return 0, err
	}
	g.charged += fleet.Bytes(max(len(into), lookSize))
	type result struct {
		n   int
		err error
	}
	done := make(chan result, 1)
	go func(disk io.ReaderAt) {
		n, err := disk.ReadAt(into, offset)
		done <- result{n, err}
	}(g.disk)
	select {
	case r := <-done:
		return r.n, r.err
	case <-g.Context.Done():
		return 0, g.Context.Err()
	case <-time.After(scanTimeout):
		return 0, fmt.Errorf("the storage has not answered a read in %v", scanTimeout)
	}
}

// beginBurst does nothing during one.
func (g *GentleDisk) beginBurst() error {
	if g.disk != nil {
		return nil
	}
	for g.MustWait() && wait.For(g.Context, waitPollInterval) {
	}
	if err := g.Context.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(g.Context) // which a disk's reader lives by
	defer time.AfterFunc(scanTimeout, cancel).Stop()
	asked := time.Now()
	disk, err := g.Open(ctx)
	if err != nil {
		cancel()
		return err
	}
	g.disk, g.endReader, g.opening, g.began, g.charged = disk, cancel, time.Since(asked), time.Now(), 0
	return nil
}

// Close ends a burst, and then rests for as long as the rate asks, or longer if the storage has been slow.
func (g *GentleDisk) Close() {
	if g.disk == nil {
		return
	}
	g.disk.Close()
	g.endReader()
	g.disk = nil
	took := time.Since(g.began)
	wait.For(g.Context, max(g.Rate.Time(g.charged)-took, restsPerBurst*took, restsPerOpening*g.opening))
}
