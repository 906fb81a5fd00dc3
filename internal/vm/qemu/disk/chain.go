package disk

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// A chain is the open files of one disk.
type chain struct {
	layers   []layer  // the image that the guest writes, and then each backing file in turn
	lockFile *os.File // see lock.go; nil until the chain is locked
	identity Identity // empty until then

	backingLocks []*os.File // the lock files of backing files that are block devices
}

type layer struct {
	*image
	shape  Layer
	header []byte
}

// A Layer is what QEMU is told of an image or of a backing file.
type Layer struct {
	Format      Format
	Device      bool  // a block device, and not a file
	ClusterSize int64 // of a qcow2 layer
	size        int64 // requests end at or before this offset
	alignment   int64
}

// Size is how much of the layer this copy serves.
func (l Layer) Size() int64 { return l.size }

// Check says why this host cannot serve an image, or returns nil. It takes no lock.
func Check(dirs guestfile.Dirs, path string, id fleet.DiskID) error {
	return runErrand(path, func() error {
		opened, err := openChain(dirs, stagedPath(path), id)
		if err != nil {
			return err
		}
		defer opened.close()
		if top := opened.top(); top.isDevice() {
			_, err = findDeviceLock(dirs, top.image)
			return err
		}
		return checkLostLocksStayLost(opened.top().file)
	})
}

// openChain opens backing files itself, so that they are confined to dirs as the image is.
// It refuses any other disk than the one with that ID, unless the ID is empty.
func openChain(dirs guestfile.Dirs, path string, id fleet.DiskID) (*chain, error) {
	return openChainFor(unix.O_RDWR, dirs, path, id)
}

func openChainFor(access int, dirs guestfile.Dirs, path string, id fleet.DiskID) (*chain, error) {
	c := new(chain)
	backing, format, err := c.add(dirs, path, formatOf(path), access)
	for err == nil && backing != "" {
		if len(c.layers) == maxLayers {
			err = fmt.Errorf("the disk %s has more than %d backing files; merge some with qemu-img rebase", path, maxLayers-1)
			break
		}
		backing, format, err = c.add(dirs, backing, format, unix.O_RDONLY)
		if err != nil {
			err = fmt.Errorf("open a backing file of %s: %w", path, err)
		}
	}
	if err == nil {
		c.recallBases()
	}
	if err == nil && id != "" {
		err = c.checkID(id)
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

// add opens one more layer, and returns the path of its backing file, if it has one.
func (c *chain) add(dirs guestfile.Dirs, path string, format Format, access int) (backing string, backingFormat Format, err error) {
	opened, err := openImage(dirs, path, access)
	if err != nil {
		return "", "", err
	}
	c.layers = append(c.layers, layer{image: opened})
	l := &c.layers[len(c.layers)-1]
	l.shape = Layer{Format: format, Device: l.isDevice(), size: l.roundUp(l.size), alignment: l.alignment}
	if l.header, err = l.readCopy(0, headerSize); err != nil || format == Raw {
		return "", "", err
	}

	h := header(l.header)
	if err = h.check(); err == nil {
		backing, backingFormat, err = h.backingFile()
	}
	if err != nil {
		return "", "", fmt.Errorf("the disk %s cannot be used: %w", path, err)
	}
	l.shape.size = l.roundUp(l.size + h.growth())
	l.shape.ClusterSize = h.clusterSize()
	if backing != "" && !filepath.IsAbs(backing) {
		backing = filepath.Dir(path) + "/" + backing
	}
	return backing, backingFormat, nil
}

// checkBaseImages fails unless every backing file is a base image, and the image itself is not.
// An image may be a tenant's, so the names in its header give it no right to anything.
func (c *chain) checkBaseImages(dirs guestfile.Dirs) error {
	if dirs.AllowsAll() {
		return nil
	}
	for n, l := range c.layers {
		path, err := l.realPath()
		if err != nil {
			return err
		}
		switch isBase := dirs.HasBaseImage(path); {
		case n == 0 && isBase:
			return fmt.Errorf("the disk %s is a base image, and a VM that wrote to it would ruin its overlays; give the VM a copy, or an overlay made with qemu-img create -b", l.file.Name())
		case n > 0 && !isBase:
			return fmt.Errorf("the disk %s names %s as a backing file, which is not a base image; if every tenant may read that file, link to it from a directory %q in the guests' directory, such as %s; "+
				"otherwise make a disk without backing files, with qemu-img convert", c.top().file.Name(), path, guestfile.BaseImages, filepath.Join(dirs[0], guestfile.BaseImages))
		}
	}
	return nil
}

func (c *chain) top() layer { return c.layers[0] }

func (c *chain) shape() (shape []Layer) {
	for _, l := range c.layers {
		shape = append(shape, l.shape)
	}
	return shape
}

// close gives up the locks too.
func (c *chain) close() {
	for _, l := range c.layers {
		l.file.Close()
	}
	for _, file := range c.backingLocks {
		file.Close()
	}
	if c.lockFile != nil {
		c.lockFile.Close() // which may be the image, and closed already
	}
}
