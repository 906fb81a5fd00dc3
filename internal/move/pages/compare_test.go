package pages

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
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
