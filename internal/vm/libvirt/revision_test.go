package libvirt

import (
	"strings"
	"testing"
)

func TestOnlyAnEditChangesATransientDomainsDigest(t *testing.T) {
	const status = `<domstatus state='running'>
  <domain type='kvm' id='1'>
    <currentMemory unit='KiB'>1024</currentMemory>
    <clock offset='variable' adjustment='0'/>
    <target dev='sda' bus='sata'/>
    <target type='virtio' state='connected'/>
    <link state='up'/>
    <controller type='usb' index='0' model='none'/>
  </domain>`
	for _, test := range []struct {
		from, to string
		isEdit   bool
	}{
		{"running", "paused", false},
		{"1024", "512", false},
		{"adjustment='0'", "adjustment='3'", false},
		{"'sata'", "'sata' tray='open'", false},
		{"'sata'/>", "'sata'/>\n<mirror job='copy'>\n<source/>\n</mirror>", false},
		{"connected", "disconnected", false},
		{"'none'/>", "'none'>\n  <alias name='usb'/>\n</controller>", false}, // bug 1001
		{"'none'", "'qemu-xhci'", true},
		{"sda", "sdb", true},
		{"'up'", "'down'", true},
	} {
		changed := strings.Replace(status, test.from, test.to, 1)
		if differs := transientDigest([]byte(changed)) != transientDigest([]byte(status)); differs != test.isEdit {
			t.Errorf("%s has become %s, and whether the digest differs is %v", test.from, test.to, differs)
		}
	}
}
