package ram

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file measures how a guest uses its memory, by reading a sample of its pages again and again.

// LikelyBlocks guesses which of a QEMU's mappings are its guest's memory: the largest, up to the
// memory's size. Only a forecast may rely on the guess. Asking QEMU would be exact, but libvirt
// would then mark the domain as tainted after a mere dry run.
func (p *Process) LikelyBlocks(memory fleet.Bytes) (blocks []Block, _ error) {
	mappings, err := p.writableMappings()
	slices.SortFunc(mappings, func(a, b *procfs.ProcMap) int { return cmp.Compare(b.EndAddr-b.StartAddr, a.EndAddr-a.StartAddr) })
	for _, m := range mappings {
		// An emulator's code is executable, and a heap is not aligned.
		if size := min(fleet.Bytes(m.EndAddr-m.StartAddr), memory); size > 0 && !m.Perms.Execute && (m.StartAddr%pieceSize == 0 || m.Inode != 0) {
			blocks, memory = append(blocks, Block{Location{m.Pathname, size, m.StartAddr}, p, m.Perms.Private, false}), memory-size
		}
	}
	return blocks, err
}

// Profile measures how fast the guest writes some blocks, and how well they compress, by sampling
// their pages for lastPoint. It misses a write that leaves its page unchanged.
func Profile(ctx context.Context, blocks []Block) (profile precopy.Profile, err error) {
	for _, block := range blocks {
		profile.Memory += block.Size
	}
	s := sample{blocks: blocks, seed: maphash.MakeSeed()}
	s.stride = max(int64(profile.Memory/page)/min(max(int64(profile.Memory/memoryPerSample), fewestSamples), mostSamples), 1)
	first, began, err := s.read(func([]byte) {})
	changed := map[int]bool{}
	for within := firstPoint; within <= lastPoint && err == nil; within *= 2 {
		if !wait.For(ctx, max(time.Until(began.Add(within)), time.Millisecond)) {
			return profile, context.Cause(ctx)
		}
		hashes, at, err := s.read(func([]byte) {})
		if err != nil {
			return profile, err
		}
		for i := range hashes {
			if hashes[i] != first[i] {
				changed[i] = true
			}
		}
		profile.Curve = append(profile.Curve, precopy.Point{Within: at.Sub(began), Written: fleet.Bytes(int64(len(changed)) * s.stride * page)})
	}
	if err == nil {
		profile.Compression.Ratio, err = s.ratio(len(first))
	}
	return profile, err
}

// A sample has one page of each stride. They are the same in every profile, since reading a hole in a file fills it.
type sample struct {
	blocks []Block
	stride int64
	seed   maphash.Seed
}

// read returns each page's hash, and the middle of the time that it took.
func (s sample) read(visit func(data []byte)) (hashes []uint64, at time.Time, _ error) {
	began, data, places := time.Now(), make([]byte, page), rand.New(rand.NewPCG(0, 0))
	for _, block := range s.blocks {
		for first := int64(0); (first+s.stride)*page <= int64(block.Size); first += s.stride {
			if _, err := block.ReadAt(data, (first+places.Int64N(s.stride))*page); err != nil && !errors.Is(err, unix.EFAULT) { // a device's memory cannot be read
				return nil, at, err
			}
			hashes = append(hashes, maphash.Bytes(s.seed, data))
			visit(data)
		}
	}
	return hashes, began.Add(time.Since(began) / 2), nil
}

// ratio estimates the compression ratio of the pages that are not zeros. size is the number of
// pages in the sample.
func (s sample) ratio(size int) (float64, error) {
	var nonZero []byte
	s.stride *= max(int64(size/compressedSamples), 1)
	_, _, err := s.read(func(data []byte) {
		if bytes.Count(data, []byte{0}) < page {
			nonZero = append(nonZero, data...)
		}
	})
	shrunk := 1.0
	for frame := range slices.Chunk(nonZero, compress.MaxFrame) {
		shrunk += float64(len(frame)) / compress.Ratio(frame)
	}
	return min(max(float64(len(nonZero))/shrunk, 1), pages.MostRatio), err
}
