package libvirt

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 322: after a boot, the agent may start before libvirt has made its directory in /run.
func TestAnEarlyConfirmationDoesNotLockQEMUOutOfLibvirtsDirectory(t *testing.T) {
	run, usual := filepath.Join(t.TempDir(), "libvirt"), filepath.Join(t.TempDir(), "libvirt")
	must.Do(t, os.Mkdir(usual, 0o755))
	adoptions := AdoptionsOf(Daemon(filepath.Join(run, "libvirt-sock")), MarkersIn(t.TempDir()))
	must.Do(t, adoptions.Confirm(Marker{Name: "db", UUID: "0a"}))
	if got, want := must.Get(os.Stat(run)).Mode(), must.Get(os.Stat(usual)).Mode(); got != want {
		t.Errorf("the directory has the mode %v, and libvirt gives it %v", got, want)
	}
}
