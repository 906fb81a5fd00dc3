package libvirt

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// libvirt keeps the lines of a domain's metadata as they were given, and whoever gave them may be another host.
func TestTheHookIsNotMisledByADomainsMetadata(t *testing.T) {
	const id = "11111111-1111-1111-1111-111111111111"
	markers, script := MarkersIn(t.TempDir()), filepath.Join(t.TempDir(), "ferry")
	must.Do(t, markers.Write(Marker{Name: "db", UUID: id}))
	must.Do(t, os.WriteFile(script, []byte(markers.Hook()), 0o600))
	hook := exec.Command("sh", script, "db", "prepare", "begin", "-")
	hook.Stdin = strings.NewReader(`<domain type='kvm'>
  <name>db</name>
  <uuid>` + id + `</uuid>
  <metadata>
    <app:owner xmlns:app="urn:app">acme
  <uuid>22222222-2222-2222-2222-222222222222</uuid>
</app:owner>
  </metadata>
</domain>
`)
	if said, err := hook.CombinedOutput(); err == nil || !strings.Contains(string(said), "may be running on another host") {
		t.Errorf("the hook says %q of a marked domain: %v", said, err)
	}
}
