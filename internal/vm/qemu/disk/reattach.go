package disk

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// Exported is a Disk whose copy may run, as the next keeper is told of it. Its locks belong to its
// open files, and so never lapse.
type Exported struct {
	Layers       []exportedLayer
	LockFile     *exportedFile // nil if that is the image
	BackingLocks []exportedFile
	Identity     Identity
	FileSystem   int64
	WriteLimit   int64 // see FixSize
	Noted        bool  // the image may have this copy's note: see unwritten.go
	Unfinished   ipc.Slot
	Flusher      *ipc.Slot
}

type exportedFile struct {
	Name string
	Slot ipc.Slot
}

type exportedLayer struct {
	File        exportedFile
	Door        ipc.Slot
	Format      Format
	Device      bool
	ClusterSize int64
	Size        int64
	Alignment   int64
	Header      []byte // enough of it to say where the tables were
}

// Export takes the disk's flusher too, which may be nil.
func (d *Disk) Export(flusher *Flusher, files *ipc.Descriptors) *Exported {
	const fixedHeader = 104
	d.mu.Lock()
	defer d.mu.Unlock()
	leave := func(file *os.File) exportedFile { return exportedFile{file.Name(), files.AddFile(file)} }
	c := d.chain
	w := &Exported{Identity: c.identity, FileSystem: d.fileSystem, WriteLimit: d.writeLimit, Noted: d.unwritten.pinned.Load(), Unfinished: files.AddFile(d.unfinishedFile)}
	for n, l := range d.layers {
		w.Layers = append(w.Layers, exportedLayer{
			File: leave(c.layers[n].file), Door: files.AddFile(d.doors[n].listener), Header: c.layers[n].header[:fixedHeader],
			Format: l.Format, Device: l.Device, ClusterSize: l.ClusterSize, Size: l.size, Alignment: l.alignment,
		})
	}
	if c.lockFile != c.top().file {
		lockFile := leave(c.lockFile)
		w.LockFile = &lockFile
	}
	for _, file := range c.backingLocks {
		w.BackingLocks = append(w.BackingLocks, leave(file))
	}
	if flusher != nil {
		address := files.AddFile(flusher.address)
		w.Flusher = &address
	}
	return w
}

// Reattach asks nothing of the storage, which may not be answering. TakeOver must follow.
func (w *Exported) Reattach(dirs guestfile.Dirs, path string, files ipc.Descriptors) (d *Disk, flusher *Flusher, err error) {
	take := func(f exportedFile) *os.File { return files.File(f.Slot, f.Name) }
	c := &chain{identity: w.Identity}
	for _, l := range w.Layers {
		opened := &image{file: take(l.File), alignment: l.Alignment}
		if l.Device {
			opened.status.Mode = unix.S_IFBLK
		}
		shape := Layer{Format: l.Format, Device: l.Device, ClusterSize: l.ClusterSize, size: l.Size, alignment: l.Alignment}
		c.layers = append(c.layers, layer{image: opened, shape: shape, header: l.Header})
	}
	c.lockFile = c.top().file
	if w.LockFile != nil {
		c.lockFile = take(*w.LockFile)
	}
	for _, file := range w.BackingLocks {
		c.backingLocks = append(c.backingLocks, take(file))
	}
	if d, err = newDisk(dirs, path, c, w.FileSystem, true, files.File(w.Unfinished, "unfinished")); err != nil {
		return nil, nil, err
	}
	d.unwritten.pinned.Store(w.Noted)
	d.writeLimit = w.WriteLimit
	d.paused = true // as it may be, until Resumed
	for n, l := range w.Layers {
		d.doors[n].listener = files.File(l.Door, "listener")
	}
	if w.Flusher != nil {
		flusher = &Flusher{address: files.File(*w.Flusher, "flusher")}
	}
	return d, flusher, nil
}
