package lab

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/api/client"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
)

// What a run leaves in its directory, besides its logs.
const (
	recordDir = "record"
	pageFile  = "page.html"
)

// labFiles are all that a lab ever removes from its directory, besides its lock.
var labFiles = []string{client.ConfigFile, layout.NodesDir, layout.LogsDir, recordDir, pageFile}

// RecordDir is the place for a run's record, unless the user has another.
func RecordDir(dir string) string { return filepath.Join(dir, recordDir) }

// LogDir holds a log for each node.
func LogDir(dir string) string { return filepath.Join(dir, layout.LogsDir) }

// ErrBusy is in the error of a lab whose directory another is using.
var ErrBusy = errors.New("a lab is running there")

// claimDir keeps other labs out of dir until the claim is closed. From then on
// the sandbox's own lock does, if it is still running.
func claimDir(dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, fmt.Errorf("make the lab's directory: %w (set FERRY_LAB to another)", err)
	}
	claim, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if unix.Flock(int(claim.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		err = ErrBusy
	} else {
		err = checkVacant(dir)
	}
	if err == nil {
		return claim, nil
	}
	claim.Close()
	if errors.Is(err, ErrBusy) {
		return nil, fmt.Errorf("use %s: %w\n  try: ferry lab down, or set FERRY_LAB to another directory", dir, err)
	}
	return nil, err
}

func checkVacant(dir string) error {
	for _, name := range labFiles {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil && !used(dir) {
			return fmt.Errorf("%s in %s was not made by a lab, and would be overwritten; set FERRY_LAB to another directory", name, dir)
		}
	}
	// One whose command was killed just now may not have noticed yet.
	box, err := sandbox.Find(dir)
	if box != nil && !box.Ends(sandboxExitTimeout) {
		return ErrBusy
	}
	return err
}

// used reports whether a lab has ever run in dir, so that its files are a lab's.
func used(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, sandbox.LockFile))
	return err == nil
}

func remove(dir string, names ...string) error {
	for _, name := range names {
		if err := os.RemoveAll(filepath.Join(dir, name)); err != nil {
			return fmt.Errorf("clear the lab's directory: %w", err)
		}
	}
	return nil
}

func checkRecordDir(dir string) error {
	if dir == "" {
		return nil
	}
	if err := record.CheckDir(dir); err != nil {
		return UnfitError{err}
	}
	return nil
}
