package disk

import (
	"io"
	"slices"
)

// IsEmptyOverlay reports whether an image is qcow2, and leaves every read to its backing file.
func IsEmptyOverlay(image io.ReaderAt) (bool, error) {
	const (
		maxTables  = 4 << 20 // QEMU's limit
		entrySize  = 8
		offsetMask = 0x00ff_ffff_ffff_fe00
	)
	h := make(header, headerSize)
	if _, err := image.ReadAt(h, 0); err != nil && err != io.EOF {
		return false, err
	}
	tables := h.uint32(36)
	if string(h[:4]) != qcow2Magic || h.uint64(8) == 0 || tables > maxTables {
		return false, nil
	}
	directory, table := make([]byte, tables*entrySize), make([]byte, h.clusterSize())
	if _, err := image.ReadAt(directory, int64(h.uint64(40))); err != nil {
		return false, err
	}
	for entry := range slices.Chunk(directory, entrySize) {
		offset := int64(be.Uint64(entry) & offsetMask)
		if offset == 0 {
			continue
		}
		if _, err := image.ReadAt(table, offset); err != nil {
			return false, err
		}
		if slices.Max(table) != 0 {
			return false, nil
		}
	}
	return true, nil
}
