package doctor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// marksDir, inside a directory for guests, has an empty file for each host whose doctor has been there.
const marksDir = ".ferry-hosts"

// examineStorage checks one entry of guest-dirs, which may also be a single file or device.
func examineStorage(host, dir string) []Finding {
	done := make(chan []Finding, 1)
	go func() { done <- examineDir(host, dir) }() // a hard mount waits for its server for ever
	select {
	case findings := <-done:
		return findings
	case <-time.After(storageTimeout):
		return []Finding{finding(dir, "", fmt.Errorf("the storage has not answered for %v; check its server, and the path to it", storageTimeout))}
	}
}

func examineDir(host, dir string) []Finding {
	// Opening the directory makes an automounter mount it.
	opened, err := os.Open(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return []Finding{finding(dir, "", warnf("the directory does not exist, so no real guest can run here; mount the guests' shared storage there, or correct guest-dirs"))}
	} else if err != nil {
		return []Finding{finding(dir, "", err)}
	}
	defer opened.Close()
	if info, err := opened.Stat(); err != nil || !info.IsDir() {
		return []Finding{finding(dir, "exists; only `ferry trial` and a move can tell whether it is shared", err)}
	}

	mount, err := disk.MountOf(opened)
	if err != nil {
		return []Finding{finding(dir, "", err)}
	}
	findings := []Finding{
		finding(dir+": disks", "an image can be written, with O_DIRECT", tryImage(dir)),
		finding(dir+": mount", describeMount(mount), disk.CheckMount(mount)),
		shared(host, dir, mount),
	}
	if !slices.Contains(localFilesystems, mount.FSType) {
		findings = append(findings, finding(dir+": isolation", "mounted with nodev and nosymfollow", checkMountIsGuarded(mount)))
	}
	return findings
}

func describeMount(m *procfs.MountInfo) string {
	if _, hard := m.SuperOptions["hard"]; hard {
		return fmt.Sprintf("%s (%s), mounted hard", m.Source, m.FSType)
	}
	return fmt.Sprintf("%s (%s)", m.Source, m.FSType)
}

// tryImage makes a small image, and asks what an agent asks of a guest's disk.
func tryImage(dir string) error {
	image, err := os.CreateTemp(dir, ".ferry-doctor-*.img")
	if err != nil {
		return warnf("%w; the agent's user must be able to write guests' images (on NFS, export with no_root_squash, or give the images to the anonymous user)", err)
	}
	defer os.Remove(image.Name())
	_, err = image.Write(make([]byte, 4096))
	if err := errors.Join(err, image.Close()); err != nil {
		return err
	}
	return disk.Check(guestfile.Dirs{dir}, image.Name(), "")
}

// shared leaves this host's mark in a directory, and looks for those of others. The type of a
// filesystem proves nothing: two hosts may mount different exports at the same path.
func shared(host, dir string, mount *procfs.MountInfo) Finding {
	marks := filepath.Join(dir, marksDir)
	if host != "" {
		// The check of disks has reported a directory that cannot be written.
		_ = os.Mkdir(marks, 0o755)
		_ = os.WriteFile(filepath.Join(marks, host), nil, 0o644)
	}
	var others []string
	entries, _ := os.ReadDir(marks) // as if it were empty
	for _, entry := range entries {
		if entry.Name() != host {
			others = append(others, entry.Name())
		}
	}

	check := dir + ": shared"
	switch {
	case slices.Contains(localFilesystems, mount.FSType) && len(others) == 0:
		return finding(check, "", warnf("the directory is on this host's own %s, so a guest with a disk there cannot move; mount storage that every host shares", mount.FSType))
	case len(others) == 0:
		return finding(check, "", warnf("no other host's doctor has seen this directory; run `ferry doctor` on another host that has joined, and then here again. If this warning stays, the hosts have mounted different storage"))
	}
	return finding(check, "also seen by "+someOf(others), nil)
}

// localFilesystems are those that another host sees only if this one exports them.
var localFilesystems = []string{"btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "tmpfs", "xfs", "zfs"}

func someOf(names []string) string {
	if len(names) > pathsChecked {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:pathsChecked], ", "), len(names)-pathsChecked)
	}
	return strings.Join(names, ", ")
}
