package plan

import (
	"math"
	"sort"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// A Cost is what a move takes of one path.
type Cost struct {
	precopy.Forecast // with the path to itself
	Path             fleet.Rate

	// need is the least rate at which the move does about as well as with all of Path. A VM
	// that hardly writes needs very little, and one that writes fast needs everything.
	need fleet.Rate
}

// Bytes is all that the move sends.
func (c Cost) Bytes() fleet.Bytes { return c.Cold + c.Hot }

// costs remembers a move's forecasts. Each takes tens of microseconds, and
// placing a rack compares millions of paths.
type costs struct {
	last        Cost
	outdated    bool       // a prepared move has more or less to send than last supposes
	fits, fails fleet.Rate // the lowest rate known to keep its policy, and the highest known not to
}

// Profile is how the VM writes, as last set.
func (m *Transfer) Profile() precopy.Profile { return m.profile }

// SetProfile says how the VM writes.
func (m *Transfer) SetProfile(p precopy.Profile) {
	if measured := len(p.Curve) > 0; measured {
		m.Relayed = p.Relayed
	}
	if m.Cold {
		p = precopy.Profile{Memory: fleet.PageSize, NonZero: fleet.PageSize}
	}
	m.SetVM(m.VM)
	m.profile = p
	m.costs = costs{}
}

// Cost is the move's cost on the path that it was last planned for.
func (m *Transfer) Cost() Cost { return m.costs.last }

// LeastTime is how long the move takes with its path, and its source's cores for compression, to itself.
// It need not send what its destination has kept.
func (m *Transfer) LeastTime() time.Duration {
	c := m.Cost()
	if m.SpareLacks != nil && m.To == m.SpareAt && *m.SpareLacks < c.Cold {
		c.Time = scale(c.Time, float64(*m.SpareLacks+c.Hot)/float64(c.Bytes()))
	}
	return scale(c.Time, 1/m.profile.Compression.Gain(c.Path))
}

// fitsAt reports whether the move can keep its VM's policy at that rate.
func (m *Transfer) fitsAt(rate fleet.Rate) bool {
	switch c := &m.costs; {
	case m.Cold, c.fits > 0 && rate >= c.fits:
		return true
	case rate <= c.fails:
		return false
	case precopy.Estimate(m.profile, m.VM.Policy, rate).Fits:
		c.fits = rate
		return true
	default:
		c.fails = rate
		return false
	}
}

// TooSlowAt is the highest rate at which the move has been found to break its VM's policy.
func (m *Transfer) TooSlowAt() fleet.Rate { return m.costs.fails }

// costAt is the move's cost on a path of that rate. Tenants' traffic keeps changing
// the rate a little, which is not worth a new forecast. Nor is a change to a copy that only waits.
func (m *Transfer) costAt(rate fleet.Rate) Cost {
	if math.Abs(float64(m.costs.last.Path/rate)-1) < forecastTolerance && (!m.costs.outdated || m.idle()) {
		return m.costs.last
	}
	c := Cost{Forecast: precopy.Estimate(m.unsent(), m.VM.Policy, rate), Path: rate, need: rate}
	if m.Cold {
		c.Forecast, c.need = precopy.Forecast{Fits: true, Cold: fleet.PageSize}, needFractions[0]*rate
	} else if c.Fits && c.Slowdown == 0 {
		least := sort.Search(len(needFractions), func(i int) bool { return m.doesAsWellAt(needFractions[i]*rate, c) })
		if least < len(needFractions) {
			c.need = needFractions[least] * rate
		}
	}
	if c.Fits && !m.prepared && (m.costs.fits == 0 || rate < m.costs.fits) {
		m.costs.fits = rate
	}
	m.costs.last, m.costs.outdated = c, false
	return c
}

// doesAsWellAt reports whether the move would do about as well at rate as at best:
// unthrottled, with few more bytes on the wire, and with a pause not much longer.
func (m *Transfer) doesAsWellAt(rate fleet.Rate, best Cost) bool {
	unthrottled := fleet.Policy{MaxSilence: m.VM.Policy.MaxSilence}
	f := precopy.Estimate(m.unsent(), unthrottled, rate)
	if !f.Fits {
		return false
	}
	// At a lower rate, the source's cores can give more of the pages to the strongest codec. That
	// is worth falling behind in the small bursts that every real guest has.
	compression, bursts := m.profile.Compression, m.profile.Bursts
	gain, bestGain := compression.Gain(rate), compression.Gain(best.Path)
	burst := min(bursts.Rate.In(bursts.For), m.profile.MostBurstBytes(bursts.For))
	ridesOutBursts := gain > bestGain && rate.Time(scale(burst, 1/gain)) <= smallBurstTime
	if f.WaitsOutBursts != best.WaitsOutBursts && !ridesOutBursts {
		return false
	}
	if gain > bestGain {
		f = precopy.Estimate(m.unsent(), unthrottled, rate*fleet.Rate(gain))
	}
	var idle float64 // what its share leaves unsent during a domain's local pass
	if m.Relayed && m.prepared {
		idle = float64(best.Path.In(m.profile.LocalPassTime()))
	}
	return float64(f.Cold+f.Hot)/gain+idle <= maxExtraBytes*(float64(best.Bytes())/bestGain+idle) && f.Pause <= scale(best.Pause, maxLongerPause)
}

// SetVM gives the move its VM, under the move's overrides. A VM that cannot be throttled is planned
// as if its policy forbade that.
func (m *Transfer) SetVM(vm fleet.Spec) {
	before, policy := m.VM.Policy, &m.VM.Policy
	m.VM = vm
	if m.Overrides.Silence {
		policy.MaxSilence = max(policy.MaxSilence, m.Job.Emergency.MaxSilence)
	}
	if m.Overrides.Slowdown {
		policy.MaxSlowdown = max(policy.MaxSlowdown, m.Job.Emergency.MaxSlowdown)
	}
	if m.Piped() {
		policy.MaxSlowdown = 0
	}
	if policy.MaxSilence != before.MaxSilence || policy.MaxSlowdown != before.MaxSlowdown {
		m.costs = costs{}
	}
}
