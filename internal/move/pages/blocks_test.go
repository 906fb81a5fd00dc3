package pages

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A slab is a block's bytes. It panics if it is used beyond its end.
type slab struct {
	bytes []byte
	full  atomic.Bool // so writes fail
	deaf  atomic.Bool // so writes do nothing
}

func (s *slab) ReadAt(into []byte, at int64) (int, error) {
	return copy(into, s.bytes[at:][:len(into)]), nil
}

func (s *slab) WriteAt(data []byte, at int64) (int, error) {
	if s.full.Load() {
		return 0, unix.ENOSPC
	}
	if !s.deaf.Load() {
		copy(s.bytes[at:][:len(data)], data)
	}
	return len(data), nil
}

func (s *slab) isHole(at, length int64) bool {
	return !slices.ContainsFunc(s.bytes[at:][:length], func(b byte) bool { return b != 0 })
}

// A blockPair is the same blocks at both ends. The first is the largest, and some are not whole pages.
type blockPair struct {
	*testing.T
	from, to     []*slab
	source, sink *Blocks
	sender       *Sender
	receiver     *Receiver
	whole        []memory.Span
}

func newSlabs() (slabs []*slab, _ *Blocks) {
	var list []Block
	for i, size := range []fleet.Bytes{6 * fleet.MiB, 0, 512, 70*page + 1, page} {
		s := &slab{bytes: make([]byte, size)}
		slabs, list = append(slabs, s), append(list, Block{Name: string(rune('a' + i)), Size: size, Reader: s, Writer: s, IsHole: s.isHole})
	}
	return slabs, must.Get(NewBlocks(list...))
}

func newBlockPair(t *testing.T) *blockPair {
	p := &blockPair{T: t}
	p.from, p.source = newSlabs()
	p.to, p.sink = newSlabs()
	p.whole = []memory.Span{p.source.Whole()}
	for i, s := range p.from {
		rand.NewChaCha8([32]byte{byte(i)}).Read(s.bytes[len(s.bytes)/2:])
	}
	p.connect(NewReceiver)
	return p
}

func (p *blockPair) connect(receive func(Sink, keyed.Keys, int) *Receiver) {
	keys := keyed.NewKeys()
	p.receiver = receive(p.sink, keys, usualChannels)
	p.sender = NewSender(p.source, nil, keys, dial(p, p.receiver, usualChannels))
}

// sync returns how many pages it sent.
func (p *blockPair) sync(spans ...memory.Span) int {
	before := p.sender.Sent()
	must.Do(p, p.sender.Sync(p.Context(), spans, true))
	must.Do(p, p.sender.WaitAcked(0))
	return int((p.sender.Sent() - before) / page)
}

func (p *blockPair) wantIdentical() {
	p.Helper()
	must.Do(p, p.sender.CheckSink(p.Context(), p.whole))
	if must.Get(p.receiver.Seal(p.sender.Passes())) != p.sender.Digest() || must.Get(Digest(p.Context(), p.source, p.sender.keys.Check, 2)) != p.sender.Digest() {
		p.Error("the digests differ")
	}
	for i := range p.from {
		if !bytes.Equal(p.from[i].bytes, p.to[i].bytes) {
			p.Errorf("block %d differs", i)
		}
	}
}

func TestSyncSendsOnlyThePagesThatDiffer(t *testing.T) {
	p := newBlockPair(t)
	if sent := p.sync(p.whole...); sent != 768+1+36+1 {
		t.Errorf("the first pass sent %d pages", sent)
	}
	p.from[0].bytes[5*page]++
	clear(p.from[0].bytes[1024*page:][:64*page]) // which becomes a hole
	p.from[3].bytes[70*page]++
	last, _ := p.source.Span("d")
	want := []memory.Span{onePage(5), {First: 1024, End: 1088}, onePage(last.End - 1)}
	if changed := must.Get(p.sender.Changed(t.Context(), p.whole, false)); !slices.Equal(changed, want) {
		t.Errorf("the changed pages are %v, want %v", changed, want)
	}
	if some, rest := p.sync(memory.Span{End: 16}, memory.Span{First: 1000, End: 1030}), p.sync(p.whole...); some != 7 || rest != 59 {
		t.Errorf("the next passes sent %d and %d pages", some, rest)
	}
	p.wantIdentical()
}

func TestPatchSendsOnlyTheChangedPartsOfPages(t *testing.T) {
	p := newBlockPair(t)
	p.sync(p.whole...)
	for index := 1000; index < 1500; index++ {
		p.from[0].bytes[index*page+index]++
	}
	p.from[3].bytes[70*page]++
	before := p.sender.Sent()
	must.Do(t, p.sender.Patch(t.Context(), must.Get(p.sender.Changed(t.Context(), p.whole, false))))
	if sent := p.sender.Sent() - before; sent != 501*(maskSize+blockSize) {
		t.Errorf("the patches took %d bytes", sent)
	}
	p.wantIdentical()
}

func TestAnotherAttemptLearnsWhatTheSinkHolds(t *testing.T) {
	p := newBlockPair(t)
	p.sync(p.whole...)
	p.to[0].bytes[0]++
	p.to[2].bytes[511]++
	p.from[4].bytes[9]++

	p.connect(ReuseReceiver)
	must.Do(t, p.sender.Learn(t.Context()))
	if sent := p.sync(p.whole...); sent != 3 {
		t.Errorf("the second attempt sent %d pages", sent)
	}
	p.wantIdentical()
}

func TestAFailingSinkEndsThePassWithItsReason(t *testing.T) {
	for reason, sabotage := range map[string]func(*slab){
		"write a at byte":       func(s *slab) { s.full.Store(true) },
		ErrNotIdentical.Error(): func(s *slab) { s.deaf.Store(true) },
	} {
		p := newBlockPair(t)
		sabotage(p.to[0])
		err := p.sender.Sync(t.Context(), p.whole, true)
		if err == nil {
			err = p.sender.WaitAcked(0)
		}
		if err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("the pass gave %v, want %q", err, reason)
		}
	}
}

func TestCheckSinkFindsALaterChange(t *testing.T) {
	p := newBlockPair(t)
	p.sync(p.whole...)
	p.to[3].bytes[7]++
	if err := p.sender.CheckSink(t.Context(), p.whole); !errors.Is(err, ErrNotIdentical) {
		t.Errorf("the check gave %v", err)
	}
}

// Bug 1823.
func TestASinkThatIsFreedDoesNotPassForAFaultyOne(t *testing.T) {
	errFreed := errors.New("the sink has been freed")
	for name, meetZeros := range map[string]func(*blockPair) error{
		"a comparison": func(p *blockPair) error { return p.sender.CheckSink(t.Context(), p.whole) },
		"a store": func(p *blockPair) error {
			p.from[0].bytes[0]++
			return cmp.Or(p.sender.Sync(t.Context(), p.whole, true), p.sender.WaitAcked(0))
		},
	} {
		var isFreed atomic.Bool
		p := newBlockPair(t)
		p.connect(func(sink Sink, keys keyed.Keys, channels int) *Receiver {
			r := NewReceiver(sink, keys, channels)
			r.MayBeFreed(func() error { return map[bool]error{true: errFreed}[isFreed.Load()] })
			return r
		})
		p.sync(p.whole...)
		must.Do(t, p.sender.CheckSink(t.Context(), p.whole))
		isFreed.Store(true)
		p.to[0].deaf.Store(true)
		clear(p.to[0].bytes)
		if said := fmt.Sprint(meetZeros(p)); !strings.Contains(said, errFreed.Error()) || strings.Contains(said, ErrNotIdentical.Error()) {
			t.Errorf("%s gave: %s", name, said)
		}
	}
}

func TestBlocksAndPassesRefuseWhatDoesNotFit(t *testing.T) {
	p := newBlockPair(t)
	_, twice := NewBlocks(Block{Name: "a"}, Block{Name: "a"})
	_, huge := NewBlocks(Block{Name: "a", Size: 8 << 40}, Block{Name: "b", Size: 8 << 40})
	_, negative := NewBlocks(Block{Size: -1})
	beyond := p.sender.Sync(t.Context(), []memory.Span{onePage(p.source.Pages())}, true)
	disorder := p.sender.Sync(t.Context(), []memory.Span{onePage(2), onePage(1)}, true)
	for i, err := range []error{twice, huge, negative, beyond, disorder} {
		if err == nil {
			t.Errorf("case %d was accepted", i)
		}
	}
}

// FuzzReceiver fuzzes the batches inside one frame. This fuzzes the frames too, into blocks that end within a page.
func FuzzFramesIntoBlocks(f *testing.F) {
	packed := s2.Encode(nil, batchOf(0, 1))
	f.Add(append([]byte{1, 0, 0, byte(len(packed))}, packed...))
	f.Add(slices.Concat(framed(batchOf(1, 2, 3)), framed(requestOf(checkHashesRequest, 0, 5))))
	f.Add(framed(append(batchOf(3), 0, 0, 0, 1, 0, 0, 0, 3, 0, byte(patched), 0, 2, 0, 0)))
	f.Add(framed(slices.Concat(requestOf(pageHashesRequest, 2, 5), requestOf(blockHashesRequest, 4, 5), batchOf())))
	f.Fuzz(func(t *testing.T, frames []byte) {
		a, b := &slab{bytes: make([]byte, 2*page+1)}, &slab{bytes: make([]byte, 2*page)}
		sink := must.Get(NewBlocks(Block{Name: "a", Size: 2*page + 1, Reader: a, Writer: a}, Block{Name: "b", Size: 2 * page, Reader: b, Writer: b}))
		r := NewReceiver(sink, testKeys, 1)
		if serveFrames(r, frames) == nil {
			t.Error("the channel ended without an error")
		}
		if sealed, err := r.staged.seal(); err == nil && sealed != must.Get(Digest(t.Context(), sink, testKeys.Check, 1)) {
			t.Error("the sink was sealed with a false digest")
		}
	})
}
