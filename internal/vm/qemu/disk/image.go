package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// A Format is decided by an image's name. It is never guessed from the contents, which
// the guest controls.
type Format string

const (
	Raw   Format = "raw"
	Qcow2 Format = "qcow2"
)

const sectorSize = 512

// An image is an open file or block device.
type image struct {
	file      *os.File
	format    Format
	size      int64 // requests end at or before this offset
	alignment int64 // of their offsets and lengths, for O_DIRECT
}

// Check says why this host cannot serve an image, or returns nil. It takes no lock.
func Check(dirs guestfile.Dirs, path string) error {
	checked := make(chan error, 1)
	go func() { // which cannot be interrupted, and outlives the call if the storage is stalled
		image, err := openImage(dirs, path)
		if err == nil {
			err = image.file.Close()
		}
		checked <- err
	}()
	select {
	case err := <-checked:
		return err
	case <-time.After(StallLimit):
		return fmt.Errorf("the storage of the disk %s has not answered for %v", path, StallLimit)
	}
}

func openImage(dirs guestfile.Dirs, path string) (*image, error) {
	file, err := dirs.Open(path, unix.O_RDWR|unix.O_DIRECT|unix.O_DSYNC)
	switch {
	case errors.Is(err, unix.EINVAL):
		return nil, fmt.Errorf("the disk %s does not support O_DIRECT, without which a moved guest could read stale data; put the image on a file system that does, such as NFS", path)
	case errors.Is(err, os.ErrPermission), errors.Is(err, unix.EROFS):
		return nil, fmt.Errorf("the disk cannot be written: %w (the agent's user must be able to write it: on NFS, export it with no_root_squash, or give the image to the export's anonymous user)", err)
	case errors.As(err, new(*os.PathError)):
		return nil, fmt.Errorf("%w (the disk must be on storage that every host sees)", err)
	case err != nil:
		return nil, fmt.Errorf("the disk %w", err)
	}
	i := &image{file: file, format: Raw}
	if err := i.inspect(); err != nil {
		i.file.Close()
		return nil, fmt.Errorf("the disk %s cannot be used: %w", path, err)
	}
	return i, nil
}

// inspect finds the image's alignment, size and format.
func (i *image) inspect() error {
	var status unix.Statx_t
	if err := unix.Statx(i.fd(), "", unix.AT_EMPTY_PATH, unix.STATX_TYPE|unix.STATX_SIZE|unix.STATX_DIOALIGN, &status); err != nil {
		return os.NewSyscallError("statx", err)
	}
	i.alignment = max(sectorSize, int64(status.Dio_offset_align)) // network file systems report none

	size := int64(status.Size)
	if status.Mode&unix.S_IFMT == unix.S_IFBLK {
		var err error
		if size, err = i.file.Seek(0, io.SeekEnd); err != nil {
			return err
		}
	}
	if strings.HasSuffix(i.file.Name(), ".qcow2") {
		header, err := i.readHeader()
		if err != nil {
			return err
		}
		growth, err := checkQcow2(header)
		if err != nil {
			return err
		}
		i.format, size = Qcow2, size+growth
	}
	i.size = (size + i.alignment - 1) / i.alignment * i.alignment
	return nil
}

// checkQcow2 refuses what QEMU could not move safely. It returns a bound on how much the
// file can grow, since the size of an NBD export is fixed. The fields are those of
// QEMU's docs/interop/qcow2.txt.
func checkQcow2(header []byte) (growth int64, err error) {
	const (
		cure             = "make a plain copy with qemu-img convert -O qcow2"
		externalDataFile = 1 << 2 // among the incompatible features
		bitmaps          = 1 << 0 // among the autoclear features
		maxVirtualSize   = 1 << 60
		roomForTables    = 1 << 30
	)
	field := func(offset int) uint64 { return binary.BigEndian.Uint64(header[offset:]) }
	hasFeatures := binary.BigEndian.Uint32(header[4:]) >= 3
	backingFile, virtualSize, incompatible, autoclear := field(8), field(24), field(72), field(88)
	switch {
	case string(header[:4]) != "QFI\xfb" || virtualSize > maxVirtualSize:
		return 0, errors.New("the name ends in .qcow2, but the file is not a qcow2 image")
	case backingFile != 0:
		return 0, errors.New("the image has a backing file, which Ferry does not serve; " + cure)
	case hasFeatures && incompatible&externalDataFile != 0:
		return 0, errors.New("the image has an external data file, which Ferry does not serve; " + cure)
	case hasFeatures && autoclear&bitmaps != 0:
		return 0, errors.New("the image has persistent bitmaps, which QEMU would write inside the pause; " + cure)
	}
	return 2*int64(virtualSize) + roomForTables, nil
}

func (i *image) readHeader() ([]byte, error) {
	buffer, err := alignedBuffer(int(i.alignment))
	if err != nil {
		return nil, err
	}
	defer unix.Munmap(buffer)
	err = i.read(buffer, 0)
	return append([]byte(nil), buffer[:sectorSize]...), err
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
		data, offset = data[n:], offset+int64(n)
	}
	return nil
}

// write returns once the data is durable.
func (i *image) write(data []byte, offset int64) error {
	_, err := i.file.WriteAt(data, offset)
	return err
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
