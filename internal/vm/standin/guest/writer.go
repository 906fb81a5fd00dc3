package guest

import (
	"cmp"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// zipfSkew is the exponent that the scenario format gives to the pattern zipf.
const zipfSkew = 1.1

// writerState fills a cache line, so that writers share none.
type writerState struct {
	random random
	done   atomic.Uint64
	owed   float64 // writes that are due and not yet made or given up
	seen   Clock   // at the last turn

	givenUp float64
	lost    atomic.Uint64 // givenUp, for other threads
	_       [8]byte
}

// count is how many writes were made, and how many were made or never will be.
// Those that the writer is about to make are in neither: at the start of a burst
// they would look like most of a quiet second's.
func (w *writerState) count(s schedule, now Clock) (done, due uint64) {
	done = w.done.Load()
	tooOld := s.due(now.Ran-s.tick-catchUp) / float64(s.writers) // shows a writer that gets no turn at all
	return done, max(done+w.lost.Load(), uint64(tooOld))
}

// A Writer makes its share of the guest's page writes. Each needs a thread.
type Writer struct {
	*writerState
	guest *Guest
	size  int // of the working set, in pages
	ranks *rand.Zipf
}

// Writers is how many the guest's highest rate needs.
func (g *Guest) Writers() int { return g.schedule.writers }

// Writer returns one of them. Memory must be complete by now.
func (g *Guest) Writer(i int) *Writer {
	size := max(1, int(cmp.Or(g.workload.Dirty.WorkingSet, 1)*float64(g.pages())))
	state := &g.state.writers[i]
	return &Writer{state, g, size, rand.NewZipf(rand.New(&state.random), zipfSkew, 1, uint64(size-1))}
}

// Turn makes writes that are due, and returns how long to sleep before the next
// turn. It stops within one page of open turning false.
func (w *Writer) Turn(now Clock, open *atomic.Bool) time.Duration {
	w.accrue(now)
	window := w.window(w.guest.schedule.jumps(now.Ran))
	made := 0
	for ; float64(made+1) <= w.owed && made < pagesPerTurn && open.Load(); made++ {
		picked := w.pick(window)
		w.guest.Arrival.BeforeWrite(1+picked, w.guest.page(picked))
		w.write(w.guest.page(picked))
	}
	w.done.Add(uint64(made))
	if w.owed -= float64(made); w.owed >= 1 {
		return 0
	}
	return w.guest.schedule.tick
}

// accrue takes on the writes that fell due since the last turn. Those that fell
// in a stall are never made up: a guest that is busy computing could not, and
// so a throttle costs it exactly its share.
func (w *Writer) accrue(now Clock) {
	s := w.guest.schedule
	since := func(t time.Duration) float64 { return (s.due(now.Ran) - s.due(t)) / float64(s.writers) }
	all := w.owed + since(w.seen.Ran)
	stalled := now.Stalled - w.seen.Stalled
	w.owed = min(all-since(now.Ran-stalled), 1+since(now.Ran-s.tick-catchUp))
	w.givenUp += all - w.owed
	w.lost.Store(uint64(w.givenUp))
	w.seen = now
}

// A window is the working set between two jumps: adjacent pages, which wrap
// around the end of memory.
type window struct {
	first int
	order uint64 // the key that ranks its pages
}

// window steps by at least the working set's size, and no further than leaves
// it clear of its last place, if memory has room for that.
func (w *Writer) window(jumps int) window {
	n := w.guest.pages()
	r := random(mix(w.guest.seed, forWindow))
	start, step := r.below(n), w.size+r.below(max(n-2*w.size, 0)+1)
	return window{(start + jumps%n*step) % n, mix(mix(w.guest.seed, forRanks), uint64(jumps))}
}

func (w *Writer) pick(in window) int {
	var i int
	switch w.guest.workload.Dirty.Pattern {
	case fleet.Zipf:
		i = shuffle(int(w.ranks.Uint64()), w.size, in.order)
	case fleet.Sequential:
		i = int(w.guest.state.cursor.Add(1) % uint64(w.size))
	default:
		i = w.random.below(w.size)
	}
	return (in.first + i) % w.guest.pages()
}

// write puts fresh random bytes somewhere in page.
func (w *Writer) write(page []byte) {
	n := cmp.Or(w.guest.workload.Dirty.BytesPerPage, len(page))
	w.random.fill(page[w.random.below(len(page)-n+1):][:n])
}
