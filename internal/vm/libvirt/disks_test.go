package libvirt

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestEveryDiskThatAGuestHasAtAPathIsCompared(t *testing.T) {
	files := must.Get(new(Conn).pathsOf(withDevices(`
		<disk type='file'><source file='/own'/>
			<backingStore type='file'><source file='/monday'/>
				<backingStore type='block'><source dev='/dev/base'/><backingStore/></backingStore>
			</backingStore>
		</disk>
		<disk type='file' device='cdrom'><source file='/iso'/><readonly/></disk>
		<disk type='file' device='cdrom'><readonly/></disk>
		<disk type='file'><source file='/quorum'/><shareable/></disk>
		<disk type='block'><source dev='/dev/sdb'/></disk>
		<disk type='network'><source protocol='rbd' name='pool/image'/></disk>`)))
	want := []File{
		{Path: "/own"}, {Path: "/monday", ReadOnly: true}, {Path: "/dev/base", ReadOnly: true},
		{Path: "/iso", ReadOnly: true}, {Path: "/quorum"}, {Path: "/dev/sdb"},
	}
	if !slices.Equal(files, want) {
		t.Errorf("the files are %v, want %v", files, want)
	}
}

// A thread with a stranger's rights to files stands for root on a server that squashes it.
func TestADiskThatRootMayNotSeeIsComparedAsQEMUsUser(t *testing.T) {
	dir := must.Get(os.MkdirTemp("", "squashed"))
	defer os.RemoveAll(dir)
	path, qemu := filepath.Join(dir, "db.img"), User{64055, 64055}
	must.Do(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Chown(path, qemu.UID, qemu.GID), os.Chown(dir, qemu.UID, qemu.GID)))
	runtime.LockOSThread() // for good
	must.Do(t, unix.Setfsuid(65534))
	defer unix.Setfsuid(0)

	if file, err := qemu.identify(path, false); err != nil || file.Inode == 0 {
		t.Errorf("the disk is %+v: %v", file, err)
	}
	if _, err := (User{64056, 64056}).identify(path, false); !errors.Is(err, os.ErrPermission) {
		t.Errorf("nobody may look at the disk, and the check says %v", err)
	}
}

func TestAnImagesDigestIsKeptOnlyUntilItChanges(t *testing.T) {
	path, dir := filepath.Join(t.TempDir(), "base.img"), t.TempDir()
	var digests []string
	for _, contents := range []string{"A", "B", "A"} {
		must.Do(t, errors.Join(os.WriteFile(path+".new", []byte(contents), 0o600), os.Rename(path+".new", path)))
		defer must.Get(os.Open(path)).Close() // so that its inode is not reused
		digests = append(digests, must.Get(User{}.digest(path, dir)), must.Get(User{}.digest(path, dir)))
	}
	if digests = slices.Compact(digests); len(digests) != 3 || digests[0] != digests[2] {
		t.Errorf("the digests are %q", digests)
	}
}

func TestAnImageThatWasReplacedUnderItsGuestIsNoticed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db.img")
	image := must.Get(os.Create(path))
	defer image.Close()
	must.Do(t, User{}.checkOpen(os.Getpid(), path))

	must.Do(t, os.Rename(path, path+".old"))
	must.Do(t, os.WriteFile(path, nil, 0o600))
	if err := (User{}).checkOpen(os.Getpid(), path); err == nil || !strings.Contains(err.Error(), "has been replaced") {
		t.Errorf("the check says %v", err)
	}
}

// That is what `lvrename` and a new volume of the old name do. Both hosts then find the same device at the path.
func TestABlockDeviceThatWasReplacedUnderItsGuestIsNoticed(t *testing.T) {
	dir := t.TempDir()
	node := func(name string, minor uint32) string {
		path := filepath.Join(dir, name)
		must.Do(t, unix.Mknod(path, unix.S_IFBLK|0o600, int(unix.Mkdev(240, minor))))
		return path
	}
	defer unix.Close(must.Get(unix.Open(node("qemus-own", 1), unix.O_PATH|unix.O_CLOEXEC, 0)))
	must.Do(t, User{}.checkOpen(os.Getpid(), node("same", 1)))
	if err := (User{}).checkOpen(os.Getpid(), node("other", 2)); err == nil || !strings.Contains(err.Error(), "has been replaced") {
		t.Errorf("the check says %v", err)
	}
}

func TestABlockDeviceIsNamedOnlyByWhatIsTheSameOnEveryHost(t *testing.T) {
	sysfs := t.TempDir()
	for path, text := range map[string]string{
		"dm-3/dm/uuid":             "LVM-abc",
		"nvme0n1/wwid":             "eui.01",
		"sdb/device/wwid":          "naa.60",
		"sdb/sdb2/partition":       "2",
		"rbd0/device/cluster_fsid": "c1",
		"rbd0/device/pool_id":      "4",
		"rbd0/device/image_id":     "10ab",
		"loop0/size":               "8",
		"loop0/loop0p1/partition":  "1",
	} {
		must.Do(t, os.MkdirAll(filepath.Dir(filepath.Join(sysfs, path)), 0o700))
		must.Do(t, os.WriteFile(filepath.Join(sysfs, path), []byte(text+"\n"), 0o600))
	}
	for device, want := range map[string]string{
		"dm-3": "LVM-abc", "nvme0n1": "eui.01", "sdb": "naa.60", "sdb/sdb2": "naa.60 partition 2", "rbd0": "rbd c1 4 10ab",
		"loop0": "", "loop0/loop0p1": "",
	} {
		if got := deviceName(filepath.Join(sysfs, device)); got != want {
			t.Errorf("%s is named %q, want %q", device, got, want)
		}
	}
}
