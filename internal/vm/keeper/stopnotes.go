package keeper

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/durable"
)

// A StopNote is what a keeper leaves of a VM that was shut down, for an agent to tell the
// ledger. It is on the host's disk, because the host may be about to lose power.
type StopNote struct {
	Spec  fleet.Spec `json:"spec"`
	Label []byte     `json:"label"`
}

// StopNotes is a directory of StopNotes, one at most for each VM. If it is empty, none are kept.
type StopNotes string

const stopNoteSuffix = ".stopped"

func (dir StopNotes) path(vm string) string { return filepath.Join(string(dir), vm+stopNoteSuffix) }

// Write replaces the note of a VM.
func (dir StopNotes) Write(note StopNote) error {
	text, err := json.Marshal(note)
	if err != nil || dir == "" {
		return err
	}
	if err := durable.MkdirAll(string(dir), 0o700); err != nil {
		return err
	}
	err = durable.WriteFile(dir.path(note.Spec.Name), text)
	if err != nil && dir.fillBlank(note.Spec.Name, text) == nil {
		return nil
	}
	return err
}

// A blank is an empty file whose blocks have been allocated, so a note fits into it when the disk is full.
const (
	blankSuffix   = ".blank"
	fillingSuffix = ".filling"
	blankBytes    = 16 << 10
)

// KeepBlanks sets aside room for the notes of so many VMs.
func (dir StopNotes) KeepBlanks(count int) error {
	if dir == "" {
		return nil
	}
	if err := durable.MkdirAll(string(dir), 0o700); err != nil {
		return err
	}
	for i := range count {
		blank, err := os.OpenFile(filepath.Join(string(dir), fmt.Sprint(i, blankSuffix)), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		if err := errors.Join(unix.Fallocate(int(blank.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, blankBytes), blank.Close()); err != nil {
			return err
		}
	}
	return nil
}

// fillBlank takes a blank by renaming it, which only one keeper can do.
func (dir StopNotes) fillBlank(vm string, text []byte) error {
	path := filepath.Join(string(dir), vm+fillingSuffix)
	if !slices.ContainsFunc(dir.namesWith(blankSuffix), func(blank string) bool {
		return os.Rename(filepath.Join(string(dir), blank+blankSuffix), path) == nil
	}) {
		return os.ErrNotExist
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(path, dir.path(vm))
	}
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return durable.SyncDirOf(path)
}

// VMs names the VMs that have a note.
func (dir StopNotes) VMs() []string { return dir.namesWith(stopNoteSuffix) }

func (dir StopNotes) namesWith(suffix string) (names []string) {
	files, _ := os.ReadDir(string(dir)) // which does not exist until the first launch
	for _, file := range files {
		if name, found := strings.CutSuffix(file.Name(), suffix); found {
			names = append(names, name)
		}
	}
	return names
}

// Read returns a VM's note, and reports whether there is one that can be read.
func (dir StopNotes) Read(vm string) (note StopNote, found bool) {
	text, err := os.ReadFile(dir.path(vm))
	return note, dir != "" && err == nil && json.Unmarshal(text, &note) == nil
}

// Remove removes a VM's note, if it has one.
func (dir StopNotes) Remove(vm string) error {
	if _, err := os.Lstat(dir.path(vm)); err != nil || dir == "" {
		return nil
	}
	return durable.Remove(dir.path(vm))
}
