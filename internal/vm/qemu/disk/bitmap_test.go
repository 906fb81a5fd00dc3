package disk

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// A bitmapServer answers each batch of requests backwards, and ends an answer after its first dirty block. NBD allows both.
type bitmapServer struct {
	bytes.Buffer
	dirty   []int64
	batches int
}

func (s *bitmapServer) Write(requests []byte) (int, error) {
	put := func(values ...any) {
		for _, v := range values {
			_ = binary.Write(&s.Buffer, be, v) // to memory
		}
	}
	if s.batches++; s.batches == 1 {
		put(make([]byte, 18))
		for range 3 {
			put(uint64(0), uint32(0), uint32(replyAck), uint32(0))
		}
		return len(requests), nil
	}
	for _, request := range slices.Backward(slices.Collect(slices.Chunk(requests, 28))) {
		offset, length := int64(be.Uint64(request[16:])), be.Uint32(request[24:])
		extents := []uint32{length, 0}
		if i, _ := slices.BinarySearch(s.dirty, offset/LogBlockSize); i < len(s.dirty) && s.dirty[i]*LogBlockSize < offset+int64(length) {
			if extents = []uint32{uint32(s.dirty[i]*LogBlockSize - offset), 0, LogBlockSize, 1}; extents[0] == 0 {
				extents = extents[2:]
			}
		}
		put(uint32(chunkMagic), uint16(chunkIsLast), uint16(chunkBlockStatus), request[8:16], uint32(4+4*len(extents)), uint32(0), extents)
	}
	return len(requests), nil
}

func TestTheBitmapOfALargeDiskIsReadInFewRoundTrips(t *testing.T) {
	const size, window = 4<<40 + LogBlockSize, statusWindow / LogBlockSize
	server := &bitmapServer{dirty: []int64{0, 7, window - 1, window, 700*window + 3, size/LogBlockSize - 1}}
	if found := must.Get(ReadBitmap(server, "node", "log", size)); !slices.Equal(found, server.dirty) || server.batches > 16 {
		t.Errorf("found the blocks %v in %d round trips, and the bitmap has %v", found, server.batches, server.dirty)
	}
}
