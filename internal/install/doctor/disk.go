package doctor

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// examineSync times the store's disk. A leader that waits for its disk sends no heartbeats.
func examineSync(data string) Finding {
	typical, err := timeSync(data)
	if err == nil && typical > slowSync {
		err = warnf("an fsync in %s takes %v, so expect needless elections, which delay moves; give the store a disk that takes under %v, such as an SSD", data, typical, slowSync)
	}
	return finding("disk", "an fsync takes "+typical.String(), err)
}

// timeSync returns the median. The directory need not have been made yet.
func timeSync(dir string) (time.Duration, error) {
	file, err := os.CreateTemp(dir, ".doctor-")
	if errors.Is(err, fs.ErrNotExist) && filepath.Dir(dir) != dir {
		return timeSync(filepath.Dir(dir))
	} else if err != nil {
		return 0, warning{err}
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return 0, err
	}
	times := make([]time.Duration, syncsTimed)
	for i := range times {
		began := time.Now()
		if _, err := file.Write(make([]byte, 4096)); err != nil {
			return 0, err
		}
		if err := file.Sync(); err != nil {
			return 0, err
		}
		times[i] = time.Since(began)
	}
	slices.Sort(times)
	return times[len(times)/2].Round(10 * time.Microsecond), nil
}
