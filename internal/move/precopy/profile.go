// Package precopy decides how a running VM's memory is copied: what a move
// will cost, when to throttle, and when to pause.
//
// It does no I/O and reads no clock. The planner and the copy engine use the
// same model, so what one promises is what the other enforces.
package precopy

import (
	"math"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Profile is how a VM uses its memory, as measured from outside.
type Profile struct {
	Memory  fleet.Bytes
	NonZero fleet.Bytes
	OnDisk  fleet.Bytes // the part of NonZero that probably holds blocks of the VM's disks

	// Curve is the working-set curve, by rising Within. One rate would not do:
	// 300MB/s into a few hot pages costs a move nothing, and 300MB/s spread
	// evenly costs it a third of the link.
	Curve []Point

	// LongCurve is how much of the memory differs after minutes and hours, counted in the blocks
	// that a patch would carry. It is empty until the VM has run on its host for two minutes.
	LongCurve []Point

	Compression Compression

	// Bursts is what the VM's history says. Curve may be of a burst or of a quiet spell.
	Bursts Bursts

	// Changed is the share of a written page's bytes that differ afterwards, or
	// zero if that was not seen.
	Changed float64

	// Its host would copy it with Channels threads, and scan it in the pause with as many or with Scanners. Each is zero if unknown.
	Channels, Scanners int

	// Devices is what saving and loading its device state adds to a pause.
	Devices time.Duration

	// Disks is what its further disks add to that. They are not part of its kind, so no earlier move tells.
	Disks time.Duration

	// WarmUp is how long it stays silent on a new host, after its pause has ended.
	WarmUp time.Duration

	// Relayed is true of a domain whose pages Ferry can carry itself.
	Relayed bool

	// Frames is how its traffic fared while it was measured.
	Frames fleet.Frames
}

// A Point says how much distinct memory a VM writes within some time.
type Point struct {
	Within  time.Duration
	Written fleet.Bytes
}

// WriteRate is how fast the VM dirties memory that is all clean.
func (p Profile) WriteRate() fleet.Rate {
	return fleet.Rate(p.writes(writeRateSpan) / writeRateSpan.Seconds())
}

// Written is how much distinct memory the VM writes within d.
func (p Profile) Written(d time.Duration) fleet.Bytes {
	if p.Memory <= 0 {
		return 0
	}
	memory := float64(p.Memory)
	return fleet.Bytes(-memory * math.Expm1(-p.writes(d)/memory))
}

// Stale is how much must be resent to bring a copy of that age up to date. Without a long curve
// it errs on the high side: a quarter of a second does not show where a working set ends, and a
// page that has changed only in part is counted whole.
func (p Profile) Stale(age time.Duration) fleet.Bytes {
	if len(p.LongCurve) == 0 {
		return p.Written(age)
	}
	last, earlier := p.LongCurve[len(p.LongCurve)-1], p.LongCurve[max(len(p.LongCurve)-2, 0)]
	long := Profile{Memory: max(p.NonZero, last.Written, 1), Curve: p.LongCurve}
	if age <= last.Within {
		return long.Written(age)
	}
	exponent := longCurveFlattens * long.exponent(earlier, last)
	writes := long.spread(last) * math.Pow(float64(age)/float64(last.Within), exponent)
	return fleet.Bytes(-float64(long.Memory) * math.Expm1(-writes/float64(long.Memory)))
}

// writes is the amount of evenly spread writing that would dirty as much as the
// VM does within d. On that scale an even writer's curve is a straight line and
// a skewed one's is close to a power law, so a quarter of a second of
// measurement can be extended to a pass of many seconds.
func (p Profile) writes(d time.Duration) float64 {
	if len(p.Curve) == 0 || p.Memory <= 0 || d <= 0 {
		return 0
	}
	var before Point
	for _, after := range p.Curve {
		if d <= after.Within {
			along := float64(d-before.Within) / float64(after.Within-before.Within)
			return p.spread(before) + along*(p.spread(after)-p.spread(before))
		}
		before = after
	}
	last, earlier := before, p.Curve[max(0, len(p.Curve)-3)]
	return p.spread(last) * math.Pow(float64(d)/float64(last.Within), p.exponent(earlier, last))
}

// exponent is that of the power law through two points, from 0 to 1.
func (p Profile) exponent(earlier, last Point) float64 {
	if earlier.Written <= 0 || earlier.Within >= last.Within {
		return 1
	}
	exponent := math.Log(p.spread(last)/p.spread(earlier)) / math.Log(float64(last.Within)/float64(earlier.Within))
	return min(max(exponent, 0), 1)
}

func (p Profile) spread(at Point) float64 {
	share := min(float64(at.Written)/float64(p.Memory), 0.999)
	return -float64(p.Memory) * math.Log1p(-share)
}
