package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

const (
	// overlaySearchTime bounds a search that a caller waits for, well within StallLimit. It is a guess at some 100,000 cached files.
	overlaySearchTime = 3 * time.Second

	// newFilesSearchTime is for the files that a list lacks. It opens no other, and is a guess at a million names.
	newFilesSearchTime = 4 * time.Second

	// A list of overlays is made again once it is overlayListRenewal old, and is not believed once it is
	// overlayListLifetime old. These are guesses: one list should last from a dry run to the end of its drain.
	overlayListRenewal, overlayListLifetime = 5 * time.Minute, time.Hour
)

var errStillSearching = errors.New("the search of guest-dirs for its linked clones takes long, and goes on; repeat the order in a few minutes")

// An OverlayFinder finds the linked clones that no VM names. Every call must give it the same directories.
type OverlayFinder struct {
	mu       sync.Mutex
	listing  *errand         // the latest
	files    map[string]bool // whether each is an overlay, by the last listing that reached all the directories
	listedAt time.Time
}

// Find returns a qcow2 image that needs base as its backing file, or "". It looks beside base, and
// then in and under each of dirs. It fails if a share there has stalled. If there are more files than
// overlaySearchTime allows, it goes by a list that is made in the background, and fails until that is whole.
// It still reads each file that the list lacks.
//
// It passes over an overlay that is older than base's last write. Such an overlay is of no use any
// more, like the one that a block commit leaves behind.
func (f *OverlayFinder) Find(s Shares, dirs guestfile.Dirs, base string) (string, error) {
	return f.findBy(time.Now().Add(overlaySearchTime), s, dirs, base)
}

func (f *OverlayFinder) findBy(giveUpAt time.Time, s Shares, dirs guestfile.Dirs, base string) (overlay string, err error) {
	status, err := os.Stat(base)
	if err != nil {
		return "", nil // a file that is not there cannot be taken from anybody
	}
	finds := func(path string) bool {
		if overlay == "" && s.isOverlayOn(path, status) {
			overlay = path
		}
		return overlay != ""
	}
	beside, _ := os.ReadDir(filepath.Dir(base)) // which root may be unable to read
	for _, entry := range beside {
		if mayBeOverlay(entry) && finds(filepath.Join(filepath.Dir(base), entry.Name())) {
			return overlay, nil
		}
	}
	var isLate bool
	err = s.walk(dirs, func(path string) bool {
		isLate = time.Now().After(giveUpAt)
		return isLate || finds(path)
	})
	if isLate && err == nil {
		err = f.searchByList(s, dirs, finds)
	}
	if overlay != "" {
		return overlay, nil
	}
	return "", err
}

// searchByList goes by the list alone if the directories have too many names to read in time. It would otherwise refuse for good.
func (f *OverlayFinder) searchByList(s Shares, dirs guestfile.Dirs, finds func(path string) bool) error {
	listed, err := f.list(s, dirs)
	if err != nil {
		return err
	}
	giveUpAt := time.Now().Add(newFilesSearchTime)
	for path, isOverlay := range listed {
		if isOverlay && finds(path) {
			return nil
		}
	}
	return s.walk(dirs, func(path string) bool {
		_, isListed := listed[path]
		return !isListed && finds(path) || time.Now().After(giveUpAt)
	})
}

// list waits for no storage.
func (f *OverlayFinder) list(s Shares, dirs guestfile.Dirs) (map[string]bool, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.listedAt) > overlayListRenewal && (f.listing == nil || f.listing.hasEnded()) {
		f.listing = startErrand(func() error { return f.listAgain(s, dirs) })
	}
	if time.Since(f.listedAt) > overlayListLifetime {
		return nil, errStillSearching
	}
	return f.files, nil
}

func (f *OverlayFinder) listAgain(s Shares, dirs guestfile.Dirs) error {
	files := map[string]bool{}
	if err := s.walk(dirs, func(path string) bool {
		files[path] = backingPath(path) != ""
		return false
	}); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.files, f.listedAt = files, time.Now()
	return nil
}

// walk visits the files in and under dirs until isLast says so, and names a directory that it has
// had to pass over. Shares come last, being slow. It passes over what root may not read.
func (s Shares) walk(dirs guestfile.Dirs, isLast func(path string) bool) (unread error) {
	stalls := func(dir string) bool {
		if !s.Stalls(dir) {
			return false
		}
		unread = fmt.Errorf("%s may hold a linked clone of it, and does not answer; repair that share", dir)
		return true
	}
	var local, shared []string
	for _, root := range dirs {
		switch {
		case root == "/" || stalls(root):
		case IsLocal(root):
			local = append(local, root)
		default:
			shared = append(shared, root)
		}
	}
	var isOver bool
	for _, root := range slices.Concat(local, shared) {
		_ = filepath.WalkDir(root+"/", func(path string, entry fs.DirEntry, err error) error { // which never fails
			switch {
			case isOver:
				return fs.SkipAll
			case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission), errors.Is(err, unix.ENOTDIR):
			case err != nil:
				unread = fmt.Errorf("a directory that may hold a linked clone of it cannot be read; repair or unmount that: %w", err)
			case entry.IsDir() && s[path] != nil && stalls(path):
				return fs.SkipDir
			case mayBeOverlay(entry):
				isOver = isLast(path)
			}
			return nil
		})
	}
	return unread
}

func mayBeOverlay(entry fs.DirEntry) bool {
	return entry.Type().IsRegular() && !strings.HasPrefix(entry.Name(), guestfile.OwnPrefix)
}

func (s Shares) isOverlayOn(path string, base os.FileInfo) bool {
	status, err := os.Lstat(path)
	if err != nil || os.SameFile(status, base) || status.ModTime().Before(base.ModTime()) {
		return false
	}
	name := backingPath(path)
	if name == "" || s.Stalls(name) {
		return false
	}
	backing, err := os.Stat(name)
	return err == nil && os.SameFile(backing, base)
}

// backingPath is empty for a file that is no overlay.
func backingPath(path string) string {
	image, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return "" // it has just been removed, or a move of its own holds a lease on it
	}
	defer image.Close()
	switch name, _, err := BackingFile(image); {
	case err != nil:
		return ""
	case name == "" || filepath.IsAbs(name):
		return name
	default:
		return filepath.Dir(path) + "/" + name
	}
}
