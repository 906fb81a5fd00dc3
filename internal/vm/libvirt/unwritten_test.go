package libvirt

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

// A base image or a CD that was downloaded or unpacked has its time in whole seconds.
func TestOnlyTheDisksThatADomainWritesMustShowThatTheyAreUnwritten(t *testing.T) {
	image := func(name string, written time.Time) string {
		path := filepath.Join(t.TempDir(), name)
		must.Do(t, os.WriteFile(path, nil, 0o600))
		must.Do(t, os.Chtimes(path, written, written))
		return path
	}
	own := image("db.qcow2", time.Unix(1e9, 5e8))
	disks := Disks{Files: []File{
		{Path: own, Inode: 1},
		{Path: image("debian.qcow2", time.Unix(1e9, 0)), Inode: 2, ReadOnly: true},
		{Path: "/dev/null", Device: "a CD", ReadOnly: true},
	}}
	stamps := disks.Stamp()
	must.Do(t, disks.CheckUnwritten(stamps))

	must.Do(t, os.WriteFile(own, nil, 0o600))
	if err := disks.CheckUnwritten(stamps); err == nil || !strings.Contains(err.Error(), "has been written since") {
		t.Errorf("after a write, the check gave %v", err)
	}
}
