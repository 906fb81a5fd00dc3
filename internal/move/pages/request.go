package pages

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// Between two batches, the source may ask what the destination's memory holds. A request
// has its kind in the place of a batch's count:
//
//	kind      uint32
//	count     uint32
//	numbers   count × uint32
//
// The destination answers with a zero byte and the hashes, or as for a batch that it
// cannot store. No pass may be waiting for its acknowledgement. A request overtakes the batches
// that are waiting for their frame to fill, so it must not ask about their pages.
type request uint32

const (
	blockHashesRequest request = 1<<31 + iota // of the pages with those numbers
	sumRequest                                // of the hashes of the pages from one number up to a second
	pageHashesRequest                         // of each page from one number up to a second: see rejoin.go
	checkHashesRequest                        // the same, under the checking key alone; only for a feature that needs Learn
	fullBlocksRequest                         // names spans of pages by their bounds, and has an empty answer: see huge.go

	// maxAsked is the most numbers in a request. The pages behind them make 4MiB, which
	// takes far longer to send than the round trip of asking.
	maxAsked = 1024

	// maxSummed is the most pages in a sumRequest.
	maxSummed = 1 << 16
)

func (c *channelSender) ask(kind request, numbers []uint32, answer []byte) error {
	text := make([]byte, 0, 8+4*len(numbers))
	for _, n := range append([]uint32{uint32(kind), uint32(len(numbers))}, numbers...) {
		text = binary.BigEndian.AppendUint32(text, n)
	}
	if err := writeAndFlush(c.conn, compress.Plain(text)...); err != nil {
		return &PeerError{preferPeersReason(c.conn, err)}
	}
	err := readAck(c.conn)
	if err == nil {
		_, err = io.ReadFull(c.conn, answer)
	}
	if err != nil {
		return &PeerError{err}
	}
	return nil
}

// askBlockHashes returns the hashes of each page's blocks as the destination holds
// them, and nil for a page that it holds as zeros.
func (c *channelSender) askBlockHashes(pages []uint32) ([][]byte, error) {
	defer c.activity.awaitPath()()
	var asked []uint32
	for _, index := range pages {
		if c.digest.get(index) != 0 {
			asked = append(asked, index)
		}
	}
	answer, held := make([]byte, len(asked)*blockHashesSize), make([][]byte, len(pages))
	if err := c.ask(blockHashesRequest, asked, answer); err != nil {
		return nil, err
	}
	for i, index := range pages {
		if c.digest.get(index) != 0 {
			held[i], answer = answer[:blockHashesSize], answer[blockHashesSize:]
		}
	}
	return held, nil
}

// answer reads the rest of a request, and answers it.
func (r *Receiver) answer(conn Conn, rest io.Reader, kind request, store Store) error {
	numbers, err := readNumbers(rest, r.staged.sink.Pages())
	if err != nil {
		return &PeerError{err}
	}
	var hashes []byte
	if kind == fullBlocksRequest {
		err = r.staged.expectFullBlocks(numbers, r.channels)
	} else {
		hashes, err = r.staged.hash(kind, numbers, store)
	}
	if err != nil {
		return err
	}
	if err := writeAndFlush(conn, zeros[:1], hashes); err != nil {
		return &PeerError{err}
	}
	return nil
}

func readNumbers(r io.Reader, most int) ([]uint32, error) {
	var count uint32
	if err := binary.Read(r, binary.BigEndian, &count); err != nil {
		return nil, err
	}
	if count > maxAsked {
		return nil, fmt.Errorf("a request for %d pages is longer than %d", count, maxAsked)
	}
	numbers := make([]uint32, count)
	if err := binary.Read(r, binary.BigEndian, numbers); err != nil {
		return nil, err
	}
	for _, n := range numbers {
		if int(n) > most {
			return nil, fmt.Errorf("a request names page %d, in a memory of %d", n, most)
		}
	}
	return numbers, nil
}

// hash reads the memory itself, and not what was noted when its pages were stored.
func (m *stagedCopy) hash(kind request, numbers []uint32, store Store) (hashes []byte, err error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if m.sealed {
		return nil, errors.New("the source asked for hashes after its last pass")
	}
	err = m.unlessFailed(func() error {
		if err := m.sink.Err(); err != nil {
			return err
		}
		var span memory.Span
		isSpan := len(numbers) == 2 && numbers[0] <= numbers[1]
		if isSpan {
			span = memory.Span{First: int(numbers[0]), End: int(numbers[1])}
		}
		switch {
		case kind == blockHashesRequest:
			hashes = make([]byte, 0, len(numbers)*blockHashesSize)
			patch := m.keys.Patch.Hasher()
			for _, index := range numbers {
				if int(index) == m.sink.Pages() {
					return fmt.Errorf("the source asked for page %d, which is outside the memory", index)
				}
				held, err := store.Get(int(index))
				if err != nil {
					return err
				}
				hashes = appendBlockHashes(hashes, patch, index, held)
			}
			return nil
		case kind == pageHashesRequest && isSpan && span.Len() <= maxAsked:
			hashes, err = m.adopt(span)
			return err
		case kind == checkHashesRequest && isSpan && span.Len() <= maxAsked:
			hashes, err = m.adoptBriefly(span)
			return err
		case kind == sumRequest && isSpan && span.Len() <= maxSummed:
			var sum uint64
			err := hashPages(m.keys.Check.Hasher(), m.sink, span, func(_ int, hash uint64) { sum += hash })
			hashes = binary.BigEndian.AppendUint64(nil, sum)
			return cmp.Or(err, m.checkWhole()) // or the source would take freed pages for a fault
		}
		return fmt.Errorf("the source made a request of kind %#x with %d numbers, which means nothing", kind, len(numbers))
	})
	return hashes, err
}
