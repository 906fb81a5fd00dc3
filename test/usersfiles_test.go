package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 523.
func TestARecordReplacesOnlyARecord(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 1, hosts_per_rack: 1, host_memory: 64MiB, store_members: 1, controllers: 1, reflectors: 1}
vms: [{group: db, at: r0, memory: 8MiB}]
steps: [{wait: 100ms}]`)
	dir := t.TempDir()
	run, mine := "lab run "+l.file+" --judge safety --record "+dir, filepath.Join(dir, "parts", "order.txt")
	for range 2 { // without a record there, and with one
		must.Do(t, os.MkdirAll(filepath.Dir(mine), 0o755))
		must.Do(t, os.WriteFile(mine, []byte("the only copy"), 0o644))
		l.expect(2, run, dir, "--record")
		must.Do(t, os.Remove(mine))
		must.Do(t, os.Remove(filepath.Dir(mine)))
		l.expect(0, run)
	}
	mine = filepath.Join(dir, "installs", "notes.txt") // bug 688
	must.Do(t, os.MkdirAll(filepath.Dir(mine), 0o755))
	for _, text := range []string{"short", "2027-01-09: the only copy of what was installed where"} {
		must.Do(t, os.WriteFile(mine, []byte(text), 0o644))
		l.expect(2, run, dir, "--record")
	}
}
