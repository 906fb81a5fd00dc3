package localdisk

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// A strangerWatch notices if another program writes to an incoming copy between two rounds. It is
// needed because the copy is verified only once, and may then wait for hours. See
// journal/bugs/bug-410-a-waiting-copy-is-written.md.
type strangerWatch struct {
	mu       sync.Mutex
	modified map[string]time.Time // by path, as the last round ended; empty during a round
}

// endRound records the files' modification times. Ferry must not write the files again before it
// calls check.
func (w *strangerWatch) endRound(files []File) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.modified = map[string]time.Time{}
	for _, f := range files {
		status, err := os.Lstat(f.hiddenPath())
		if err != nil {
			return err
		}
		w.modified[f.hiddenPath()] = status.ModTime()
	}
	return nil
}

// check fails if a file has been written since endRound. Repeating a failed check fails again.
func (w *strangerWatch) check() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for path, modified := range w.modified {
		status, err := os.Lstat(path)
		if err != nil {
			return err
		}
		if !status.ModTime().Equal(modified) {
			return fmt.Errorf("%s has been replaced on the destination, or another program has written to it", filepath.Base(path))
		}
	}
	w.modified = nil
	return nil
}
