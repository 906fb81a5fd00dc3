package doctor

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

func TestMountsThatCanLoseWritesFail(t *testing.T) {
	for options, want := range map[string]string{
		"rw,vers=4.2,hard,local_lock=none":         "",
		"rw,vers=3,hard,local_lock=none":           "NFS version 3",
		"rw,vers=4.1,hard,local_lock=flock":        "", // Ferry takes POSIX locks
		"rw":                                       "",
		"rw,vers=4.2,soft,local_lock=none":         "mounted soft",
		"rw,vers=4.2,softerr,local_lock=none":      "mounted soft",
		"rw,vers=3,hard,nolock,local_lock=all":     "locks that other hosts cannot see",
		"rw,vers=4.2,hard,local_lock=posix":        "locks that other hosts cannot see",
		"rw,vers=3.1.1,cache=strict,hard,nobrl":    "locks that other hosts cannot see",
		"rw,vers=4.2,hard,softreval,local_lock=no": "",
	} {
		mount := &procfs.MountInfo{SuperOptions: map[string]string{}}
		for option := range strings.SplitSeq(options, ",") {
			name, value, _ := strings.Cut(option, "=")
			mount.SuperOptions[name] = value
		}
		if mount.SuperOptions["local_lock"] != "" {
			mount.FSType = "nfs"
		}
		if got := finding("mount", "", disk.CheckMount(mount)); got.OK != (want == "") || !strings.Contains(got.Detail, want) {
			t.Errorf("a mount with %s gives %+v, and should give %q", options, got, want)
		}
	}
}

func TestPeersAreANeighbourAndHostsInOtherRacks(t *testing.T) {
	var hosts []netip.Addr
	for rack := range byte(100) {
		for host := range byte(40) {
			hosts = append(hosts, netip.AddrFrom4([4]byte{10, 0, rack, host}))
		}
	}
	self := hosts[1234]
	peers := choosePeers(hosts, self)
	racks := map[byte]bool{}
	for _, peer := range peers {
		racks[peer.As4()[2]] = true
	}
	if len(racks) != pathsChecked || peers[0] != self.Next() || slices.Contains(peers, self) {
		t.Errorf("%v chose %v", self, peers)
	}
	if peers := choosePeers(hosts[:1], hosts[0]); len(peers) > 0 {
		t.Errorf("the only host chose %v", peers)
	}
}
