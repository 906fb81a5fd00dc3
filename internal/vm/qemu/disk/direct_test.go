package disk

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestTheKeeperAllocatesNothingPastAnImagesLargestSize(t *testing.T) {
	const size = 1 << 20
	file := must.Get(os.Create(filepath.Join(t.TempDir(), "image")))
	defer file.Close()
	d := &Disk{unfinished: new(unfinished), layers: []Layer{{size: size}}, chain: &chain{layers: []layer{{image: &image{file: file}}}}}
	must.Do(t, d.Allocate(0, 0, size))
	for _, span := range [][2]int64{{0, size + 1}, {size, 1}, {math.MaxInt64, 1}} {
		if err := d.Allocate(0, span[0], span[1]); !errors.Is(err, unix.EFBIG) {
			t.Errorf("allocating %d bytes at %d gave %v", span[1], span[0], err)
		}
	}
}
