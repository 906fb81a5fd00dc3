package guest

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

const (
	testPages    = 1000
	pagesASecond = fleet.Rate(fleet.PageSize)
	ms           = time.Millisecond
)

// A bench is a guest with a clock that the test turns.
type bench struct {
	*Guest
	memory []byte
	now    Clock
}

func boot(name string, w fleet.Workload) *bench {
	memory := make([]byte, (1+testPages)*fleet.PageSize)
	b := &bench{Guest: New(memory, name, w), memory: memory}
	b.Boot(func([]byte) {})
	return b
}

func dirtying(d fleet.Dirty) *bench { return boot("db-0", fleet.Workload{Dirty: d}) }

// run gives the writers a turn every millisecond, and returns the pages that changed.
func (b *bench) run(d time.Duration) (changed []int) {
	before := bytes.Clone(b.data)
	var open atomic.Bool
	open.Store(true)
	for end := b.now.Ran + d; b.now.Ran < end; {
		b.now.Ran += ms
		for i := range b.Writers() {
			for w := b.Writer(i); w.Turn(b.now, &open) == 0; {
			}
		}
	}
	for i := range testPages {
		if !bytes.Equal(b.page(i), before[i*fleet.PageSize:][:fleet.PageSize]) {
			changed = append(changed, i)
		}
	}
	return changed
}

func (b *bench) counts() service.Reply {
	message := make([]byte, service.Size)
	service.Request{Op: service.Read}.Put(message)
	b.Answer(message, b.now)
	reply, _ := service.ParseReply(message)
	return reply
}

func near(got, want, tolerance float64) bool { return math.Abs(got-want) <= tolerance }

func TestFill(t *testing.T) {
	w := fleet.Workload{Fill: fleet.Fill{Zero: 0.2, Text: 0.3}}
	b := &bench{Guest: New(make([]byte, (1+testPages)*fleet.PageSize), "db-0", w)}
	allocated := 0
	b.Boot(func(pages []byte) { allocated += len(pages) / fleet.PageSize })

	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	var zeros, texts, textBytes int
	for i := range testPages {
		switch size := len(compressor.EncodeAll(b.page(i), nil)); {
		case bytes.Count(b.page(i), []byte{0}) == fleet.PageSize:
			zeros++
		case size < fleet.PageSize:
			texts++
			textBytes += size
		}
	}
	ratio := float64(texts*fleet.PageSize) / float64(textBytes)
	if zeros != 200 || texts != 300 || allocated != 800 || !near(ratio, 3, 0.2) {
		t.Errorf("%d zero pages, %d of text that compress %.2f:1, and %d allocated", zeros, texts, ratio, allocated)
	}
}

func TestNoTwoPagesAreAlike(t *testing.T) {
	seen := map[[16]byte]bool{}
	for _, b := range []*bench{boot("db-0", fleet.Workload{}), boot("db-1", fleet.Workload{}), boot("db-0", fleet.Workload{Seed: 1})} {
		for i := range testPages {
			seen[[16]byte(b.page(i))] = true
		}
	}
	if len(seen) != 3*testPages {
		t.Errorf("only %d pages of %d differ", len(seen), 3*testPages)
	}
}

func TestPagesThatChange(t *testing.T) {
	tests := []struct {
		name        string
		dirty       fleet.Dirty
		least, most int
	}{
		{"none without a rate", fleet.Dirty{}, 0, 0},
		{"sequential repeats none", fleet.Dirty{Rate: 1000 * pagesASecond, Pattern: fleet.Sequential}, 999, 1000},
		{"uniform reaches 1-1/e", fleet.Dirty{Rate: 1000 * pagesASecond}, 600, 665},
		{"zipf reaches far fewer", fleet.Dirty{Rate: 1000 * pagesASecond, Pattern: fleet.Zipf}, 235, 315},
		{"the working set bounds them", fleet.Dirty{Rate: 9000 * pagesASecond, WorkingSet: 0.25}, 250, 250},
		{"one drift doubles it", fleet.Dirty{Rate: 50000 * pagesASecond, WorkingSet: 0.1, Drift: time.Second}, 200, 200},
		{"a working set has at least a page", fleet.Dirty{Rate: 1000 * pagesASecond, WorkingSet: 1e-9, Pattern: fleet.Zipf}, 1, 1},
	}
	for _, test := range tests {
		if n := len(dirtying(test.dirty).run(time.Second)); n < test.least || n > test.most {
			t.Errorf("%s: %d pages changed, want %d to %d", test.name, n, test.least, test.most)
		}
	}
}

func TestAWriteChangesItsBytesAndNoMore(t *testing.T) {
	for _, n := range []int{1, 31, 256, fleet.PageSize} {
		page := make([]byte, fleet.PageSize)
		dirtying(fleet.Dirty{Rate: 1, BytesPerPage: n}).Writer(0).write(page)
		if got := len(bytes.Trim(page, "\x00")); got > n || got < n-2 {
			t.Errorf("a write of %d bytes changed %d", n, got)
		}
	}
}

func TestWhatAWriterMakesUp(t *testing.T) {
	const perMS = 500
	tests := []struct {
		name     string
		gap      Clock
		wantLost time.Duration
	}{
		{"all of a short delay", Clock{Ran: 9 * ms}, 0},
		{"10 ms of a long one", Clock{Ran: 50 * ms}, 40 * ms},
		{"none of a stall", Clock{Ran: 3 * ms, Stalled: 3 * ms}, 3 * ms},
	}
	for _, test := range tests {
		b := dirtying(fleet.Dirty{Rate: 1000 * perMS * pagesASecond, BytesPerPage: 8})
		b.now = test.gap
		b.run(20 * ms)
		if c := b.counts(); !near(float64(c.Due-c.Done), float64(test.wantLost/ms*perMS), float64(b.Writers())) {
			t.Errorf("%s: %d writes of %d were made, want %v of them lost", test.name, c.Done, c.Due, test.wantLost)
		}
	}
}

func TestBurstsAreDueAndOutOfStep(t *testing.T) {
	w := fleet.Workload{Dirty: fleet.Dirty{
		Rate:  1000 * pagesASecond,
		Burst: fleet.Burst{Rate: 9000 * pagesASecond, Every: 400 * ms, For: 100 * ms},
	}}
	b := boot("db-0", w)
	b.run(800 * ms)
	if c := b.counts(); !near(float64(c.Due), 2400, 1) || !near(float64(c.Done), 2400, 1) {
		t.Errorf("%d writes of %d were made, want 2400", c.Done, c.Due)
	}
	if b.schedule.burstPhase == boot("db-1", w).schedule.burstPhase {
		t.Error("two VMs of a group burst in step")
	}
}

func TestMemoryIsTheWholeState(t *testing.T) {
	for _, pattern := range []fleet.Pattern{fleet.Uniform, fleet.Zipf, fleet.Sequential} {
		w := fleet.Workload{Dirty: fleet.Dirty{Rate: 30 * fleet.MBps, Pattern: pattern, WorkingSet: 0.3, Drift: 70 * ms}}
		original := boot("db-0", w)
		original.run(100 * ms)
		memory := bytes.Clone(original.memory)
		copied := &bench{New(memory, "db-0", w), memory, original.now}
		original.run(100 * ms)
		copied.run(100 * ms)
		if !bytes.Equal(original.memory, copied.memory) {
			t.Errorf("%s: a copy went its own way", pattern)
		}
	}
}

func TestShuffleIsAPermutation(t *testing.T) {
	for _, n := range []int{1, 2, 3, 64, 65, 1000} {
		places := make([]int, n)
		for i := range n {
			places[i] = shuffle(i, n, 7)
		}
		slices.Sort(places)
		if places[n-1] != n-1 || len(slices.Compact(places)) != n {
			t.Errorf("%d items went to %v", n, places)
		}
	}
}

func TestOnlyWritesThatAreGivenUpCountAsLost(t *testing.T) {
	const perMS = 100
	b := dirtying(fleet.Dirty{Rate: perMS * 1000 * pagesASecond})
	b.run(20 * ms)

	b.now.Ran += 5 * ms
	if c := b.counts(); c.Due != c.Done {
		t.Errorf("%d of %d writes count as lost, though the writer's next turn will make them", c.Due-c.Done, c.Due)
	}
	b.now.Ran += 95 * ms
	if c := b.counts(); !near(float64(c.Due-c.Done), 89*perMS, 2) {
		t.Errorf("%d writes count as lost after 100ms without a turn, want those of 89ms", c.Due-c.Done)
	}
}
