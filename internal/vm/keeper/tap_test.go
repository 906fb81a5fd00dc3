package keeper

import (
	"os/exec"
	"runtime"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

func TestLinuxCanPingAStandinOnARealTAP(t *testing.T) {
	runtime.LockOSThread() // and never unlock, so that the thread ends with the test
	must.Do(t, unix.Unshare(unix.CLONE_NEWNET))
	tap := &netlink.Tuntap{
		LinkAttrs:  netlink.LinkAttrs{Name: "tap0"},
		Mode:       netlink.TUNTAP_MODE_TAP,
		Flags:      netlink.TUNTAP_NO_PI,
		NonPersist: true,
		Queues:     1,
	}
	must.Do(t, netlink.LinkAdd(tap))
	defer tap.Fds[0].Close()
	addr, _ := netlink.ParseAddr("100.64.0.2/10")
	must.Do(t, netlink.AddrAdd(tap, addr))
	must.Do(t, netlink.LinkSetUp(tap))

	c, err := Launch(t.Context(), Config{Dir: t.TempDir()}, small, nil, tap.Fds[0], false)
	must.Do(t, err)
	defer c.Close()
	defer c.Destroy()
	if out, err := exec.Command("ping", "-c3", "-i0.01", "-w20", "-s1001", small.IP.String()).CombinedOutput(); err != nil {
		t.Errorf("ping: %v\n%s", err, out)
	}
}
