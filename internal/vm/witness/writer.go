package witness

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRuns bounds a file. Only a move that aborts after its pause adds a run to
// a copy. Further runs are merged into the last, which can accuse but not hide.
const maxRuns = 672

type entry struct{ from, to, paused atomic.Int64 }

// A Writer keeps one copy's record. Beat may be called from any goroutine, and
// Resumed and Paused from one at a time. A nil Writer records nothing.
type Writer struct {
	runs    *[maxRuns]entry
	used    int
	current atomic.Pointer[entry]
}

// Create starts the record of a new copy of vm, or returns nil if dir is empty.
// The directory should be on tmpfs, where no writeback can hold up a heartbeat.
func Create(dir, vm string) (*Writer, error) {
	if dir == "" {
		return nil, nil
	}
	mapped, err := createMapped(filepath.Join(dir, rand.Text()+suffix), vm)
	if err != nil {
		return nil, fmt.Errorf("create witness record: %w", err)
	}
	w := &Writer{runs: (*[maxRuns]entry)(unsafe.Pointer(&mapped[nameSize]))}
	w.current.Store(&w.runs[0])
	return w, nil
}

func createMapped(path, vm string) ([]byte, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()

	// Written out in full, so that a full disk is an error now and not a SIGBUS later.
	blank := make([]byte, nameSize+maxRuns*entrySize)
	copy(blank[:nameSize], vm)
	if _, err := file.Write(blank); err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, len(blank), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
}

// Resumed begins a run at the given time, before the guest does anything.
func (w *Writer) Resumed(at time.Time) {
	if w == nil {
		return
	}
	if w.used < maxRuns {
		w.runs[w.used].from.Store(at.UnixNano())
		w.current.Store(&w.runs[w.used])
		w.used++
	}
	w.current.Load().paused.Store(0)
}

// Beat says that the guest was running at the given time. It does not ask
// whether the guest should have been, so activity behind a shut gate shows.
func (w *Writer) Beat(at time.Time) {
	if w != nil {
		w.current.Load().to.Store(at.UnixNano())
	}
}

// Paused ends the run at the given time, after the guest has stopped.
func (w *Writer) Paused(at time.Time) {
	if w != nil {
		w.Beat(at)
		w.current.Load().paused.Store(1)
	}
}
