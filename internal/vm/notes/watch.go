package notes

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/notes/probe"
)

// Watch notes the guest's requests until ctx ends, or the guest does. It calls awaitCalm before it changes the
// probe, since the kernel then briefly locks the memory map of every process that runs the same program.
func (b *Book) Watch(ctx context.Context, awaitCalm func()) error {
	for {
		if awaitCalm(); ctx.Err() != nil {
			return nil
		}
		p, err := probe.Attach(b.program, b.guest.Pid, ringSize(b.guest.Memory()))
		if err != nil {
			return err
		}
		err = b.listen(ctx, p)
		awaitCalm()
		p.Close()
		if !errors.Is(err, probe.ErrDetached) || !wait.For(ctx, reattachDelay) {
			return err
		}
	}
}

// listen keeps runs waiting in two batches, and notes the older one each settleTime, or when the newer one is full.
func (b *Book) listen(ctx context.Context, p *probe.Probe) (err error) {
	defer context.AfterFunc(ctx, p.Interrupt)()
	var bulk priority.Bulk
	bulk.Begin()
	defer bulk.End()
	var older, newer []run
	s, room := b.newScribe(), mostWaiting(b.guest.Memory())
	settle := func() {
		for _, r := range older {
			s.write(r)
		}
		if len(older) > 0 {
			err = cmp.Or(err, s.flush())
		}
		older, newer = newer, older[:0]
	}
	for err == nil && ctx.Err() == nil {
		budget := uint64(mostPagesPerSettle)
		failure := p.Read(time.Now().Add(settleTime), func(t probe.Transfer) {
			if r, ok := wholePagesOf(t); ok && r.pages <= budget {
				budget -= r.pages
				if newer = append(newer, r); len(newer) == room {
					settle()
				}
			}
		})
		settle()
		err = cmp.Or(err, failure)
	}
	return err
}

func wholePagesOf(t probe.Transfer) (run, bool) {
	skipped := -t.Address % page
	if _, isPlace := disk(t.Backend).place(); isPlace || t.Length < skipped {
		return run{}, false
	}
	return newRun(disk(t.Backend), t.Offset+skipped, (t.Address+skipped)/page, (t.Length-skipped)/page)
}
