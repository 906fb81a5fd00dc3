package agent

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallowmere/ferry/internal/system/knownbug"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 689.
func TestOnlyABootsFirstAgentJudgesWhetherTheHostHasCrashed(t *testing.T) {
	for _, shutDown := range []bool{false, true} {
		run := t.TempDir()
		must.Do(t, os.WriteFile(filepath.Join(run, "unclean-boot"), []byte("an-earlier-boot false\n"), 0o600))
		for i, afterStop := range []bool{shutDown, true, false} {
			if boot := findBoot(run, afterStop, slog.Default()); boot.Unclean == shutDown {
				t.Errorf("shut down: %v; agent %d finds %+v", shutDown, i, boot)
			}
		}
	}
}

func TestACrashIsNoticedAlthoughTheAgentHadBeenStopped(t *testing.T) {
	bug := knownbug.Expect(t, 689, "passes for a shutdown")
	defer bug.End()
	note := filepath.Join(t.TempDir(), "note")
	stopped, stop := context.WithCancel(t.Context())
	stop()
	beginRun(note).end(stopped, slog.Default())
	if !findBoot(t.TempDir(), beginRun(note).afterStop, slog.Default()).Unclean {
		bug.Error("the crash passes for a shutdown")
	}
}
