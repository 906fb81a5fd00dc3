package disk

import "maps"

// To write part of a block, QEMU reads the block, changes it and writes it back. It does so for
// a qcow2 image's header and reference counts, and for a guest's small writes to storage with
// large blocks. QEMU 7.2 does not notice if that read fails: it writes whatever its buffer held,
// and reports success. So the keeper fails the write too, and QEMU tries both again.
// On the direct path the keeper sees no write, and so repeats the read instead: see ReadBlocks.

// mostBlocksRead is for a write whose first and last blocks are neighbours, and are read at once.
const mostBlocksRead = 2

// unreadBlocks holds, by offset, the error of each block whose latest read has failed.
//
// QEMU lets no other request touch a block between such a read and its write, so only the
// next write is suspect. If that one was innocent, it merely has to be tried again.
type unreadBlocks map[int64]error

// noteRead takes the outcome of a read of the top layer, and returns the blocks that it leaves unread.
func (u unreadBlocks) noteRead(offset, size, blockSize int64, outcome error) (failed []int64) {
	switch {
	case outcome == nil:
		u.forget(offset, size)
	case size <= mostBlocksRead*blockSize:
		for block := offset; block < offset+size; block += blockSize {
			u[block], failed = outcome, append(failed, block)
		}
	}
	return failed
}

// checkWrite returns the error of a failed read on which a write may be based.
func (u unreadBlocks) checkWrite(offset, size int64) error {
	defer u.forget(offset, size)
	for block, err := range u {
		if offset <= block && block < offset+size {
			return err
		}
	}
	return nil
}

func (u unreadBlocks) forget(offset, size int64) {
	maps.DeleteFunc(u, func(block int64, _ error) bool { return offset <= block && block < offset+size })
}

// returnedWrites stands in for a list of unread blocks that has been lost. Any write may then be based on a
// failed read, so each goes back to QEMU once.
type returnedWrites map[span]bool

// add reports whether the write is new, and so must be returned.
func (r returnedWrites) add(write span) bool {
	if r == nil || r[write] {
		return false
	}
	r[write] = true
	return true
}
