package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// A Base is a backing file of a local disk, as the source of a move has it.
type Base struct {
	Name string `json:"name"` // by which the layer above opens it

	// Description is as in an Identity. It is empty for a local file, which the move copies or compares.
	Description string   `json:"description,omitzero"`
	Note        BaseNote `json:"note,omitzero"`
}

// Bases describes each backing file in turn, if the disk has that ID.
func Bases(dirs guestfile.Dirs, path string, id fleet.DiskID) ([]Base, error) {
	var bases []Base
	err := runErrand(path, func() error {
		c, err := openChain(dirs, path, id)
		if err != nil {
			return err
		}
		defer c.close()
		for _, l := range c.layers[1:] {
			base := Base{Name: l.file.Name()}
			if l.mayBeShared() {
				base.Note = l.note
				base.Description, err = l.describe()
			} else {
				err = l.checkUnwritten() // its copy will have a time stamp of its own
			}
			if err != nil {
				return err
			}
			bases = append(bases, base)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return bases, nil
}

// Check says why Adopt would refuse a copy for this backing file, as far as that shows before the copy.
func (b Base) Check(dirs guestfile.Dirs) error {
	return runErrand(b.Name, func() error {
		if _, err := os.Lstat(b.Name); os.IsNotExist(err) && b.Description == "" {
			return checkIsBaseImage(dirs, b.Name, dirs.IsPlaceOfBaseImage(filepath.Clean(b.Name)))
		}
		found, err := openImage(dirs, b.Name, unix.O_RDONLY)
		if err != nil {
			return err
		}
		defer found.file.Close()
		path, err := found.realPath()
		if err == nil && b.Description != "" {
			err = found.checkIs(b)
		}
		if err != nil {
			return err
		}
		return checkIsBaseImage(dirs, b.Name, dirs.HasBaseImage(path))
	})
}

func checkIsBaseImage(dirs guestfile.Dirs, name string, is bool) error {
	if is || dirs.AllowsAll() {
		return nil
	}
	return fmt.Errorf("the backing file %s is not a base image on this host; link to it from the directory %q, as the VM's host does", name, guestfile.BaseImages)
}

// checkIs fails unless an image is the source's shared backing file, or the one that the move has verified.
func (i *image) checkIs(source Base) error {
	if source.Description == "" {
		opened, errOpened := i.file.Stat()
		if verified, err := os.Stat(filepath.Clean(source.Name)); err != nil || errOpened != nil || !os.SameFile(opened, verified) {
			return fmt.Errorf("the backing file %s does not lead to %s on this host; make the same symbolic links on both hosts", i.file.Name(), filepath.Clean(source.Name))
		}
		return nil
	}
	i.note = BaseNote{} // an earlier stay may have left another
	i.recall(source.Note)
	ours, err := i.describe()
	if err == nil && ours != source.Description {
		return i.notTheSources()
	}
	return err
}

// Backing is what the source of a move has said of a local disk's backing files.
type Backing struct {
	Bases []Base

	// OnlyLocal is true if Bases leaves out the shared files, as an agent of the last release does. Those
	// of a running guest are then proved by its Identity, and a stopped one's by their Traces' Fingerprints.
	OnlyLocal, Running bool
	Fingerprints       []string // of every layer
}

// checkBases returns the indices of the backing files that only a running guest's Identity can prove.
func (c *chain) checkBases(source Backing) (unproved []byte, err error) {
	if !source.OnlyLocal && len(source.Bases) != len(c.layers)-1 {
		return nil, fmt.Errorf("the disk has %d backing files here, and %d on its source", len(c.layers)-1, len(source.Bases))
	}
	bases := source.Bases
	for n, l := range c.layers[1:] {
		switch {
		case len(bases) > 0 && (!source.OnlyLocal || bases[0].Name == filepath.Clean(l.file.Name())):
			bases, err = bases[1:], l.checkIs(bases[0])
		case !l.mayBeShared():
			err = l.notTheSources()
		case source.Running:
			unproved = append(unproved, byte(n))
		default:
			err = c.checkFingerprint(n+1, source.Fingerprints)
		}
		if err != nil {
			return nil, err
		}
	}
	return unproved, nil
}

func (c *chain) checkFingerprint(layer int, source []string) error {
	ours, err := (&chain{layers: c.layers[layer:]}).fingerprint()
	if err == nil && (len(source) != len(c.layers) || source[layer] != ours) {
		return c.layers[layer].notTheSources()
	}
	return err
}

// unprovedAttribute carries what checkBases has returned to the copy's keeper.
const unprovedAttribute = "user.ferry.unproved"

// proveBases compares the backing files that Adopt could not with those that the guest has open.
func (c *chain) proveBases(source Identity) error {
	unproved := make([]byte, maxLayers)
	count, err := unix.Fgetxattr(c.top().fd(), unprovedAttribute, unproved)
	if err != nil && err != unix.ENODATA {
		return os.NewSyscallError("fgetxattr", err)
	}
	for n, ours := range c.identity.Backing {
		if slices.Contains(unproved[:max(count, 0)], byte(n)) && (n >= len(source.Backing) || source.Backing[n] != ours) {
			return c.layers[n+1].notTheSources()
		}
	}
	return nil
}

func (i *image) mayBeShared() bool { return i.isDevice() || !isOnLocalDrive(i.fileSystem()) }

func (i *image) notTheSources() error {
	return fmt.Errorf("the backing file %s is another file here than the one that the guest reads; mount the same storage on every host", i.file.Name())
}
