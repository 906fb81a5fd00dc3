package libvirt

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

// This file gives an arriving domain the directory that the operator has set aside for it, as
// Nova's has for its console's log.

// lackingDirs lists those that the domain's definitions name, and that are missing here although their parents are not.
func lackingDirs(rules vet.Rules, source Surroundings) []string {
	return slices.DeleteFunc(rules.OwnDirs(), func(dir string) bool {
		if _, named := source[dependency{kind: directory, name: dir}.String()]; !named {
			return true
		}
		_, err := os.Lstat(dir)
		_, errParent := os.Stat(filepath.Dir(dir))
		return !errors.Is(err, os.ErrNotExist) || errParent != nil
	})
}

// withoutOwnDirs is for a check that comes before MakeOwnDirs.
func (s Surroundings) withoutOwnDirs(rules vet.Rules) Surroundings {
	rest := maps.Clone(s)
	rest.forget(lackingDirs(rules, s))
	return rest
}

// MakeOwnDirs makes each with its parent's owner and mode, but never writable by everybody. Call it only for a
// definition that has been vetted.
func MakeOwnDirs(rules vet.Rules, source Origin) error {
	for _, dir := range lackingDirs(rules, source.Surroundings) {
		var parent unix.Stat_t
		err := unix.Stat(filepath.Dir(dir), &parent)
		if err == nil {
			err = makeDirLike(dir, parent)
		}
		if err != nil && !errors.Is(err, os.ErrExist) { // two entries may name it
			return fmt.Errorf("make the domain's directory %s: %w", dir, err)
		}
	}
	return nil
}

func makeDirLike(dir string, like unix.Stat_t) error {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	made, err := os.OpenFile(dir, unix.O_DIRECTORY|unix.O_NOFOLLOW, 0) // the parent's owner could have put a link there
	if err != nil {
		return err
	}
	return errors.Join(made.Chown(int(like.Uid), int(like.Gid)), made.Chmod(os.FileMode(like.Mode&0o775)), made.Close())
}
