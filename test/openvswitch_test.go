package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// This file gives the hosts of a libvirtLab the networks that an operator would have.

// startOpenVSwitch runs Open vSwitch on the host, with the bridge br-int. It forwards in user space,
// and so needs no module in the kernel.
//
// The tests count what a move loses, so the switch must lose nothing itself. It caches no flows, since a
// stale one makes it drop frames just after an address has moved. See journal/bugs/bug-1800-lost-packets.md.
func (h *libvirtHost) startOpenVSwitch() {
	h.sh(`mkdir -p /run/openvswitch /var/log/openvswitch
		ovsdb-tool create /run/openvswitch/conf.db
		ovsdb-server /run/openvswitch/conf.db --remote=punix:/run/openvswitch/db.sock --pidfile --detach --log-file >/dev/null 2>&1
		ovs-vsctl --no-wait init -- set open_vswitch . other_config:flow-limit=0
		ovs-vswitchd --pidfile --detach --log-file >/dev/null 2>&1
		ovs-vsctl add-br br-int -- set bridge br-int datapath_type=netdev
		ip link set br-int up`)
	for _, pid := range h.pids("ovs-vswitchd") {
		go keepPortsDeep(h.t.Context(), pid)
	}
}

// keepPortsDeep enlarges the socket through which Open vSwitch reads each port. That holds only 280 frames, and
// overflows while the switch waits for a CPU. A switch in the kernel has no such queue.
func keepPortsDeep(ctx context.Context, pid int) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return
	}
	defer unix.Close(process)
	for wait.For(ctx, 200*time.Millisecond) {
		files, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid)) // it may have ended
		for _, file := range files {
			fd, err := unix.PidfdGetfd(process, must.Get(strconv.Atoi(file.Name())), 0)
			if err != nil {
				continue
			}
			if family, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN); family == unix.AF_PACKET {
				unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 16<<20)
			}
			unix.Close(fd)
		}
	}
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
