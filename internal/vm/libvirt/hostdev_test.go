package libvirt

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// fakeBus takes each device's address, vendor, model, class and driver.
func fakeBus(t *testing.T, devices ...string) pciBus {
	dir := t.TempDir()
	for _, device := range devices {
		fields := strings.Fields(device)
		must.Do(t, os.Mkdir(filepath.Join(dir, fields[0]), 0o700))
		for i, name := range []string{"vendor", "device", "class"} {
			must.Do(t, os.WriteFile(filepath.Join(dir, fields[0], name), []byte("0x"+fields[1+i]+"\n"), 0o600))
		}
		must.Do(t, os.Symlink("../drivers/"+fields[4], filepath.Join(dir, fields[0], "driver")))
	}
	return pciBus(dir)
}

func TestADomainGetsTheLikeOfItsDevices(t *testing.T) {
	const function = `<hostdev mode='subsystem' type='pci'><source><address domain='0x0000' bus='0x3b' slot='0x00' function='0x%d'/></source>` +
		`<address type='pci' domain='0x0000' bus='0x05' slot='0x00' function='0x%[1]d'/></hostdev>`
	text := "<domain><name>ml</name><devices>" + fmt.Sprintf(function, 0) + fmt.Sprintf(function, 1) + "</devices></domain>"
	const gpu, audio = " 10de 20b5 030200 ", " 10de 1aef 040300 "
	devices := must.Get(fakeBus(t, "0000:3b:00.0"+gpu+"vfio-pci", "0000:3b:00.1"+audio+"vfio-pci").of(must.Get(Parse(text))))

	there := fakeBus(t,
		"0000:01:00.0"+gpu+"nvidia", "0000:01:00.1"+audio+"vfio-pci", // the host's own
		"0000:02:00.0"+gpu+"vfio-pci",                                  // half a card
		"0000:03:00.0"+gpu+"vfio-pci", "0000:03:00.1"+audio+"vfio-pci", // another domain's
		"0000:af:00.0"+gpu+"vfio-pci", "0000:af:00.1"+audio+"vfio-pci")
	replaced := must.Get(replaceAddresses(text, must.Get(there.findLike(devices, []string{"0000:03:00.0"}))))
	if got := fmt.Sprint(claimsOf(replaced).devices); got != "[0000:af:00.0 0000:af:00.1]" || strings.Count(replaced, "0x05") != 2 {
		t.Errorf("the domain has the devices %s: %s", got, replaced)
	}
	if chosen, err := there.findLike(devices, []string{"0000:03:00.0", "0000:af:00.1"}); err == nil {
		t.Errorf("no whole card is free, and the domain has got %v", chosen)
	}
	if _, err := replaceAddresses(text, nil); err == nil {
		t.Error("a device that its source has not described has kept its address")
	}
	drive := fakeBus(t, "0000:3b:00.0 144d a80a 010802 vfio-pci", "0000:3b:00.1"+audio+"vfio-pci")
	if _, err := drive.of(must.Get(Parse(text))); err == nil {
		t.Error("another NVMe drive could stand in for the domain's own")
	}
}
