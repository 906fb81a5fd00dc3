package disk

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// An Identity lets another host prove that it has the very storage that one copy writes.
// A path proves nothing, and nor do contents: each host may have its own file there.
type Identity struct {
	// Mark is a byte, chosen at random, that the copy keeps locked. Only a host that has
	// the same file, on the same server, finds it locked. Nothing is written for the proof.
	Mark int64 `json:"mark"`

	// Backing describes the backing files. They never change, and NFS does not tell its
	// server of the locks on files that every host only reads.
	Backing []string `json:"backing,omitzero"`

	// Move is the ID of the move for which the proof is asked. See ForMove.
	Move string `json:"move,omitzero"`

	// Copied means that the disk is local, and that the move has copied it. Its label takes the place of the proof.
	Copied bool `json:"copied,omitzero"`
}

// firstMark is beyond the bytes that other programs lock, and marks is how many there are.
const firstMark, marks = 1 << 32, 1 << 61

func (c *chain) takeIdentity() error {
	backing, err := c.describeBacking()
	if err != nil {
		return err
	}
	c.identity = Identity{Mark: firstMark + rand.Int64N(marks), Backing: backing}
	return setLock(c.lockFile, unix.F_RDLCK, c.identity.Mark)
}

func (c *chain) describeBacking() (descriptions []string, err error) {
	for _, l := range c.layers[1:] {
		description, err := l.describe()
		if err != nil {
			return nil, err
		}
		descriptions = append(descriptions, description)
	}
	return descriptions, nil
}

// describe tells a backing file from all others.
func (i *image) describe() (string, error) {
	if i.isDevice() {
		id, _, err := identifyDevice(i)
		return id, err
	}
	return cmp.Or(i.note.Description, i.describeFile()), nil
}

// prove fails unless the chain is the source's, and its storage answers now.
func (c *chain) prove(source Identity) error {
	path := c.top().file.Name()
	if source.Copied && strings.HasPrefix(filepath.Base(path), guestfile.OwnPrefix) {
		return cmp.Or(c.checkAdopted(), c.proveBases(source))
	}
	found, err := findLockIn(c.lockFile, source.Mark, 1)
	if err != nil {
		return err
	}
	// Some other program may have locked the whole file.
	if found.Type != unix.F_RDLCK || found.Start != source.Mark || found.Len != 1 {
		return fmt.Errorf("the disk %s is not the one that the guest is writing, for its source has no lock on %s; "+
			"the path must lead to one file on storage that both hosts share, mounted with locks, and the image must not have been replaced since the guest booted",
			path, c.lockFile.Name())
	}
	if !slices.Equal(c.identity.Backing, source.Backing) {
		return fmt.Errorf("the backing files of the disk %s are not those that the guest is reading: its source has %q, and this host has %q", path, source.Backing, c.identity.Backing)
	}
	// After NFS has lost a lease, a descriptor that held a lock fails every read and write.
	for _, l := range c.layers {
		if _, err := l.readCopy(0, sectorSize); err != nil {
			return err
		}
	}
	return nil
}

// Identity is what Verify needs on another host. Only a copy that has run has one.
func (d *Disk) Identity() Identity {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.writable {
		return Identity{}
	}
	return d.chain.identity
}

// Verify opens a staged copy's image, proves that it is the source's, and tests the very
// descriptors that the guest would use. It returns a Busy error until it is done. The image
// is closed again after the lease, unless Expect is called first.
func (d *Disk) Verify(source Identity, lease time.Duration) error {
	return d.poll(&d.verifying, func() error {
		// This goroutine alone has the chain meanwhile, so no lease can close it.
		c, err := d.takeChain()
		if err != nil {
			return err
		}
		if err = d.checkChain(c, source); err == nil {
			d.unwritten.pin(c.lockFile, source.Move)
		}
		if err != nil || lease == 0 {
			c.close()
			return err
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		d.chain = c
		d.closesAt = time.Now().Add(lease)
		time.AfterFunc(lease, d.closeIfLapsed)
		return nil
	})
}

// takeChain takes the chain that is open, or else opens and locks one.
func (d *Disk) takeChain() (*chain, error) {
	d.mu.Lock()
	c, expected := d.chain, d.closesAt.IsZero()
	if c != nil && !expected {
		d.chain = nil
	}
	d.mu.Unlock()
	switch {
	case c != nil && expected:
		return nil, fmt.Errorf("the disk %s belongs to a guest that has arrived already", d.path)
	case c != nil:
		return c, nil
	}
	c, err := openChain(d.dirs, stagedPath(d.path), "") // the source had the ID, and prove finds the source's own lock
	if err != nil {
		return nil, err
	}
	if err := c.lockShared(d.dirs); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (d *Disk) checkChain(c *chain, source Identity) error {
	if err := c.prove(source); err != nil {
		return err
	}
	same := func(now, then Layer) bool {
		return now == then || now.Format == Qcow2 && then.Format == Qcow2 && now.Device == then.Device && now.alignment == then.alignment
	}
	if !slices.EqualFunc(c.shape(), d.layers, same) {
		return fmt.Errorf("the disk %s has changed its size or its backing files since this copy was staged; start the move again", d.path)
	}
	return nil
}

func (d *Disk) closeIfLapsed() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.closesAt.IsZero() && !time.Now().Before(d.closesAt) {
		d.closeChain()
	}
}

// Rest closes a staged copy's image. A copy that waits must be nothing to the storage: an
// NFS server that restarts lets the first host that has a file open take it from the others.
func (d *Disk) Rest() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tables = nil
	d.closeChain()
}

// closeChain does not wait for the storage. No request is under way, since a staged
// QEMU makes them only as it starts and as it loads.
func (d *Disk) closeChain() {
	if d.chain != nil {
		go d.chain.close()
		d.chain = nil
	}
}
