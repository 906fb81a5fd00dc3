package libvirt

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestEveryDiskThatAGuestWritesAtAPathIsCompared(t *testing.T) {
	var paths []string
	for _, disk := range withDevices(`
		<disk type='file'><source file='/own'/></disk>
		<disk type='file' device='cdrom'><source file='/iso'/><readonly/></disk>
		<disk type='file'><source file='/quorum'/><shareable/></disk>
		<disk type='block'><source dev='/dev/sdb'/></disk>
		<disk type='network'><source protocol='rbd' name='pool/image'/></disk>`).xml.Devices.Disks {
		paths = append(paths, must.Get(new(Conn).writablePath(disk)))
	}
	if want := []string{"/own", "", "/quorum", "/dev/sdb", ""}; !slices.Equal(paths, want) {
		t.Errorf("the paths are %q, want %q", paths, want)
	}
}

func TestAnImageThatWasReplacedUnderItsGuestIsNoticed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db.img")
	image := must.Get(os.Create(path))
	defer image.Close()
	must.Do(t, checkOpen(os.Getpid(), path))

	must.Do(t, os.Rename(path, path+".old"))
	must.Do(t, os.WriteFile(path, nil, 0o600))
	if err := checkOpen(os.Getpid(), path); err == nil || !strings.Contains(err.Error(), "has been replaced") {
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
