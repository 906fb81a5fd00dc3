package doctor

import (
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAPathIsTriedWithTheLargestPackets(t *testing.T) {
	for farMTU, want := range map[int]error{9000: nil, 1600: errNoJumbo, 1500: ErrSmallMTU} {
		t.Run(fmt.Sprint(farMTU), func(t *testing.T) {
			t.Parallel()
			near, far := must.Get(topology.NewNamespace()), must.Get(topology.NewNamespace())
			defer near.Close()
			defer far.Close()
			run := func(ns *topology.Namespace, format string, args ...any) {
				must.Do(t, ns.Do(exec.Command("sh", "-ec", fmt.Sprintf(format, args...)).Run))
			}
			run(near, "ip link add eth0 up mtu 9000 type veth peer eth0 mtu %d netns %s; ip address add 192.0.2.1/24 dev eth0", farMTU, far.Path())
			run(far, "ip link set eth0 up; ip address add 192.0.2.2/24 dev eth0; ping -c 1 -w 60 192.0.2.1")
			err := near.Do(func() error {
				return checkPathUpTo(netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), 9000)
			})
			if !errors.Is(err, want) {
				t.Errorf("the check gives %v, want %v", err, want)
			}
		})
	}
}
