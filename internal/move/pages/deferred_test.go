package pages

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// finish pauses the VM, sends the rest, and compares every byte.
func (p *pair) finish(t *testing.T) {
	must.Do(t, p.from.Pause(fleet.Forever))
	must.Do(t, p.sender.Last(t.Context()))
	landed := must.Get(p.receiver.Seal(p.sender.Passes()))
	if n := differentPages(t, p.from.Memory(), p.to.Memory()); n > 0 || landed != p.sender.Digest() {
		t.Errorf("%d pages differ, and the digests are %x and %x", n, landed, p.sender.Digest())
	}
}

func TestNoPageIsLostByDeferringIt(t *testing.T) {
	const rate = 20 * fleet.MBps
	for name, workload := range map[string]fleet.Workload{
		"whole pages":             {Dirty: fleet.Dirty{Rate: rate}},
		"small writes":            {Dirty: fleet.Dirty{Rate: rate, BytesPerPage: 300}},
		"small writes into holes": {Fill: fleet.Fill{Zero: 0.6, Text: 0.3}, Dirty: fleet.Dirty{Rate: rate, Pattern: fleet.Zipf, BytesPerPage: 16}},
	} {
		t.Run(name, func(t *testing.T) {
			p := join(t, standin(32*fleet.MiB+3*page, workload))
			whole := p.from.Memory().Whole()
			profiled := make(chan struct{})
			go func() { // beside everything else, as when a drain is being planned
				defer close(profiled)
				must.Get(p.sender.Profile())
				must.Get(p.sender.Profile())
			}()
			must.Do(t, p.sender.Cold(t.Context(), func() {}))
			p.sender.UseDeltas(8 * fleet.MiB) // as after a drain that was called off
			defer p.sender.Close()
			for round := range 6 {
				ctx, stop := context.WithCancel(t.Context())
				must.Get(p.sender.Resend(ctx, func(page int) bool {
					if round == 4 && page > 4000 {
						stop()
					}
					return page%3 == round%3
				}))
				stop()
				must.Get(p.sender.Left())
				must.Do(t, p.sender.Compare(whole))
				must.Get(p.sender.Defer(whole, nil))
				if round == 2 {
					must.Do(t, p.sender.CatchUp(t.Context()))
					must.Do(t, p.sender.Hot(t.Context()))
				}
			}
			<-profiled
			p.finish(t)
		})
	}
}

func TestOnlyTheChangedBlocksOfAPageTravel(t *testing.T) {
	old := bytes.Repeat([]byte("ferry"), page)[:page]
	changed := bytes.Clone(old)
	changed[0], changed[3*blockSize-1], changed[page-1] = 0, 0, 0
	p := patcher{blocks: testKeys.Patch.Hasher()}
	p.held = appendBlockHashes(nil, p.blocks, 7, old)
	how, patch := p.patchIfSmaller(7, changed, raw, changed)
	if how != patched || len(patch) != maskSize+3*blockSize {
		t.Fatalf("the page travels in encoding %d, as %d bytes", how, len(patch))
	}
	if err := applyPatch(old, patch[:len(patch)-1]); err == nil {
		t.Error("a short patch was applied")
	}
	if err := applyPatch(old, patch); err != nil || !bytes.Equal(old, changed) {
		t.Errorf("the patch gives another page, or %v", err)
	}
	if how, _ := p.patchIfSmaller(7, zeros[:], raw, zeros[:]); how != raw {
		t.Error("a page that has changed throughout is patched")
	}
}

func TestPatchesAreMadeOnlyWhereATrialShowsAGain(t *testing.T) {
	const half = 16 * fleet.MiB
	const halfPages = int(half / page)
	p := join(t, standin(2*half, fleet.Workload{}))
	must.Do(t, p.sender.Cold(t.Context(), func() {}))
	must.Do(t, p.sender.WaitAcked(0))

	replaced := make([]byte, half)
	rand.Read(replaced)
	writeAsGuest(t, p.from.Memory(), 1, replaced)
	var whole, touched []uint32
	for index := 1; index < halfPages; index++ {
		writeAsGuest(t, p.from.Memory(), halfPages+index, replaced[:16])
		whole = append(whole, uint32(index))
		touched = append(touched, uint32(halfPages+index))
	}

	channel := p.sender.channels[0]
	if must.Get(channel.patchesPay(whole[:maxAsked])) {
		t.Error("pages that were replaced would be patched")
	}
	if !must.Get(channel.patchesPay(touched[:maxAsked])) {
		t.Error("pages that were only touched would be sent whole")
	}
	before := p.sender.Sent()
	must.Do(t, p.sender.CatchUp(t.Context()))
	if sent := p.sender.Sent() - before; sent < half || sent > half+half/8 {
		t.Errorf("catching up sent %v, want a little over %v", sent, half)
	}
	p.finish(t)
}

func requestOf(kind request, numbers ...uint32) []byte {
	return must.Get(binary.Append(nil, binary.BigEndian, append([]uint32{uint32(kind), uint32(len(numbers))}, numbers...)))
}
