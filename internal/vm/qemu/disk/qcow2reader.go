package disk

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"

	"github.com/tallowmere/ferry/internal/move/fill"
)

// A qcow2Reader reads an image as its guest sees it. See QEMU's docs/interop/qcow2.
//
// It keeps the tables that it has read, although another host's QEMU may be changing them. That is why
// QEMU's own tools refuse such an image. The tables may also be a hostile host's work.
type qcow2Reader struct {
	header
	image   io.ReaderAt
	backing io.ReaderAt // nil if there is none

	mu     sync.Mutex
	tables map[int64]func() ([]byte, error) // pieces of tablePiece bytes, by their offsets
}

const (
	// A reader keeps up to mostTablePieces of tablePiece bytes each, which usually describe 64 GiB.
	tablePiece      = 32 << 10
	mostTablePieces = 256

	zstdClusters = 1 << 3 // among the incompatible features
)

func newQcow2Reader(image io.ReaderAt) (*qcow2Reader, error) {
	h := header(fill.AlignedBuffer(headerSize))
	if _, err := image.ReadAt(h, 0); err != nil {
		return nil, err
	}
	switch {
	case string(h[:4]) != qcow2Magic || h.clusterSize() < sectorSize || h.virtualSize() > 1<<60:
		return nil, errors.New("the file is not a qcow2 image")
	case h.uint32(32) != 0 || h.hasFeature(externalDataFile):
		return nil, errors.New("the qcow2 image is encrypted, or has an external data file")
	}
	return &qcow2Reader{header: h, image: image, tables: map[int64]func() ([]byte, error){}}, nil
}

// An extent is a run of the guest's bytes that lie together.
type extent struct {
	from   io.ReaderAt // nil for zeros
	offset int64
	length int64
}

// ReadAt makes one request of the storage for clusters that lie together.
func (q *qcow2Reader) ReadAt(into []byte, offset int64) (int, error) {
	var run extent
	for rest := into; len(rest) > 0; {
		var next extent
		if run.length < int64(len(rest)) {
			var err error
			if next, err = q.locate(offset + run.length); err != nil {
				return 0, err
			}
			if run.length == 0 || next.from == run.from && (run.from == nil || next.offset == run.offset+run.length) {
				run = extent{next.from, next.offset - run.length, min(run.length+next.length, int64(len(rest)))}
				continue
			}
		}
		if run.from == nil {
			clear(rest[:run.length])
		} else if _, err := run.from.ReadAt(rest[:run.length], run.offset); err != nil {
			return 0, err
		}
		rest, offset, run = rest[run.length:], offset+run.length, extent{}
	}
	return len(into), nil
}

// locate returns an extent that begins at one of the guest's offsets, and ends with its cluster at the latest.
func (q *qcow2Reader) locate(offset int64) (extent, error) {
	const zeroFlag, subclusters = 1, 32
	cluster, entrySize := q.clusterSize(), int64(8)
	if q.hasFeature(extendedEntries) {
		entrySize = 16
	}
	number, within, perTable := offset/cluster, offset%cluster, cluster/entrySize
	found := extent{q.backing, offset, cluster - within}
	if uint64(offset) >= q.virtualSize() || number/perTable >= q.uint32(36) {
		return extent{length: found.length}, nil
	}
	table, err := q.entry(q.uint64(40) + uint64(8*(number/perTable)))
	if err != nil || table&offsetMask == 0 {
		return found, err
	}
	at := table&offsetMask + uint64(number%perTable*entrySize)
	entry, err := q.entry(at)
	if err != nil {
		return found, err
	}
	if entry&compressedFlag != 0 {
		return extent{compressedCluster{q, entry}, within, found.length}, nil
	}
	isZeros, isHere := entry&zeroFlag != 0, entry&offsetMask != 0
	if q.hasFeature(extendedEntries) {
		var states uint64
		states, err = q.entry(at + 8)
		size := cluster / subclusters
		states >>= within / size
		isZeros, isHere, found.length = states>>subclusters&1 != 0, states&1 != 0, size-within%size
	}
	switch {
	case isZeros:
		found.from = nil
	case isHere:
		found.from, found.offset = q.image, int64(entry&offsetMask)+within
	}
	return found, err
}

// entry reads eight bytes of a table.
func (q *qcow2Reader) entry(offset uint64) (uint64, error) {
	if offset%8 != 0 || offset > offsetMask {
		return 0, errors.New("a table of the qcow2 image is out of place")
	}
	first := int64(offset - offset%tablePiece)
	q.mu.Lock()
	read := q.tables[first]
	if read == nil {
		if len(q.tables) == mostTablePieces {
			clear(q.tables)
		}
		read = sync.OnceValues(func() ([]byte, error) {
			piece := fill.AlignedBuffer(tablePiece)
			_, err := q.image.ReadAt(piece, first)
			return piece, err
		})
		q.tables[first] = read
	}
	q.mu.Unlock()
	piece, err := read()
	return be.Uint64(piece[offset%tablePiece:]), err
}

// A compressedCluster reads the cluster that an entry describes.
type compressedCluster struct {
	of    *qcow2Reader
	entry uint64
}

func (c compressedCluster) ReadAt(into []byte, offset int64) (int, error) {
	offsetBits := 62 - (min(c.of.uint32(20), 21) - 8)
	first, sectors := int64(c.entry&(1<<offsetBits-1)), int64(c.entry&(compressedFlag-1)>>offsetBits)+1
	packed := make([]byte, sectors*sectorSize-first%sectorSize)
	if _, err := c.of.image.ReadAt(packed, first); err != nil {
		return 0, err
	}
	var cluster io.ReadCloser
	if c.of.hasFeature(zstdClusters) {
		decoder, err := zstd.NewReader(bytes.NewReader(packed), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(8<<20))
		if err != nil {
			return 0, err
		}
		cluster = decoder.IOReadCloser()
	} else {
		cluster = flate.NewReader(bytes.NewReader(packed))
	}
	defer cluster.Close()
	if _, err := io.CopyN(io.Discard, cluster, offset); err != nil {
		return 0, err
	}
	return io.ReadFull(cluster, into)
}
