package drive_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/drive/drivetest"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestMain(m *testing.M) { drivetest.Main(m) }

func TestACutKeepsWhatWasSyncedAndNothingElse(t *testing.T) {
	d := drivetest.New(t, 64*fleet.MiB)
	at := func(name string) string { return filepath.Join(d.Dir, name) }
	old := bytes.Repeat([]byte{1}, 1<<20)
	for _, name := range []string{"buffered", "direct", "renamed", "removed"} {
		must.Do(t, durable.WriteFile(at(name), old))
	}
	overwrite(t, at("buffered"), 0)
	overwrite(t, at("direct"), unix.O_DIRECT)
	must.Do(t, os.Rename(at("renamed"), at("new name")))
	must.Do(t, os.Remove(at("removed")))
	d.Reboot(0)
	for _, name := range []string{"buffered", "direct", "renamed", "removed"} {
		if found, err := os.ReadFile(at(name)); !bytes.Equal(found, old) {
			t.Errorf("%s is not as it was synced: %v", name, err)
		}
	}
}

func TestACutCanTearAWrite(t *testing.T) {
	d := drivetest.New(t, 64*fleet.MiB)
	path := filepath.Join(d.Dir, "file")
	must.Do(t, durable.WriteFile(path, bytes.Repeat([]byte{1}, 1<<20)))
	d.Reboot(1)
	overwrite(t, path, unix.O_DIRECT)
	d.Reboot(0)
	if found := must.Get(os.ReadFile(path)); !slices.Contains(found, 1) || !slices.Contains(found, 2) {
		t.Error("the write was kept or lost whole")
	}
}

func TestThePowerCanFailInsideASync(t *testing.T) {
	d := drivetest.New(t, 64*fleet.MiB)
	must.Do(t, d.FailAfter(1))
	if durable.WriteFile(filepath.Join(d.Dir, "file"), []byte("text")) == nil || !must.Get(d.Status()).Failed {
		t.Error("the file was written")
	}
}

// overwrite fills a file's first MiB with twos, and does not sync it.
func overwrite(t *testing.T, path string, flags int) {
	aligned := must.Get(unix.Mmap(-1, 0, 1<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	defer unix.Munmap(aligned)
	copy(aligned, bytes.Repeat([]byte{2}, len(aligned)))
	file := must.Get(os.OpenFile(path, os.O_WRONLY|flags, 0))
	must.Get(file.Write(aligned))
	must.Do(t, file.Close())
}
