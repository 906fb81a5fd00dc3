package precopy

import "github.com/tallowmere/ferry/internal/fleet"

// A Codec is a way to compress pages.
type Codec uint8

// The codecs. Their numbers are on the wire. Those after Zstd are package squeeze's.
const (
	Uncompressed Codec = iota
	S2
	Zstd
	Sift
	MatchQuarter // looks for repeats at a quarter of the positions
	MatchHalf
	MatchAll

	LastCodec = MatchAll
)

func (c Codec) String() string { return codecs[c].name }

// Speed is about how fast one core compresses real memory.
func (c Codec) Speed() fleet.Rate { return codecs[c].speed }

// ratio is how much the codec shrinks memory that Zstd shrinks by the given ratio.
func (c Codec) ratio(underZstd float64) fleet.Rate {
	return fleet.Rate(1 + codecs[c].strength*(underZstd-1))
}

// A Ladder is the codecs that a channel chooses from. Each is stronger than the one before, and
// saves fewer bytes for each CPU second that it adds. So the best use of any number of cores is a
// mix of two neighbours.
type Ladder []Codec

var (
	scalarLadder = Ladder{Uncompressed, S2, Zstd}
	vectorLadder = Ladder{Uncompressed, Sift, MatchQuarter, MatchHalf, MatchAll} // Zstd is no stronger, and half as fast
)

// LadderFor returns the ladder for two hosts, by whether both have the vector codecs.
func LadderFor(vector bool) Ladder {
	if vector {
		return vectorLadder
	}
	return scalarLadder
}

// Fastest is the codec with which so many threads get the most memory through a link. A thread
// compresses so many times slower than Speed.
func (l Ladder) Fastest(link fleet.Rate, threads int, slowness float64) Codec {
	best, most := Uncompressed, fleet.Rate(0)
	for _, c := range l {
		perThread := 1 / (1/readAndSendSpeed + fleet.Rate(slowness)/c.Speed())
		if throughput := min(link*c.ratio(usualRatio), fleet.Rate(threads)*perThread); throughput > most {
			best, most = c, throughput
		}
	}
	return best
}

// Compression is what compressing can do for one VM on its host. The zero value does nothing.
type Compression struct {
	Ratio  float64 // of a sample of its memory, under Zstd
	Cores  float64 // that all the moves from its host may spend
	Vector bool    // its host has the vector codecs
}

// Pays reports whether the VM's memory is worth spreading over its rack's cores.
func (c Compression) Pays() bool { return c.Ratio >= leastPayingRatio && c.Cores > 0 }

// FullRate is the highest rate on the wire at which the host can afford any codec for every page.
func (c Compression) FullRate() fleet.Rate {
	return fleet.Rate(c.Cores) * Zstd.Speed() / Zstd.ratio(c.Ratio)
}

// Gain is how many bytes of memory each byte on the wire carries, while the host's moves together
// put so much on the wire. As the cores run short, the host gives more of the pages to lower rungs.
func (c Compression) Gain(wire fleet.Rate) float64 {
	if !c.Pays() {
		return 1
	}
	// keptUp is how fast memory goes into a codec that has all the cores, and how fast it comes out.
	keptUp := func(codec Codec) (in, out fleet.Rate) {
		in = fleet.Rate(c.Cores) * codec.Speed()
		return in, in / codec.ratio(c.Ratio)
	}
	ladder := LadderFor(c.Vector)
	lowerIn, lowerOut := keptUp(ladder[1])
	if wire > lowerOut {
		return float64((lowerIn + wire - lowerOut) / wire)
	}
	for _, codec := range ladder[2:] {
		in, out := keptUp(codec)
		if wire > out {
			return float64((in + (lowerIn-in)*(wire-out)/(lowerOut-out)) / wire)
		}
		lowerIn, lowerOut = in, out
	}
	return float64(ladder[len(ladder)-1].ratio(c.Ratio))
}
