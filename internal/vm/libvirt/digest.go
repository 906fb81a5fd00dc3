package libvirt

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// This file tells whether two hosts' copies of a read-only image have the same contents.

// largestHashedHoles take a second or two to hash.
const largestHashedHoles = 1 << 30

// largestWholeSample is how much data a host reads of a shared image after each touch. It is a guess.
const largestWholeSample = 256 << 20

// sparseKind begins a digest that leaves out zeros. Any other is the plain SHA-256, which is all that the last release knows.
const sparseKind = "sparse-"

// sampleKind begins a digest of evenly spread blocks, the first and the last among them.
const sampleKind = "sample-"

// digest chooses the kind that suits an image.
func (u User) digest(path, dir string) (string, error) {
	stat, _ := u.stat(path) // opening it fails too
	if data := stat.Blocks * 512; stat.Size-data > max(data, largestHashedHoles) {
		return u.digestLike(sparseKind, path, dir)
	}
	return u.digestLike("", path, dir)
}

// digestLike returns a digest of the same kind as another. That is kept in dir until the image changes, since reading it can take minutes.
func (u User) digestLike(other, path, dir string) (string, error) {
	kind, read := "", disk.CopyWhole
	if strings.HasPrefix(other, sparseKind) {
		kind, read = sparseKind, copyWithoutZeros
	} else if strings.HasPrefix(other, sampleKind) {
		kind, read = sampleKind, disk.CopySample
	}
	image, err := u.open(path)
	if err != nil {
		return "", err
	}
	defer image.Close()
	var stat unix.Stat_t
	if err := errors.Join(unix.Fstat(int(image.Fd()), &stat), os.MkdirAll(dir, 0o700)); err != nil {
		return "", err
	}
	kept, err := os.OpenFile(filepath.Join(dir, fmt.Sprintf("%x", sha256.Sum256([]byte(kind+path)))), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	defer kept.Close()
	if err := unix.Flock(int(kept.Fd()), unix.LOCK_EX); err != nil { // many domains may have this image
		return "", os.NewSyscallError("flock", err)
	}
	version := fmt.Sprintln(stat.Dev, stat.Ino, stat.Size, stat.Ctim.Nano())
	text, _ := io.ReadAll(kept) // after an error, the image is read again
	if digest, current := strings.CutPrefix(string(text), version); current && len(digest) == len(kind)+2*sha256.Size {
		return digest, nil
	}
	hash := sha256.New()
	if err := read(hash, image, stat.Size); err != nil {
		return "", err
	}
	digest := fmt.Sprintf("%s%x", kind, hash.Sum(nil))
	if kept.Truncate(0) == nil {
		_, _ = kept.WriteAt([]byte(version+digest), 0) // likewise
	}
	return digest, nil
}

// sample is what tells a shared image that has been touched from one that has been written. It covers all of a small image.
func (u User) sample(path, dir string) (string, error) {
	if stat, err := u.stat(path); err == nil && stat.Size <= largestHashedHoles && stat.Blocks*512 <= largestWholeSample {
		return u.digestLike(sparseKind, path, dir)
	}
	return u.digestLike(sampleKind, path, dir)
}

// isMerelyTouched reports whether a shared image, whose time stamp is not the one in f, still has f's sample.
func (u User) isMerelyTouched(f File, dir string) bool {
	if f.Sample == "" {
		return false
	}
	sample, err := u.digestLike(f.Sample, f.Path, dir)
	return err == nil && sample == f.Sample
}

// copyWithoutZeros writes an image's size, and each block that is not all zeros after its offset. So
// the result does not depend on which zeros are holes.
func copyWithoutZeros(to io.Writer, image *os.File, size int64) error {
	const blockSize = 64 << 10 // which every host must agree on
	block, zeros := make([]byte, blockSize), make([]byte, blockSize)
	fmt.Fprintln(to, size)
	for offset := int64(0); offset < size; offset += blockSize {
		data, err := unix.Seek(int(image.Fd()), offset, unix.SEEK_DATA)
		if err == unix.ENXIO {
			break
		} else if err == nil { // or else the storage does not tell its holes
			offset = data - data%blockSize
		}
		n, err := image.ReadAt(block, offset)
		if err != nil && err != io.EOF {
			return err
		}
		if !bytes.Equal(block[:n], zeros[:n]) {
			fmt.Fprintf(to, "%d %s", offset, block[:n])
		}
	}
	return nil
}
