package session

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/network/dscp"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestBothEndsMarkASessionAsControlTraffic(t *testing.T) {
	loopback := netip.MustParseAddr("127.0.0.1")
	listener := must.Get(Listen(t.Context(), netip.AddrPortFrom(loopback, 0), nil))
	defer listener.Close()
	dialled := must.Get(connect(t.Context(), loopback, listener.Addr().(*net.TCPAddr).AddrPort(), time.Minute))
	for end, conn := range map[string]*net.TCPConn{"dialling": dialled, "accepting": must.Get(listener.AcceptTCP())} {
		must.Do(t, must.Get(conn.SyscallConn()).Control(func(fd uintptr) {
			if tos := must.Get(unix.GetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_TOS)); tos&^3 != dscp.NetworkControl {
				t.Errorf("the %s end marks its packets %#x", end, tos)
			}
		}))
		conn.Close()
	}
}
