package disk

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// A local disk that has moved is another file, and keeps its ID. An extended attribute ties that ID to the
// new file's fingerprint. A copy made with `cp -a` has the attribute too, but another fingerprint.

const movedAttribute = "user.ferry.moved"

// IsLocal reports whether a path is on a drive, with a kind of file system that hosts cannot share.
func IsLocal(path string) bool {
	var status unix.Statfs_t
	return unix.Statfs(path, &status) == nil && isOnLocalDrive(int64(status.Type))
}

func isOnLocalDrive(fileSystem int64) bool {
	return slices.Contains(localFileSystems, fileSystem) && fileSystem != unix.TMPFS_MAGIC && fileSystem != unix.RAMFS_MAGIC
}

// Adopt gives a verified copy of a disk that disk's ID and generation, if it has the source's backing
// files. The caller must sync the file.
func Adopt(dirs guestfile.Dirs, path string, id fleet.DiskID, generation uint32, source Backing) error {
	c, err := openChain(dirs, path, "")
	if err != nil {
		return err
	}
	defer c.close()
	unproved, errBases := c.checkBases(source) // first, since it gives the backing files the source's notes
	fingerprint, err := c.fingerprint()
	if err := cmp.Or(err, c.checkBaseImages(dirs), errBases); err != nil {
		return err
	}
	_, mark := id.Parts()
	for name, value := range map[string]string{
		movedAttribute: fingerprint + " " + string(id), marksAttribute: mark, generationAttribute: fmt.Sprint(generation),
		unprovedAttribute: string(unproved), basesAttribute: string(c.packNotes()),
	} {
		if err := unix.Fsetxattr(c.top().fd(), name, []byte(value), 0); err != nil {
			return fmt.Errorf("mark the disk %s with an extended attribute: %w", path, err)
		}
	}
	return nil
}

// checkAdopted fails unless a copy still has the backing files with which it was adopted.
func (c *chain) checkAdopted() error {
	fingerprint, err := c.fingerprint()
	if err == nil && c.top().adoptedID(fingerprint) == "" {
		return fmt.Errorf("%s, or one of its backing files, has been replaced or written since it was copied", c.top().file.Name())
	}
	return err
}

// adoptedID returns the ID that Adopt gave to the chain with that fingerprint, or "".
func (i *image) adoptedID(fingerprint string) fleet.DiskID {
	value := make([]byte, 256)
	n, _ := unix.Fgetxattr(i.fd(), movedAttribute, value) // most disks have never moved
	if id, found := strings.CutPrefix(string(value[:max(n, 0)]), fingerprint+" "); found {
		return fleet.DiskID(id)
	}
	return ""
}

// LockAlone keeps any VM from booting from an image until the file is closed. It fails if one has.
func LockAlone(file *os.File) error {
	c := &chain{layers: []layer{{image: &image{file: file}}}, lockFile: file}
	if err := c.setLocks(unix.F_RDLCK); err != nil {
		return err
	}
	return c.checkAlone()
}

// HiddenPath is where a host keeps a copy of a local disk that may not boot.
func HiddenPath(path string) string {
	return filepath.Join(filepath.Dir(path), guestfile.OwnPrefix+"copy."+filepath.Base(path))
}

// stagedPath is where a staged copy finds its disk.
func stagedPath(path string) string {
	if _, err := os.Lstat(path); errors.Is(err, os.ErrNotExist) {
		if _, err := os.Lstat(HiddenPath(path)); err == nil {
			return HiddenPath(path)
		}
	}
	return path
}

// Growth is how much the file of a qcow2 image can grow.
func Growth(file *os.File) (fleet.Bytes, error) {
	first, err := (&image{file: file, alignment: headerSize}).readCopy(0, headerSize)
	if err != nil {
		return 0, err
	}
	return fleet.Bytes(header(first).growth()), nil
}

// IsLocal is the package's IsLocal for the image.
func (d *Disk) IsLocal() bool { return isOnLocalDrive(d.fileSystem) }

// AsCopied marks an identity as that of a disk which the move has copied to its destination.
func AsCopied(identity []byte) ([]byte, error) {
	var source Identity
	if err := json.Unmarshal(identity, &source); err != nil {
		return nil, fmt.Errorf("read the identity of the VM's disk: %w", err)
	}
	source.Copied = true
	return json.Marshal(source)
}

// Agents on one machine can share a local file system. A disk shows that by an extended attribute,
// which names the one host that has used the file, until a second has. It names the file too, because copies carry attributes.
const usersAttribute, severalHosts = "user.ferry.hosts", "*"

// NoteUser is for a host that is about to run a guest on the disk at a path. After a failure the disk passes for one host's own.
func NoteUser(dirs guestfile.Dirs, path, vm, host string) {
	startErrand(func() error {
		if !IsLocal(path) || !dirs.Holds(path) {
			return nil
		}
		if IsUsedByOthers(path, host) {
			host = severalHosts
		}
		return errors.Join(NoteGuest(path, vm), unix.Setxattr(path, usersAttribute, []byte(nameOfFileAt(path)+" "+host), 0))
	}).await(PollTime)
}

// A host may not list the ledger's VMs, so a local disk names its guest in an extended attribute.
const guestAttribute = "user.ferry.guest"

// NoteGuest marks a local disk as that VM's.
func NoteGuest(path, vm string) error {
	return os.NewSyscallError("setxattr", unix.Setxattr(path, guestAttribute, []byte(vm), 0))
}

// GuestOf names the last guest that had a file, or the file from which it was copied. The ledger says if it still has.
func GuestOf(path string) string {
	value := make([]byte, 256)
	n, _ := unix.Getxattr(path, guestAttribute, value) // most files were never a guest's
	return string(value[:max(n, 0)])
}

// IsUsedByOthers reports whether another host has used this very file, which is on a local file system.
func IsUsedByOthers(path, host string) bool {
	value := make([]byte, 512)
	n, _ := unix.Getxattr(path, usersAttribute, value) // no host may have used it yet
	user, isOwn := strings.CutPrefix(string(value[:max(n, 0)]), nameOfFileAt(path)+" ")
	return isOwn && user != host
}

func nameOfFileAt(path string) string {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return "none"
	}
	defer file.Close()
	return (&image{file: file}).fileName()
}

// IsQcow2 is for the disk of one of Ferry's own guests, whose name gives its format.
func IsQcow2(path string) bool { return formatOf(path) == Qcow2 }
