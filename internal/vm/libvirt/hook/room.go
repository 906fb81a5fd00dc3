package hook

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// makeRoom enlarges the tmpfs of the status files if it is too full for a new copy of each. The
// daemon saves a domain's status when it reconnects, and kills the domain if it cannot.
func makeRoom(all []status) error {
	if len(all) == 0 {
		return nil
	}
	dir := filepath.Dir(all[0].path)
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return fmt.Errorf("measure %s: %w", dir, err)
	}
	blockSize := uint64(fs.Bsize)
	blocks, files := spareBytes/blockSize, uint64(spareFiles+len(all))
	for _, s := range all {
		blocks += 2 * (uint64(len(s.text))/blockSize + 1) // a newer daemon may write more
	}
	var limits []string
	if isLimited := fs.Blocks > 0; isLimited && fs.Bavail < blocks {
		limits = append(limits, fmt.Sprint("nr_blocks=", fs.Blocks+blocks))
	}
	if isLimited := fs.Files > 0; isLimited && fs.Ffree < files {
		limits = append(limits, fmt.Sprint("nr_inodes=", fs.Files+files))
	}
	if len(limits) == 0 {
		return nil
	}
	const remount = `mount -o "remount,$1" "$(findmnt --noheadings --first-only --output TARGET --target "$2")"`
	if said, err := exec.Command("sh", "-c", remount, "sh", strings.Join(limits, ","), dir).CombinedOutput(); err != nil {
		return fmt.Errorf("%s is full, and libvirt may kill its domains; cannot enlarge it: %w: %s", dir, err, said)
	}
	return nil
}
