package disk

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// A Base is a backing file of a local disk, as the source of a move has it.
type Base struct {
	Name string `json:"name"` // by which the layer above opens it

	// Description is as in an Identity. It is empty for a local file, which the move copies or compares.
	Description string `json:"description,omitzero"`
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
			if l.isDevice() || !isOnLocalDrive(l.fileSystem()) {
				if base.Description, err = l.describe(); err != nil {
					return err
				}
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
	ours, err := i.describe()
	if err == nil && ours != source.Description {
		return fmt.Errorf("the backing file %s is another file here than the one that the guest reads; mount the same storage on every host", i.file.Name())
	}
	return err
}

func (c *chain) checkBases(source []Base) error {
	if len(source) != len(c.layers)-1 {
		return fmt.Errorf("the disk has %d backing files here, and its source has identified %d; if the source's agent is older, upgrade it", len(c.layers)-1, len(source))
	}
	for n, base := range source {
		if err := c.layers[n+1].checkIs(base); err != nil {
			return err
		}
	}
	return nil
}
