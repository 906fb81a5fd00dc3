package agentv1

import (
	"math"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// ProfileOf is a profile as it travels.
func ProfileOf(p precopy.Profile) *Profile {
	msg := &Profile{
		Memory: int64(p.Memory), NonZero: int64(p.NonZero), OnDisk: int64(p.OnDisk), Channels: int32(p.Channels), Scanners: int32(p.Scanners),
		Relayed: p.Relayed, Changed: p.Changed, DevicesNs: int64(p.Devices), WarmUpNs: int64(p.WarmUp), DisksNs: int64(p.Disks),
		CompressionRatio: p.Compression.Ratio, CompressionCores: p.Compression.Cores, VectorCodecs: p.Compression.Vector,
		DroppedFrames: uint32(min(p.Frames.Dropped, math.MaxInt32)), LongestWaitNs: int64(p.Frames.LongestWait),
	}
	for _, point := range p.Curve {
		msg.Curve = append(msg.Curve, &Written{WithinNs: int64(point.Within), Bytes: int64(point.Written)})
	}
	for _, point := range p.LongCurve {
		msg.LongCurve = append(msg.LongCurve, &Written{WithinNs: int64(point.Within), Bytes: int64(point.Written)})
	}
	if b := p.Bursts; b.Known() && b.Possible() {
		msg.Bursts = &Bursts{
			ForNs: int64(b.For), QuietNs: int64(b.Quiet), PhaseNs: int64(b.Phase),
			Rate: float64(b.Rate), QuietRate: float64(b.QuietRate), Reach: int64(b.Reach),
		}
	}
	return msg
}

// Precopy undoes ProfileOf.
func (msg *Profile) Precopy() precopy.Profile {
	p := precopy.Profile{
		Memory: fleet.Bytes(msg.GetMemory()), NonZero: fleet.Bytes(msg.GetNonZero()), OnDisk: fleet.Bytes(msg.GetOnDisk()), Channels: int(msg.GetChannels()), Scanners: int(msg.GetScanners()),
		Relayed: msg.GetRelayed(), Changed: msg.GetChanged(), Devices: time.Duration(msg.GetDevicesNs()), WarmUp: time.Duration(msg.GetWarmUpNs()),
		Disks:       time.Duration(msg.GetDisksNs()),
		Compression: precopy.Compression{Ratio: msg.GetCompressionRatio(), Cores: msg.GetCompressionCores(), Vector: msg.GetVectorCodecs()},
		Frames:      fleet.Frames{Dropped: uint64(msg.GetDroppedFrames()), LongestWait: time.Duration(msg.GetLongestWaitNs())},
	}
	for _, point := range msg.GetCurve() {
		p.Curve = append(p.Curve, precopy.Point{Within: time.Duration(point.WithinNs), Written: fleet.Bytes(point.Bytes)})
	}
	for _, point := range msg.GetLongCurve() {
		p.LongCurve = append(p.LongCurve, precopy.Point{Within: time.Duration(point.WithinNs), Written: fleet.Bytes(point.Bytes)})
	}
	b := msg.GetBursts()
	p.Bursts = precopy.Bursts{
		For: time.Duration(b.GetForNs()), Quiet: time.Duration(b.GetQuietNs()), Phase: time.Duration(b.GetPhaseNs()),
		Rate: fleet.Rate(b.GetRate()), QuietRate: fleet.Rate(b.GetQuietRate()), Reach: fleet.Bytes(b.GetReach()),
	}
	return p
}
