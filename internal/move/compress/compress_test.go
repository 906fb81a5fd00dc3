package compress

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/system/must"
)

var slowLink = Link{Rate: fleet.MBps, Channels: 4}

func vectorLink(gbit fleet.Rate) Link {
	return Link{Rate: gbit * fleet.Gbit, Channels: 4, Format: format.Format{format.VectorCodecs}}
}

func records(length int) (text []byte) {
	for len(text) < length {
		text = fmt.Appendf(text, `{"id":%d,"user":"user%d"}`, len(text), rand.IntN(1000))
	}
	return text[:length]
}

func pack(budget *Budget, link Link, contents []byte) (frame []byte) {
	var p Packer
	p.Add(contents)
	must.Work(p.Pack(budget, link, func(parts [][]byte) error {
		frame = slices.Concat(parts...)
		return nil
	}))
	return frame
}

func TestFramesOfEveryCodecFollowEachOther(t *testing.T) {
	random := make([]byte, MaxFrame)
	rand.NewChaCha8([32]byte{}).Read(random)
	tests := []struct {
		story    string
		budget   *Budget
		link     Link
		contents []byte
		want     precopy.Codec
	}{
		{"the link is short", NewBudget(1), slowLink, records(MaxFrame), precopy.Zstd},
		{"the threads are short", NewBudget(1), Link{Rate: 10 * fleet.Gbit, Channels: 4}, records(MaxFrame), precopy.S2},
		{"both hosts have vectors", NewBudget(1), vectorLink(2), records(MaxFrame), precopy.MatchAll},
		{"their link is faster", NewBudget(1), vectorLink(5.5), records(MaxFrame), precopy.MatchHalf},
		{"it is faster still", NewBudget(1), vectorLink(8), records(MaxFrame), precopy.MatchQuarter},
		{"it outruns every matcher", NewBudget(1), vectorLink(25), records(MaxFrame), precopy.Sift},
		{"their frame is short", NewBudget(1), vectorLink(1), records(32 << 10), precopy.Zstd},
		{"their frame would grow", NewBudget(1), vectorLink(2), random, precopy.Uncompressed},
		{"the operator allows no core", NewBudget(0), slowLink, records(MaxFrame), precopy.Uncompressed},
		{"the frame would grow", NewBudget(1), slowLink, random, precopy.Uncompressed},
		{"the frame is on its way at once", NewBudget(1), Link{Rate: fleet.Gbit, Channels: 4}, records(4096), precopy.Uncompressed},
	}
	var stream, all []byte
	for _, test := range tests {
		frame := pack(test.budget, test.link, test.contents)
		if codec := precopy.Codec(frame[0]); codec != test.want {
			t.Errorf("%s: codec %d, want %d", test.story, codec, test.want)
		}
		stream, all = append(stream, frame...), append(all, test.contents...)
	}
	if got := must.Get(io.ReadAll(NewReader(bytes.NewReader(stream)))); !bytes.Equal(got, all) {
		t.Error("the frames hold other bytes than were packed")
	}
}

func TestCompressingKeepsToItsCores(t *testing.T) {
	keepsToItsCores(t, slowLink, precopy.Zstd)
	keepsToItsCores(t, vectorLink(0.01), precopy.MatchAll)
}

func keepsToItsCores(t *testing.T, link Link, strongest precopy.Codec) {
	const cores = 0.02
	budget, contents, began := NewBudget(cores), records(64<<10), time.Now()
	used := map[precopy.Codec]int{}
	var dearest time.Duration // a frame is begun with any time that is left
	for used[precopy.Uncompressed] < 100 {
		before := budget.Spent()
		used[precopy.Codec(pack(budget, link, contents)[0])]++
		dearest = max(dearest, budget.Spent()-before)
	}
	if allowed := time.Duration(cores*float64(time.Since(began)+savingTime)) + dearest; budget.Spent() > allowed || used[strongest] == 0 {
		t.Errorf("%v was spent of %v, on %v", budget.Spent(), allowed, used)
	}
}

// Whatever a hostile source sends, no frame grows past its buffer.
func FuzzReader(f *testing.F) {
	f.Add(pack(NewBudget(1), slowLink, records(5000)))
	f.Add(pack(NewBudget(1), Link{Rate: 10 * fleet.Gbit, Channels: 4}, make([]byte, MaxFrame)))
	for _, codec := range []precopy.Codec{precopy.S2, precopy.Zstd} {
		bomb := encode(codec, new(buffer), make([]byte, 64*MaxFrame))
		f.Add(append(header(codec, len(bomb)), bomb...))
	}
	for codec := precopy.Sift; codec <= precopy.LastCodec+1; codec++ {
		f.Add([]byte{byte(codec), 0, 0, 1, 0})
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		r := NewReader(bytes.NewReader(stream))
		if r.nextFrame() == nil && len(r.decoded) > len(buffer{}) {
			t.Errorf("a frame of %d bytes holds %d", len(stream), len(r.decoded))
		}
	})
}
