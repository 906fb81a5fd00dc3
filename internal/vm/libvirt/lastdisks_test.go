package libvirt

import (
	"path/filepath"
	"testing"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 871. A hook of libvirt's unmounts the volume at each stop, and mounts it at each start.
func TestADiskThatIsAwayAfterAShutdownKeepsNoDomainOff(t *testing.T) {
	dir := t.TempDir()
	c := &Conn{Libvirt: virt.NewWithDialer(nil), daemon: Daemon(filepath.Join(dir, "libvirt-sock"))} // so the next boot may name any file
	disks := Disks{Files: []File{{Path: filepath.Join(dir, "volume", "db.raw"), Inode: 1}}}
	must.Do(t, c.daemon.noteLastDisks(virt.Domain{}, lastDisks{Run: 1, Disks: disks}))
	must.Do(t, c.checkLastDisks(virt.Domain{}, 1))
}
