package ram

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/priority"
)

// A Store holds one block of a guest's memory.
type Store interface {
	io.ReaderAt
	io.WriterAt
	IsHole(offset, length int64) bool
}

// Staged is the memory of a domain that is moving to this host. The memory stays in a cache, which
// is a memfd, until libvirt has started a QEMU for the domain. A copy can therefore wait for days
// with no job open in libvirt. It is safe for concurrent use.
type Staged struct {
	cache *os.File

	mu     sync.RWMutex // held for writing while the memory changes its place
	cached []Store
	sizes  []fleet.Bytes
	now    []Store // either cached, or QEMU's blocks; nil once the memory is given up
	inQEMU bool
}

// NewStaged starts from a spare, which is the cache of an earlier move, or from zeros if that is nil.
func NewStaged(spare *os.File) (*Staged, error) {
	var fd int
	var err error
	if spare != nil {
		fd, err = unix.FcntlInt(spare.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	} else {
		fd, err = unix.MemfdCreate("ferry-domain", unix.MFD_CLOEXEC)
	}
	if err != nil {
		return nil, fmt.Errorf("make a cache for the domain's memory: %w", err)
	}
	return &Staged{cache: os.NewFile(uintptr(fd), "the cache of a domain's memory")}, nil
}

// Divide returns the memory as blocks of those sizes. It must be called once, before Pour.
func (s *Staged) Divide(sizes []fleet.Bytes) (blocks []Store, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var end int64
	for i, size := range sizes {
		pieces := (int64(size) + pieceSize - 1) / pieceSize
		s.cached = append(s.cached, cachedBlock{s.cache, end, make([]sync.Once, pieces)})
		blocks = append(blocks, stagedBlock{s, i})
		end += pieces * pieceSize
	}
	s.sizes, s.now = sizes, s.cached
	return blocks, s.cache.Truncate(end)
}

// Cached is how much memory the cache takes.
func (s *Staged) Cached() fleet.Bytes {
	var stat unix.Stat_t
	_ = control(s.cache, func(fd int) error { return unix.Fstat(fd, &stat) }) // a cache that is closed takes none
	return fleet.Bytes(stat.Blocks) * 512
}

// Pour moves the memory into QEMU's blocks, and frees the cache on the way. Whatever those blocks held is replaced.
func (s *Staged) Pour(ctx context.Context, blocks []Store) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.now == nil {
		return errGivenUp
	}
	s.now, s.inQEMU = blocks, true
	return s.eachPiece(ctx, func(c *copier, block int, offset, length int64) error {
		if err := c.copy(blocks[block], s.cached[block], offset, length); err != nil {
			return err
		}
		return s.cached[block].(cachedBlock).free(offset)
	})
}

// InQEMU reports whether the memory has left the cache.
func (s *Staged) InQEMU() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.inQEMU
}

// Salvage ends the use of the memory, and returns a spare with as much of the memory as could still
// be read. If the memory was in QEMU, the host holds it twice until that QEMU has ended.
func (s *Staged) Salvage() (spare *os.File, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.inQEMU && s.now != nil {
		_ = s.eachPiece(context.Background(), func(c *copier, block int, offset, length int64) error { // the next move trusts nothing of a spare
			return c.copy(s.cached[block], s.now[block], offset, length)
		})
	}
	s.now = nil
	kept, err := NewStaged(s.cache)
	if err != nil {
		return nil, err
	}
	return kept.cache, nil
}

// Cache returns the memfd, which stays the Staged's own.
func (s *Staged) Cache() *os.File { return s.cache }

// Drop is Close, but frees the cache even if another process holds it.
func (s *Staged) Drop() {
	_ = s.cache.Truncate(0) // fails only if it is closed
	s.Close()
}

// Close frees the cache, unless that has become a spare.
func (s *Staged) Close() { s.cache.Close() }

// eachPiece deals the memory to a few threads.
func (s *Staged) eachPiece(ctx context.Context, do func(c *copier, block int, offset, length int64) error) error {
	group, ctx := errgroup.WithContext(ctx)
	dealt := make([]atomic.Int64, len(s.sizes))
	for range pouringThreads {
		group.Go(func() error {
			var bulk priority.Bulk
			bulk.Begin()
			defer bulk.End()
			c := new(copier)
			for block, size := range s.sizes {
				for end := dealt[block].Add(pieceSize); end-pieceSize < int64(size); end = dealt[block].Add(pieceSize) {
					offset := end - pieceSize
					if err := errors.Join(context.Cause(ctx), do(c, block, offset, min(end, int64(size))-offset)); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	return group.Wait()
}

type copier struct{ wanted, held [copySize]byte }

// copy writes only the pages that differ, so that zeros stay holes.
func (c *copier) copy(to, from Store, offset, length int64) error {
	toIsHole := to.IsHole(offset, length) // asked first, since one write may map a huge page
	if toIsHole && from.IsHole(offset, length) {
		return nil
	}
	clear(c.held[:])
	for end := offset + length; offset < end; offset += copySize {
		wanted, held := c.wanted[:min(copySize, end-offset)], c.held[:min(copySize, end-offset)]
		_, err := from.ReadAt(wanted, offset)
		if err == nil && !toIsHole {
			_, err = to.ReadAt(held, offset)
		}
		for first, at := 0, 0; at <= len(wanted) && err == nil; at += page {
			if at < len(wanted) && !bytes.Equal(wanted[at:at+page], held[at:at+page]) {
				continue
			}
			if first < at {
				_, err = to.WriteAt(wanted[first:at], offset+int64(first))
			}
			first = at + page
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var errGivenUp = errors.New("the staged copy has been given up")

// A stagedBlock is a block wherever it is now.
type stagedBlock struct {
	*Staged
	index int
}

func (b stagedBlock) with(use func(Store) (int, error)) (int, error) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if b.now == nil {
		return 0, errGivenUp
	}
	return use(b.now[b.index])
}

func (b stagedBlock) ReadAt(into []byte, offset int64) (int, error) {
	return b.with(func(s Store) (int, error) { return s.ReadAt(into, offset) })
}

func (b stagedBlock) WriteAt(data []byte, offset int64) (int, error) {
	return b.with(func(s Store) (int, error) { return s.WriteAt(data, offset) })
}

func (b stagedBlock) IsHole(offset, length int64) bool {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.now != nil && b.now[b.index].IsHole(offset, length)
}

// A cachedBlock is the part of a cache from some offset on.
type cachedBlock struct {
	file  *os.File
	start int64
	begun []sync.Once // for each piece
}

func (b cachedBlock) ReadAt(into []byte, offset int64) (int, error) {
	return b.file.ReadAt(into, b.start+offset)
}

// WriteAt writes to the cache. The first write to a piece also puts the piece on a huge page. Other
// writers wait for that, because the kernel collapses no page that is in use.
func (b cachedBlock) WriteAt(data []byte, offset int64) (int, error) {
	piece := offset / pieceSize
	b.begun[piece].Do(func() {
		if _, err := b.file.WriteAt(data[:1], b.start+offset); err == nil { // nor a piece that is all holes
			_ = control(b.file, func(fd int) error { return collapse(fd, b.start+piece*pieceSize) }) // only speed depends on it
		}
	})
	return b.file.WriteAt(data, b.start+offset)
}

// collapse puts one piece of a cache on a huge page. When Pour frees the piece, QEMU can reuse the
// huge page, whereas small pages would first have to be compacted.
func collapse(fd int, offset int64) error {
	room, err := unix.Mmap(-1, 0, 2*pieceSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	defer unix.Munmap(room)
	aligned := room[-uintptr(unsafe.Pointer(&room[0]))%pieceSize:][:pieceSize]
	if _, err := unix.MmapPtr(fd, offset, unsafe.Pointer(&aligned[0]), pieceSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED); err != nil {
		return err
	}
	return unix.Madvise(aligned, unix.MADV_COLLAPSE)
}

func (b cachedBlock) IsHole(offset, length int64) bool {
	data, err := b.file.Seek(b.start+offset, unix.SEEK_DATA)
	return errors.Is(err, unix.ENXIO) || err == nil && data >= b.start+offset+length
}

// free frees the piece that begins at offset.
func (b cachedBlock) free(offset int64) error {
	b.begun[offset/pieceSize] = sync.Once{}
	return control(b.file, func(fd int) error {
		return unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, b.start+offset, pieceSize)
	})
}

func control(file *os.File, call func(fd int) error) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = call(int(fd)) })
	return errors.Join(closed, err)
}
