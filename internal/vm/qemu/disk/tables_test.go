package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

func TestATableThatHasMovedIsReadFromItsNewPlace(t *testing.T) {
	const cluster, before, after = 1 << 16, 2 << 16, 3 << 16
	path := filepath.Join(t.TempDir(), "disk.qcow2")
	putTableAt := func(offset uint64) {
		image := make([]byte, 4*cluster)
		copy(image, qcow2Magic)
		be.PutUint32(image[4:], 2)       // the version
		be.PutUint32(image[20:], 16)     // the bits of a cluster
		be.PutUint64(image[48:], offset) // the table of reference counts
		be.PutUint32(image[56:], 1)      // and its length
		image[offset] = 1
		must.Do(t, os.WriteFile(path, image, 0o600))
	}
	putTableAt(before)
	c := must.Get(openChain(guestfile.Anywhere, path, ""))
	defer c.close()
	for _, offset := range []uint64{before, after} {
		putTableAt(offset)
		found, first := must.Get(c.readTables()), make([]byte, 1)
		if len(found) != 2 || !found.read(0, first, int64(offset)) || first[0] != 1 {
			t.Errorf("the table at %d is not among the %d that were read", offset, len(found))
		}
	}
}
