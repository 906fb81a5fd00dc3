package localdisk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// An arrival is the destination's side of a copy.
type arrival struct {
	*session
	set     Set
	move    string
	admit   Admit
	files   []openFile
	unnamed map[string]bool     // the read-only files that the host lacks, by path
	sizes   map[int]fleet.Bytes // the latest that the source has given

	blocksAtFirst map[string]int64 // by path, what each file that is filled had on the drive

	receiver atomic.Pointer[pages.Receiver]
	conns    atomic.Int32
	whole    atomic.Bool // flushed, and verified
	running  atomic.Bool // the VM is, so the copy is never whole, and arrives only by the handover

	strangers strangerWatch
	pinned    sync.Map // by path, the os.FileInfo of each read-only file

	// writing is shared by the channels. No byte of a file changes once frozen is set.
	writing sync.RWMutex
	frozen  bool
}

type arrivalKey struct{ from, move string }

// An Admit function makes the last check of a verified copy, and may mark the files as the VM's
// own. It need not sync them. find returns the hidden name that each file has until the copy is
// live.
type Admit func(ctx context.Context, find func(path string) string) error

// Accept begins a move on its destination, given the source's label. A spare becomes the start of
// the new copy.
func (h *Host) Accept(set Set, from string, offer handover.DiskLabel, admit Admit) error {
	if len(set.Files) == 0 || set.Files[0].ReadOnly || !slices.Equal(set.writable(), set.Files[:len(set.writable())]) {
		return fmt.Errorf("%s has not offered first the disks that %s writes", from, set.VM)
	}
	h.beginning.Lock()
	defer h.beginning.Unlock()
	if err := h.preparePlaces(set); err != nil {
		return err
	}
	set.CameFrom, set.Brought = from, h.leftBases(set.ID)
	set, err := h.claim(set)
	if err != nil {
		return err
	}
	incoming, err := h.relabel(set, func(c *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		if (label.State == handover.DiskAbandoned || label.State == handover.DiskDamaged) && len(set.hidden()) == 0 {
			label = handover.DiskLabel{} // an operator has taken that copy away
		}
		if label.MayBoot() && len(set.hidden()) == 0 && !mayExist(set.Files[0].Path) {
			label.State = handover.DiskSpare // likewise
		}
		incoming, err := label.Accept(offer, from)
		if err != nil {
			return label, fmt.Errorf("%w; see %s", err, set.Files[0].hiddenPath())
		}
		c.endArrival()
		if earlier := c.latest(set); earlier.mayBeRevealed(label) {
			err = earlier.conceal()
		}
		if err == nil && label.MayDelete() && h.config.GateOf(set.VM) == "" {
			err = h.checkNotInUse(set)
		}
		if err != nil {
			return label, err
		}
		return incoming, h.replaceFiles(set, label)
	})
	if err != nil {
		return err
	}
	_, err = h.relabel(set, func(c *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		if label != incoming {
			return label, errEnded
		}
		a, err := h.openArrival(set, from, offer.Move, admit)
		if c.arrival.Store(a); err == nil {
			err = h.note(a.set, label)
		}
		return label, err
	})
	return err
}

// acceptReadOnly is Accept for files that need no label.
func (h *Host) acceptReadOnly(set Set, from, move string, admit Admit) error {
	h.beginning.Lock()
	defer h.beginning.Unlock()
	if err := h.preparePlaces(set); err != nil {
		return err
	}
	set.Brought = h.leftBases(set.ID)
	a, err := h.openArrival(set, from, move, admit)
	if err != nil {
		return err
	}
	if err := h.saveBrought(a.set); err != nil {
		a.end(err)
		return err
	}
	return nil
}

var errEnded = errors.New("the move of the disk has ended")

// CheckRoom says why the host could not take a set. It changes nothing.
func (h *Host) CheckRoom(set Set) error {
	_, err := h.findRoom(set)
	return err
}

// findRoom checks that the host can take a set, and returns the spares that must be deleted to make
// room.
func (h *Host) findRoom(set Set) ([]Labelled, error) {
	if set.roomToGrow() < 0 {
		return nil, fmt.Errorf("the local files of %s are over 16TiB long in all, which is more than Ferry can copy; move the largest to shared storage", set.VM)
	}
	var lacking []File
	outdated := h.OutdatedBases(set)
	for _, f := range set.Files {
		if slices.Contains(outdated, f.Path) {
			f.Allocated = max(0, f.Allocated-allocated(f.Path))
			lacking = append(lacking, f)
			continue
		}
		if !f.isLacking() {
			if set.HasDisk() && h.dirsFor(set, f).Holds(f.Path) && !f.looksTheSameHere() {
				return nil, differs(f.Path)
			}
			continue
		}
		if err := h.checkPlace(set, f); err != nil {
			return nil, err
		}
		if mayExist(f.Path) && !h.hasRevealed(f) {
			return nil, fmt.Errorf("another file is at %s, which is not the one that the guest is writing, and Ferry does not overwrite it; move that file elsewhere", f.Path)
		}
		lacking = append(lacking, f)
	}
	if len(lacking) == 0 {
		return nil, nil
	}
	return h.sparesInTheWay(set, lacking)
}

// hasRevealed reports whether a file's real name is one that an unfinished move has given to a hidden copy.
func (h *Host) hasRevealed(f File) bool {
	return disk.HasBothNames(f.Path) && slices.ContainsFunc(h.Known(), func(l Labelled) bool { return l.writes(f) && l.mayBeRevealed(l.Label) })
}

// preparePlaces makes room for the files that the host lacks, and their directories.
func (h *Host) preparePlaces(set Set) error {
	spares, err := h.findRoom(set)
	for _, spare := range spares {
		err = errors.Join(err, h.DeleteSpare(spare.Set, "its space is needed for "+set.VM))
	}
	for _, path := range h.OutdatedBases(set) {
		if err == nil {
			h.config.Log.Info("deleting an outdated base image that an aborted move has left", "vm", set.VM, "image", path)
			err = durable.Remove(path)
		}
	}
	for _, f := range set.Files {
		if err == nil && f.isLacking() {
			err = set.makeDir(filepath.Dir(f.Path))
		}
	}
	return err
}

func (h *Host) openArrival(set Set, from, move string, admit Admit) (*arrival, error) {
	set.Inodes, set.Brought = map[string]uint64{}, maps.Clone(set.Brought)
	a := &arrival{set: set, move: move, admit: admit, unnamed: map[string]bool{}, sizes: map[int]fleet.Bytes{}, blocksAtFirst: map[string]int64{}}
	for _, f := range set.Files {
		var opened *os.File
		var err error
		switch {
		case !f.ReadOnly:
			opened, err = os.OpenFile(f.hiddenPath(), os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
		case mayExist(f.Path):
			opened, err = h.dirsFor(set, f).Open(f.Path, os.O_RDONLY)
		default:
			a.unnamed[f.Path] = true
			opened, err = os.OpenFile(filepath.Dir(f.Path), os.O_RDWR|unix.O_TMPFILE, 0o600)
		}
		if err == nil {
			a.files = append(a.files, openFile{File: f, handle: opened})
			err = a.resize(a.files[len(a.files)-1])
		}
		if err != nil {
			closeAll(a.files)
			return nil, err
		}
	}
	a.session = newSession(h.ctx, from)
	h.arrivals.Store(arrivalKey{from, move}, a)
	context.AfterFunc(a.ctx, func() {
		h.arrivals.CompareAndDelete(arrivalKey{from, move}, a)
		a.freeze()
		closeAll(a.files)
	})
	return a, nil
}

// fills reports whether the move may write a file. It only compares any other.
func (a *arrival) fills(f File) bool { return !f.ReadOnly || a.unnamed[f.Path] }

func differs(path string) error {
	return fmt.Errorf("%s has other contents on the destination, and Ferry does not overwrite it; give each image a name of its own", path)
}

func (a *arrival) resize(f openFile) error {
	var status unix.Stat_t
	switch err := unix.Fstat(f.fd(), &status); {
	case err != nil:
		return os.NewSyscallError("fstat", err)
	case !a.fills(f.File) && status.Size != int64(f.Size):
		return differs(f.Path)
	case !a.fills(f.File):
		return a.pin(f)
	case status.Nlink > 1:
		return fmt.Errorf("%s has another hard link, so Ferry does not overwrite it", f.Name())
	}
	a.set.Inodes[f.Path], a.blocksAtFirst[f.Path] = status.Ino, status.Blocks
	a.noteBrought(f.File, &status)
	// A spare has the permissions of an earlier time, and is to get new data.
	return cmp.Or(Access{Mode: 0o600, UID: uint32(os.Geteuid()), GID: uint32(os.Getegid())}.apply(f.handle, 0o600), f.dropLibvirtsClaim(), f.Truncate(int64(f.Size)))
}

// dropLibvirtsClaim removes the attributes in which libvirt counts the domains that use a file, and
// remembers its owner. A copy that lost its real name before libvirt had let go of it still has them.
func (f openFile) dropLibvirtsClaim() error {
	for _, driver := range []string{"dac", "selinux"} {
		for _, prefix := range []string{"", "ref_", "timestamp_"} {
			if err := unix.Fremovexattr(f.fd(), "trusted.libvirt.security."+prefix+driver); err != nil && !lacksAttribute(err) && err != unix.EPERM {
				return &os.PathError{Op: "remove libvirt's attributes from", Path: f.Name(), Err: err}
			}
		}
	}
	return nil
}

func (a *arrival) freeze() {
	a.writing.Lock()
	defer a.writing.Unlock()
	a.frozen = true
}

// whileFilling calls change unless the files are frozen.
func (a *arrival) whileFilling(change func() error) error {
	a.writing.RLock()
	defer a.writing.RUnlock()
	if a.frozen {
		return errEnded
	}
	return change()
}

// endArrival ends the incoming copy, if any, and returns once nothing can write the files. It
// returns the move's id if the copy was complete.
func (c *diskCopy) endArrival() (wholeIn string) {
	a := c.arrival.Swap(nil)
	if a == nil {
		return ""
	}
	a.end(errEnded)
	if a.freeze(); !a.whole.Load() {
		return ""
	}
	return a.move
}

type filler struct {
	arrival *arrival
	file    openFile
}

func (w filler) WriteAt(data []byte, offset int64) (n int, err error) {
	err = w.arrival.whileFilling(func() error {
		if err := w.arrival.strangers.check(); err != nil {
			return err
		}
		if n, err = w.file.writeSparsely(data, offset); err != nil {
			return cmp.Or(errors.Unwrap(err), err) // without the path
		}
		return w.file.checkHeadroom(w.arrival.blocksAtFirst[w.file.Path])
	})
	return n, err
}

// writeOut writes the files to the drive and drops them from the page cache, so that later reads
// come from the drive. A failure ends the move, because the kernel reports a lost write only once.
func (a *arrival) writeOut() error {
	for _, f := range a.files {
		if !a.fills(f.File) {
			continue
		}
		if err := cmp.Or(a.keepReservation(f), unix.SyncFileRange(f.fd(), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT), f.dropCache()); err != nil {
			return fmt.Errorf("write %s on the destination: %w", f.Path, err)
		}
	}
	return nil
}

// complete finishes a verified copy: it sets the files' owners and modes, calls admit, and syncs
// the files. New read-only files get their names before admit, because opening the disk may need
// them.
func (a *arrival) complete() error {
	err := a.whileFilling(func() error {
		for _, f := range a.files {
			if !a.fills(f.File) {
				continue
			}
			access, err := a.set.accessHere(f.File)
			if err == nil {
				err = access.apply(f.handle, 0o666)
			}
			if err != nil {
				return err
			}
			if a.unnamed[f.Path] {
				if err := cmp.Or(f.takeSourcesTime(), a.pin(f)); err != nil {
					return err
				}
				// If another move has been first, the next attempt compares that file.
				if err := unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", f.fd()), unix.AT_FDCWD, f.Path, unix.AT_SYMLINK_FOLLOW); err != nil {
					return &os.PathError{Op: "link", Path: f.Path, Err: err}
				}
			}
		}
		if err := a.admit(a.ctx, a.set.Find); err != nil {
			return err
		}
		for _, f := range a.files {
			if a.fills(f.File) {
				if err := f.syncWithName(); err != nil {
					return fmt.Errorf("flush %s on the destination: %w", f.Path, err)
				}
			}
		}
		return nil
	})
	if !a.running.Load() {
		a.freeze()
		a.whole.Store(err == nil)
	}
	return err
}

// flush syncs the data of a running VM's disks. Their names are durable already.
func (a *arrival) flush() error {
	return wait.Each(a.files[:len(a.set.writable())], func(f openFile) error {
		if err := a.whileFilling(func() error { return unix.Fdatasync(f.fd()) }); err != nil {
			return fmt.Errorf("flush %s on the destination: %w", f.Path, err)
		}
		return nil
	})
}

func (f openFile) syncWithName() error { return cmp.Or(f.Sync(), durable.SyncDirOf(f.Path)) }

// keepReservation allocates the holes of a disk that has almost none on its source, so that a full drive cannot
// fail its guest's writes. Even a preallocated qcow2 image has small holes among its tables.
func (a *arrival) keepReservation(f openFile) error {
	lacks := f.Size - allocated(f.hiddenPath())
	if f.ReadOnly || f.Allocated < f.Size-f.Size/100 || lacks <= 0 {
		return nil
	}
	return a.whileFilling(func() error {
		free, err := freeBeside(f.File)
		if err = cmp.Or(err, a.strangers.check()); err == nil && free >= lacks {
			_ = unix.Fallocate(f.fd(), unix.FALLOC_FL_KEEP_SIZE, 0, int64(f.Size)) // some file systems reserve nothing
		}
		return err
	})
}
