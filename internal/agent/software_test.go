package agent

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/uptime"
)

// Bug 689.
func TestOnlyABootsFirstAgentJudgesWhetherTheHostHasCrashed(t *testing.T) {
	for _, shutDown := range []bool{false, true} {
		run := t.TempDir()
		must.Do(t, os.WriteFile(filepath.Join(run, "unclean-boot"), []byte("an-earlier-boot false\n"), 0o600))
		for i, afterStop := range []bool{shutDown, true, false} {
			if boot := findBoot(run, t.TempDir(), afterStop, slog.Default()); boot.Unclean == shutDown {
				t.Errorf("shut down: %v; agent %d finds %+v", shutDown, i, boot)
			}
		}
	}
}

// The test plays the commands of the packaged unit, for one boot that ends and one that begins.
func TestACrashIsNoticedAlthoughTheAgentHadBeenStopped(t *testing.T) {
	unit := string(must.Get(os.ReadFile("../../deploy/systemd/ferry-shutdown.service")))
	for _, crashed := range []bool{true, false} {
		data := t.TempDir()
		play := func(key, boot string) {
			for line := range strings.Lines(strings.NewReplacer("/var/lib/ferry/agent", data, "%b", boot).Replace(unit)) {
				if command, found := strings.CutPrefix(line, key+"="); found {
					must.Do(t, exec.Command("sh", "-c", command).Run())
				}
			}
		}
		note := filepath.Join(data, "note")
		stopped, stop := context.WithCancel(t.Context())
		stop()
		play("ExecStart", "earlier")
		beginRun(note).end(stopped, slog.Default())
		if !crashed {
			play("ExecStop", "earlier")
		}
		play("ExecStart", strings.ReplaceAll(uptime.Boot(), "-", ""))
		if boot := findBoot(t.TempDir(), data, beginRun(note).afterStop, slog.Default()); boot.Unclean != crashed {
			t.Errorf("crashed: %v; the agent finds %+v", crashed, boot)
		}
		if findBoot(t.TempDir(), data, true, slog.Default()).Unclean {
			t.Error("the crash counts against the next boot too")
		}
	}
}
