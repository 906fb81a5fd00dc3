package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/knownbug"
	"github.com/tallowmere/ferry/internal/system/must"
)

// This takes one earlier fix out, as a sample of those that journal/bug-65-unguarded-fixes.md lists.
func TestAFixCannotBeTakenOutUnnoticed(t *testing.T) {
	bug := knownbug.Expect(t, 65, `still pass`)
	defer bug.End()
	const file, fix = "internal/controller/plan/admit.go", " && len(wanted) > 0" // of a crash in a partial job that can place nothing
	before, after, found := strings.Cut(readFile(t, os.DirFS("../.."), file), fix)
	if !found {
		t.Fatalf("%s no longer has %q", file, fix)
	}
	unfixed, overlay := filepath.Join(t.TempDir(), "unfixed.go"), filepath.Join(t.TempDir(), "overlay.json")
	must.Do(t, os.WriteFile(unfixed, []byte(before+after), 0o644))
	must.Do(t, os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": map[string]string{file: unfixed}})), 0o644))

	tests := exec.Command("go", "test", "-overlay", overlay, "./"+path.Dir(file))
	tests.Dir = "../.."
	if out, err := tests.CombinedOutput(); err != nil {
		t.Logf("%v\n%s", err, out)
		return
	}
	bug.Errorf("the tests of %s still pass without %q", path.Dir(file), fix)
}
