package disk

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// overlaySearchTime bounds FindOverlay well within StallLimit. It is a guess at some 100,000 cached files.
const overlaySearchTime = 3 * time.Second

// FindOverlay returns a qcow2 image on the host's own drives that needs base as its backing file,
// or "". It looks beside base, and then in and under each of dirs, until overlaySearchTime is up.
//
// It passes over an overlay that is older than base's last write. Such an overlay is of no use any
// more, like the one that a block commit leaves behind.
func (s Shares) FindOverlay(dirs guestfile.Dirs, base string) (overlay string) {
	status, err := os.Stat(base)
	if err != nil {
		return "" // a file that is not there cannot be taken from anybody
	}
	giveUpAt := time.Now().Add(overlaySearchTime)
	for _, root := range slices.Concat([]string{filepath.Dir(base)}, dirs) {
		if root == "/" || s.Stalls(root) || !IsLocal(root) {
			continue
		}
		descends := slices.Contains(dirs, root)
		_ = filepath.WalkDir(root+"/", func(path string, entry fs.DirEntry, err error) error { // which never fails
			switch {
			case overlay != "" || time.Now().After(giveUpAt):
				return fs.SkipAll
			case err != nil, path == root+"/":
			case entry.IsDir() && (!descends || s[path] != nil):
				return fs.SkipDir
			case !entry.Type().IsRegular() || strings.HasPrefix(entry.Name(), guestfile.OwnPrefix):
			case s.isOverlayOn(path, status):
				overlay = path
			}
			return nil
		})
	}
	return overlay
}

func (s Shares) isOverlayOn(path string, base os.FileInfo) bool {
	status, err := os.Lstat(path)
	if err != nil || os.SameFile(status, base) || status.ModTime().Before(base.ModTime()) {
		return false
	}
	image, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return false // it has just been removed, or a move of its own holds a lease on it
	}
	defer image.Close()
	name, _, err := BackingFile(image)
	if err != nil || name == "" {
		return false
	}
	if !filepath.IsAbs(name) {
		name = filepath.Dir(path) + "/" + name
	}
	if s.Stalls(name) {
		return false
	}
	backing, err := os.Stat(name)
	return err == nil && os.SameFile(backing, base)
}
