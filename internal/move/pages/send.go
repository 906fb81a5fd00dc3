package pages

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A Sender sends one VM's memory. Its passes must not overlap, and after an
// error it is of no more use. Closing the connections interrupts a pass.
type Sender struct {
	region  memory.Region
	tracker *memory.Tracker
	lanes   []*sendLane
	digest  *digest
	pace    pacer

	sent    atomic.Int64
	passes  int
	drained int // passes that the destination has answered
}

// NewSender returns a sender that is not yet limited to any rate.
func NewSender(region memory.Region, tracker *memory.Tracker, conns []Conn) *Sender {
	s := &Sender{region: region, tracker: tracker, digest: newDigest(region.Pages())}
	for i, conn := range conns {
		s.lanes = append(s.lanes, &sendLane{Sender: s, number: i, conn: conn, data: make([]byte, 0, maxBatch*page)})
	}
	return s
}

// Limit caps the rate of every pass but the last. It may be called at any time.
func (s *Sender) Limit(r fleet.Rate) { s.pace.set(r) }

// UseDeltas keeps up to so much of the pages that are sent from now on, so that
// next time only their changes travel. Close frees them.
func (s *Sender) UseDeltas(cache fleet.Bytes) {
	for _, l := range s.lanes {
		l.startCache(cache / fleet.Bytes(len(s.lanes)))
	}
}

// Close leaves the connections open.
func (s *Sender) Close() {
	for _, l := range s.lanes {
		l.dropCache()
	}
}

// Sent counts the memory sent so far, before any encoding. It may be called at
// any time.
func (s *Sender) Sent() fleet.Bytes { return fleet.Bytes(s.sent.Load()) }

// Passes counts the passes sent so far.
func (s *Sender) Passes() int { return s.passes }

// Digest is the digest of the memory as it has been sent.
func (s *Sender) Digest() uint64 { return s.digest.value() }

// Cold is the first pass. It starts tracking, and leaves out each page that the
// VM writes before its turn: that one is likely to be written again, and stays
// dirty for a later pass. It calls begun once, when it is under way.
func (s *Sender) Cold(ctx context.Context, begun func()) error {
	if err := s.eachLane(func(l *sendLane) error { return l.eachStripe(s.tracker.Protect) }); err != nil {
		return err
	}
	return s.pass(ctx, true, func(l *sendLane, stripe memory.Span) (err error) {
		if l.runs, err = s.tracker.Written(stripe, l.runs[:0]); err != nil {
			return err
		}
		clean := stripe.First
		for _, written := range append(l.runs, memory.Span{First: stripe.End}) {
			if err := l.add(memory.Span{First: clean, End: written.First}); err != nil {
				return err
			}
			clean = written.End
		}
		if stripe.First == 0 {
			begun()
		}
		return nil
	})
}

// Hot sends the pages written since they were last sent. Each stripe is scanned
// only when its turn comes, so a write made before then costs nothing.
func (s *Sender) Hot(ctx context.Context) error { return s.pass(ctx, true, (*sendLane).addWritten) }

// Last is Hot at full speed, for a paused VM.
func (s *Sender) Last(ctx context.Context) error { return s.pass(ctx, false, (*sendLane).addWritten) }

// Drain waits until the destination has stored every pass but the latest few.
// Leaving one in flight keeps the link busy while the next is being scanned.
func (s *Sender) Drain(but int) error {
	for ; s.drained < s.passes-but; s.drained++ {
		for _, l := range s.lanes {
			if err := readAck(l.conn); err != nil {
				return &PeerError{err}
			}
		}
	}
	return nil
}

// A PeerError is a failure of the connection or of the other host, and not of
// this one.
type PeerError struct{ Err error }

func (e *PeerError) Error() string { return fmt.Sprintf("carry pages: %v", e.Err) }
func (e *PeerError) Unwrap() error { return e.Err }

func (s *Sender) pass(ctx context.Context, paced bool, choose func(*sendLane, memory.Span) error) error {
	s.passes++
	return s.eachLane(func(l *sendLane) error {
		l.wait = func(n int) error {
			if !paced {
				return nil
			}
			return s.pace.wait(ctx, n)
		}
		if err := l.eachStripe(func(stripe memory.Span) error { return choose(l, stripe) }); err != nil {
			return err
		}
		return l.send(true)
	})
}

func (s *Sender) eachLane(do func(*sendLane) error) error {
	var group errgroup.Group
	for _, l := range s.lanes {
		group.Go(func() error { return do(l) })
	}
	return group.Wait()
}

// A sendLane gathers pages into a batch, and sends it when it is full.
type sendLane struct {
	*Sender
	number int
	conn   Conn
	wait   func(bytes int) error // for this pass's pace
	runs   []memory.Span         // scratch

	encoder

	index   []uint32
	hashes  []uint64
	entries []byte
	data    []byte // the pages, encoded; pages are read into the room after them
}

func (l *sendLane) eachStripe(do func(memory.Span) error) error {
	for stripe := range stripes(l.region.Pages(), l.number, len(l.lanes)) {
		if err := do(stripe); err != nil {
			return err
		}
	}
	return nil
}

func (l *sendLane) addWritten(stripe memory.Span) (err error) {
	if l.runs, err = l.tracker.Harvest(stripe, l.runs[:0]); err != nil {
		return err
	}
	for _, run := range l.runs {
		if err := l.add(run); err != nil {
			return err
		}
	}
	return nil
}

// add copies pages into the batch, and only then hashes them: the VM may be
// writing to the originals.
func (l *sendLane) add(run memory.Span) error {
	for run.Len() > 0 {
		n := min(run.Len(), maxBatch-len(l.index))
		read := l.data[len(l.data):][:n*page]
		if err := l.region.Read(run.First, read); err != nil {
			return err
		}
		for i := range n {
			l.keep(uint32(run.First+i), read[i*page:][:page])
		}
		run.First += n
		if len(l.index) == maxBatch {
			if err := l.send(false); err != nil {
				return err
			}
		}
	}
	return nil
}

// keep leaves out a page of zeros that the destination has as zeros too.
func (l *sendLane) keep(index uint32, data []byte) {
	hash := hashPage(index, data)
	if hash == 0 && l.digest.hashes[index] == 0 {
		return
	}
	encoding, data := l.encode(index, data)
	l.data = append(l.data, data...) // copies nothing if every page so far was kept raw
	l.entries = binary.BigEndian.AppendUint32(l.entries, index)
	l.entries = binary.BigEndian.AppendUint16(l.entries, uint16(encoding))
	l.entries = binary.BigEndian.AppendUint16(l.entries, uint16(len(data)))
	l.index, l.hashes = append(l.index, index), append(l.hashes, hash)
}

// send sends the batch, and after it an empty one if the pass has ended.
func (l *sendLane) send(ended bool) error {
	if err := l.wait(len(l.data)); err != nil {
		return err
	}
	var parts [][]byte
	if len(l.index) > 0 {
		header := binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(l.entries)), uint32(len(l.index)))
		parts = append(parts, append(header, l.entries...), l.data)
	}
	if ended {
		parts = append(parts, zeros[:4])
	}
	if err := writeAndFlush(l.conn, parts...); err != nil {
		return &PeerError{explain(l.conn, err)}
	}
	l.digest.set(l.index, l.hashes)
	l.sent.Add(int64(len(l.index) * page))
	l.index, l.hashes, l.entries, l.data = l.index[:0], l.hashes[:0], l.entries[:0], l.data[:0]
	return nil
}
