package precopy

import (
	"fmt"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A move is given up after maxSilencingPauses that were called off too late for max_silence. It is a guess.
const maxSilencingPauses = 2

// A DowntimeRule is the StopRule of a hypervisor that pauses by itself, and is only told what downtime
// it may plan for. It also says how much to throttle the VM, since nothing but the passes shows how fast that writes.
//
// A hypervisor pauses as soon as it may, so it is allowed nothing until its passes have stopped shrinking.
type DowntimeRule struct {
	*StopRule // nil until Obey or After

	devices, copyTime time.Duration
	forecast          Forecast

	silenced int // pauses that were called off, and outlasted max_silence all the same
	allowed  bool
	slowdown float64
	previous time.Duration // the time of the last pass, or zero if that says nothing of the next
}

// NewDowntimeRule takes what NewStopRule does.
func NewDowntimeRule(devices, copyTime time.Duration) *DowntimeRule {
	return &DowntimeRule{devices: devices, copyTime: copyTime}
}

// Follow is that of StopRule. It must come before the first pass.
func (r *DowntimeRule) Follow(f Forecast) { r.forecast = f }

// Obey begins again if the policy is another than the last.
func (r *DowntimeRule) Obey(policy fleet.Policy) {
	if r.StopRule != nil && policy == r.policy {
		return
	}
	r.StopRule = NewStopRule(policy, r.devices, r.copyTime)
	r.StopRule.Follow(r.forecast)
	r.allowed, r.previous = false, 0
	if r.slowdown = min(r.forecast.Slowdown, slowdownUse*policy.MaxSlowdown); r.slowdown > 0 {
		r.Throttled()
	}
}

// After takes the time of one more pass. It returns how long the hypervisor may plan to send the last
// pages for, which is zero if it should not pause yet, or else the reason to give the move up.
func (r *DowntimeRule) After(took time.Duration, policy fleet.Policy) (time.Duration, error) {
	r.Obey(policy)
	switch r.StopRule.After(took) {
	case Pause:
		r.allowed = true
	case GiveUp:
		return 0, r.Reason()
	}
	// A pass is shorter than the last by as much as the VM writes more slowly than the path carries.
	if ratio := float64(took) / float64(r.previous); r.throttled && !r.allowed && r.previous > 0 && ratio > throttleTo {
		r.slowdown = min(1-(1-r.slowdown)*throttleTo/min(ratio, 1), slowdownUse*policy.MaxSlowdown)
	}
	if r.previous = took; !r.allowed {
		return 0, nil
	}
	// The hypervisor goes by the rate of its last tenth of a second, so it needs some slack.
	wanted := (2*took + time.Millisecond).Truncate(time.Millisecond)
	return max(min(wanted, pauseLimit(policy)-r.fixed), time.Millisecond), nil
}

// Slowdown is the share of time for which the VM is to be stalled.
func (r *DowntimeRule) Slowdown() float64 { return r.slowdown }

// CalledOff is that of StopRule.
func (r *DowntimeRule) CalledOff() (rest time.Duration) {
	r.allowed, r.previous = false, 0
	return r.StopRule.CalledOff()
}

// PutOff is that of StopRule.
func (r *DowntimeRule) PutOff() (rest time.Duration) {
	r.allowed, r.previous = false, 0
	return r.StopRule.PutOff()
}

// NoteSilence takes the length of a pause that was called off. Undoing one takes libvirt's help, and can be slow.
func (r *DowntimeRule) NoteSilence(took time.Duration) {
	if took > r.policy.MaxSilence {
		r.silenced++
	}
}

// CheckPausesLeft fails if too many pauses have been called off. The hypervisor may pause again before any pass has ended.
func (r *DowntimeRule) CheckPausesLeft() error {
	if r.calledOff >= maxLatePauses {
		return r.Reason()
	}
	if r.silenced >= maxSilencingPauses {
		return fmt.Errorf("%d pauses could not hand the VM over, and were called off only after its max_silence of %v", r.silenced, r.policy.MaxSilence)
	}
	return nil
}
