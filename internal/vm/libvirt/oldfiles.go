package libvirt

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// oldFiles looks at images that a domain may no longer name. It waits for no share that has stalled,
// since the domain can run without that share, and libvirt is locked while its hook waits.
type oldFiles struct {
	user   User
	shares func() disk.Shares
}

func oldFilesOf(user User) oldFiles {
	return oldFiles{user, sync.OnceValue(func() disk.Shares {
		shares, _ := disk.ListShares() // without the list, a share that has stalled holds the caller up
		return shares
	})}
}

func (f oldFiles) answers(path string) bool { return path != "" && !f.shares().Stalls(path) }

// isMissing is false if that cannot be told.
func (f oldFiles) isMissing(path string) bool {
	if !f.answers(path) {
		return false
	}
	_, err := f.user.sight(path, unix.AT_STATX_FORCE_SYNC)
	return errors.Is(err, os.ErrNotExist)
}

func (f oldFiles) isAt(old, path string) bool { return f.answers(old) && f.user.isSameFile(path, old) }

// A likeness is what samples of two images show.
type likeness int

const (
	undecided likeness = iota
	identical          // they have data, and no difference
	unrelated          // both are plain, they differ, and they have no sector of data in common
)

func (f oldFiles) compare(a, b layer) likeness {
	var images [2]*os.File
	var sizes [2]int64
	for i, l := range []layer{a, b} {
		if !f.answers(l.Path) {
			return undecided
		}
		seen, err := f.user.sight(l.Path, 0)
		if err != nil || seen.node == [2]uint64{} {
			return undecided
		}
		if images[i], err = f.user.open(l.Path); err != nil {
			return undecided
		}
		defer images[i].Close()
		if sizes[i], err = images[i].Seek(0, io.SeekEnd); err != nil {
			return undecided
		}
	}
	var first, second bytes.Buffer
	if size := min(sizes[0], sizes[1]); disk.CopySample(&first, images[0], size) != nil || disk.CopySample(&second, images[1], size) != nil {
		return undecided
	}
	const sectorSize = 512
	zeros := make([]byte, sectorSize)
	isSame, sharesData := bytes.Equal(first.Bytes(), second.Bytes()), false
	for sector := range slices.Chunk(first.Bytes(), sectorSize) {
		sharesData = bytes.Equal(sector, second.Next(sectorSize)) && !bytes.HasPrefix(zeros, sector) || sharesData
	}
	switch {
	case isSame && sharesData && !f.user.isEmptyOverlay(b):
		return identical
	case !isSame && !sharesData && a.Plain && b.Plain:
		return unrelated
	}
	return undecided
}
