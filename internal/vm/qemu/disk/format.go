package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
)

// A Format is decided by an image's name, or by the overlay that it backs. It is never
// guessed from the contents, which the guest controls.
type Format string

const (
	Raw   Format = "raw"
	Qcow2 Format = "qcow2"
)

func formatOf(path string) Format {
	if filepath.Ext(path) == ".qcow2" {
		return Qcow2
	}
	return Raw
}

const qcow2Magic = "QFI\xfb"

// magics begin the formats that are easily taken for raw images.
var magics = map[string]string{qcow2Magic: "qcow2", "KDMV": "VMDK", "vhdxfile": "VHDX", "conectix": "VHD", "QED\x00": "QED", "<<< ": "VDI"}

// checkRaw refuses to boot from what looks like another format: the guest's first write
// would ruin it. A guest can write such a header itself, so the name .raw overrules it.
func checkRaw(path string, first []byte) error {
	for magic, format := range magics {
		if !bytes.HasPrefix(first, []byte(magic)) || filepath.Ext(path) == ".raw" {
			continue
		}
		cure := "convert the image with qemu-img convert -O qcow2"
		if magic == qcow2Magic {
			cure = "give the image a name that ends in .qcow2"
		}
		return fmt.Errorf("the disk %s looks like a %s image, but its name makes it a raw one; %s, or a name that ends in .raw if it really is raw", path, format, cure)
	}
	return nil
}

// headerSize holds a qcow2 header, its usual extensions and the name of a backing file.
const headerSize = 4096

// A header is the start of a qcow2 image. See QEMU's docs/interop/qcow2.txt.
type header []byte

func (h header) uint32(offset int) int64  { return int64(be.Uint32(h[offset:])) }
func (h header) uint64(offset int) uint64 { return be.Uint64(h[offset:]) }

func (h header) hasFeatures() bool   { return h.uint32(4) >= 3 }
func (h header) virtualSize() uint64 { return h.uint64(24) }

// hasFeature asks about one of the incompatible features.
func (h header) hasFeature(bit uint64) bool { return h.hasFeatures() && h.uint64(72)&bit != 0 }

// clusterSize is at most the largest that QEMU accepts.
func (h header) clusterSize() int64 { return 1 << min(h.uint32(20), 21) }

// check refuses what QEMU could not move safely.
func (h header) check() error {
	const (
		cure           = "make a plain copy with qemu-img convert -O qcow2"
		bitmaps        = 1 << 0 // among the autoclear features
		maxVirtualSize = 1 << 60
	)
	switch {
	case string(h[:4]) != qcow2Magic || h.virtualSize() > maxVirtualSize:
		return errors.New("the file is named as qcow2, but is not a qcow2 image")
	case h.hasFeature(externalDataFile):
		return errors.New("the image has an external data file, which Ferry does not serve; " + cure)
	case h.hasFeatures() && h.uint64(88)&bitmaps != 0:
		return errors.New("the image has persistent bitmaps, which QEMU would write inside the pause; " + cure)
	}
	return nil
}

// growth bounds how much the file can grow, since the size of an NBD export is fixed.
func (h header) growth() int64 {
	const roomForTables = 1 << 30
	return 2*int64(h.virtualSize()) + roomForTables
}

// backingFile returns an empty name if the image has none.
func (h header) backingFile() (name string, format Format, err error) {
	offset := h.uint64(8)
	if offset == 0 {
		return "", "", nil
	}
	if offset > headerSize || int64(offset)+h.uint32(16) > headerSize {
		return "", "", errors.New("the name of the image's backing file is too long")
	}
	name = string(h[offset : int64(offset)+h.uint32(16)])
	format = Format(h.extension(backingFormatExtension))
	if format != Raw && format != Qcow2 {
		return "", "", fmt.Errorf("the image must say that its backing file %s is raw or qcow2; use qemu-img rebase -u -b FILE -F FORMAT", name)
	}
	return name, format, nil
}

// BackingFile is backingFile for a qcow2 image that somebody else is to open.
func BackingFile(image io.ReaderAt) (name string, format Format, err error) {
	h := make(header, headerSize)
	if _, err := image.ReadAt(h, 0); err != nil && err != io.EOF {
		return "", "", err
	}
	if string(h[:4]) != qcow2Magic {
		return "", "", errors.New("the file is not a qcow2 image")
	}
	return h.backingFile()
}

// DataFile returns the name under which such an image keeps its data, or nothing if it holds that itself.
func DataFile(image io.ReaderAt) (string, error) {
	h := make(header, headerSize)
	if _, err := image.ReadAt(h, 0); err != nil && err != io.EOF {
		return "", err
	}
	if string(h[:4]) != qcow2Magic || !h.hasFeature(externalDataFile) {
		return "", nil
	}
	name := h.extension(dataFileExtension)
	if len(name) == 0 {
		return "", errors.New("the image has an external data file whose name cannot be read")
	}
	return string(name), nil
}

const (
	backingFormatExtension = 0xe2792aca
	dataFileExtension      = 0x44415441
	externalDataFile       = 1 << 2 // among the incompatible features
)

func (h header) extension(kind int64) []byte {
	at := int64(72)
	if h.hasFeatures() {
		at = h.uint32(100)
	}
	for at+8 <= headerSize && h.uint32(int(at)) != 0 {
		end := at + 8 + h.uint32(int(at+4))
		if h.uint32(int(at)) == kind && end <= headerSize {
			return h[at+8 : end]
		}
		at = (end + 7) &^ 7
	}
	return nil
}

// A span is a part of a file.
type span struct{ offset, size int64 }

// tables returns what else QEMU reads to open the image: the first-level table, the table of
// reference counts and the list of snapshots.
func (h header) tables() []span {
	const snapshotSize = 1024 // far more than one with an ordinary name takes
	return []span{
		{int64(h.uint64(40)), 8 * h.uint32(36)},
		{int64(h.uint64(48)), h.uint32(56) * h.clusterSize()},
		{int64(h.uint64(64)), snapshotSize * h.uint32(60)},
	}
}
