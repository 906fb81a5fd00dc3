package doctor

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
)

// This file checks the settings on which the threat model relies. Ferry works without them, so each gives a warning.

// checkMountIsGuarded warns if another host that has the storage could lead this host to its own files or devices.
func checkMountIsGuarded(m *procfs.MountInfo) error {
	lacking := slices.DeleteFunc([]string{"nodev", "nosymfollow"}, func(option string) bool {
		_, has := m.Options[option]
		return has
	})
	if len(lacking) == 0 {
		return nil
	}
	return warnf("root on another host could plant a device or a link here that leads to this host's own disks or files; mount %s with %s", m.MountPoint, strings.Join(lacking, ","))
}

// checkBridgesFilter warns if a container or a guest on one of this host's bridges could send it VXLAN in another host's name.
func checkBridgesFilter(self netip.Addr) error {
	links, err := netlink.LinkList()
	if err != nil {
		return warning{err}
	}
	uplink, _ := linkWith(self) // which has its own check
	var open []string
	for _, link := range links {
		name := link.Attrs().Name
		if link.Type() == "bridge" && name != uplink.Name && max(sourceFilterOf("all"), sourceFilterOf(name)) != "1" {
			open = append(open, name)
		}
	}
	if len(open) == 0 {
		return nil
	}
	return warnf("whatever is on %s could pose as another host, and send frames to this host's VMs; set net.ipv4.conf.%s.rp_filter to 1, and net.ipv4.conf.all.rp_filter to 0 or 1", someOf(open), open[0])
}

// sourceFilterOf returns an interface's rp_filter, or nothing if that cannot be read.
func sourceFilterOf(name string) string {
	setting, _ := os.ReadFile(filepath.Join("/proc/sys/net/ipv4/conf", name, "rp_filter"))
	return strings.TrimSpace(string(setting))
}
