// Package disk is the keeper's side of a guest's disk. The keeper opens and locks the image
// and its backing files, with O_DIRECT, so no host caches any of them.
//
// While the guest is not moving, QEMU uses those descriptors itself, and this package does
// nothing. For the length of a move QEMU sends NBD requests instead, and this package
// carries them out. That keeps storage out of the move:
//
//   - QEMU copies what it reads from the socket into the guest's memory itself, so
//     write tracking sees it. It could miss an O_DIRECT read by QEMU.
//   - Every write is durable when it is answered, so nothing has to be flushed.
//   - Requests that the guest makes just before a pause travel with its device state
//     (hold.go), and so do a qcow2 image's tables (tables.go).
//   - All the copies of one VM share the lock on the image, so it is never handed over.
//
// No copy opens any other disk than the one that its VM first booted from (id.go).
// A staged copy has the image open only for the moments around a pause, and must first prove
// that it is the source's (identity.go). Which copy may write is the gate's business: see
// AllowWrites. If a move ends in doubt, the storage shows whether its destination did (unwritten.go).
package disk

import (
	"cmp"
	"errors"
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// A Disk is one copy's use of an image. It lasts as long as its process. Its exported
// methods are called one at a time, except for those that make a system call for QEMU.
type Disk struct {
	dirs   guestfile.Dirs
	path   string
	layers []Layer

	doors [maxLayers]door // at which the layers are served

	fileSystem int64 // the magic number of the one that holds the image
	readTime   atomic.Int64
	failure    atomic.Pointer[Failure]
	unwritten  note

	unfinished     *unfinished
	unfinishedFile *os.File

	verifying, settling *errand // nil unless one is under way

	mu       sync.Mutex
	changed  sync.Cond // signalled when hold, strays or surveying changes, or active or writing reaches zero
	chain    *chain    // nil while a staged copy rests
	closesAt time.Time // when a staged copy closes its chain, or never
	writable bool
	strays   bool // an earlier keeper's writes may be on their way to the storage
	unread   unreadBlocks
	log      *writeLog // nil unless the disk is being copied

	returnedOnce returnedWrites // nil unless the last keeper's list of unread blocks was full

	hold       *hold // nil unless new requests wait
	trials     trials
	surveying  bool
	returning  bool // requests go back to QEMU, which keeps them until the guest resumes
	writeLimit int64

	paused        bool   // until QEMU has said that the guest runs
	resuming      bool   // QEMU has been told to run it
	tables        tables // only in a pause
	waitedInPause time.Duration

	active   int       // requests that are at the storage
	writing  int       // those of them that are writes
	progress time.Time // when the storage last answered, or was given work while it had none
}

var never time.Time

// processorsAtStart is what a keeper has before it opens its one disk.
var processorsAtStart = runtime.GOMAXPROCS(0)

// Open opens an image. A copy that is about to boot locks it, and must be its only user. A
// staged copy only lets its QEMU see the image's size, and must then call Rest.
func Open(dirs guestfile.Dirs, path string, id fleet.DiskID, staged bool) (*Disk, error) {
	file := path
	if staged {
		file = stagedPath(path)
	}
	c, err := openChain(dirs, file, id)
	if err != nil {
		return nil, err
	}
	if !staged {
		if err := c.prepareToBoot(dirs, id); err != nil {
			c.close()
			return nil, err
		}
	}
	shared, err := newUnfinished()
	if err != nil {
		c.close()
		return nil, err
	}
	return newDisk(dirs, path, c, c.top().fileSystem(), !staged, shared)
}

func newDisk(dirs guestfile.Dirs, path string, c *chain, fileSystem int64, writable bool, unfinishedFile *os.File) (d *Disk, err error) {
	d = &Disk{dirs: dirs, path: path, layers: c.shape(), fileSystem: fileSystem, chain: c, writable: writable, unread: unreadBlocks{}, writeLimit: math.MaxInt64, unfinishedFile: unfinishedFile}
	if d.unfinished, err = mapUnfinished(unfinishedFile); err != nil {
		return nil, err
	}
	d.changed.L = &d.mu
	// A goroutine keeps its processor for a while after it blocks in the kernel. Without
	// processors of their own, the workers could keep the gate waiting for one.
	runtime.GOMAXPROCS(processorsAtStart + workers*len(d.layers))
	return d, nil
}

func (c *chain) prepareToBoot(dirs guestfile.Dirs, id fleet.DiskID) error {
	if err := c.checkBootable(dirs, id); err != nil {
		return err
	}
	if err := c.lockAlone(dirs); err != nil {
		return err
	}
	c.noteBases()
	return nil
}

// CheckBoot says why a guest that passes Check could not boot from its disk. It takes no lock, so the guest may still be running.
func CheckBoot(dirs guestfile.Dirs, path string, id fleet.DiskID, generation uint32) error {
	if err := CheckGeneration(dirs, path, id, generation); err != nil {
		return err
	}
	return runErrand(path, func() error {
		c, err := openChain(dirs, path, id)
		if err != nil {
			return err
		}
		defer c.close()
		return cmp.Or(c.checkBootable(dirs, id), CheckHardMount(path))
	})
}

// checkBootable takes the ID that the chain was opened with. An ID covers the backing files, which were
// checked when it was given. The image itself may have been made a base image since.
func (c *chain) checkBootable(dirs guestfile.Dirs, id fleet.DiskID) error {
	unchecked := c
	if id != "" {
		unchecked = &chain{layers: c.layers[:1]}
	}
	if err := unchecked.checkBaseImages(dirs); err != nil {
		return err
	}
	for _, l := range c.layers[1:] {
		if err := l.checkUnwritten(); err != nil && id != "" {
			return err
		} else if err != nil {
			l.note = BaseNote{} // a new ID covers the file as it is now
		}
	}
	if top := c.top(); top.shape.Format == Raw {
		return checkRaw(top.file.Name(), top.header)
	}
	return nil
}

// Layers describes the image, and then each backing file in turn.
func (d *Disk) Layers() []Layer { return d.layers }

// File is a layer of a copy that has run, for its QEMU to use.
func (d *Disk) File(layer int) *os.File {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.chain.layers[layer].file
}

// DeviceLock is the file through which a copy that has run locks its block device, or nil if its image is a file.
func (d *Disk) DeviceLock() *os.File {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.chain.top().isDevice() {
		return nil
	}
	return d.chain.lockFile
}

// AllowWrites comes before each resume. It lets a staged copy write, whose source may have
// been writing until then.
func (d *Disk) AllowWrites() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.writable = true
	d.resuming = true
}

var (
	errReturned = errors.New("the request is returned to QEMU")
	errReadOnly = errors.New("a staged copy may not write, and no copy may write a backing file")
	errClosed   = errors.New("a copy that waits has no disk")
)

func (d *Disk) read(layer int, data []byte, offset int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.readOrRetry(layer, data, offset)
	if layer == 0 {
		for _, block := range d.unread.noteRead(offset, int64(len(data)), d.layers[0].alignment, err) {
			d.unfinished.noteUnread(block)
		}
	}
	return err
}

// readOrRetry gives up at the first error, except in a pause. The caller holds the mutex.
func (d *Disk) readOrRetry(layer int, data []byte, offset int64) error {
	for {
		if err := d.awaitTurn(); err != nil || d.tables.read(layer, data, offset) {
			return err
		}
		from := d.chain.layers[layer]
		err := d.atStorage(func() error { return from.read(data, offset) })
		if err == nil || !d.paused {
			return err
		}
		// QEMU may be opening the image again, and would give it up for good.
		_ = d.atStorage(func() error { time.Sleep(readRetryInterval); return nil })
	}
}

func (d *Disk) write(layer int, data []byte, offset int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.unread.checkWrite(offset, int64(len(data))); err != nil {
		return err
	}
	switch err := d.awaitTurn(); {
	case err != nil:
		return err
	case !d.writable || layer != 0:
		return errReadOnly
	case offset+int64(len(data)) > d.writeLimit, d.returnedOnce.add(span{offset, int64(len(data))}):
		return errReturned
	}
	to := d.chain
	d.writing++
	err := d.atStorage(func() error {
		if err := d.unwritten.remove(to.lockFile); err != nil {
			return err
		}
		d.unfinished.writes.Add(1)
		defer d.unfinished.writes.Add(-1)
		return to.top().write(data, offset)
	})
	d.logWrite(offset, int64(len(data)))
	d.tables = d.tables.after(data, offset, err)
	if d.writing--; d.writing == 0 && d.hold != nil {
		d.changed.Broadcast()
	}
	return err
}

// awaitTurn waits out a hold, and fails if a request may not go to the storage.
func (d *Disk) awaitTurn() error {
	for d.hold != nil || d.strays {
		d.changed.Wait()
	}
	switch {
	case d.returning:
		return errReturned
	case d.chain == nil:
		return errClosed
	}
	return nil
}

// atStorage gives up the mutex while it carries out a request.
func (d *Disk) atStorage(request func() error) error {
	trial := d.countActive()
	d.mu.Unlock()
	err := request()
	d.mu.Lock()
	d.countFinished(trial)
	return err
}

// countActive returns what countFinished needs.
func (d *Disk) countActive() (trial int) {
	d.active++
	if d.active == 1 {
		d.progress = time.Now()
	}
	return d.trials.failed
}

func (d *Disk) countFinished(trial int) {
	if trial < d.trials.failed {
		d.trials.overdue--
	}
	now := time.Now()
	if d.paused && !d.resuming {
		d.waitedInPause += now.Sub(d.progress)
	}
	d.progress = now
	d.active--
	if d.active == 0 {
		d.changed.Broadcast()
	}
}
