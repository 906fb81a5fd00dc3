package disk

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

const sectorSize = 512

// An image is one open file or block device.
type image struct {
	file      *os.File
	status    unix.Statx_t // when it was opened
	size      int64        // likewise
	alignment int64        // of offsets and lengths, for O_DIRECT
	note      BaseNote     // of a backing file, if its disk has one that fits
}

func openImage(dirs guestfile.Dirs, path string, access int) (*image, error) {
	file, err := dirs.Open(path, access|unix.O_DIRECT)
	refused := errors.Is(err, os.ErrPermission) || errors.Is(err, unix.EROFS)
	switch {
	case errors.Is(err, unix.EINVAL):
		return nil, fmt.Errorf("the disk %s does not support O_DIRECT, without which a moved guest could read stale data; put the image on a file system that does, such as NFS", path)
	case refused && access == unix.O_RDWR:
		return nil, fmt.Errorf("the disk cannot be written: %w (the agent's user must be able to write it: on NFS, export it with no_root_squash, or give the image to the export's anonymous user)", err)
	case errors.As(err, new(*os.PathError)):
		return nil, fmt.Errorf("%w (a drain of its host moves a local disk, so do not copy one by hand; any other disk must be on storage that every host sees)", err)
	case err != nil:
		return nil, fmt.Errorf("the disk %w", err)
	}
	i := &image{file: file}
	if err := i.inspect(); err != nil {
		file.Close()
		return nil, fmt.Errorf("the disk %s cannot be used: %w", path, err)
	}
	return i, nil
}

func (i *image) inspect() (err error) {
	if err := unix.Statx(i.fd(), "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_DIOALIGN, &i.status); err != nil {
		return os.NewSyscallError("statx", err)
	}
	i.alignment = max(sectorSize, int64(i.status.Dio_offset_align)) // network file systems report none
	i.size, err = i.currentSize()
	return err
}

func (i *image) currentSize() (int64, error) { return i.file.Seek(0, io.SeekEnd) }

// realPath has no symbolic links.
func (i *image) realPath() (string, error) { return os.Readlink(fmt.Sprint("/proc/self/fd/", i.fd())) }

func (i *image) isDevice() bool { return i.status.Mode&unix.S_IFMT == unix.S_IFBLK }

const unknownFileSystem = 0

// fileSystem returns the magic number of the file system that holds the image.
func (i *image) fileSystem() int64 { return fileSystemOf(i.file) }

func fileSystemOf(file *os.File) int64 {
	var status unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &status) != nil {
		return unknownFileSystem
	}
	return int64(status.Type)
}

func (i *image) roundUp(size int64) int64 {
	return (size + i.alignment - 1) / i.alignment * i.alignment
}

// readCopy reads at least size bytes from an aligned offset, into ordinary memory.
func (i *image) readCopy(offset, size int64) ([]byte, error) {
	buffer, err := alignedBuffer(int(i.roundUp(size)))
	if err != nil {
		return nil, err
	}
	defer unix.Munmap(buffer)
	if err := i.read(buffer, offset); err != nil {
		return nil, fmt.Errorf("the storage of the disk %s has failed: %w", i.file.Name(), err)
	}
	return append([]byte(nil), buffer...), nil
}

// read gives zeros for what lies beyond the end of the file.
func (i *image) read(data []byte, offset int64) error {
	for len(data) > 0 {
		n, err := unix.Pread(i.fd(), data, offset)
		switch {
		case err == unix.EINTR:
			continue
		case err != nil:
			return os.NewSyscallError("read", err)
		case n == 0 || int64(n)%i.alignment != 0:
			clear(data[n:])
			return nil
		}
		data = data[n:]
		offset += int64(n)
	}
	return nil
}

// write returns once the data is durable.
func (i *image) write(data []byte, offset int64) error {
	for len(data) > 0 {
		n, err := unix.Pwritev2(i.fd(), [][]byte{data}, offset, unix.RWF_DSYNC)
		switch {
		case err == unix.EINTR:
			continue
		case err != nil:
			return os.NewSyscallError("write", err)
		case n == 0:
			return io.ErrShortWrite
		}
		data = data[n:]
		offset += int64(n)
	}
	return nil
}

func (i *image) fd() int { return int(i.file.Fd()) }

// alignedBuffer returns memory that suits O_DIRECT. It takes no room until it is used.
func alignedBuffer(size int) ([]byte, error) {
	buffer, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, fmt.Errorf("make room for disk requests: %w", err)
	}
	return buffer, nil
}
