package localvm

import (
	"context"
	"time"

	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/notes"
)

// scanDisks completes the notes of a guest that has run while no probe watched it. A host scans for one guest at a time.
func (h *Host) scanDisks(ctx context.Context, c *Copy, book *notes.Book) {
	delay := wait.Jitter(scanDelay)
	if h.config.Notes.When == notes.OnDemand {
		delay = 0
	}
	backoff := wait.Backoff{First: firstScanRetry, Last: lastScanRetry}
	for ; h.config.Notes.ScanRate > 0 && wait.For(ctx, delay) && !book.IsComplete(); delay = backoff.Next() {
		select {
		case h.scanning <- struct{}{}:
		case <-ctx.Done():
			return
		}
		began := time.Now()
		scan, err := h.scan(ctx, c, book)
		<-h.scanning
		if err == nil {
			err = book.MarkComplete()
		}
		if err == nil {
			c.log.Info("scanned the VM's disks for blocks that its memory holds", "read", scan.Read, "found", scan.Found, "took", time.Since(began).Round(time.Second))
		} else if wait.For(ctx, diskWatchInterval) { // as in takeNotes
			c.log.Warn("cannot scan the VM's disks yet, so a move would send more of its memory", "error", err)
		}
	}
}

func (h *Host) scan(ctx context.Context, c *Copy, book *notes.Book) (scan *notes.Scan, err error) {
	layout, disks := notes.Layout(nil), 1
	if c.Domain() == nil {
		layout = c.keptLayout()
	} else if layout, disks, err = c.Domain().Survey(ctx); err != nil {
		return nil, err
	}
	worked := time.Now()
	scan, err = book.NewScan(layout, func() error {
		if took := time.Since(worked); took > hashingSlice {
			for rest := hashingRests * took; wait.For(ctx, rest) && h.hasMoves(); rest = calmPollInterval {
			}
			worked = time.Now()
		}
		return ctx.Err()
	})
	for place := 0; place < disks && err == nil; place++ {
		open := func(ctx context.Context) (fill.Disk, error) { return c.OpenDisk(ctx, place) }
		disk := &notes.GentleDisk{Context: ctx, Open: open, Rate: h.config.Notes.ScanRate, MustWait: h.hasMoves}
		if size, unreadable := disk.Size(); unreadable == nil {
			err = scan.Disk(ctx, place, disk, size)
		} else if err = ctx.Err(); err == nil {
			c.log.Info("a disk is left out of the scan", "disk", place, "error", unreadable)
		}
		disk.Close()
	}
	return scan, err
}
