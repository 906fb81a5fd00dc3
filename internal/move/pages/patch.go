package pages

import (
	"context"
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A patch is the blocks in which a page differs from the destination's, after a 16-bit
// mask that says which they are. The source learns that from the hashes of the
// destination's blocks, as rsync does, and so keeps no old version of the page.
//
// A block whose change the hashes hid would make the two digests differ, because they have
// another key.
const (
	blocksPerPage = 16
	blockSize     = page / blocksPerPage
	maskSize      = 2

	// blockHashesSize is the size of the hashes of one page's blocks.
	blockHashesSize = blocksPerPage * 8
)

func hashBlocks(patch *keyed.Hasher, index uint32, data []byte) (hashes [blocksPerPage]uint64) {
	for block := range blocksPerPage {
		patch.Begin(uint64(index)*blocksPerPage+uint64(block), data[block*blockSize:][:blockSize])
	}
	patch.Finish(hashes[:0])
	return hashes
}

func appendBlockHashes(hashes []byte, patch *keyed.Hasher, index uint32, data []byte) []byte {
	for _, hash := range hashBlocks(patch, index, data) {
		hashes = binary.BigEndian.AppendUint64(hashes, hash)
	}
	return hashes
}

// changedBlocks compares a page with the hashes of another version's blocks.
func changedBlocks(patch *keyed.Hasher, index uint32, data, held []byte) (mask uint16) {
	for i, hash := range hashBlocks(patch, index, data) {
		if hash != binary.BigEndian.Uint64(held[i*8:]) {
			mask |= 1 << i
		}
	}
	return mask
}

func patchSize(mask uint16) int { return maskSize + bits.OnesCount16(mask)*blockSize }

func appendPatch(patch, data []byte, mask uint16) []byte {
	patch = binary.BigEndian.AppendUint16(patch, mask)
	for ; mask != 0; mask &= mask - 1 {
		patch = append(patch, data[bits.TrailingZeros16(mask)*blockSize:][:blockSize]...)
	}
	return patch
}

// applyPatch changes the old version of a page into the new one.
func applyPatch(data, patch []byte) error {
	if len(patch) < maskSize || len(patch) != patchSize(binary.BigEndian.Uint16(patch)) {
		return errors.New("a patch is not as long as its mask says")
	}
	blocks := patch[maskSize:]
	for mask := binary.BigEndian.Uint16(patch); mask != 0; mask &= mask - 1 {
		blocks = blocks[copy(data[bits.TrailingZeros16(mask)*blockSize:][:blockSize], blocks):]
	}
	return nil
}

// A patcher is the part of a channel that makes patches.
type patcher struct {
	blocks *keyed.Hasher
	held   []byte // the block hashes of the destination's version of the page that is being added, if known
	patch  [page]byte
	saved  int // bytes that patches have spared the batch
}

// patchIfSmaller returns the page as a patch, or else as it was encoded. A patch is valid
// until the next call.
func (p *patcher) patchIfSmaller(index uint32, data []byte, how encoding, encoded []byte) (encoding, []byte) {
	if p.held == nil {
		return how, encoded
	}
	mask := changedBlocks(p.blocks, index, data, p.held)
	if patchSize(mask) >= len(encoded) {
		return how, encoded
	}
	p.saved += page - patchSize(mask)
	return patched, appendPatch(p.patch[:0], data, mask)
}

// addDeferred adds deferred pages to the channel's batches, until ctx ends.
func (c *channelSender) addDeferred(ctx context.Context, group []uint32) (added int, err error) {
	pay, err := c.patchesPay(group)
	switch {
	case err != nil:
		return 0, err
	case pay:
		return c.addPatches(ctx, group)
	}
	return c.addWhole(ctx, group)
}

// patchesPay tries a sample of a group. Making a patch takes about twice the processor time of
// sending the whole page, and gains nothing where the VM has replaced whole pages.
func (c *channelSender) patchesPay(group []uint32) (bool, error) {
	if len(group) < 2*patchTrialPages {
		return true, nil
	}
	tried := make([]uint32, patchTrialPages)
	for i := range tried {
		tried[i] = group[i*len(group)/len(tried)]
	}
	size, err := c.sizeAsPatches(tried)
	return float64(size) <= (1-leastPatchGain)*patchTrialPages*page, err
}

func (c *channelSender) addWhole(ctx context.Context, group []uint32) (added int, err error) {
	for added < len(group) && ctx.Err() == nil {
		run := memory.Span{First: int(group[added]), End: int(group[added])}
		for added < len(group) && int(group[added]) == run.End && run.Len() < maxBatch {
			c.deferred.remove(run.End)
			run.End++
			added++
		}
		if err := c.add(run); err != nil {
			return added, err
		}
	}
	return added, nil
}

func (c *channelSender) addPatches(ctx context.Context, group []uint32) (added int, err error) {
	held, err := c.askBlockHashes(group)
	if err != nil {
		return 0, err
	}
	defer func() { c.held = nil }()
	for ; added < len(group) && ctx.Err() == nil; added++ {
		index := int(group[added])
		c.deferred.remove(index)
		c.held = held[added]
		if err := c.add(memory.Span{First: index, End: index + 1}); err != nil {
			return added, err
		}
	}
	return added, nil
}

// sizeAsPatches is what addPatches would send for some pages, before compression.
func (c *channelSender) sizeAsPatches(pages []uint32) (size fleet.Bytes, err error) {
	held, err := c.askBlockHashes(pages)
	if err != nil {
		return 0, err
	}
	for i, index := range pages {
		if held[i] == nil {
			size += page
			continue
		}
		err := readPages(c.source, onePage(int(index)), func(_ int, data []byte) {
			size += fleet.Bytes(min(patchSize(changedBlocks(c.blocks, index, data, held[i])), page))
		})
		if err != nil {
			return 0, err
		}
	}
	return size, nil
}
