package record

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestARecordIsUnpackedWholeOrNotAtAll(t *testing.T) {
	from, to := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	history := make([]byte, 1<<20)
	rand.Read(history)
	must.Do(t, os.Mkdir(filepath.Join(from, clientsDir), 0o755))
	for name, contents := range map[string][]byte{logFile: []byte("{}\n"), clientsDir + "/a": history, "notes.txt": []byte("private")} {
		must.Do(t, os.WriteFile(filepath.Join(from, name), contents, 0o644))
	}
	var packed bytes.Buffer
	must.Do(t, Pack(&packed, from))

	for _, size := range []int{0, packed.Len() / 2, packed.Len() - 1} {
		err := Unpack(to, bytes.NewReader(packed.Bytes()[:size]))
		if left, _ := os.ReadDir(to); err == nil || len(left) > 0 {
			t.Errorf("%d bytes of %d were unpacked to %v, with error %v", size, packed.Len(), left, err)
		}
	}
	must.Do(t, Unpack(to, &packed))
	if got, err := os.ReadFile(filepath.Join(to, clientsDir, "a")); err != nil || !bytes.Equal(got, history) {
		t.Errorf("the history came out as %d bytes, with error %v", len(got), err)
	}
	if _, err := os.Stat(filepath.Join(to, "notes.txt")); err == nil {
		t.Error("a file that is no part of the record was copied")
	}
}
