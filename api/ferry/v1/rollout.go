package ferryv1

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
)

// The stages of a Rollout, besides Running, Partial, Cancelled, Refused and Planned.
const (
	RolloutPaused     = "paused"
	RolloutStopped    = "stopped"
	RolloutCancelling = "cancelling"
	RolloutDone       = "done"
)

// RolloutStages lists the stages of a rollout that has been started.
var RolloutStages = []string{Running, RolloutPaused, RolloutStopped, RolloutCancelling, RolloutDone, Partial, Cancelled}

// The stages of a RolloutRack.
const (
	RackWaiting   = "waiting"
	RackDraining  = "draining"
	RackSafe      = "safe"
	RackRunning   = "running"
	RackReturning = "returning"
	RackDone      = "done"
	RackFailed    = "failed"
	RackLeftOut   = "left-out"
)

// RackStages lists those stages in order.
var RackStages = []string{RackWaiting, RackDraining, RackSafe, RackRunning, RackReturning, RackDone, RackFailed, RackLeftOut}

// The actions of SteerRollout.
const (
	SteerPause       = "pause"
	SteerResume      = "resume"
	SteerRetry       = "retry"
	SteerExtend      = "extend"
	SteerCancel      = "cancel"
	SteerAcknowledge = "acknowledge"
)

// The results of ReleaseRack.
const (
	CommandSucceeded = "succeeded"
	CommandFailed    = "failed"
	CommandSkipped   = "skipped"
)

// The defaults of a RolloutOrder.
const (
	DefaultRolloutDeadline = 24 * time.Hour
	DefaultNightlyDeadline = 14 * 24 * time.Hour // for an order with windows
	DefaultReturnWithin    = 20 * time.Minute
)

// ClaimLease is how long a claim lasts after its holder last named it.
const ClaimLease = 30 * time.Second

// DrainOf returns the order for one rack's drain, with the rollout's limits and overrides.
func (o *RolloutOrder) DrainOf(rack string) *Order {
	return proto.CloneOf(&Order{
		Drain: rack, Reason: o.Reason, Bandwidth: o.Bandwidth, Exclude: o.Exclude, Policy: o.Policy, IfStuck: o.IfStuck, IgnoreSpread: o.IgnoreSpread,
		MaxFill: o.MaxFill,
	})
}

// ExpectsReboots reports whether the order keeps every host closed until it has rebooted.
func (o *RolloutOrder) ExpectsReboots() bool { return o.Reboots || o.Command != "" && !o.NoReboot }

// RackReady is shown in place of RackSafe if only the rollout's command may power the rack off.
const RackReady = "ready"

// ShownStage is a rack's stage as operators are told it.
func (r *Rollout) ShownStage(rack *RolloutRack) string {
	if rack.Stage == RackSafe && r.Order.GetCommand() != "" {
		return RackReady
	}
	return rack.Stage
}

// Over reports whether the rollout has ended.
func (r *Rollout) Over() bool { return r.GetEnded() != nil }

// Rack returns the rollout's rack of that name, or nil.
func (r *Rollout) Rack(name string) *RolloutRack {
	if i := slices.IndexFunc(r.GetRacks(), func(rack *RolloutRack) bool { return rack.Name == name }); i >= 0 {
		return r.Racks[i]
	}
	return nil
}

// RacksIn returns the racks that are in one of the stages, in order.
func (r *Rollout) RacksIn(stages ...string) (racks []*RolloutRack) {
	for _, rack := range r.GetRacks() {
		if slices.Contains(stages, rack.Stage) {
			racks = append(racks, rack)
		}
	}
	return racks
}

// Waves is how many waves the rollout is planned to take.
func (r *Rollout) Waves() (waves int32) {
	for _, rack := range r.GetRacks() {
		waves = max(waves, rack.Wave)
	}
	return waves
}

// Moves returns how many moves the rollout has made, and how many VMs its racks had at its start.
func (r *Rollout) Moves() (moves, vms int) {
	for _, rack := range r.GetRacks() {
		moves += int(rack.Moves)
		vms += int(rack.Vms)
	}
	return moves, vms
}

// Unclaimed is the longest that a rack has been waiting for somebody to run its command.
func (r *Rollout) Unclaimed(now time.Time) (longest time.Duration) {
	for _, rack := range r.RacksIn(RackSafe) {
		if r.Stage == Running && r.Order.Command != "" {
			longest = max(longest, now.Sub(rack.Since.AsTime()))
		}
	}
	return longest
}

// Refusal says why the rollout was refused, if it was.
func (r *SubmitRolloutResponse) Refusal() (reason string, refused bool) {
	return r.GetRollout().GetReason(), r.GetRollout().GetStage() == Refused
}

// Length is the time from the rollout's start until its deadline, with any extension.
func (r *Rollout) Length() time.Duration {
	return r.Due.AsTime().Sub(cmp.Or(r.Opens, r.Started).AsTime())
}
