package disk

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/vm/diskreader"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// A View is a fill.Disk: it reads a disk as its guest sees it, while that guest runs on another host. What it
// reads may be out of date or torn. It reads only the images that it is given, whatever their headers name.
type View struct {
	io.ReaderAt
	images []fill.Disk
}

// Add puts an image under those that the view has, or on top if it has none. The view closes it, even after an error.
func (v *View) Add(image fill.Disk, format Format) (err error) {
	v.images = append(v.images, image)
	var layer io.ReaderAt = image
	if format == Qcow2 {
		if layer, err = newQcow2Reader(image); err != nil {
			return err
		}
	} else if format != Raw {
		return errors.New("the image is neither raw nor qcow2")
	}
	lowest := &v.ReaderAt
	for *lowest != nil {
		above, isQcow2 := (*lowest).(*qcow2Reader)
		if !isQcow2 {
			return errors.New("a raw image can have no backing file")
		}
		lowest = &above.backing
	}
	*lowest = layer
	return nil
}

// Size, IsLocal and Close are described at [fill.Disk].
func (v *View) Size() int64 {
	if top, isQcow2 := v.ReaderAt.(*qcow2Reader); isQcow2 {
		return int64(top.virtualSize())
	}
	return v.images[0].Size()
}

func (v *View) IsLocal() bool {
	return !slices.ContainsFunc(v.images, func(image fill.Disk) bool { return !image.IsLocal() })
}

func (v *View) Close() (err error) {
	for _, image := range v.images {
		err = errors.Join(err, image.Close())
	}
	return err
}

// OpenView opens the disk of a guest until ctx ends, if that is the disk with that ID.
func OpenView(ctx context.Context, dirs guestfile.Dirs, path string, id fleet.DiskID) (fill.Disk, error) {
	c, err := openChainFor(unix.O_RDONLY, dirs, stagedPath(path), id)
	if err != nil {
		return nil, err
	}
	defer c.close()
	if id == "" { // an ID covers the backing files
		if err := c.checkBaseImages(dirs); err != nil {
			return nil, err
		}
	}
	view := new(View)
	for _, l := range c.layers {
		image, err := ReadDirect(ctx, l.file, diskreader.Owner{})
		if err == nil {
			err = view.Add(image, l.shape.Format)
		}
		if err != nil {
			return nil, errors.Join(err, view.Close())
		}
	}
	return view, nil
}

// ReadDirect is diskreader.OpenFile, and finds out whether the file is local.
func ReadDirect(ctx context.Context, file *os.File, owner diskreader.Owner) (fill.Disk, error) {
	status, err := file.Stat()
	return diskreader.OpenFile(ctx, file, owner, err == nil && status.Mode().IsRegular() && isOnLocalDrive(fileSystemOf(file)))
}
