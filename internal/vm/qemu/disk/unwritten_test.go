package disk

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// untilDone repeats a call for as long as it is busy.
func untilDone(call func() error) (err error) {
	for err = call(); errors.As(err, new(Busy)); err = call() {
	}
	return err
}

// arrive takes a staged copy as far as its resume. An earlier Ferry's copy knows of no move.
func arrive(t *testing.T, source *Disk, move string) *Disk {
	d := must.Get(Open(guestfile.Anywhere, source.path, "", true))
	d.mu.Lock()
	d.chain.close()
	d.chain = nil
	d.mu.Unlock()
	identity := source.Identity()
	identity.Move = move
	must.Do(t, untilDone(func() error { return d.Verify(identity, time.Hour) }))
	d.AllowWrites()
	return d
}

func TestTheStorageShowsWhetherAReleasedSourceMayRunAgain(t *testing.T) {
	const written, locked = "may have been written", "still has the disk"
	sector := must.Get(alignedBuffer(4096))
	losePower := func(d *Disk) { d.chain.close() }
	for _, test := range []struct {
		story string
		play  func(t *testing.T, source *Disk)
		want  string
	}{
		{"the destination only reads, and loses power", func(t *testing.T, source *Disk) {
			d := arrive(t, source, "m")
			must.Do(t, d.read(0, sector, 0))
			losePower(d)
		}, ""},
		{"it was staged for an earlier attempt, and has been kept for this one", func(t *testing.T, source *Disk) {
			d := arrive(t, source, "earlier")
			identity := source.Identity()
			identity.Move = "m"
			must.Do(t, untilDone(func() error { return d.Verify(identity, time.Hour) }))
			losePower(d)
		}, ""},
		{"it is only cut off", func(t *testing.T, source *Disk) {
			d := arrive(t, source, "m")
			t.Cleanup(func() { losePower(d) })
		}, locked},
		{"it writes", func(t *testing.T, source *Disk) {
			d := arrive(t, source, "m")
			must.Do(t, d.write(0, sector, 0))
			losePower(d)
		}, written},
		{"it lets QEMU, or another copy, write unseen", func(t *testing.T, source *Disk) {
			d := arrive(t, source, "m")
			must.Do(t, d.Hold(time.Minute, 0))
			losePower(d)
		}, written},
		{"it is too old to say", func(t *testing.T, source *Disk) { losePower(arrive(t, source, "")) }, written},
		{"it is too old, and an earlier attempt has left its note", func(t *testing.T, source *Disk) {
			losePower(arrive(t, source, "earlier"))
			losePower(arrive(t, source, ""))
		}, written},
		{"the source has lost its lock, so any VM may have booted since", func(t *testing.T, source *Disk) {
			losePower(arrive(t, source, "m"))
			losePower(source)
		}, "its source has no lock"},
	} {
		t.Run(test.story, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "disk")
			must.Do(t, os.WriteFile(path, make([]byte, 1<<20), 0o600))
			source := must.Get(Open(guestfile.Anywhere, path, "", false))
			defer losePower(source)
			test.play(t, source)
			err := CheckUnwritten(guestfile.Anywhere, path, must.Get(ForMove(must.Get(json.Marshal(source.Identity())), "m")))
			if err != nil && test.want != locked && strings.Contains(err.Error(), "has no extended attributes") {
				return // which is the right answer on this file system
			}
			if (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
				t.Errorf("got %v, want %q", err, test.want)
			}
		})
	}
}
