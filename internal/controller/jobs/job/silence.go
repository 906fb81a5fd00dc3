package job

import (
	"time"

	"github.com/tallowmere/ferry/internal/move/trace"
)

// restAfterSilence spares a VM whose pauses keep being called off too late for its max_silence. Its
// clients notice each of those, and another destination seldom helps.
func (t *Task) restAfterSilence(latest trace.Report) time.Duration {
	silenced := 0
	for _, ended := range t.attempts {
		if ended.GetCalledOff().GetTotal().AsDuration() > t.VM.Policy.MaxSilence {
			silenced++
		}
	}
	if latest.CalledOff.Total <= t.VM.Policy.MaxSilence || silenced < 2 {
		return 0
	}
	return min(maxRetryDelay<<(silenced-2), maxRestAfterSilence)
}
