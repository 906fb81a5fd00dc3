package localdisk

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// A Set is the files of one VM that move together, under one label.
type Set struct {
	VM string `json:"vm"`
	ID string `json:"id"` // differs for another VM of that name, and for a new disk

	// Files lists the files that the VM writes first. The label is beside the first file, unless
	// LabelAt is set.
	Files   []File `json:"files"`
	LabelAt string `json:"label_at,omitzero"`

	// Bases are the backing files of a guest's disk, including those that are not local.
	Bases []disk.Base `json:"bases,omitempty"`

	// Obstacle says why a running VM's local files cannot be copied. A guest's are then not listed.
	Obstacle string `json:"obstacle,omitzero"`

	// Hard is true of a running guest whose shared disk is not on a soft mount, and so may not move to one.
	Hard bool `json:"hard,omitzero"`

	// Places are where this host lets a domain's files be, besides its directories for guests. They never come from another host.
	Places Places `json:"-"`

	// Dirs are the directories above the files on the source, by their paths.
	Dirs map[string]Access `json:"dirs,omitempty"`

	// Beside is the label that the source found beside its disk. With it, a destination can tell
	// whether it shares the source's directory or only has an old copy.
	Beside handover.DiskLabel `json:"beside,omitzero"`

	// Linked is true of a running domain's files, which need both their names while it moves. See disk.Reveal.
	Linked bool `json:"linked,omitzero"`

	// CameFrom is the host that has sent the set here, and may have kept a spare.
	CameFrom string `json:"came_from,omitzero"`

	// Described is the digest of a stopped domain's description, as its source has offered it.
	Described string `json:"described,omitzero"`

	// Inodes are those of the files that an incoming move fills, by their paths.
	Inodes map[string]uint64 `json:"inodes,omitempty"`

	// Brought are the read-only files that moves of the set have made on this host, by their paths.
	Brought map[string]Stamp `json:"brought,omitempty"`

	// OnLive is passed to Config.Conclude once the label is live, and OnSpare once the label is
	// spare. Both are cleared when that call has succeeded.
	OnLive  json.RawMessage `json:"on_live,omitempty"`
	OnSpare json.RawMessage `json:"on_spare,omitempty"`
}

// A File is an image, as the source of a move has it.
type File struct {
	Path      string      `json:"path"`
	Size      fleet.Bytes `json:"size"`
	Allocated fleet.Bytes `json:"allocated"`
	Growth    fleet.Bytes `json:"growth,omitzero"` // how far beyond Size a running guest may write
	Qcow2     bool        `json:"qcow2,omitzero"`  // which can grow

	// ReadOnly is true of a base image or a CD. Other VMs may use it, so it is copied and never
	// hidden, overwritten or deleted.
	ReadOnly bool `json:"read_only,omitzero"`

	// Closed is true of a running domain's disk that only its next boot has. No Log covers it, so it must not change.
	Closed bool `json:"closed,omitzero"`

	// Ends is a digest of a read-only file's first and last bytes, with which a dry run tells most images apart.
	Ends string `json:"ends,omitzero"`

	// Modified is when a read-only file was last written, in nanoseconds. Its copy gets the same time.
	Modified int64 `json:"modified,omitzero"`

	// Target is where the path leads on the source, if it has a symbolic link.
	Target string `json:"target,omitzero"`

	Access
}

// Add appends a file to the set. If the file cannot be moved, Add still appends an entry, and
// returns an error.
func (s *Set) Add(path string, readOnly bool) error {
	file, err := describe(path, readOnly)
	s.Files = append(s.Files, file)
	if err != nil {
		return err
	}
	if s.Dirs == nil {
		s.Dirs = map[string]Access{}
	}
	return dirsAbove(file.Path, file.Target, s.Dirs)
}

// HasDisk reports whether the set has a file that the VM writes.
func (s Set) HasDisk() bool { return len(s.Files) > 0 && !s.Files[0].ReadOnly }

// Allocated is the size of all the files, without their holes.
func (s Set) Allocated() (total fleet.Bytes) {
	for _, f := range s.Files {
		total += f.Allocated
	}
	return total
}

// ReadOnlyAllocated is the part of Allocated that the VM only reads.
func (s Set) ReadOnlyAllocated() (total fleet.Bytes) {
	for _, f := range s.Files {
		if f.ReadOnly {
			total += f.Allocated
		}
	}
	return total
}

// roomToGrow is how much longer the files could be in all, and still fit in one copy.
func (s Set) roomToGrow() fleet.Bytes {
	room := pages.MaxBlocksSize
	for _, f := range s.Files {
		room -= min(f.Size, pages.MaxBlocksSize) + fleet.PageSize // each ends at a whole page
	}
	return room
}

// isLacking reports whether the destination needs a copy of the file. It needs every writable file,
// and each read-only file that it does not have.
func (f File) isLacking() bool { return !f.ReadOnly || !mayExist(f.Path) }

// describe returns the File for a path. It fails for a file that cannot be moved.
func describe(path string, readOnly bool) (File, error) {
	stat, status := unix.Lstat, unix.Stat_t{}
	if readOnly {
		stat = unix.Stat
	}
	switch err := stat(path, &status); {
	case err != nil:
		return File{}, &os.PathError{Op: "stat", Path: path, Err: err}
	case status.Mode&unix.S_IFMT != unix.S_IFREG:
		return File{}, fmt.Errorf("%s is a link or a device, and only a plain file can be copied to another host", path)
	case !guestfile.IsSame(path, filepath.Clean(path)):
		return File{}, fmt.Errorf("%s has \"..\" after a symbolic link, so Ferry cannot tell where its copy belongs; name the file by its whole path", path)
	case !readOnly && status.Nlink > 1 && (status.Nlink > 2 || !disk.HasBothNames(path)):
		return File{}, fmt.Errorf("%s has another hard link, by which an old copy could be booted after a move", path)
	}
	size := fleet.Bytes(status.Size)
	file := File{Path: filepath.Clean(path), Size: size, Allocated: min(size, fleet.Bytes(status.Blocks)*512), ReadOnly: readOnly}
	target, err := filepath.EvalSymlinks(path)
	if target != file.Path {
		file.Target = target
	}
	if err == nil {
		file.Access, err = accessOf(path, &status)
	}
	if err == nil && readOnly {
		file.Modified = status.Mtim.Nano()
		file.Ends, err = digestEnds(path, size)
	}
	return file, err
}

func beside(path, kind string) string {
	return filepath.Join(filepath.Dir(path), guestfile.OwnPrefix+kind+"."+filepath.Base(path))
}

// hiddenPath is where a file is while its label is not live.
func (f File) hiddenPath() string { return disk.HiddenPath(f.Path) }

func (s Set) labelPath() string { return cmp.Or(s.LabelAt, beside(s.Files[0].Path, "label")) }

func (s Set) writable() []File {
	return slices.DeleteFunc(slices.Clone(s.Files), func(f File) bool { return f.ReadOnly })
}

// Find returns the hidden path of a writable file of an incoming set. It returns any other path
// unchanged.
func (s Set) Find(path string) string {
	for _, f := range s.writable() {
		if f.Path == filepath.Clean(path) {
			return f.hiddenPath()
		}
	}
	return path
}

// hidden lists the files that have a hidden copy.
func (s Set) hidden() []File {
	return slices.DeleteFunc(s.writable(), func(f File) bool { return !mayExist(f.hiddenPath()) })
}

// checkNotReplaced fails unless the hidden names still lead to the files that the move has filled.
func (s Set) checkNotReplaced() error {
	for _, f := range s.writable() {
		var status unix.Stat_t
		if unix.Lstat(f.hiddenPath(), &status) != nil || status.Ino != s.Inodes[f.Path] {
			return fmt.Errorf("%s has been replaced or removed on the destination during the move", f.hiddenPath())
		}
		if unix.Lstat(f.Path, &status) == nil && status.Ino != s.Inodes[f.Path] {
			return fmt.Errorf("%s has been replaced on the destination: another file has been put there during the move", f.Path)
		}
	}
	return nil
}

// mayBeRevealed reports whether Ferry may have given the set's files both their names. Under any other
// label, the real name is an operator's link, and a VM may be running on it.
func (s Set) mayBeRevealed(label handover.DiskLabel) bool {
	return s.Linked && label.State != handover.DiskSpare && label.State != handover.DiskAbandoned
}

// conceal removes the real name of each file that has both a real and a hidden name.
func (s Set) conceal() (err error) {
	for _, f := range s.writable() {
		err = errors.Join(err, disk.Conceal(f.Path))
	}
	return err
}

// unhide gives a hidden copy its real name. The copy's label must be live.
func (f File) unhide() error {
	if err := disk.KeepRealName(f.Path); err != nil || !mayExist(f.hiddenPath()) {
		return err
	}
	return rename(f.hiddenPath(), f.Path)
}

func mayExist(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, os.ErrNotExist)
}

// rename never replaces a file, and returns once the new name is durable.
func rename(from, to string) error {
	if err := unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE); err != nil {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
	}
	return durable.SyncDirOf(to)
}

// An openFile is one block of a copy.
type openFile struct {
	File
	*handle
	direct bool // it was opened with O_DIRECT
}

type handle = os.File

func (f openFile) block(number int) pages.Block {
	// Read-ahead would put megabytes in front of each request of the host's guests.
	_ = unix.Fadvise(f.fd(), 0, 0, unix.FADV_RANDOM) // only their speed depends on it
	return pages.Block{Name: f.blockName(number), Size: f.Size + f.Growth, Reader: f, IsHole: f.isHole}
}

// blockName is short, because a channel cuts its errors off at 255 bytes.
func (f File) blockName(number int) string {
	return fmt.Sprintf("file %d (%.100s)", number+1, filepath.Base(f.Path))
}

// alignedBuffers suit O_DIRECT, and hold the most that package pages reads at once.
var alignedBuffers = sync.Pool{New: func() any {
	buffer := make([]byte, 256*fleet.KiB+fleet.PageSize)
	return new(buffer[-uintptr(unsafe.Pointer(&buffer[0]))%fleet.PageSize:][:256*fleet.KiB])
}}

// ReadAt takes an offset that begins a page. It gives zeros for what lies beyond the end of the file.
func (f openFile) ReadAt(into []byte, offset int64) (int, error) {
	buffer := into
	if f.direct {
		aligned := alignedBuffers.Get().(*[]byte)
		defer alignedBuffers.Put(aligned)
		buffer = (*aligned)[:(len(into)+fleet.PageSize-1)&^(fleet.PageSize-1)]
	}
	for done := 0; ; {
		n, err := unix.Pread(f.fd(), buffer[done:], offset+int64(done))
		if err != nil && err != unix.EINTR {
			return 0, os.NewSyscallError("read", err)
		}
		if done += max(n, 0); err == nil && (n == 0 || done >= len(into) || f.direct && n%fleet.PageSize != 0) {
			clear(into[copy(into, buffer[:done]):])
			return len(into), nil
		}
	}
}

func (f openFile) fd() int { return int(f.Fd()) }

func (f openFile) isHole(offset, length int64) bool {
	data, err := unix.Seek(f.fd(), offset, unix.SEEK_DATA)
	return err == unix.ENXIO || err == nil && data >= offset+length
}

// dropCache has the next reads come from the drive.
func (f openFile) dropCache() error {
	return os.NewSyscallError("fadvise", unix.Fadvise(f.fd(), 0, 0, unix.FADV_DONTNEED))
}

var zeros [fleet.PageSize]byte

// writeSparsely punches a hole for a run of zeros.
func (f openFile) writeSparsely(data []byte, offset int64) (int, error) {
	for page := range slices.Chunk(data, len(zeros)) {
		if !bytes.Equal(page, zeros[:len(page)]) {
			return f.writeThrough(data, offset)
		}
	}
	return len(data), os.NewSyscallError("punch a hole", unix.Fallocate(f.fd(), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, int64(len(data))))
}

// writeThrough waits for a long run to reach the drive. A backlog in the page cache would hold up
// the flushes of the host's running guests, when it came to be written.
func (f openFile) writeThrough(data []byte, offset int64) (int, error) {
	n, err := f.WriteAt(data, offset)
	if err == nil && n >= longRun {
		err = os.NewSyscallError("write back", unix.SyncFileRange(f.fd(), offset, int64(n), unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
	}
	return n, err
}

func closeAll(files []openFile) {
	for _, f := range files {
		f.Close()
	}
}
