package machine

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestACopyWithHolesIsTheSame(t *testing.T) {
	from, to := t.TempDir(), t.TempDir()
	want := slices.Concat(make([]byte, 200<<10), []byte("between zeros"), make([]byte, 200<<10))
	if err := os.WriteFile(filepath.Join(from, "wal"), want, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := copyTree(to, from); err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(filepath.Join(to, "wal")); !bytes.Equal(got, want) {
		t.Errorf("%d bytes were copied as %d others", len(want), len(got))
	}
}
