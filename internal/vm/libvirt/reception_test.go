package libvirt

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/libvirt/vet"
)

func TestADefinitionsDependencies(t *testing.T) {
	const definition = `<domain><metadata><os><kernel>/ignored</kernel></os></metadata>
	<memoryBacking><hugepages><page size='1048576' unit='KiB'/></hugepages></memoryBacking>
	<cputune><emulatorpin cpuset='0-1'/></cputune><numatune><memory nodeset='1'/></numatune><cpu><model>Westmere</model></cpu>
	<os><type machine='pc-q35-7.2'>hvm</type><loader>/fw/code.fd</loader><nvram template='/fw/vars.fd'>/srv/vars/db.fd</nvram></os>
	<devices>
	<disk><source file='/srv/db.raw'/><encryption><secret usage='luks'/></encryption><target bus='virtio'/></disk>
	<disk><source file='/srv/spare.iso' startupPolicy='optional'/><readonly/><target bus='virtio'/></disk>
	<interface type='network'><source network='lan' portgroup='web'/><filterref filter='clean'/></interface>
	<channel type='unix'><source mode='bind' path='/run/libvirt/qemu/channel/3-db/agent'/></channel>
	<graphics type='spice'/></devices></domain>`
	both := []string{
		"pool of huge pages of 1GiB", "CPUs 0-1", "NUMA nodes 1", "machine type pc-q35-7.2", "file /fw/vars.fd", "directory /srv/vars", "secret luks",
		"support in QEMU for disk bus virtio", "active network lan", "port group lan/web", "network filter clean", "support in QEMU for graphics type spice",
	}
	for running, more := range map[bool][]string{
		true:  {"firmware /fw/code.fd"},
		false: {"file /fw/code.fd", "disk /srv/db.raw", "CPU with all the features of Westmere"},
	} {
		var got []string
		for _, d := range must.Get(dependenciesOf(definition, running)) {
			got = append(got, d.String())
		}
		slices.Sort(got)
		if want := slices.Sorted(slices.Values(slices.Concat(both, more))); !slices.Equal(slices.Compact(got), want) {
			t.Errorf("running %v:\n got %q\nwant %q", running, got, want)
		}
	}
}

func TestWhichDomainsCollide(t *testing.T) {
	pinned := func(set string) string {
		return "<vcpu>1</vcpu><cputune><vcpupin vcpu='0' cpuset='" + set + "'/></cputune>"
	}
	vnc := func(attributes string) string {
		return "<devices><graphics type='vnc' port='5900' " + attributes + "/></devices>"
	}
	const pool, vsock = "<vcpu cpuset='4-63,^6'>8</vcpu>", "<devices><vsock><cid auto='no' address='5'/></vsock></devices>"
	for _, test := range []struct {
		a, b string
		want bool
	}{
		{pinned("2"), pinned("2"), true},
		{pinned("2"), pinned("2,34"), true},
		{pinned("2"), pinned("3"), false},
		{pinned("2"), "<vcpu>4</vcpu>", false},
		{pinned("5"), pool, true},
		{pinned("6"), pool, false},
		{pool, pool, false},
		{vnc("autoport='no'"), vnc("listen='0.0.0.0'"), true},
		{vnc("listen='10.0.0.1'"), vnc("listen='10.0.0.2'"), false},
		{vnc("autoport='yes'"), vnc("autoport='yes'"), false},
		{vsock, vsock, true},
	} {
		a, b := claimsOf("<domain>"+test.a+"</domain>"), claimsOf("<domain>"+test.b+"</domain>")
		for _, err := range []error{a.collision(b, vet.Rules{}), b.collision(a, vet.Rules{})} {
			if (err != nil) != test.want {
				t.Errorf("%s beside %s: %v", test.a, test.b, err)
			}
		}
	}
}

func TestAConsoleGetsOnlyAnAddressThatPlaysTheSamePart(t *testing.T) {
	at := func(prefix, link string, isAgents bool) HostAddress {
		return HostAddress{netip.MustParsePrefix(prefix), link, isAgents}
	}
	own := []HostAddress{at("203.0.113.2/24", "eth0", false), at("10.0.2.1/24", "eth1", true), at("10.9.0.2/24", "eth2", false)}
	for theirs, want := range map[HostAddress]string{
		at("10.0.1.1/24", "bond0", true): "10.0.2.1",
		at("10.9.0.1/24", "eth0", false): "10.9.0.2",
		at("10.8.0.1/24", "eth2", false): "10.9.0.2",
		at("10.8.0.1/24", "eth0", false): "invalid IP", // which is public here
		at("10.8.0.1/24", "eth9", false): "invalid IP",
		at("fd00::1/64", "eth2", false):  "invalid IP",
	} {
		if got, _ := theirs.counterpart(own); fmt.Sprint(got) != want {
			t.Errorf("%v becomes %v, want %s", theirs, got, want)
		}
	}
}

func TestOnlyDevicesThatQEMUListsCountAsUnpluggable(t *testing.T) {
	got := must.Get(unpluggableDevices(`<domain><devices>
	<disk><target bus='virtio'/><alias name='virtio-disk0'/></disk><disk><target bus='fdc'/><alias name='fdc0-0-0'/></disk>
	<controller type='pci'><alias name='pci.0'/></controller><interface><alias name='net0'/></interface>
	<serial><alias name='serial0'/></serial><channel><alias name='channel0'/><address type='virtio-serial'/></channel>
	<input bus='ps2'><alias name='input0'/></input><watchdog model='itco'><alias name='watchdog0'/></watchdog></devices></domain>`))
	if want := []string{"virtio-disk0", "net0", "channel0"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestOnlyAStreamThatQEMURejectsRulesItsHostOut(t *testing.T) {
	const (
		start    = "2027-01-08 08:31:40.436+0000: starting up libvirt version: 9.0.0\n"
		failed   = "2027-01-08T08:31:41.724367Z qemu-system-x86_64: load of migration failed: "
		rejected = start + failed + "Invalid argument\n"
	)
	for log, want := range map[string]bool{rejected: true, start + failed + "Input/output error\n": false, rejected + start: false} {
		if err := loadFailureIn(log, errors.New("domain is no longer running"), false); fleet.IsIncompatible(err) != want {
			t.Errorf("%q gives %v, and that must rule the host out: %v", log, err, want)
		}
	}
}
