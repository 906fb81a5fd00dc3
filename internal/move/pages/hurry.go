package pages

import (
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/system/priority"
)

// A hurry tells the passes around a move's pause from all its others. An agent runs ahead of its
// VMs while any of its moves is near a pause, and the others must not run ahead with it.
type hurry struct{ until atomic.Pointer[time.Time] }

// ExpectPause lets the passes of the next moment have all the priority that the process has.
func (h *hurry) ExpectPause() { h.until.Store(new(time.Now().Add(hurryFor))) }

// setPriority is for the goroutine of a channel, before it works.
func (h *hurry) setPriority(work *priority.Bulk) {
	if until := h.until.Load(); until != nil && time.Now().Before(*until) {
		work.End()
	} else {
		work.Begin()
	}
}
