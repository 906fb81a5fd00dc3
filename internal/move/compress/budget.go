package compress

import (
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/system/cputime"
)

// A Budget is the CPU time that all the moves of a host may spend on compressing. A nil
// Budget allows none. It is safe for concurrent use.
//
// The time is saved up as in a token bucket. The fuller the bucket, the higher the rung of a
// [precopy.Ladder] that may be used. So the bucket settles at the mix of two neighbouring codecs
// that spends all the time, and no other mix saves more bytes.
type Budget struct {
	cores float64

	mu       sync.Mutex
	saved    time.Duration
	savedAt  time.Time
	spent    time.Duration
	slowness float64 // how much longer compressing has lately taken than a codec's Speed says
}

// NewBudget returns a budget of so many cores.
func NewBudget(cores float64) *Budget { return &Budget{cores: cores, slowness: 1} }

// Cores is what the budget was made with.
func (b *Budget) Cores() float64 {
	if b == nil {
		return 0
	}
	return b.cores
}

// Spent is all the CPU time that has been spent.
func (b *Budget) Spent() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.spent
}

// A Link is what one move sends its frames over.
type Link struct {
	Rate     fleet.Rate // zero if it has no limit
	Channels int
	Format   format.Format // a codec that is not in the empty format may be used only if this names it
}

func (b *Budget) choose(link Link, length int) precopy.Codec {
	if b.Cores() == 0 || link.Rate == 0 || link.Rate.Time(fleet.Bytes(length)) < leastWireTime {
		return precopy.Uncompressed
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	full := b.cores * float64(savingTime)
	now := time.Now()
	b.saved = time.Duration(min(float64(b.saved)+b.cores*float64(now.Sub(b.savedAt)), full))
	b.savedAt = now

	ladder := precopy.LadderFor(link.Format.Has(format.VectorCodecs) && length >= shortestVectorFrame)
	highest := int(math.Ceil(max(float64(b.saved), 0) / full * float64(len(ladder)-1)))
	codec := ladder[:highest+1].Fastest(link.Rate, link.Channels, b.slowness)
	if codec == precopy.Uncompressed {
		b.slowness += (1 - b.slowness) * forgetSlowness // or a host that was crowded once would never try again
	}
	return codec
}

// spend compresses data. The budget pays for the thread's own time, and the time on the clock
// shows whether the host is crowded.
func (b *Budget) spend(codec precopy.Codec, into *buffer, data []byte) []byte {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began, cpuBefore := time.Now(), cputime.OfThread()
	packed := encode(codec, into, data)
	took, cpu := time.Since(began), cputime.OfThread()-cpuBefore

	b.mu.Lock()
	defer b.mu.Unlock()
	b.saved -= cpu
	b.spent += cpu
	slowness := min(took.Seconds()*float64(codec.Speed())/float64(len(data)), mostSlowness)
	b.slowness += (slowness - b.slowness) * slownessGain * float64(len(data)) / MaxFrame
	return packed
}
