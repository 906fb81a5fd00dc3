package libvirt

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestOwnershipIsOffOnlyIfTheDaemonHasReadThat(t *testing.T) {
	dir := t.TempDir()
	daemon, settings := Daemon(filepath.Join(dir, "libvirt-sock")), filepath.Join(dir, "qemu.conf")
	must.Do(t, errors.Join(os.Mkdir(daemon.pidFiles(), 0o700), os.WriteFile(filepath.Join(daemon.pidFiles(), "driver.pid"), nil, 0o600)))
	longAgo, before, after := time.Unix(1, 0), time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	for _, test := range []struct {
		text    string
		started time.Time
		cure    string
	}{
		{"#dynamic_ownership = 1\ndynamic_ownership = 0\n", after, ""},
		{"#dynamic_ownership = 0\n", after, "dynamic_ownership = 0"},
		{"dynamic_ownership = 1\ndynamic_ownership = 0\n", after, "dynamic_ownership = 0"}, // libvirt takes the first
		{"dynamic_ownership = 0\n", before, "has changed since"},
	} {
		must.Do(t, errors.Join(os.WriteFile(settings, []byte(test.text), 0o600), os.Chtimes(settings, longAgo, longAgo))) // as after `cp -p`
		must.Do(t, os.Chtimes(filepath.Join(daemon.pidFiles(), "driver.pid"), test.started, test.started))
		if cure := daemon.ownershipCure(settings); (cure == "") != (test.cure == "") || !strings.Contains(cure, test.cure) {
			t.Errorf("for %q the cure is %q, want %q", test.text, cure, test.cure)
		}
	}
}
