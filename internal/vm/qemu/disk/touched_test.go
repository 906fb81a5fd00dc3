package disk

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// Bug 1320. A file system in memory stands for the share.
func TestAGuestMovesAndBootsAfterItsBaseIsTouched(t *testing.T) {
	const outsideSample = 100 << 10
	for name, test := range map[string]struct {
		size, writeAt int64
		moves, boots  bool
	}{
		"touched":                    {32 << 20, -1, true, true},
		"written":                    {32 << 20, 0, false, false},
		"written outside the sample": {32 << 20, outsideSample, true, false},
		"large, and touched":         {1 << 30, -1, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("TMPDIR", "/var/tmp") // which is not in memory
			share := must.Get(os.MkdirTemp("/dev/shm", "bases"))
			defer os.RemoveAll(share)
			base, path, copied := must.Get(os.Create(filepath.Join(share, "base.raw"))), t.TempDir()+"/db.qcow2", t.TempDir()+"/db.qcow2"
			defer base.Close()
			must.Do(t, base.Truncate(test.size))
			qemuImg(t, "create", "-f", "qcow2", "-F", "raw", "-b", base.Name(), path)
			id := must.Get(Identify(guestfile.Anywhere, path))
			if test.writeAt >= 0 {
				must.Get(base.WriteAt([]byte("new"), test.writeAt))
			}
			must.Do(t, os.Chtimes(base.Name(), time.Time{}, time.Now().Add(time.Hour)))

			judge := func(path string) {
				if err := Check(guestfile.Anywhere, path, id); (err == nil) != test.moves {
					t.Fatal("the check for a move says", err)
				}
				if err := CheckBoot(guestfile.Anywhere, path, id, 0); (err == nil) != test.boots {
					t.Error("the check for a boot says", err)
				}
			}
			if judge(path); test.moves { // a copy of a local disk is no better and no worse
				bases := must.Get(Bases(guestfile.Anywhere, path, id))
				must.Do(t, exec.Command("cp", path, copied).Run())
				must.Do(t, bases[0].Check(guestfile.Anywhere))
				must.Do(t, Adopt(guestfile.Anywhere, copied, id, 0, Backing{Bases: bases}))
				judge(copied)
			}
			must.Do(t, CheckBoot(guestfile.Anywhere, path, must.Get(Identify(guestfile.Anywhere, path)), 0))
		})
	}
}
