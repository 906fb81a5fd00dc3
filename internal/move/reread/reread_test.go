package reread

import (
	"crypto/rand"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// Digest would hide a failure of the other process.
func TestTheOtherProcessFindsTheSameDigest(t *testing.T) {
	region := memory.Region{File: os.NewFile(uintptr(must.Get(unix.MemfdCreate("vm", unix.MFD_CLOEXEC))), "vm"), Size: 4 * fleet.MiB}
	defer region.File.Close()
	contents := make([]byte, region.Size)
	rand.Read(contents)
	must.Get(region.File.Write(contents))
	key := keyed.NewKeys().Check

	want := must.Get(pages.Digest(t.Context(), region, key, 1))
	if got, err := delegate(t.Context(), "db-0", region.File, order{region.Size, key, 2}); got.Digest != want || err != nil {
		t.Errorf("the digest is %x (%v), want %x", got.Digest, err, want)
	}
}
