package test

import (
	"fmt"
	"os/exec"
	"strconv"
	"testing"
)

// This file gives the hosts of a libvirtLab the networks that an operator would have.

// startOpenVSwitch runs Open vSwitch on the host, with the bridge br-int. It forwards in user space,
// and so needs no module in the kernel.
func (h *libvirtHost) startOpenVSwitch() {
	h.sh(`mkdir -p /run/openvswitch /var/log/openvswitch
		ovsdb-tool create /run/openvswitch/conf.db
		ovsdb-server /run/openvswitch/conf.db --remote=punix:/run/openvswitch/db.sock --pidfile --detach --log-file >/dev/null 2>&1
		ovs-vsctl --no-wait init
		ovs-vswitchd --pidfile --detach --log-file >/dev/null 2>&1
		ovs-vsctl add-br br-int -- set bridge br-int datapath_type=netdev
		ip link set br-int up`)
}

// cable joins two hosts by a link that has that name on both. It then runs plug on each.
func (h *libvirtHost) cable(other *libvirtHost, name, plug string) {
	h.t.Helper()
	add := exec.Command("ip", "link", "add", name, "netns", strconv.Itoa(h.anchor), "type", "veth", "peer", name, "netns", strconv.Itoa(other.anchor))
	if out, err := add.CombinedOutput(); err != nil {
		h.t.Fatalf("%v: %v\n%s", add, err, out)
	}
	for _, end := range []*libvirtHost{h, other} {
		end.sh("ip link set %s up; %s", name, plug)
	}
}

// newLabWithOpenVSwitch has two hosts whose bridges br-int are joined by the link uplink.
func newLabWithOpenVSwitch(t *testing.T) (l *libvirtLab, here, there *libvirtHost) {
	l, here, there = newLibvirtLab(t)
	here.startOpenVSwitch()
	there.startOpenVSwitch()
	here.cable(there, "uplink", "ovs-vsctl add-port br-int uplink")
	return l, here, there
}

// ethernetXML is an interface whose TAP libvirt makes, and leaves for a manager to plug.
func ethernetXML(mac, device string) string {
	return fmt.Sprintf(`<interface type='ethernet'><mac address='%s'/><target dev='%s'/><model type='virtio'/><rom enabled='no'/></interface>`, mac, device)
}
