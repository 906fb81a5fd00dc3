package precopy

import (
	"cmp"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Closing is the time to leave before a deadline for a pause that goes badly,
// and for reading the whole memory once more.
func Closing(p Profile, policy fleet.Policy) time.Duration { return policy.MaxSilence + p.CheckTime() }

// CheckTime is about how long the source takes to read the VM's whole memory, after the move.
func (p Profile) CheckTime() time.Duration {
	return (checkRatePerChannel * fleet.Rate(max(p.Channels, usualChannels))).Time(p.Memory)
}

// RereadTime is about how long a move that was not prepared takes to read the VM's memory again, before its hot passes.
func (p Profile) RereadTime() time.Duration { return rereadRate.Time(p.NonZero) }

// NearlyCopied reports whether a first pass has so little left that the next move should begin, since
// that needs a while to send its first page.
func NearlyCopied(sent, left fleet.Bytes, rate fleet.Rate) bool {
	return left < sent && left <= rate.In(LeadTime)
}

// CatchUpTime is about how long a prepared move takes to send what its copy lacks, however fast its
// path is. Both hosts hash the whole of each page that has changed in part.
func (p Profile) CatchUpTime(lacks fleet.Bytes) time.Duration {
	read := fleet.Bytes(float64(lacks) / max(cmp.Or(p.Changed, 1), smallestPatchShare))
	return catchUpOverhead + (catchUpRatePerChannel * fleet.Rate(max(p.Channels, usualChannels))).Time(min(read, p.Memory))
}

// LocalPassTime is about how long each attempt to move a domain takes to start a QEMU, and to read
// through the source's first pass. That uses no link.
func (p Profile) LocalPassTime() time.Duration {
	return domainStartTime + localPassRate.Time(p.NonZero) + localZerosRate.Time(p.Memory-p.NonZero)
}

// An Outlook says how much longer a move under way will take at the least, so
// that a hopeless one gives the link back early. It errs towards hope: the
// deadline itself stops a move that it has misjudged.
type Outlook struct {
	profile Profile
	policy  fleet.Policy
	path    fleet.Rate

	// Since the move last got a fair part of what it was granted:
	starved     time.Duration
	starvedFrom fleet.Bytes
	sent        fleet.Bytes
}

// NewOutlook returns the outlook of a move that has sent nothing yet.
func NewOutlook(p Profile, policy fleet.Policy, path fleet.Rate) *Outlook {
	return &Outlook{profile: p, policy: policy, path: path}
}

// Needs takes the time since the last call, all that has been sent, what the destination could still read
// from the VM's disks, the rate that was granted meanwhile, and the time until the deadline.
func (o *Outlook) Needs(elapsed time.Duration, sent, onDisk fleet.Bytes, granted fleet.Rate, left time.Duration) time.Duration {
	o.starved += elapsed
	if (sent - o.sent).Per(elapsed) >= min(granted, o.path)*starvedShare {
		o.starved, o.starvedFrom = 0, sent
	}
	o.sent = sent
	rate := o.path
	if c := o.profile.Compression; c.Pays() {
		rate *= fleet.Rate(hopedRatioFactor * c.Ratio)
	}
	if o.starved >= patience(left) {
		rate = (sent - o.starvedFrom).Per(o.starved)
	}
	return rate.Time(o.profile.NonZero-sent-onDisk) + Closing(o.profile, o.policy)
}

// patience is how long a shortfall must last before it is expected to go on. A host that is short of
// CPU sends nothing for seconds, and a move with time to spare does better to wait than to start over.
func patience(left time.Duration) time.Duration {
	return min(max(time.Duration(starvedShareOfTime*float64(left)), starvedAfter), starvedAtLatest)
}
