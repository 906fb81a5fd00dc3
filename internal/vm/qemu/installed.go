package qemu

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
)

// An installation is the files from which one QEMU process runs, by path, as they were when it
// started. A prepared copy may wait for hours, and its guest must not resume in a QEMU that a
// security update has replaced meanwhile.
type installation map[string]os.FileInfo

// findInstallation comes before QEMU is started, so that no upgrade can fall between the two.
func findInstallation() installation {
	files := installation{}
	if path, err := exec.LookPath(Program); err == nil { // or else QEMU does not start
		files.add(path)
	}
	return files
}

// addLibraries adds the other code that a process has mapped from files.
func (files installation) addLibraries(maps string) {
	for line := range strings.Lines(maps) {
		if before, path, named := strings.Cut(line, " /"); named && strings.Contains(before, " r-xp ") {
			files.add("/" + strings.TrimSpace(path))
		}
	}
}

// WatchLibraries returns a function that reports whether any library of a running QEMU has been replaced on disk.
func WatchLibraries(pid int) (wasReplaced func() bool, err error) {
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	files, someAreGone := installation{}, deletedLibrary.Match(maps)
	files.addLibraries(string(maps))
	return func() bool { return someAreGone || files.wasReplaced() }, err
}

var deletedLibrary = regexp.MustCompile(` r-xp .*\.so.* \(deleted\)\n`)

func (files installation) add(path string) {
	if info, err := os.Stat(path); err == nil && files[path] == nil {
		files[path] = info
	}
}

// wasReplaced takes about a microsecond for each file, so a pause can afford it.
func (files installation) wasReplaced() bool {
	for path, then := range files {
		if now, err := os.Stat(path); err != nil || !os.SameFile(then, now) || !now.ModTime().Equal(then.ModTime()) {
			return true
		}
	}
	return false
}
