package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// A file system in memory stands for the share, since it is no local drive either.
func TestTheSharedBaseOfAGuestsLocalDiskIsProvedIfItsSourceOmitsIt(t *testing.T) {
	t.Setenv("TMPDIR", "/var/tmp") // which is not in memory
	share := must.Get(os.MkdirTemp("/dev/shm", "bases"))
	defer os.RemoveAll(share)
	base, path := filepath.Join(share, "base.raw"), HiddenPath(filepath.Join(t.TempDir(), "db.qcow2"))
	installBase := func() {
		must.Do(t, os.WriteFile(base+".new", make([]byte, 1<<20), 0o600))
		must.Do(t, os.Rename(base+".new", base))
	}
	open := func() *chain {
		c := must.Get(openChain(guestfile.Anywhere, path, ""))
		t.Cleanup(c.close)
		c.identity = Identity{Backing: must.Get(c.describeBacking()), Copied: true}
		return c
	}
	installBase()
	qemuImg(t, "create", "-f", "qcow2", "-F", "raw", "-b", base, path)
	identity, stopped := open().identity, Backing{OnlyLocal: true}
	for _, layer := range must.Get(ReadTraces(guestfile.Anywhere, path)) {
		stopped.Fingerprints = append(stopped.Fingerprints, layer.Fingerprint)
	}

	for _, isSame := range []bool{true, false} {
		if err := Adopt(guestfile.Anywhere, path, "id", 0, stopped); (err == nil) != isSame {
			t.Errorf("that the base is the stopped guest's is %v, and Adopt said %v", isSame, err)
		}
		must.Do(t, Adopt(guestfile.Anywhere, path, "id", 0, Backing{OnlyLocal: true, Running: true}))
		if err := open().prove(identity); (err == nil) != isSame {
			t.Errorf("that the base is the running guest's is %v, and its proof said %v", isSame, err)
		}
		installBase()
	}
}
