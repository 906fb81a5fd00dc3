package libvirt

import (
	"os"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 965.
func TestAChangeOfALogsOwnerMattersOnlyUntilItsDomainHasEnded(t *testing.T) {
	const marked = `bdrv_open_common "` + markPrefix + `A"` + "\n"
	chown := func(path string) error { return os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)) } // as one an hour later
	end := User{}.closeLog
	for _, test := range []struct {
		story, entries string
		first, then    func(string) error
		want           string
	}{
		{"a chown after the end", marked, end, chown, "A"},
		{"a chown before it", marked, chown, end, ""},
		{"a pivot before it", marked + "qmp_job_complete\n", end, end, ""},
	} {
		path := t.TempDir() + "/log"
		must.Do(t, writeNewFile(path, test.entries))
		test.first(path)
		test.then(path)
		if mark, err := (User{}).lastMark(path); mark != test.want {
			t.Errorf("%s: the log has the mark %q, %v", test.story, mark, err)
		}
	}
}
