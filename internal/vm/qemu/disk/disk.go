// Package disk serves a guest's disk image to its QEMU, from the keeper.
//
// QEMU never has the image open. It sends NBD requests over a socket, and this
// package carries them out with O_DIRECT and O_DSYNC. That keeps storage out of a move:
//
//   - No host caches any of the image, so nothing is stale after a move, and nothing
//     has to be flushed or dropped.
//   - QEMU copies what it reads from the socket into the guest's memory itself, so
//     write tracking sees it. It would not see an O_DIRECT read by QEMU.
//   - All the copies of one VM share the lock on the image, so it is never handed over.
//   - Requests that the guest makes just before a pause travel with its device state,
//     so a pause waits for no request.
//   - The storage sees only the keeper's user, and never QEMU's.
//
// Which copy may write is the gate's business: see AllowWrites. The format of the
// image is QEMU's.
package disk

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// A Disk is one copy's use of an image. It lasts as long as its process.
type Disk struct {
	image *image

	mu       sync.Mutex
	changed  sync.Cond // signalled when mode changes, or active reaches zero
	writable bool
	mode     mode
	active   int // requests that are at the storage

	progress time.Time // when the storage last answered, or was given work while it had none
	holdEnds time.Time
}

// A mode says what becomes of a new request.
type mode int

const (
	serving   mode = iota // it goes to the storage
	holding               // it waits here
	returning             // it goes back to QEMU, which keeps it until the guest resumes
)

// Open opens and locks an image. A copy that is about to boot must be the image's only
// user. A staged copy shares the lock with its source, and cannot write until AllowWrites.
func Open(dirs guestfile.Dirs, path string, staged bool) (*Disk, error) {
	image, err := openImage(dirs, path)
	if err != nil {
		return nil, err
	}
	lock := image.lockAlone
	if staged {
		lock = image.lockShared
	}
	if err := lock(); err != nil {
		image.file.Close()
		return nil, err
	}
	d := &Disk{image: image, writable: !staged}
	d.changed.L = &d.mu
	return d, nil
}

// Format is the image's format, by QEMU's name for it.
func (d *Disk) Format() Format { return d.image.format }

// Serve begins to serve the image, and returns the socket that QEMU is to be given.
func (d *Disk) Serve() (*os.File, error) {
	ours, theirs, err := newSocket()
	if err != nil {
		return nil, fmt.Errorf("make a socket for the disk %s: %w", d.image.file.Name(), err)
	}
	buffers, err := alignedBuffer(workers * maxRequest)
	if err != nil {
		return nil, err
	}
	// A goroutine keeps its processor for a while after it blocks in the kernel. Without
	// processors of their own, the workers could keep the gate waiting for one.
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + workers)

	s := &server{socket: ours, receiving: ours, size: d.image.size, alignment: d.image.alignment, do: d.do}
	go s.serve(buffers)
	return theirs, nil
}

// AllowWrites lets a staged copy write. Until then its source may still be writing.
func (d *Disk) AllowWrites() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.writable = true
}

// Hold makes new requests wait, while the guest runs on. It waits up to limit for the
// earlier ones to finish, and returns a Busy error if they have not. The hold ends with
// Return, or by itself once a further lease has passed.
func (d *Disk) Hold(limit, lease time.Duration) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if d.mode == serving {
		d.mode = holding
		d.probe()
	}
	deadline := now.Add(limit)
	d.holdEnds = deadline.Add(lease)
	time.AfterFunc(limit+lease, d.endLapsedHold)

	timeout := time.AfterFunc(limit, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.changed.Broadcast()
	})
	defer timeout.Stop()
	for d.active > 0 {
		if !time.Now().Before(deadline) {
			return Busy{Path: d.image.file.Name(), For: time.Since(d.progress)}
		}
		d.changed.Wait()
	}
	return nil
}

// Busy means that the storage has not yet answered the requests from before a hold.
type Busy struct {
	Path string
	For  time.Duration // since it last answered any
}

func (b Busy) Error() string {
	return fmt.Sprintf("the storage of the disk %s has not answered for %v; the guest was not paused", b.Path, b.For.Round(time.Millisecond))
}

// probe makes a hold depend on the storage of a qcow2 image even if the guest is idle.
// QEMU reads such an image's tables again to resume after a pause that is called off.
func (d *Disk) probe() {
	if d.image.format != Qcow2 {
		return
	}
	d.countActive()
	go func() {
		defer d.finish()
		_, _ = d.image.readHeader() // if this fails, so will the destination, before the commit
	}()
}

func (d *Disk) endLapsedHold() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.mode == holding && !time.Now().Before(d.holdEnds) {
		d.mode = serving
		d.changed.Broadcast()
	}
}

// Return sends held and new requests back to QEMU for as long as stop runs. QEMU does
// not finish stopping a guest until each of its requests has an answer.
func (d *Disk) Return(stop func() error) error {
	d.setMode(returning)
	defer d.setMode(serving)
	return stop()
}

func (d *Disk) setMode(m mode) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mode = m
	d.changed.Broadcast()
}

var (
	errReturned = errors.New("the request is returned to QEMU")
	errStaged   = errors.New("a staged copy may not write")
)

// do carries out one request.
func (d *Disk) do(write bool, data []byte, offset int64) error {
	if err := d.begin(write); err != nil {
		return err
	}
	defer d.finish()
	if write {
		return d.image.write(data, offset)
	}
	return d.image.read(data, offset)
}

func (d *Disk) begin(write bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.mode == holding {
		d.changed.Wait()
	}
	switch {
	case d.mode == returning:
		return errReturned
	case write && !d.writable:
		return errStaged
	}
	d.countActive()
	return nil
}

func (d *Disk) countActive() {
	if d.active++; d.active == 1 {
		d.progress = time.Now()
	}
}

func (d *Disk) finish() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.progress = time.Now()
	if d.active--; d.active == 0 {
		d.changed.Broadcast()
	}
}
