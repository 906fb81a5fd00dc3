package diskreader

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAChildOpensItsImageItself(t *testing.T) { // bug 1620
	path := filepath.Join(t.TempDir(), "image")
	must.Do(t, os.WriteFile(path, []byte("the first"), 0o600))
	found := must.Get(os.OpenFile(path, unix.O_PATH, 0))
	must.Do(t, os.Remove(path))
	must.Do(t, os.WriteFile(path, []byte("another"), 0o600))

	reader, err := OpenFile(t.Context(), found, Owner{}, false)
	must.Do(t, err)
	defer reader.Close()
	read := make([]byte, reader.Size())
	if _, err := reader.ReadAt(read, 0); err != nil || string(read) != "the first" {
		t.Errorf("read %q, %v", read, err)
	}
}
