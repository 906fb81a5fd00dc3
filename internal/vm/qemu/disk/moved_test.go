package disk

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestACopyOfAnImageThatHostsShareIsNotShared(t *testing.T) {
	template := filepath.Join(t.TempDir(), "template")
	must.Do(t, os.WriteFile(template, nil, 0o600))
	must.Do(t, unix.Setxattr(template, usersAttribute, []byte(nameOfFileAt(template)+" "+severalHosts), 0))
	must.Do(t, exec.Command("cp", "--preserve=xattr", template, template+".copy").Run())
	if !IsUsedByOthers(template, "A") || IsUsedByOthers(template+".copy", "A") {
		t.Error("want only the template to count as shared")
	}
}

func TestNoRaceBetweenTheTwoNamesOfACopyDeletesIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "disk")
	must.Do(t, os.WriteFile(HiddenPath(path), nil, 0o600))
	for range 50 {
		must.Do(t, Reveal(path))
		concealed := make(chan error)
		go func() { concealed <- Conceal(path) }()
		must.Do(t, KeepRealName(path))
		must.Do(t, <-concealed)
		_ = os.Rename(path, HiddenPath(path)) // it may have that name already
	}
}
