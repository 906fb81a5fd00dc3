package libvirt

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

func withDevices(devices string) *Definition {
	return must.Get(Parse("<domain type='kvm'><name>db</name><devices>" + devices + "</devices></domain>"))
}

func TestADomainWithAHostsDeviceCannotMove(t *testing.T) {
	const address = "<source><address type='pci' domain='0' bus='3' slot='0' function='1'/></source>"
	for _, device := range []string{"<hostdev mode='subsystem' type='pci'>" + address + "</hostdev>", "<interface type='hostdev'>" + address + "</interface>"} {
		if err := withDevices(device).CheckMovable(); err == nil || !strings.Contains(err.Error(), "passed through") {
			t.Errorf("%s: %v", device, err)
		}
	}
	must.Do(t, withDevices("<interface type='bridge'><source bridge='br0'/></interface>").CheckMovable())
}

func TestAnInterfaceJoinsNoNetworkThatWouldBypassItsRules(t *testing.T) {
	const bridged = "<interface type='bridge'><source bridge='br0'/>"
	for card, want := range map[string]string{
		bridged + "<filterref filter='clean-traffic'/>":              "filter",
		bridged + "<bandwidth><inbound average='1000'/></bandwidth>": "bandwidth",
		bridged + "<virtualport type='openvswitch'/>":                "Open vSwitch",
		"<interface type='direct'><source dev='eth0'/>":              "its type",
	} {
		if got := withDevices(card + "</interface>").Interfaces()[0].Obstacle; !strings.Contains(got, want) {
			t.Errorf("%s: the obstacle is %q, want %q", card, got, want)
		}
	}
}

func TestOnlyAGuestsOwnImagesCountAsWritableFiles(t *testing.T) {
	got := withDevices(`
		<disk type='file'><source file='/own'/></disk>
		<disk type='file' device='cdrom'><source file='/iso'/><readonly/></disk>
		<disk type='file'><source file='/quorum'/><shareable/></disk>
		<disk type='block'><source dev='/dev/sdb'/></disk>
		<disk type='network'><source protocol='rbd' name='pool/image'/></disk>`).WritableFiles()
	if !slices.Equal(got, []string{"/own"}) {
		t.Errorf("they are %q", got)
	}
}

func TestADestinationMustHaveTheVeryFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db.img")
	image := must.Get(os.Create(path))
	defer image.Close()
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: 101, Len: 1} // as QEMU claims the right to write
	must.Do(t, unix.FcntlFlock(image.Fd(), unix.F_OFD_SETLK, &lock))
	files := []File{must.Get(User{}.identify(path, false))}
	must.Get(User{}.checkFiles(files, ""))

	want := func(text string) {
		t.Helper()
		if _, err := (User{}).checkFiles(files, ""); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("the check says %v, want %q", err, text)
		}
	}
	lock.Type = unix.F_UNLCK
	must.Do(t, unix.FcntlFlock(image.Fd(), unix.F_OFD_SETLK, &lock))
	want("is not seen here")
	must.Do(t, os.Remove(path))
	want("mount the shared storage")
	must.Do(t, os.WriteFile(path, nil, 0o600))
	want("another file here")
}
