package localdisk

import (
	"cmp"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/durable"
)

// A Dir is the owner and the mode of a directory. A program that manages a VM's files needs those
// to be the same on every host.
type Dir struct {
	Mode uint32 `json:"mode"`
	UID  uint32 `json:"uid"`
	GID  uint32 `json:"gid"`
}

func (s *Set) addDirsAbove(path string) {
	if s.Dirs == nil {
		s.Dirs = map[string]Dir{}
	}
	for dir := filepath.Dir(path); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if status := new(unix.Stat_t); unix.Stat(dir, status) == nil {
			s.Dirs[dir] = Dir{status.Mode & 0o777, status.Uid, status.Gid}
		}
	}
}

// makeDir creates a directory and its missing parents, with the owners and modes that they have on
// the source, but never writable by everybody. It does not change a directory that exists.
func (s Set) makeDir(path string) error {
	if mayExist(path) {
		return nil
	}
	if err := s.makeDir(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o711); err != nil {
		return err
	}
	made, err := os.OpenFile(path, unix.O_DIRECTORY|unix.O_NOFOLLOW, 0) // the parent's owner could have put a link there
	if err != nil {
		return err
	}
	defer made.Close()
	like := cmp.Or(s.Dirs[path], Dir{Mode: 0o711})
	return cmp.Or(made.Chmod(os.FileMode(like.Mode&0o775)), made.Chown(int(like.UID), int(like.GID)), durable.SyncDirOf(path))
}
