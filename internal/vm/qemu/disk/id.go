package disk

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// A path does not say which disk a VM has: each host may have its own file there. So a disk gets
// an ID before its VM first boots, and from then on openChain opens no other disk for that VM.
//
// An ID has two parts, because each is blind to something:
//
//   - A fingerprint of what the storage calls each layer. That tells a file from its copies, but
//     not from its twin on a machine that was cloned from the same template.
//   - A random mark, which is added to an extended attribute of the image. That tells the twins
//     apart, but `cp -a` copies it. Devices, and some file systems, cannot be marked.
//
// A mark ends in a digest of the file's name, by which the file knows its own marks even after
// its backing files, and so its fingerprint, have changed.

const marksAttribute = "user.ferry.marks"

// Identify gives an image that nobody is using a new ID. Its earlier IDs stay good.
func Identify(dirs guestfile.Dirs, path string) (fleet.DiskID, error) {
	var id fleet.DiskID
	err := runErrand(path, func() error {
		c, err := openChain(dirs, path, "")
		if err != nil {
			return err
		}
		defer c.close()
		if real, _ := c.top().realPath(); strings.Contains(real, "/"+guestfile.OwnPrefix) {
			return fmt.Errorf("the disk %s is a copy that Ferry may delete or overwrite; give the VM a copy of it under another name", path)
		}
		if err := c.prepareToBoot(dirs, ""); err != nil {
			return err
		}
		id, err = c.newID()
		return err
	})
	if err != nil {
		return "", err
	}
	return id, nil
}

func (c *chain) newID() (fleet.DiskID, error) {
	fingerprint, err := c.fingerprint()
	if err != nil || c.top().isDevice() {
		return fleet.DiskID(fingerprint), err
	}
	mark := c.top().sign(rand.Text())
	switch err := c.top().addMark(mark); {
	case errors.Is(err, unix.EOPNOTSUPP):
		return fleet.DiskID(fingerprint), nil
	case err != nil:
		return "", fmt.Errorf("mark the disk %s with an extended attribute: %w", c.top().file.Name(), err)
	}
	return fleet.DiskID(fingerprint + "." + mark), nil
}

// sign makes a mark for this file from the start of some random text.
func (i *image) sign(random string) string {
	random = random[:markLength-signatureLength]
	digest := sha256.Sum256([]byte(i.fileName() + random))
	return random + base32.StdEncoding.EncodeToString(digest[:])[:signatureLength]
}

// Traces are what a layer shows of the IDs that it may have been given, as some VM's own disk.
type Traces struct {
	Path        string
	Fingerprint string
	Marks       []string
	OwnMarks    []string // those that were made for this very file
	Unmarkable  bool     // this host cannot read its marks, if it has any
}

// Inspect describes an image, and then each backing file in turn. It changes and locks nothing.
// It refuses storage from which no guest may boot, so that a reboot learns of that before it stops its guest.
func Inspect(dirs guestfile.Dirs, path string) ([]Traces, error) { return inspect(dirs, path, true) }

// ReadTraces is Inspect for a disk that is not about to be used, and so need not be on storage that can fence a host.
func ReadTraces(dirs guestfile.Dirs, path string) ([]Traces, error) {
	return inspect(dirs, path, false)
}

func inspect(dirs guestfile.Dirs, path string, toBoot bool) ([]Traces, error) {
	var all []Traces
	err := runErrand(path, func() error {
		c, err := openChain(dirs, path, "")
		if err != nil {
			return err
		}
		defer c.close()
		if toBoot {
			if err := c.checkLockable(dirs); err != nil {
				return err
			}
		}
		for n := range c.layers {
			traces, err := (&chain{layers: c.layers[n:]}).traces()
			if err != nil {
				return err
			}
			all = append(all, traces)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

func (c *chain) traces() (t Traces, err error) {
	top := c.top()
	if t.Path, err = top.realPath(); err != nil {
		return t, err
	}
	if t.Fingerprint, err = c.fingerprint(); err != nil {
		return t, err
	}
	found, err := top.marks()
	t.Unmarkable = err != nil
	for _, mark := range found {
		if !wellFormedMark.MatchString(mark) || len(t.Marks) == maxMarks {
			continue
		}
		t.Marks = append(t.Marks, mark)
		if _, adopted := top.adoptedID(t.Fingerprint).Parts(); mark == adopted || top.sign(mark) == mark {
			t.OwnMarks = append(t.OwnMarks, mark)
		}
	}
	return t, nil
}

var wellFormedMark = regexp.MustCompile(fmt.Sprintf("^[A-Z2-7]{%d}$", markLength))

// checkID fails unless the chain has that ID.
func (c *chain) checkID(id fleet.DiskID) error {
	wanted, mark := id.Parts()
	fingerprint, err := c.fingerprint()
	if err != nil {
		return err
	}
	if fingerprint != wanted && c.top().adoptedID(fingerprint) != id {
		return c.wrongDisk("here that path leads to a copy or a replacement, or to other backing files")
	}
	if mark == "" {
		return nil
	}
	marks, err := c.top().marks()
	if err != nil {
		return fmt.Errorf("read the extended attributes of the disk %s: %w (on NFS, every host must mount version 4.2)", c.top().file.Name(), err)
	}
	if !slices.Contains(marks, mark) {
		return c.wrongDisk("here that path leads to a file that lacks the VM's mark")
	}
	return nil
}

func (c *chain) wrongDisk(evidence string) error {
	return fmt.Errorf("the disk %s is not the one that the guest is writing, or wrote when it last ran: %s; "+
		"mount the storage that has the VM's own disk, or, if you have replaced that disk on purpose, start the VM with --new-disk", c.top().file.Name(), evidence)
}

func (c *chain) fingerprint() (string, error) {
	names, err := c.describeBacking()
	if err != nil {
		return "", err
	}
	kind, name := "file-", c.top().fileName()
	if c.top().isDevice() {
		kind = fleet.DevicePrefix
		name, _, err = identifyDevice(c.top().image)
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", name, names))
	return fmt.Sprintf("%s%.12x", kind, digest), err
}

// fileName is what every host calls a file, for as long as the file exists. A file system soon
// gives a deleted file's inode number to another, but not its handle. Other file systems than
// these, such as FUSE, may make up a handle for each mount.
func (i *image) fileName() string {
	if kind := i.fileSystem(); kind == unix.NFS_SUPER_MAGIC || slices.Contains(localFileSystems, kind) {
		if handle, _, err := unix.NameToHandleAt(i.fd(), "", unix.AT_EMPTY_PATH); err == nil {
			return fmt.Sprintf("handle %x", handle.Bytes())
		}
	}
	return fmt.Sprint("inode ", i.status.Ino)
}

// marks lists the oldest first.
func (i *image) marks() ([]string, error) {
	value := make([]byte, maxMarks*(markLength+1))
	n, err := unix.Fgetxattr(i.fd(), marksAttribute, value)
	switch {
	case err == unix.ENODATA:
		return nil, nil
	case err != nil:
		return nil, err
	}
	return strings.Fields(string(value[:n])), nil
}

// addMark keeps the older marks, since a stopped VM may have one of them.
func (i *image) addMark(mark string) error {
	marks, err := i.marks()
	if err != nil {
		return err
	}
	marks = append(marks, mark)
	newest := marks[max(0, len(marks)-maxMarks):]
	if err := unix.Fsetxattr(i.fd(), marksAttribute, []byte(strings.Join(newest, " ")), 0); err != nil {
		return err
	}
	return i.file.Sync()
}
