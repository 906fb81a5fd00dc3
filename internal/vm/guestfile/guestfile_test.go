package guestfile

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestOnlyFilesInTheGuestDirectoriesAreOpened(t *testing.T) {
	root := t.TempDir()
	for _, dir := range []string{"guests", "guests/acme", "guests-old"} {
		must.Do(t, os.Mkdir(root+"/"+dir, 0o755))
	}
	for _, file := range []string{"secret", "single", "guests/acme/disk", "guests-old/disk"} {
		must.Do(t, os.WriteFile(root+"/"+file, nil, 0o600))
	}
	for link, target := range map[string]string{"mount": "guests", "guests/latest": "acme/disk", "guests/planted": root + "/secret", "guests/up": ".."} {
		must.Do(t, os.Symlink(target, root+"/"+link))
	}
	must.Do(t, unix.Mkfifo(root+"/guests/pipe", 0o600))

	dirs := Dirs{root + "/missing", root + "/mount", root + "/single"}
	for path, refusal := range map[string]string{
		root + "/guests/acme/disk":                     "",
		root + "/mount/acme/disk":                      "",
		root + "/guests/latest":                        "",
		root + "/single":                               "",
		root + "/secret":                               "is outside",
		root + "/guests-old/disk":                      "is outside",
		root + "/guests/../secret":                     "is outside",
		root + "/guests/planted":                       "is outside",
		root + "/guests/up/secret":                     "is outside",
		root + "/guests/pipe":                          "regular file",
		root + "/guests/acme":                          "regular file",
		root + "/guests/none":                          "no such file",
		"/proc/self/root" + root + "/guests/acme/disk": "symbolic links",
		"guests/acme/disk":                             "absolute",
	} {
		file, err := dirs.Open(path, os.O_RDWR)
		if file.Close(); (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("%s: got %v, want %q", path, err, refusal)
		}
	}
	if _, err := Dirs(nil).Open(root+"/single", os.O_RDONLY); err == nil {
		t.Error("an empty list of directories allows a file")
	}
}
