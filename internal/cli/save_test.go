package cli

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 2016.
func TestABackupReplacesNothingButARegularFile(t *testing.T) {
	t.Parallel()
	_, start := threeMembers(t, nil)
	config, dir := " --config "+start(0), t.TempDir()
	start(1)
	start(2)
	file, link, pipe := filepath.Join(dir, "file"), filepath.Join(dir, "link"), filepath.Join(dir, "pipe")
	if !eventually(time.Minute, func() bool { return ferry(t, "store backup "+file+config).code == 0 }) {
		t.Fatal("the store does not serve")
	}
	want := must.Get(os.ReadFile(file))[:8]
	check := func(path string, kind fs.FileMode, got []byte) {
		t.Helper()
		if info := must.Get(os.Lstat(path)); info.Mode().Type() != kind || len(got) < len(want) || string(got[:2]) != string(want[:2]) {
			t.Errorf("%s has the mode %v, and has led to %q", path, info.Mode(), got)
		}
	}

	must.Do(t, os.Symlink(file, link))
	must.Do(t, os.Truncate(file, 0))
	expect(t, 0, "store backup "+link+config)
	check(link, fs.ModeSymlink, must.Get(os.ReadFile(file)))

	must.Do(t, unix.Mkfifo(pipe, 0o600))
	reader := must.Get(os.OpenFile(pipe, os.O_RDONLY|unix.O_NONBLOCK, 0))
	defer reader.Close()
	expect(t, 0, "store backup "+pipe+config)
	check(pipe, fs.ModeNamedPipe, must.Get(io.ReadAll(reader)))

	held := must.Get(os.Create(file))
	defer held.Close()
	expect(t, 0, fmt.Sprint("store backup /dev/fd/", held.Fd(), config))
	check(file, 0, must.Get(io.ReadAll(held)))

	must.Do(t, os.Remove(file))
	expect(t, exitFailed, "store backup "+link+config, "follow the link")
	expect(t, exitFailed, "store backup "+dir+config, "not a regular file")
}
