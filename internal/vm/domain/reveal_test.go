package domain

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// Bug 870.
func TestADiscardedCopyGivesNoDiskItsRealName(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db.raw")
	must.Do(t, os.WriteFile(disk.HiddenPath(path), nil, 0o600))
	for _, discarded := range []bool{true, false} {
		k := &domainKeeper{note: note{Ending: discarded}}
		if err := k.revealUnlessEnding([]libvirt.LocalFile{{Path: path}}); (err != nil) != discarded || disk.HasBothNames(path) == discarded {
			t.Errorf("discarded: %v; the disk has both names: %v; error: %v", discarded, disk.HasBothNames(path), err)
		}
	}
}
