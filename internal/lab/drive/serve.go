package drive

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/priority"
)

const (
	fileName = "drive"

	// blockSize is what the drive writes whole or not at all. Any larger write can be torn.
	blockSize = 4096

	// cacheBlocks make 64 MiB. A cache that is full writes itself out, as a real one does.
	cacheBlocks = 16 << 10
)

type order struct {
	Seed      *uint64
	FailAfter *int
	SyncTakes *time.Duration
	Hold      bool // serve no request until the next order
}

// A Status is what a drive has seen since it was mounted.
type Status struct {
	Requests int // writes and syncs
	Syncs    int
	Failed   bool   // the power has
	Error    string // of the image's own storage, which makes the drive's behaviour no evidence
}

// Serve is the server of one drive. It returns when its orders end.
func Serve(orders io.Reader, answers io.Writer) error {
	priority.SetLowLatency() // a real drive does not wait for a core
	c := &cache{image: os.NewFile(4, "the drive's image"), unsynced: map[int64][]byte{}, failsAt: -1}
	size, err := c.image.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	c.size = uint64(size)
	root := new(fs.Inode)
	_, err = fs.Mount("/dev/fd/3", root, &fs.Options{
		MountOptions: fuse.MountOptions{MaxWrite: 1 << 20, DisableXAttrs: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild(fileName, root.NewPersistentInode(ctx, c, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		return err
	}
	for in, out, held := json.NewDecoder(orders), json.NewEncoder(answers), false; ; {
		var o order
		if in.Decode(&o) != nil {
			return nil
		}
		if !held {
			c.mu.Lock()
		}
		status := c.obey(o)
		if held = o.Hold; !held {
			c.mu.Unlock()
		}
		if err := out.Encode(status); err != nil {
			return err
		}
	}
}

// A cache writes through to the image, and remembers how to undo each write until the next sync.
type cache struct {
	fs.Inode
	image *os.File
	size  uint64

	mu        sync.Mutex
	status    Status
	seed      uint64
	syncTakes time.Duration
	failsAt   int              // a count of requests
	unsynced  map[int64][]byte // by offset, what each block held at the last sync
}

var zeros = make([]byte, blockSize)

func (c *cache) obey(o order) Status {
	if o.Seed != nil {
		c.seed = *o.Seed
	}
	if o.SyncTakes != nil {
		c.syncTakes = *o.SyncTakes
	}
	if o.FailAfter != nil {
		if c.failsAt = c.status.Requests + *o.FailAfter; *o.FailAfter == 0 {
			c.losePower()
		}
	}
	return c.status
}

// losePower undoes all of the unsynced blocks, half of them or a few, by the seed.
func (c *cache) losePower() {
	random := rand.New(rand.NewPCG(c.seed, 0))
	lost := []float64{1, 0.5, 0.05}[c.seed%3]
	for _, offset := range slices.Sorted(maps.Keys(c.unsynced)) {
		if random.Float64() < lost {
			_ = c.check(c.image.WriteAt(c.unsynced[offset], offset)) // the status reports a failure
		}
	}
	clear(c.unsynced)
	c.status.Failed = true
}

// admit counts a write or a sync, and reports whether there is power for it.
func (c *cache) admit() bool {
	if c.status.Requests == c.failsAt {
		c.losePower()
	}
	c.status.Requests++
	return !c.status.Failed
}

func (c *cache) check(_ int, err error) syscall.Errno {
	if err != nil {
		c.status.Error = err.Error()
		return unix.EIO
	}
	return 0
}

func (c *cache) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (c *cache) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, c.size
	return 0
}

func (c *cache) Read(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.status.Failed {
		return nil, unix.EIO
	}
	return fuse.ReadResultData(data), c.check(c.image.ReadAt(data, offset))
}

func (c *cache) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.admit() {
		return 0, unix.EIO
	}
	if len(c.unsynced) >= cacheBlocks {
		clear(c.unsynced)
	}
	for at := offset &^ (blockSize - 1); at < offset+int64(len(data)); at += blockSize {
		if c.unsynced[at] != nil {
			continue
		}
		old := make([]byte, blockSize)
		if failure := c.check(c.image.ReadAt(old, at)); failure != 0 {
			return 0, failure
		}
		if bytes.Equal(old, zeros) {
			old = zeros
		}
		c.unsynced[at] = old
	}
	return uint32(len(data)), c.check(c.image.WriteAt(data, offset))
}

func (c *cache) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.admit() {
		return unix.EIO
	}
	c.status.Syncs++
	time.Sleep(c.syncTakes)
	clear(c.unsynced)
	return 0
}
