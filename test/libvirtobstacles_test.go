package test

import (
	"fmt"
	"strings"
	"testing"
)

// In these tests a dry run must say what the move would find, and no more.

func (h *libvirtHost) restartLibvirt() {
	h.kill(h.pids("libvirtd")...)
	h.startLibvirt()
}

// Bug 1217.
func TestADryRunNamesAllOfADomainsObstaclesAtOnce(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	here.sh("mkdir /var/log/instance; qemu-img create -q -f qcow2 %s/data.qcow2 1M", l.shared)
	long := fmt.Sprintf("<description>%s</description><os>", strings.Repeat("This makes the definition large. ", 1500))
	here.adoptNamed("db", `<parallel type='pty'><log file='/var/log/instance/console.log'/></parallel>`+diskXML(l.shared+"/data.qcow2", "qcow2", "vdb", ""), "<os>", long)

	there.sh("ip link set tenant down; cp /etc/libvirt/libvirtd.conf /run/own.conf; echo '%s' >/etc/libvirt/libvirtd.conf", here.sh("cat /etc/libvirt/libvirtd.conf"))
	there.restartLibvirt()
	there.awaitRefusal("same host UUID", "bridge tenant is down", "no directory /var/log/instance")
	there.sh("ip link set tenant up; cp /run/own.conf /etc/libvirt/libvirtd.conf; mkdir /var/log/instance")
	there.restartLibvirt()

	here.sh(`for name in one two; do virsh snapshot-create-as db $name --memspec /var/cache/$name --diskspec vda,snapshot=no; done`)
	there.awaitRefusal("needs /var/cache/one", "needs /var/cache/two")
	here.sh("virsh snapshot-delete db one --children --metadata")
	l.eventually("the dry run passes", func() bool { return l.try("move", "db", "--to", there.name, "--dry-run").code == 0 })
	l.ferry("move", "db", "--to", there.name)
	there.awaitTicks("db")
}

// Bug 1218. The mode maximum is the emulator's form of host-passthrough.
func TestAGuestWithItsHostsCPUNeedsNoFeatureThatItTurnsOff(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	there.sh(`sed 's/^exec -a/args+=(-global max-x86_64-cpu.movbe=off)\n&/' /run/qemu >/run/edited; cat /run/edited >/run/qemu; rm -rf /var/cache/libvirt/qemu/capabilities/*`)
	there.restartLibvirt()
	here.adoptNamed("db", "", "<os>", "<cpu mode='maximum'/><os>")
	there.awaitRefusal("lacks features", "movbe")
	here.adoptNamed("masked", "", "<os>", "<cpu mode='maximum'><feature policy='disable' name='movbe'/></cpu><os>")
	l.ferry("move", "masked", "--to", there.name)
	there.awaitTicks("masked")
}
