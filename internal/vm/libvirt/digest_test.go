package libvirt

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 981. Reading these images' holes would take hours.
func TestSparseImagesAreComparedByTheirDataAlone(t *testing.T) {
	dir := t.TempDir()
	small := filepath.Join(dir, "small")
	must.Do(t, errors.Join(os.WriteFile(small, nil, 0o600), os.Truncate(small, largestHashedHoles+1<<20)))
	if !strings.HasPrefix(must.Get(User{}.digest(small, dir)), sparseKind) {
		t.Fatal("the holes of an empty image are hashed")
	}
	digest := func(name string, pieces map[int64]string) string {
		image := must.Get(os.Create(filepath.Join(dir, name)))
		defer image.Close()
		must.Do(t, image.Truncate(1<<40+1))
		for offset, piece := range pieces {
			must.Get(image.WriteAt([]byte(piece), offset))
		}
		return must.Get(User{}.digest(image.Name(), dir))
	}
	original := digest("original", map[int64]string{70000: "a", 1 << 40: "z"})
	if digest("filled", map[int64]string{0: string(make([]byte, 70000)) + "a", 1 << 40: "z"}) != original {
		t.Error("an image differs from a copy that has zeros in place of a hole")
	}
	for name, pieces := range map[string]map[int64]string{
		"changed": {70000: "b", 1 << 40: "z"},
		"shifted": {70000 + 1<<16: "a", 1 << 40: "z"},
		"cleared": {70000: "a"},
	} {
		if digest(name, pieces) == original {
			t.Errorf("the %s image passes for the original", name)
		}
	}
}

// Bug 1407.
func TestAnyWriteToASmallBaseIsNoTouch(t *testing.T) {
	dir := t.TempDir()
	base := must.Get(os.Create(filepath.Join(dir, "base")))
	defer base.Close()
	must.Do(t, base.Truncate(512<<20))
	saved := File{Path: base.Name(), Sample: must.Get(User{}.sample(base.Name(), t.TempDir()))}
	if !(User{}).isMerelyTouched(saved, t.TempDir()) {
		t.Error("the base differs from itself")
	}
	must.Get(base.WriteAt([]byte("new"), 100<<10))
	if (User{}).isMerelyTouched(saved, t.TempDir()) {
		t.Error("a write passes for a touch")
	}
}
