package modelled

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/agent/source"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/pace"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A sender takes as long as a pages.Sender would, which describes the methods, and sends no page.
// It sees the memory as equal stripes, over which the writes are spread evenly. A pass visits each
// in turn, and counts what has been written there since the last visit.
type sender struct {
	vm      heldCopy
	path    path
	channel *stream.Conn
	pace    pace.Pacer
	fill    filler

	sent, wire atomic.Int64

	// Only the goroutine that makes the passes uses these.
	passes     int
	deltasFrom int       // the first pass that sends only changes, or zero
	carriedAt  time.Time // when the path had carried all of this pass so far
	answeredAt time.Time // when the destination last did

	mu      sync.Mutex
	visited [stripes]mark
	found   fleet.Bytes  // dirty, by all the visits
	sampled map[int]mark // when Defer last looked at the span that begins at each page
}

func (c heldCopy) NewSender(to string, channel *stream.Conn) (source.PageSender, source.DirtyCounter) {
	s := &sender{vm: c, path: c.keepers.links.path(c.keepers.host, to), channel: channel, answeredAt: time.Now(), sampled: map[int]mark{}}
	s.fill.path = c.keepers.links.pathFromStorage(to)
	return s, s
}

func (s *sender) Cold(ctx context.Context, begun func()) error {
	s.beginPass()
	protected := s.vm.writer.now()
	s.mu.Lock()
	for i := range s.visited {
		s.visited[i] = protected
	}
	s.mu.Unlock()
	cached := s.vm.onDisk()
	defer s.fill.start(ctx, cached)()
	begun()
	for range stripes {
		clean := 1 - float64(s.vm.writer.dirtied(protected, s.vm.writer.now()))/float64(s.vm.spec.Memory)
		if err := s.sendCold(ctx, fleet.Bytes(clean*float64(s.vm.nonZero()-cached))/stripes); err != nil {
			return err
		}
	}
	for s.fill.Left() > 0 {
		if err := s.sendCold(ctx, s.fill.take(max(s.pace.Rate().In(bulkChunkTime), batch))); err != nil {
			return err
		}
	}
	return nil
}

func (s *sender) CatchUp(ctx context.Context) error { return s.sendDirty(ctx, bulk) }
func (s *sender) Hot(ctx context.Context) error     { return s.sendDirty(ctx, hot) }
func (s *sender) Last(ctx context.Context) error    { return s.sendDirty(ctx, last) }

func (s *sender) beginPass() {
	s.passes++
	s.carriedAt = time.Now()
}

// sendDirty models one pass over the dirty pages. It sends several stripes together, because a
// timer for each stripe would take longer than a short pass.
func (s *sender) sendDirty(ctx context.Context, class class) error {
	s.beginPass()
	scanned := s.carriedAt.Add(scanRate.Time(s.vm.spec.Memory))
	var gathered fleet.Bytes
	for stripe := range stripes {
		dirty, share := s.visit(stripe)
		if gathered += dirty; gathered < s.pace.Rate().In(hotChunkTime) && stripe < stripes-1 {
			continue
		}
		if err := s.send(ctx, gathered, share, class); err != nil {
			return err
		}
		gathered = 0
	}
	return sleepUntil(ctx, scanned)
}

// visit returns what is dirty in a stripe, and the share of that which goes on the wire.
func (s *sender) visit(stripe int) (dirty fleet.Bytes, share float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from, to := s.visited[stripe], s.vm.writer.now()
	dirty = s.vm.writer.dirtied(from, to) / stripes
	s.visited[stripe], s.found = to, s.found+dirty
	if s.deltasFrom == 0 || s.passes < s.deltasFrom || dirty == 0 {
		return dirty, 1
	}
	return dirty, s.vm.changedShare(from, to)
}

// send returns once the move's rate and its path would have let that share of the bytes through.
func (s *sender) send(ctx context.Context, bytes fleet.Bytes, share float64, class class) error {
	for left := fleet.Bytes(share * float64(bytes)); left > 0; {
		chunk := left
		if class != last {
			chunk = min(left, max(min(s.pace.Rate(), s.path.rate()).In(class.chunkTime()), batch))
		}
		if err := s.sendChunk(ctx, chunk, class); err != nil {
			return err
		}
		left -= chunk
		s.wire.Add(int64(chunk))
		s.sent.Add(int64(float64(chunk) / share))
	}
	return nil
}

func (s *sender) sendChunk(ctx context.Context, chunk fleet.Bytes, class class) error {
	if class == last {
		return s.carry(ctx, chunk, class)
	}
	// A pacer lets any amount through at once, and delays the next call instead. So the chunk's
	// last batch gets a call of its own, which waits for the rest.
	tail := min(chunk, batch)
	if errors.Join(s.pace.Wait(ctx, int(chunk-tail)), s.carry(ctx, chunk, class), s.pace.Wait(ctx, int(tail))) != nil {
		return context.Cause(ctx)
	}
	if time.Since(s.answeredAt) > probeEvery {
		return s.probe()
	}
	return nil
}

func (s *sender) carry(ctx context.Context, chunk fleet.Bytes, class class) error {
	s.carriedAt = s.path.carry(time.Now().Add(-min(time.Since(s.carriedAt), catchUpTime)), chunk, class)
	return sleepUntil(ctx, s.carriedAt)
}

func sleepUntil(ctx context.Context, at time.Time) error {
	if rest := time.Until(at); rest > shortestSleep {
		wait.For(ctx, rest)
	}
	return context.Cause(ctx)
}

// probe waits for the destination to return one byte, over the lab's real network.
func (s *sender) probe() error {
	probe := []byte{0}
	_, err := s.channel.Write(probe)
	if err = errors.Join(err, s.channel.Flush()); err == nil {
		_, err = s.channel.Read(probe)
	}
	if err != nil {
		return &pages.PeerError{Err: err}
	}
	s.answeredAt = time.Now()
	return nil
}

func (s *sender) WaitAcked(inFlight int) error {
	if inFlight > 0 {
		return nil
	}
	return s.probe()
}

// dirty returns what the passes have found dirty, and what has been written since.
func (s *sender) dirty() (found, left fleet.Bytes) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.vm.writer.now()
	for _, visited := range s.visited {
		left += s.vm.writer.dirtied(visited, now) / stripes
	}
	return s.found, left
}

func (s *sender) Dirtied() (fleet.Bytes, error) {
	found, left := s.dirty()
	return found + left, nil
}

func (s *sender) Left() (fleet.Bytes, error) {
	_, left := s.dirty()
	return left, s.probe()
}

// Defer finds as many written pages as the span's share of the memory would have.
func (s *sender) Defer(span memory.Span, runs []memory.Span) ([]memory.Span, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.vm.writer.now()
	share := float64(s.vm.writer.dirtied(s.sampled[span.First], now)) / float64(s.vm.spec.Memory)
	s.sampled[span.First] = now
	if written := int(share*float64(span.Len()) + rand.Float64()); written > 0 {
		runs = append(runs, memory.Span{First: span.First, End: span.First + written})
	}
	return runs, nil
}

// UseDeltas takes the cache to be large enough. The next pass fills it.
func (s *sender) UseDeltas(cache fleet.Bytes) {
	if s.deltasFrom = 0; cache > 0 {
		s.deltasFrom = s.passes + 2
	}
}

func (s *sender) CheckTracking(ctx context.Context) error { return s.vm.Reread(ctx) }
func (s *sender) CheckPaused(ctx context.Context) error   { return s.vm.Reread(ctx) }
func (s *sender) Profile() (precopy.Profile, error)       { return s.vm.Profile() }
func (s *sender) Limit(rate fleet.Rate)                   { s.pace.Set(rate) }
func (s *sender) Sent() fleet.Bytes                       { return fleet.Bytes(s.sent.Load()) + s.fill.Saved() }
func (s *sender) Wire() fleet.Bytes                       { return fleet.Bytes(s.wire.Load()) }
func (s *sender) Passes() int                             { return s.passes }

// A prepared copy is not refreshed, so its drain sends all that has been written since the first
// pass. Nor is there any memory to compare.

func (*sender) Deferred() iter.Seq[int]                             { return func(func(int) bool) {} }
func (*sender) Resend(context.Context, func(int) bool) (int, error) { return 0, nil }
func (*sender) Compare(memory.Span) error                           { return nil }
func (*sender) Rejoin(context.Context) error                        { return errors.New("a modelled host keeps no spare") }
func (*sender) Close()                                              {}
func (*sender) SendAgain([]uint32)                                  {}
func (*sender) CheckRecent(time.Time) error                         { return nil }
func (*sender) TrailCheck(time.Duration)                            {}

// Digest returns a placeholder, because zero would mean that no digest was made. The judge ignores
// it.
func (*sender) Digest() uint64 { return 1 }
