package domain

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestOnlyADomainsOwnCgroupIsFrozen(t *testing.T) {
	for _, test := range []struct {
		path, kind string
		taken      bool
	}{
		{"machine-qemu-1-db.scope/libvirt/emulator", "threaded", true},
		{"system.slice/libvirtd.service", "domain", false},
		{"system.slice/libvirtd.service/ferry-moving-1", "domain", true},
		{"lxc/emulator", "domain", false},
		{"pod/housekeeping", "threaded", false},
	} {
		dir := filepath.Join(t.TempDir(), test.path)
		must.Do(t, os.MkdirAll(dir, 0o700))
		must.Do(t, os.WriteFile(filepath.Join(dir, "cgroup.type"), []byte(test.kind+"\n"), 0o600))
		if got := freezerIn(dir); (got != "") != test.taken {
			t.Errorf("the freezer of %s is %q", test.path, got)
		}
	}
}
