package reflector

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// An egress is the reflector's link, which all workers and downloads share. It holds their
// writes to its window, and measures how fast they get through.
type egress struct {
	nextDownload chan struct{} // holds a token while a download waits for room

	mu     sync.Mutex
	window window
	shares shares
}

// serve offers a peer what it is owed, once the network has room. It reports false if ctx ends first.
func (e *egress) serve(ctx context.Context, p *peer) bool {
	if !p.isOwed() {
		return true
	}
	for !e.hasRoomForSweep() {
		if !wait.For(ctx, windowPoll) {
			return false
		}
	}
	began := time.Now()
	if sent := p.offer(); sent > 0 {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.window.add(p, sent+writeOverhead, began)
		e.shares.noteSweep(sent + writeOverhead)
	}
	return true
}

func (e *egress) hasRoomForSweep() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	if e.window.hasRoom(now) {
		return true
	}
	e.shares.sweepWaited = now
	return false
}

// download calls send, which sends a peer so many bytes of the table, once the network has
// room. It returns without that if the session ends first.
func (e *egress) download(p *peer, bytes fleet.Bytes, send func()) {
	piece := &downloadPiece{to: p, waitedForReader: p.WaitedForReader()}
	select {
	case e.nextDownload <- struct{}{}:
	case <-p.Done():
		return
	}
	for p.Err() == nil && !e.admit(piece, bytes) {
		time.Sleep(windowPoll)
	}
	<-e.nextDownload
	send()
	piece.sent.Store(true)
}

// admit puts a piece in the window before it is sent, since sending may have to wait for its peer.
func (e *egress) admit(piece *downloadPiece, bytes fleet.Bytes) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	if !e.window.hasRoom(now) || !e.shares.admitDownload(bytes, now) {
		return false
	}
	e.window.add(piece, bytes+writeOverhead, now)
	return true
}

// pieceSize is how much a download should send at once.
func (e *egress) pieceSize() fleet.Bytes {
	speed, _ := e.measured()
	return min(speed.In(pieceTime), maxWrite)
}

// A downloadPiece is one write of a download.
type downloadPiece struct {
	to              *peer
	waitedForReader time.Duration // before this piece
	sent            atomic.Bool
}

func (*downloadPiece) isDownload() {}

// Delivered is also true of a piece that waits for its peer to read, and so is not on the link.
func (d *downloadPiece) Delivered() bool {
	return d.sent.Load() && d.to.Delivered() || d.to.WaitedForReader() > d.waitedForReader
}

// shares divides a link that is too slow for both sweeps and downloads. A download's writes are
// far larger, so in an even race for the window it would take nearly everything.
type shares struct {
	sweepWaited    time.Time   // when a sweep last found the window full
	downloadCredit fleet.Bytes // what downloads may send while sweeps wait
}

func (s *shares) noteSweep(bytes fleet.Bytes) {
	earned := fleet.Bytes(float64(bytes) * (1 - usableSpeed) / usableSpeed)
	s.downloadCredit = min(s.downloadCredit+earned, 1)
}

func (s *shares) admitDownload(bytes fleet.Bytes, now time.Time) bool {
	if now.Sub(s.sweepWaited) > sweepPriority {
		return true
	}
	if s.downloadCredit <= 0 {
		return false
	}
	s.downloadCredit -= bytes
	return true
}

// hasTail reports whether the end of a sweep is still on its way. Watching that arrive measures
// a link whose sweeps are too small to fill the window.
func (e *egress) hasTail() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.window.hasTail(time.Now())
}

// isBehind reports whether the link has lately been working off a queue.
func (e *egress) isBehind() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return time.Since(e.window.lastQueued) < behindFor
}

// measured returns the link's speed, and when it was last in use.
func (e *egress) measured() (fleet.Rate, time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.window.speed.rate(), e.window.lastWrite
}

func (e *egress) pace(peers int) float64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.window.pace(peers, time.Now())
}

// forgetLimit precedes a probe, which is large enough to prove the link's limit again.
func (e *egress) forgetLimit() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.window.limit = provenLimit{}
}
