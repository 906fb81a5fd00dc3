package disk

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// A source whose destination has vanished cannot know whether the guest wrote there, but the
// storage can. While the source still runs, the destination pins a note with the move's ID to the
// file that they both lock. It takes the note off, durably, before it lets the first write
// through. So a note proves that nothing was written, and no failure can forge that proof.

const unwrittenAttribute = "user.ferry.unwritten"

// ForMove adds a move's ID to the Identity of its source's disk, in JSON.
func ForMove(identity []byte, move string) ([]byte, error) {
	var source Identity
	if err := json.Unmarshal(identity, &source); err != nil {
		return nil, fmt.Errorf("read the identity of the VM's disk: %w", err)
	}
	source.Move = move
	return json.Marshal(source)
}

// A note is a destination's statement that it has not written.
type note struct {
	mu     sync.Mutex  // held while the storage works on the note
	move   string      // the latest for which it was pinned
	pinned atomic.Bool // or it may be
}

// pin is for a staged copy, which may be kept from one move for the next.
func (n *note) pin(to *os.File, move string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if move == "" || move == n.move {
		return
	}
	n.move = move
	n.pinned.Store(true)
	_ = unix.Fsetxattr(int(to.Fd()), unwrittenAttribute, []byte(move), 0) // without it, CheckUnwritten refuses
}

// remove must succeed before a write, and before QEMU or another copy could make one unseen.
func (n *note) remove(from *os.File) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.pinned.Load() {
		return nil
	}
	err := unix.Fremovexattr(int(from.Fd()), unwrittenAttribute)
	if err != nil {
		if _, unread := readNote(from); unread == unix.EOPNOTSUPP {
			n.pinned.Store(false)
			return nil
		} else if unread == unix.ENODATA {
			err = nil
		}
	}
	if err == nil {
		err = from.Sync()
	}
	if err != nil {
		return fmt.Errorf("remove the attribute %s from %s: %w", unwrittenAttribute, from.Name(), err)
	}
	n.pinned.Store(false)
	return nil
}

// RemoveNote comes before a copy's own move, or it would later take off the note of its
// destination. It returns a Busy error until it is done.
func (d *Disk) RemoveNote() error {
	if !d.unwritten.pinned.Load() {
		return nil
	}
	return d.Settle(func() {})
}

func readNote(file *os.File) (move string, err error) {
	value := make([]byte, maxNote)
	n, err := unix.Fgetxattr(int(file.Fd()), unwrittenAttribute, value)
	if err != nil {
		return "", err
	}
	return string(value[:n]), nil
}

// CheckUnwritten fails unless the storage shows that the released source of a move is the only
// copy that has the disk, and that the disk is as it was at the pause. The source's identity
// is one that ForMove has returned.
func CheckUnwritten(dirs guestfile.Dirs, path string, identity []byte) error {
	var source Identity
	if err := json.Unmarshal(identity, &source); err != nil {
		return fmt.Errorf("read the identity of the disk %s: %w", path, err)
	}
	return runErrand(path, func() error {
		c, err := openChain(dirs, path, "") // prove finds the source's own lock
		if err != nil {
			return err
		}
		defer c.close()
		if err := c.openLockFile(dirs); err != nil {
			return err
		}
		if c.identity.Backing, err = c.describeBacking(); err != nil {
			return err
		}
		if err := errors.Join(c.prove(source), checkFences(c.lockFile)); err != nil {
			return err
		}
		// In this order, since a copy that has no lock can write no more.
		if err := c.checkNoOtherCopy(source); err != nil {
			return err
		}
		return c.checkNote(source.Move)
	})
}

// checkNoOtherCopy looks for any mark but the source's.
func (c *chain) checkNoOtherCopy(source Identity) error {
	for _, span := range [][2]int64{{firstMark - 1, source.Mark}, {source.Mark + 1, firstMark + marks + 1}} {
		found, err := findLockIn(c.lockFile, span[0], span[1]-span[0])
		if err != nil {
			return err
		}
		if found.Type != unix.F_UNLCK {
			return fmt.Errorf("another copy of the VM still has the disk %s locked, and may be running; power its host off, wait until the storage gives the lock up "+
				"(about 90 s on NFS), and repeat this command", c.top().file.Name())
		}
	}
	return nil
}

func (c *chain) checkNote(move string) error {
	const cure = "the paused memory could corrupt it, so use --boot"
	var fresh unix.Statx_t // NFS may have cached the file's attributes
	if err := unix.Statx(int(c.lockFile.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_CTIME, &fresh); err != nil {
		return fmt.Errorf("inspect %s: %w", c.lockFile.Name(), err)
	}
	switch noted, err := readNote(c.lockFile); {
	case err == nil && noted == move:
		return nil
	case err == nil, err == unix.ENODATA:
		return fmt.Errorf("the disk %s may have been written since the VM was paused; %s", c.top().file.Name(), cure)
	case err == unix.EOPNOTSUPP:
		return fmt.Errorf("the storage of the disk %s has no extended attributes, and so cannot show whether the disk has been written since the VM was paused; %s", c.top().file.Name(), cure)
	default:
		return fmt.Errorf("read the extended attributes of %s: %w", c.lockFile.Name(), err)
	}
}
