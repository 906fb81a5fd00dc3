package plan

import (
	"time"

	"github.com/tallowmere/ferry/internal/move/precopy"
)

// An Emergency is how far a job may go beyond the policy of a VM that could not move otherwise. A
// limit that is stricter than the VM's own has no effect.
type Emergency struct {
	MaxSilence   time.Duration
	MaxSlowdown  float64
	IgnoreSpread bool
}

// Overrides are the parts of its job's Emergency that apply to one move.
type Overrides struct {
	Silence, Slowdown bool

	// The VM may share a rack, or a host, with another of its spread group. The two are still never paused at once.
	SharesRack, SharesHost bool
}

// OverrideLimits gives the move its job's emergency limits, where those are looser than its own.
func (m *Transfer) OverrideLimits(silence, slowdown bool) {
	e, o := m.Job.Emergency, &m.Overrides
	o.Silence = o.Silence || silence && e.MaxSilence > m.VM.Policy.MaxSilence
	o.Slowdown = o.Slowdown || slowdown && e.MaxSlowdown > m.VM.Policy.MaxSlowdown && !m.Piped()
	m.SetVM(m.VM)
}

// overrideLimits gives each VM that writes too fast the fewest overrides with which it can move. It
// reports whether there was any such VM.
func overrideLimits(blockers []Blocker) (some bool) {
	for _, b := range blockers {
		m := b.Transfer
		if b.Kind != Policy || m.MakesRoom || m.Job.Emergency == (Emergency{}) {
			continue
		}
		for _, o := range []Overrides{{Slowdown: true}, {Silence: true}, {Silence: true, Slowdown: true}} {
			looser := *m
			looser.OverrideLimits(o.Silence, o.Slowdown)
			if precopy.Estimate(m.profile, looser.VM.Policy, m.TooSlowAt()).Fits {
				*m, some = looser, true
				break
			}
		}
	}
	return some
}

// overrideSpread relaxes the spread of each VM that has no host by one step: first it may share a
// rack with its group, and then a host. It reports whether there was any such VM.
func overrideSpread(blockers []Blocker) (some bool) {
	for _, b := range blockers {
		m, o := b.Transfer, &b.Transfer.Overrides
		if b.lacksRoom() && m.Job.Emergency.IgnoreSpread && m.VM.MustSpread() && !o.SharesHost {
			o.SharesHost = o.SharesRack || !m.VM.Policy.SpreadRacks
			o.SharesRack, some = m.VM.Policy.SpreadRacks, true
		}
	}
	return some
}

// joinsItsGroup reports whether an emergency lets the VM share a rack or a host with its spread
// group.
func (m *Transfer) joinsItsGroup() bool { return m.Overrides.SharesRack || m.Overrides.SharesHost }

// awaitsItsGroup reports whether a move with relaxed spread must wait for another VM of its group.
// That other VM is bound for the same rack under stricter rules, and would be refused if this VM
// arrived first. A copy that is made ahead never arrives, so it is awaited only until it has begun.
func (f *flow) awaitsItsGroup() bool {
	if !f.joinsItsGroup() {
		return false
	}
	for name := range f.to.rack.hosts { // any order
		for _, other := range f.lane.node(name).arrivals {
			stricter := !other.joinsItsGroup() || f.Overrides.SharesHost && !other.Overrides.SharesHost
			isToCome := !f.Job.Ahead || !other.started && !other.OnlyHoldsRoom() && other.Wave <= f.Wave
			if other.VM.Group == f.VM.Group && other.Job == f.Job && stricter && isToCome && other.from.CanSend() {
				return true
			}
		}
	}
	return false
}
