package pages

import (
	"context"
	"encoding/binary"
	"io"

	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// This file lets a move begin from a copy that an earlier attempt left on its destination.
// Nothing is trusted but what both memories hold now, hashed under the new move's keys.

// pageHashesSize is the size of one page's two hashes: under the checking key, and under the
// key for patches.
const pageHashesSize = 16

// ReuseReceiver is NewReceiver for a sink that may hold anything. Nothing else may be storing pages
// in it. Its source must begin with Rejoin or Learn, which have the sink read.
func ReuseReceiver(sink Sink, keys keyed.Keys, channels int) *Receiver {
	r := NewReceiver(sink, keys, channels)
	r.staged.adopted = newPageSet(sink.Pages())
	return r
}

// HoldsOnly says that a reused sink has only zeros outside some spans, which must be in order. Its source may then use LearnSome.
func (r *Receiver) HoldsOnly(spans []memory.Span) {
	end := 0
	for _, span := range append(spans, memory.Span{First: r.staged.sink.Pages()}) {
		r.staged.adopted.add(memory.Span{First: end, End: span.First})
		end = span.End
	}
}

// Learn asks what the whole sink holds, so that Sync sends only what differs. It does not
// read the source.
func (s *Sender) Learn(ctx context.Context) error { return s.LearnSome(ctx, []memory.Span{s.whole}) }

// LearnSome is Learn for a sink that holds only zeros outside some spans.
func (s *Sender) LearnSome(ctx context.Context, spans []memory.Span) error {
	if err := s.WaitAcked(0); err != nil {
		return err
	}
	return s.dealPieces(ctx, spans, (*channelSender).learn)
}

func (c *channelSender) learn(piece memory.Span) error {
	var hasData [1]byte
	if err := c.ask(checkHashesRequest, []uint32{uint32(piece.First), uint32(piece.End)}, hasData[:]); err != nil {
		return err
	}
	held := c.data[:piece.Len()*8]
	if hasData[0] == 0 {
		clear(held)
	} else if _, err := io.ReadFull(c.conn, held); err != nil {
		return &PeerError{err}
	}
	for i := range piece.Len() {
		c.digest.setOne(piece.First+i, binary.BigEndian.Uint64(held[i*8:]))
	}
	return nil
}

// Rejoin takes the place of Cold if the destination's receiver came from ReuseReceiver. It
// starts tracking, reads both memories, and defers the pages that differ. It sends no page,
// so the copy is then like one that was prepared a while ago: CatchUp brings it up to date.
func (s *Sender) Rejoin(ctx context.Context) error {
	if err := s.protectAll(); err != nil {
		return err
	}
	return s.dealPieces(ctx, []memory.Span{s.whole}, (*channelSender).rejoin)
}

func (c *channelSender) rejoin(piece memory.Span) error {
	held := make([]byte, piece.Len()*pageHashesSize)
	if err := c.ask(pageHashesRequest, []uint32{uint32(piece.First), uint32(piece.End)}, held); err != nil {
		return err
	}
	return readPages(c.source, piece, func(index int, data []byte) {
		theirs := held[(index-piece.First)*pageHashesSize:]
		check, patch := binary.BigEndian.Uint64(theirs), binary.BigEndian.Uint64(theirs[8:])
		c.digest.setOne(index, check)
		if hashPage(c.blocks, uint32(index), data) != patch || hashPage(c.check, uint32(index), data) != check {
			c.deferred.add(onePage(index))
		}
	})
}

// adopt reads a span into the digest, and returns both hashes of each of its pages.
func (m *stagedCopy) adopt(span memory.Span) (hashes []byte, err error) {
	patch := m.keys.Patch.Hasher()
	err = m.readIntoDigest(span, func(index int, hash uint64, data []byte) {
		hashes = binary.BigEndian.AppendUint64(hashes, hash)
		hashes = binary.BigEndian.AppendUint64(hashes, hashPage(patch, uint32(index), data))
	})
	return hashes, err
}

// adoptBriefly is adopt for Learn. It returns a zero byte for a span of zeros, and otherwise a one
// and each page's hash under the checking key.
func (m *stagedCopy) adoptBriefly(span memory.Span) ([]byte, error) {
	answer := make([]byte, 1, 1+8*span.Len())
	err := m.readIntoDigest(span, func(_ int, hash uint64, _ []byte) {
		if answer = binary.BigEndian.AppendUint64(answer, hash); hash != 0 {
			answer[0] = 1
		}
	})
	if answer[0] == 0 {
		return answer[:1], err
	}
	return answer, err
}

func (m *stagedCopy) readIntoDigest(span memory.Span, each func(index int, hash uint64, data []byte)) error {
	check := m.keys.Check.Hasher()
	err := visitPages(m.sink, span, func(index int, data []byte) {
		hash := hashPage(check, uint32(index), data)
		m.digest.setOne(index, hash)
		if sink, isMemory := m.sink.(*MemorySink); isMemory && hash == 0 {
			sink.noteZeros(index)
		}
		each(index, hash, data)
	})
	if err == nil && m.adopted != nil {
		m.adopted.add(span)
	}
	return err
}
