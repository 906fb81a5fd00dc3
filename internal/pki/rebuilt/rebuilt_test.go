package rebuilt

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 1062.
func TestACopyOfADaemonsDirectoryMayLackRevocations(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	must.Do(t, os.WriteFile(filepath.Join(original, pki.RevokedFile), []byte("{}"), 0o600))
	for start := range 2 {
		if !NewGate(nil, original, nil).open.Load() {
			t.Errorf("at start %d, a daemon that has lost nothing waits for the hosts", start)
		}
	}
	must.Do(t, os.CopyFS(copied, os.DirFS(original)))
	for start := range 2 {
		if NewGate(nil, copied, nil).open.Load() {
			t.Errorf("at start %d, a daemon in a copy admits whoever has been revoked since", start)
		}
	}
}
