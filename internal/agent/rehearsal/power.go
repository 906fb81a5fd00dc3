package rehearsal

import (
	"os"
	"path/filepath"
	"time"
)

// The hosts of a lab share one kernel, and so one boot. The lab therefore leaves a note in a host's
// run directory whenever it powers the host on.
const powerNote = "powered-on"

// StopNote is the file in its data directory by which an agent tells the next that it was stopped on purpose.
// A lab writes it to play a host's shutdown.
const StopNote = "stopped-on-purpose"

// NotePowerOn is for a lab that has just powered on the host with that run directory.
func NotePowerOn(run string) error {
	if err := os.MkdirAll(run, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(run, powerNote), nil, 0o644)
}

// PoweredOn returns when a lab powered the host on, if one did.
func PoweredOn(run string) (at time.Time, inLab bool) {
	note, err := os.Stat(filepath.Join(run, powerNote))
	if err != nil {
		return time.Time{}, false
	}
	return note.ModTime(), true
}
