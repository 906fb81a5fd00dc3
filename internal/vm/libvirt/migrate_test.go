package libvirt

import (
	"strings"
	"testing"
)

// Bug 1220.
func TestOnlyAnOperatorsChangeCountsAsAnEdit(t *testing.T) {
	const live = `<domain type='kvm'>
  <metadata><owner>acme</owner></metadata>
  <currentMemory unit='KiB'>1024</currentMemory>
  <clock offset='variable' adjustment='0' basis='utc'/>
  <devices>
    <disk type='file' device='cdrom'><source file='/a.iso'/><target dev='hdc'/></disk>
    <interface type='direct'><mac address='52:54:00:00:00:01'/><link state='up'/></interface>
    <channel type='unix'><target type='virtio' state='connected'/></channel>
    <memory model='virtio-mem'>
      <target>
        <requested unit='KiB'>4096</requested>
        <current unit='KiB'>2048</current>
      </target>
    </memory>
  </devices>
</domain>`
	for _, tt := range []struct {
		was, now string
		isEdit   bool
	}{
		{">1024<", ">512<", false},
		{"adjustment='0'", "adjustment='-5'", false},
		{"dev='hdc'", "dev='hdc' tray='open'", false},
		{":01'", ":01' currentAddress='52:54:00:00:00:02'", false},
		{"'connected'", "'disconnected'", false},
		{">2048<", ">4096<", false},

		{"acme", "globex", true},
		{"/a.iso", "/b.iso", true},
		{":01'", ":02'", true},
		{"state='up'", "state='down'", true},
		{">4096<", ">8192<", true},
	} {
		changed := Offer{Live: strings.Replace(live, tt.was, tt.now, 1)}
		if isEdit := !(Offer{Live: live}).DescribesSame(changed); isEdit != tt.isEdit {
			t.Errorf("%s to %s counts as an edit: %v, want %v", tt.was, tt.now, isEdit, tt.isEdit)
		}
	}
}
