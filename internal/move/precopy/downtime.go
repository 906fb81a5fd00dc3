package precopy

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A DowntimeRule is the StopRule of a hypervisor that chooses the moment of its pause, and is only
// told what downtime it may plan for. Such a VM cannot be throttled.
//
// A hypervisor pauses as soon as it may, so it is allowed nothing until its passes have stopped shrinking.
type DowntimeRule struct {
	devices, copyTime time.Duration
	forecast          Forecast

	policy  fleet.Policy // that stop was made for
	stop    *StopRule
	allowed bool
}

// NewDowntimeRule takes what NewStopRule does.
func NewDowntimeRule(devices, copyTime time.Duration) *DowntimeRule {
	return &DowntimeRule{devices: devices, copyTime: copyTime}
}

// Follow is that of StopRule. It must come before the first pass.
func (r *DowntimeRule) Follow(f Forecast) { r.forecast = f }

// After takes the time of one more pass. It returns how long the hypervisor may plan to send the last
// pages for, which is zero if it should not pause yet, or else the reason to give the move up.
func (r *DowntimeRule) After(took time.Duration, policy fleet.Policy) (time.Duration, error) {
	policy.MaxSlowdown = 0
	if r.stop == nil || policy != r.policy {
		r.policy = policy
		r.stop = NewStopRule(policy, r.devices, r.copyTime)
		r.stop.Follow(r.forecast)
		r.allowed = false
	}
	switch r.stop.After(took) {
	case Pause:
		r.allowed = true
	case GiveUp:
		return 0, r.stop.Reason()
	}
	if !r.allowed {
		return 0, nil
	}
	// The hypervisor goes by the rate of its last tenth of a second, so it needs some slack.
	wanted := (2*took + time.Millisecond).Truncate(time.Millisecond)
	return max(min(wanted, pauseLimit(policy)-r.stop.fixed), time.Millisecond), nil
}

// HeldBack notes that the hypervisor was allowed nothing after all, because it was not the move's turn.
func (r *DowntimeRule) HeldBack() { r.stop.HeldBack() }
