package backup

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/tallowmere/ferry/internal/system/durable"
)

// saveTimeout is how long a create, or a new leader, waits for the controller's disk. It is a guess.
const saveTimeout = 2 * time.Second

// A Disk keeps a controller's memory through its restarts.
type Disk interface {
	Load() ([]byte, error)
	Save([]byte) error
}

// A File is the Disk of a real controller.
type File string

// Load gives nil if there is no file yet.
func (f File) Load() ([]byte, error) {
	data, err := os.ReadFile(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// Save replaces the file.
func (f File) Save(data []byte) error { return durable.WriteFile(string(f), data) }

// A timedDisk gives up on a save that takes too long, and begins no other save until the slow save
// has ended. A leader that waited for a frozen disk would keep its lease, and serve nobody.
type timedDisk struct {
	Disk
	saving chan error // not nil until the last save's outcome is known
	data   []byte     // of that save
}

// WithTimeout returns a disk whose saves fail after saveTimeout.
func WithTimeout(disk Disk) Disk { return &timedDisk{Disk: disk} }

func (d *timedDisk) Save(data []byte) error {
	if d.saving != nil {
		select {
		case err := <-d.saving:
			d.saving = nil
			if err == nil && bytes.Equal(data, d.data) {
				return nil // the disk was only slow
			}
		default:
			return errDiskHangs
		}
	}
	done := make(chan error, 1)
	d.saving, d.data = done, data
	go func() { done <- d.Disk.Save(data) }()
	select {
	case err := <-done:
		d.saving = nil
		return err
	case <-time.After(saveTimeout):
		return errDiskHangs
	}
}

var errDiskHangs = errors.New("the disk does not answer")

// A Log is a Disk that can be added to.
type Log interface {
	Disk
	Append([]byte) error
}

// Append fails if there is no file.
func (f File) Append(data []byte) error {
	file, err := os.OpenFile(string(f), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}
