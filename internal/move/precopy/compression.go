package precopy

import "github.com/tallowmere/ferry/internal/fleet"

// A Codec is a way to compress pages. Each is stronger and slower than the one before.
type Codec uint8

// The codecs. Their numbers are on the wire.
const (
	Uncompressed Codec = iota
	S2
	Zstd
)

// Speed is about how fast one core compresses real memory.
func (c Codec) Speed() fleet.Rate {
	return [...]fleet.Rate{Uncompressed: unlimitedSpeed, S2: s2Speed, Zstd: zstdSpeed}[c]
}

// ratio is how much the codec shrinks memory that Zstd shrinks by the given ratio.
func (c Codec) ratio(underZstd float64) fleet.Rate {
	return fleet.Rate([...]float64{Uncompressed: 1, S2: 1 + s2Saving*(underZstd-1), Zstd: underZstd}[c])
}

// FastestCodec is the codec, up to the strongest that is given, with which so many threads
// get the most memory through a link. A thread compresses so many times slower than Speed.
func FastestCodec(strongest Codec, link fleet.Rate, threads int, slowness float64) Codec {
	throughput := func(c Codec) fleet.Rate {
		perThread := 1 / (1/readAndSendSpeed + fleet.Rate(slowness)/c.Speed())
		return min(link*c.ratio(usualRatio), fleet.Rate(threads)*perThread)
	}
	best := Uncompressed
	for c := S2; c <= strongest; c++ {
		if throughput(c) > throughput(best) {
			best = c
		}
	}
	return best
}

// Compression is what compressing can do for one VM on its host. The zero value does nothing.
type Compression struct {
	Ratio float64 // of a sample of its memory, under Zstd
	Cores float64 // that all the moves from its host may spend
}

// Pays reports whether the VM's memory is worth spreading over its rack's cores.
func (c Compression) Pays() bool { return c.Ratio >= leastPayingRatio && c.Cores > 0 }

// FullRate is the highest rate on the wire at which the host can give every page to Zstd.
func (c Compression) FullRate() fleet.Rate { return c.wireRate(Zstd) }

func (c Compression) wireRate(codec Codec) fleet.Rate {
	return fleet.Rate(c.Cores) * codec.Speed() / codec.ratio(c.Ratio)
}

// Gain is how many bytes of memory each byte on the wire carries, while the host's moves
// together put so much on the wire. As the cores run short, the host gives more and more
// of the pages to S2, and then sends more and more of them as they are.
func (c Compression) Gain(wire fleet.Rate) float64 {
	if !c.Pays() {
		return 1
	}
	allZstd, allS2 := c.wireRate(Zstd), c.wireRate(S2)
	underZstd, underS2 := allZstd*Zstd.ratio(c.Ratio), allS2*S2.ratio(c.Ratio)
	switch {
	case wire <= allZstd:
		return c.Ratio
	case wire <= allS2:
		return float64((underZstd + (underS2-underZstd)*(wire-allZstd)/(allS2-allZstd)) / wire)
	}
	return float64((underS2 + wire - allS2) / wire)
}
