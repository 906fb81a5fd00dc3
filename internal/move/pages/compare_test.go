package pages

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// No pass follows the last, so it does not help that tracking has seen the write.
func TestTheCheckInAPauseExcusesNoWrite(t *testing.T) {
	p := join(t, standin(4*fleet.MiB, fleet.Workload{Seed: 1, Dirty: fleet.Dirty{Rate: 10 * fleet.MBps}}))
	p.move(t, func() {})
	must.Do(t, p.sender.CheckPaused(t.Context()))

	must.Do(t, p.from.Resume(nil))
	for differentPages(t, p.from.Memory(), p.to.Memory()) == 0 {
		time.Sleep(time.Millisecond)
	}
	must.Do(t, p.from.Pause(time.Hour))
	if err := p.sender.CheckPaused(t.Context()); !errors.Is(err, ErrWrittenInPause) {
		t.Errorf("the memory differs from what was sent, and the check gave %v", err)
	}
}

// writeUnseen changes a page through the file, which tracking does not see.
func (p *pair) writeUnseen(index int) {
	must.Get(p.from.Memory().File.WriteAt([]byte("untracked"), int64(index)*page+100))
}

func TestTheWholeCheckFindsAMissedWriteInAnyPageAndFillsNoHole(t *testing.T) {
	for name, mapped := range map[string]bool{"copied": false, "mapped": true} {
		t.Run(name, func(t *testing.T) {
			p := join(t, standin(16*fleet.MiB+3*page, fleet.Workload{Seed: 1, Fill: fleet.Fill{Zero: 0.5}}))
			must.Do(t, p.sender.Cold(t.Context(), func() {}))
			p.finish(t)
			region := p.from.Memory()
			allocated := must.Get(region.Allocated())
			defer p.sender.Close()
			if !mapped {
				p.sender.Close()
			}
			must.Do(t, p.sender.CheckPaused(t.Context()))
			if must.Get(DigestRegion(t.Context(), region, testKeys.Check, 3)) != p.sender.Digest() || must.Get(Digest(t.Context(), region, testKeys.Check, 3)) != p.sender.Digest() {
				t.Error("the memory does not have the digest of what was sent")
			}
			if now := must.Get(region.Allocated()); now != allocated {
				t.Errorf("the checks have grown the VM from %v to %v", allocated, now)
			}
			held := make([]byte, page)
			for index := region.Pages() - 1; index >= 0; index -= 137 {
				must.Do(t, region.Read(index, held))
				p.writeUnseen(index)
				if err := p.sender.CheckPaused(t.Context()); !errors.Is(err, ErrMissedWrite) {
					t.Errorf("after a write to page %d, the check gave %v", index, err)
				}
				must.Get(region.File.WriteAt(held, int64(index)*page))
			}
		})
	}
}

func TestAPauseFindsAMissedWriteToARecentlyWrittenPage(t *testing.T) {
	p := join(t, standin(64*fleet.MiB, fleet.Workload{Seed: 1, Dirty: fleet.Dirty{Rate: fleet.MBps}}))
	must.Do(t, p.sender.Cold(t.Context(), func() {}))
	var written []memory.Span
	for ; len(written) == 0; time.Sleep(time.Millisecond) {
		written = must.Get(p.tracker.Written(p.from.Memory().Whole(), nil))
	}
	must.Do(t, p.from.Pause(time.Hour))
	must.Do(t, p.sender.Hot(t.Context()))
	must.Do(t, p.sender.Hot(t.Context()))
	must.Do(t, p.sender.Last(t.Context()))
	must.Do(t, p.sender.CheckRecent(time.Now().Add(time.Hour)))

	p.writeUnseen(written[0].First)
	if err := p.sender.CheckRecent(time.Now().Add(time.Hour)); !errors.Is(err, ErrMissedWrite) {
		t.Errorf("the check gave %v", err)
	}
	if err := p.sender.CheckRecent(time.Now().Add(-time.Second)); err != nil {
		t.Errorf("the check went on after its time, and gave %v", err)
	}
}

// Each write is missed just after its page was sent.
func TestACheckThatTrailsTheFirstPassLeavesNoPageOut(t *testing.T) {
	const size = 128 * fleet.MiB
	for _, missed := range []int{-1, 1, int(size/page) - 1} {
		p := join(t, standin(size, fleet.Workload{}))
		defer p.sender.Close()
		p.sender.TrailCheck(time.Minute)
		must.Do(t, p.sender.Cold(t.Context(), func() {
			if missed == 1 {
				p.writeUnseen(missed)
			}
		}))
		if p.sender.trailing.checked == 0 {
			t.Error("no check has begun during the first pass")
		}
		if missed > 1 {
			p.writeUnseen(missed)
		}
		if err := p.sender.CheckTracking(t.Context()); errors.Is(err, ErrMissedWrite) != (missed > 0) {
			t.Errorf("after a write to page %d, the check gave %v", missed, err)
		}
	}
}

func TestMemoryThatWasUntouchedIsSentAndCheckedOnceItIsWritten(t *testing.T) {
	p := join(t, standin(fleet.GiB, fleet.Workload{Fill: fleet.Fill{Zero: 1}}))
	defer p.sender.Close()
	must.Do(t, errors.Join(p.sender.Cold(t.Context(), func() {}), p.sender.Hot(t.Context())))
	if touched := p.sender.touchedParts(p.sender.whole); len(touched) > 8 {
		t.Errorf("%d stripes are scanned, of a VM that has written one page", len(touched))
	}
	writeAsGuest(t, p.from.Memory(), 100_001, pageOf(1))
	p.finish(t)
	must.Do(t, p.sender.CheckPaused(t.Context()))
	p.writeUnseen(200_001)
	if err := p.sender.CheckPaused(t.Context()); !errors.Is(err, ErrMissedWrite) {
		t.Errorf("the check gave %v", err)
	}
}
