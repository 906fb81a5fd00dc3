package pages

import (
	"context"
	"encoding/binary"

	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// This file lets a move begin from a copy that an earlier attempt left on its destination.
// Nothing is trusted but what both memories hold now, hashed under the new move's keys.

// pageHashesSize is the size of one page's two hashes: under the checking key, and under the
// key for patches.
const pageHashesSize = 16

// ReuseReceiver is NewReceiver for a staged copy that may hold anything. Nothing else may be
// storing pages in it. Its source must begin with Rejoin, which has the memory read.
func ReuseReceiver(region memory.Region, keys keyed.Keys, channels int) (*Receiver, error) {
	spans, err := region.AllocatedSpans()
	if err != nil {
		return nil, err
	}
	r := NewReceiver(region, keys, channels)
	for _, span := range spans {
		clear(r.memory.isHole[span.First:span.End])
		r.memory.allocated.Add(int64(span.Len()) * page)
		r.memory.unread.Add(int64(span.Len()))
	}
	return r, nil
}

// Rejoin takes the place of Cold if the destination's receiver came from ReuseReceiver. It
// starts tracking, reads both memories, and defers the pages that differ. It sends no page,
// so the copy is then like one that was prepared a while ago: CatchUp brings it up to date.
func (s *Sender) Rejoin(ctx context.Context) error {
	if err := s.protectAll(); err != nil {
		return err
	}
	return s.eachChannelInBulk(func(c *channelSender) error {
		return c.eachStripe(func(stripe memory.Span) error {
			for piece := range stripe.Pieces(maxAsked) {
				if err := ctx.Err(); err != nil {
					return err
				}
				if err := c.rejoin(piece); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func (c *channelSender) rejoin(piece memory.Span) error {
	held := make([]byte, piece.Len()*pageHashesSize)
	if err := c.ask(pageHashesRequest, []uint32{uint32(piece.First), uint32(piece.End)}, held); err != nil {
		return err
	}
	return readPages(c.region, piece, func(index int, data []byte) {
		theirs := held[(index-piece.First)*pageHashesSize:]
		check, patch := binary.BigEndian.Uint64(theirs), binary.BigEndian.Uint64(theirs[8:])
		c.digest.set([]uint32{uint32(index)}, []uint64{check})
		if hashPage(c.blocks, uint32(index), data) != patch || hashPage(c.check, uint32(index), data) != check {
			c.deferred.add([]memory.Span{{First: index, End: index + 1}})
		}
	})
}

// adopt reads a span into the digest, and returns both hashes of each of its pages.
func (m *stagedMemory) adopt(span memory.Span) (hashes []byte, err error) {
	check, patch := m.keys.Check.Hasher(), m.keys.Patch.Hasher()
	err = readPages(m.region, span, func(index int, data []byte) {
		hash := hashPage(check, uint32(index), data)
		m.digest.set([]uint32{uint32(index)}, []uint64{hash})
		if !m.isHole[index] {
			m.unread.Add(-1)
		}
		hashes = binary.BigEndian.AppendUint64(hashes, hash)
		hashes = binary.BigEndian.AppendUint64(hashes, hashPage(patch, uint32(index), data))
	})
	return hashes, err
}
