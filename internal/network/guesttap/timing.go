package guesttap

import (
	"time"

	"golang.org/x/sys/unix"
)

// LastSent is when the guest last sent a frame, or zero if it has sent none.
func (t *TAP) LastSent() time.Time {
	sent := t.state.lastSent.Load()
	if sent == 0 {
		return time.Time{}
	}
	now := time.Now()
	var monotonic unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic) // that clock always exists
	return now.Add(time.Duration(int64(sent) - monotonic.Nano()))
}

// TimeAnswers begins to measure how long the guest keeps its clients waiting: the longest time
// from a frame that it is given to the next that it sends.
func (t *TAP) TimeAnswers() {
	t.state.waitingSince.Store(0)
	t.state.longestWait.Store(0)
	t.state.answersWanted.Store(promptAnswersNeeded)
}

// LongestWait is what TimeAnswers has measured. Nobody can tell which frames ask for an answer,
// so it is zero until the guest has gone on to answer many promptly.
func (t *TAP) LongestWait() time.Duration {
	if t.state.answersWanted.Load() > 0 {
		return 0
	}
	return time.Duration(t.state.longestWait.Load())
}
