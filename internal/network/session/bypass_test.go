package session

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/network/evpn"
	"github.com/tallowmere/ferry/internal/system/must"
)

// catch returns the one datagram that send sends.
func catch(t *testing.T, send func(via *net.UDPConn, port uint16)) []byte {
	conn := must.Get(net.ListenUDP("udp4", &net.UDPAddr{IP: here.ID.AsSlice()}))
	defer conn.Close()
	send(conn, uint16(conn.LocalAddr().(*net.UDPAddr).Port))
	must.Do(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	datagram := make([]byte, evpn.MaxSize)
	return datagram[:must.Get(conn.Read(datagram))]
}

func TestOnlyTheSessionsPeerCanBypassIt(t *testing.T) {
	host, reflector, err := pair(t, admitAll)
	must.Do(t, err)
	otherHost, _, err := pair(t, admitAll)
	must.Do(t, err)
	message := evpn.AppendKeepalive(nil)
	datagram := catch(t, func(via *net.UDPConn, port uint16) { reflector.Bypass(via, port, message) })

	for i := range datagram {
		changed := slices.Clone(datagram)
		changed[i] ^= 4
		if host.HandleDatagram(host.Addr, changed) != nil || host.HandleDatagram(host.Addr, datagram[:i]) != nil {
			t.Errorf("a datagram was taken although it was changed or cut at byte %d", i)
		}
	}
	if otherHost.HandleDatagram(host.Addr, datagram) != nil {
		t.Error("another session took the datagram")
	}
	if got := host.HandleDatagram(host.Addr, datagram); !bytes.Equal(got, message) {
		t.Errorf("the datagram brought %x", got)
	}
	if host.HandleDatagram(host.Addr, datagram) != nil {
		t.Error("the datagram was taken twice")
	}
}

func TestAKnockSparesASessionThatHasMissedNothing(t *testing.T) {
	t.Parallel()
	host, reflector, err := pair(t, admitAll)
	must.Do(t, err)
	host.EndWhenCut()
	knock := func() { host.HandleDatagram(host.Addr, catch(t, reflector.Knock)) }
	bypass := func(via *net.UDPConn, port uint16) { reflector.Bypass(via, port, nil) }

	host.HandleDatagram(host.Addr, catch(t, bypass))
	time.Sleep(quietBeforeReconnect + KnockEvery)
	if knock(); host.Err() != nil {
		t.Fatalf("the session has had every byte and datagram, and ended: %v", host.Err())
	}
	catch(t, bypass) // and lose it
	for ; host.Err() == nil; time.Sleep(KnockEvery) {
		knock()
	}
	if host.Err() != errKnocked {
		t.Errorf("the session ended with: %v", host.Err())
	}
}
