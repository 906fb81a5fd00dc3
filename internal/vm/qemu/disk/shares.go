package disk

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// unsharedMounts are the types of mount that never count as stalled shares, however slow they are.
var unsharedMounts = []string{"ext2", "ext3", "ext4", "xfs", "btrfs", "f2fs", "zfs", "tmpfs", "devtmpfs", "overlay"}

// maxLinks is how many symbolic links the kernel follows in one path.
const maxLinks = 40

// Shares tells which paths lead through shared storage that does not answer, by mount point. It asks each share once.
type Shares map[string]func() (stalled bool)

// ListShares touches none of them.
func ListShares() (Shares, error) {
	mounts, err := listMounts()
	shares := Shares{}
	for _, m := range mounts {
		point := strings.ReplaceAll(m.MountPoint, `\040`, " ")
		if delete(shares, point); !slices.Contains(unsharedMounts, m.FSType) {
			shares[point] = sync.OnceValue(func() bool { return hasStalled(point) })
		}
	}
	return shares, err
}

// Stalls reports whether a use of the path would wait for a share. It follows the path only that far.
func (s Shares) Stalls(path string) bool {
	at, rest := "/", strings.Split(path, "/")
	for links := 0; len(s) > 0 && len(rest) > 0 && links <= maxLinks; {
		next := filepath.Join(at, rest[0])
		if rest = rest[1:]; s[next] != nil && s[next]() {
			return true
		}
		target, err := os.Readlink(next)
		if err != nil {
			at = next
			continue
		}
		if links, rest = links+1, append(strings.Split(target, "/"), rest...); filepath.IsAbs(target) {
			at = "/"
		}
	}
	return false
}

// Includes reports whether one of the paths leads to a file, and does not stall.
func (s Shares) Includes(paths []string, file string) bool {
	return slices.ContainsFunc(paths, func(path string) bool { return !s.Stalls(path) && guestfile.IsSame(path, file) })
}

// BasesOf lists a guest's backing files, as far as their names can be read without a stall.
func (s Shares) BasesOf(dirs guestfile.Dirs, image string) (bases []string) {
	c := new(chain)
	defer c.close()
	for format := formatOf(image); format == Qcow2 && len(c.layers) < maxLayers && !s.Stalls(image); {
		if image, format, _ = c.add(dirs, image, format, unix.O_RDONLY); image == "" { // no guest boots from a broken chain
			break
		}
		bases = append(bases, image)
	}
	return bases
}

// shareProbes has the last question to each share, so that one which has stalled takes only one thread.
var shareProbes = struct {
	sync.Mutex
	last map[string]*errand
}{last: map[string]*errand{}}

func hasStalled(mountPoint string) bool {
	shareProbes.Lock()
	probe := shareProbes.last[mountPoint]
	if probe == nil || probe.hasEnded() {
		probe = startErrand(func() error { Probe(mountPoint); return nil })
		shareProbes.last[mountPoint] = probe
	}
	shareProbes.Unlock()
	return !probe.await(shareProbeLimit - time.Since(probe.began))
}

// Probe returns once the storage of a file or a block device has answered, if only with an error. No cache can answer for it.
func Probe(path string) {
	_ = unix.Statfs(path, new(unix.Statfs_t))
	if status, err := os.Stat(path); err != nil || status.Mode().Type() != os.ModeDevice {
		return
	}
	if file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0); err == nil {
		defer file.Close()
		_, _ = (&image{file: file, alignment: int64(os.Getpagesize())}).readCopy(0, sectorSize)
	}
}
