package disk

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// A disk's ID covers the time stamps of its backing files, which an image cache touches. So the disk
// keeps a note of each, in an extended attribute. A file that still fits its note keeps its old description.
//
// A sample shows that it is the same file, which is all that a move needs. Only a digest of the whole
// file shows that nobody has written it, which a boot needs.

const basesAttribute = "user.ferry.bases"

// largestDigested is what a disk's first boot may read of each backing file. It is a guess.
const largestDigested = 64 << 20

// A BaseNote says what a backing file held when it had a description.
type BaseNote struct {
	Description string `json:"description"`
	Sample      string `json:"sample"`
	Digest      string `json:"digest,omitzero"`
}

// CopySample writes 4 MiB of an image in evenly spread blocks, or all of a smaller one.
func CopySample(to io.Writer, image *os.File, size int64) error {
	const blocks, blockSize = 64, 64 << 10 // which every host must agree on
	for i := range int64(blocks) {
		offset := max(i*blockSize, (size-blockSize)/(blocks-1)*i)
		if _, err := io.Copy(to, io.NewSectionReader(image, offset, blockSize)); err != nil {
			return err
		}
	}
	return nil
}

// CopyWhole writes all of an image.
func CopyWhole(to io.Writer, image *os.File, size int64) error {
	_, err := io.Copy(to, io.NewSectionReader(image, 0, size))
	return err
}

// hash is empty if the image cannot be read.
func (i *image) hash(read func(io.Writer, *os.File, int64) error) string {
	buffered, err := os.Open(fmt.Sprint("/proc/self/fd/", i.fd()))
	if err != nil {
		return ""
	}
	defer buffered.Close()
	sum := sha256.New()
	if read(sum, buffered, i.size) != nil {
		return ""
	}
	return fmt.Sprintf("%.16x", sum.Sum(nil))
}

func (i *image) nameAndSize() string {
	return fmt.Sprintf("file %d of %d bytes,", i.status.Ino, i.size)
}

func (i *image) describeFile() string {
	return fmt.Sprintf("%s written at %d.%09d", i.nameAndSize(), i.status.Mtime.Sec, i.status.Mtime.Nsec)
}

// recall gives a backing file a note, if that fits it.
func (i *image) recall(note BaseNote) {
	if strings.HasPrefix(note.Description, i.nameAndSize()) && note.Sample != "" &&
		(note.Description == i.describeFile() || note.Sample == i.hash(CopySample)) {
		i.note = note
	}
}

func (c *chain) recallBases() {
	if len(c.layers) == 1 {
		return
	}
	var notes []BaseNote
	value := make([]byte, 4096)
	n, _ := unix.Fgetxattr(c.top().fd(), basesAttribute, value) // without notes, the time stamps must match
	_ = json.Unmarshal(value[:max(n, 0)], &notes)               // likewise
	for _, l := range c.layers[1:] {
		for _, note := range notes {
			l.recall(note)
		}
	}
}

// checkUnwritten fails if a backing file has been touched, and may have been written too.
func (i *image) checkUnwritten() error {
	if i.note == (BaseNote{}) || i.note.Description == i.describeFile() || i.note.Digest != "" && i.note.Digest == i.hash(CopyWhole) {
		return nil
	}
	return fmt.Errorf("the backing file %s has a new time stamp, and may have been written under the guest's disk; if it was only touched, start the VM with --new-disk", i.file.Name())
}

// noteBases is for a chain that is about to boot, or to get a new ID.
func (c *chain) noteBases() {
	hasNews := false
	for _, l := range c.layers[1:] {
		if l.isDevice() || l.note != (BaseNote{}) {
			continue
		}
		if l.note, hasNews = (BaseNote{Description: l.describeFile(), Sample: l.hash(CopySample)}), true; l.size <= largestDigested {
			l.note.Digest = l.hash(CopyWhole)
		}
	}
	if hasNews {
		_ = unix.Fsetxattr(c.top().fd(), basesAttribute, c.packNotes(), 0) // or else the time stamps must match
	}
}

func (c *chain) packNotes() []byte {
	var notes []BaseNote
	for _, l := range c.layers[1:] {
		if l.note != (BaseNote{}) {
			notes = append(notes, l.note)
		}
	}
	text, _ := json.Marshal(notes) // of plain fields, so it cannot fail
	return text
}
