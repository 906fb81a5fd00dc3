package forwarder

import (
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// QEMU asks for several after each move, and each would cost a copy for every VM of the tenant.
func TestAVMThatHasJustMovedFloodsNoAnnouncement(t *testing.T) {
	a, b, _ := newHosts(t)
	moved := a.boot(client, b)
	must.Do(t, moved.Expect(b.addr))
	must.Do(t, moved.Deliver())
	moved.send(whoHas(client, client.IP))
	a.expectCount(Dropped+"broadcast", 1)
}
