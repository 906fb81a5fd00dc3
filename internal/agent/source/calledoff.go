package source

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file times the pauses that are called off. Only the keeper knows when such a pause has ended:
// its watchdog can be earlier than the agent, and a hypervisor that is stuck can be much later.

// A lingeringPause is one whose VM did not run again when it was told to.
type lingeringPause struct {
	trace.Pause
	began time.Time
	took  atomic.Int64 // zero until it has ended
}

// unheard returns for how long a domain had been paused when this agent learned of that, as from a
// keeper or a libvirt that was frozen.
func (m *Outbound) unheard(pausedAt time.Time) time.Duration {
	if kept := m.vm.Domain(); kept != nil && kept.StoppedAt().After(m.started) {
		return max(pausedAt.Sub(kept.StoppedAt()), 0)
	}
	return 0
}

// noteCalledOff follows the order to resume. It sets the total of the last pause.
func (m *Outbound) noteCalledOff(pausedAt time.Time) {
	unheard := m.unheard(pausedAt)
	pausedAt = pausedAt.Add(-unheard)
	took, over := m.vm.PausedFor(pausedAt)
	pause := &m.stats.Pause
	pause.Stop = min(pause.Stop+unheard, took)
	pause.Pages = min(pause.Pages, took-pause.Stop)
	pause.Commit = min(pause.Commit, took-pause.Stop-pause.Pages)
	if m.stats.NoteCalledOff(took); over {
		return
	}
	lingering := &lingeringPause{Pause: *pause, began: pausedAt}
	m.lingering = append(m.lingering, lingering)
	go func() {
		for !over && wait.For(m.ctx, lingeringInterval) {
			if now, _ := m.progress.read(); now.Report != nil {
				return
			}
			_ = m.vm.PingKeeper() // without an answer, the pause counts as going on
			took, over = m.vm.PausedFor(pausedAt)
		}
		lingering.took.Store(int64(took))
	}()
}

// longestCalledOff counts a pause that has not ended up to now.
func (m *Outbound) longestCalledOff() trace.Pause {
	longest := m.stats.CalledOff
	for _, lingering := range m.lingering {
		if took := cmp.Or(time.Duration(lingering.took.Load()), time.Since(lingering.began)); took > longest.Total {
			longest, longest.Total = lingering.Pause, took
		}
	}
	return longest
}
