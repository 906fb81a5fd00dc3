package forwarder

import (
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 966.
func TestAVMsAnnouncementReachesItsTenant(t *testing.T) {
	a, b, _ := newHosts(t)
	router, listener := a.boot(client, b), b.boot(vm, a)
	announcement := whoHas(client, client.IP)
	router.send(announcement)
	listener.expect(copyFor(vm, announcement))
	router.expect()
}

// Bug 967.
func TestARenamedInterfaceLeavesNoPortBehind(t *testing.T) {
	for name, script := range map[string]string{"its name is free": "true", "another has its name": "ip link add x type veth peer z"} {
		t.Run(name, func(t *testing.T) {
			a, _, _ := newHosts(t)
			a.sh("ip link add x type veth peer y")
			must.Do(t, must.Get(a.Attach("x", vm)).Deliver())
			a.sh("ip link set x name renamed; " + script)
			a.Close()
			a.open()
			port, err := a.Attach("x", vm)
			must.Do(t, err)
			must.Do(t, port.Deliver())
			must.Do(t, port.Close())
			must.Do(t, each(a.kernel.Guests, func(ifindex uint32, _ kernelGuest) { t.Errorf("interface %d may still send into the tenant", ifindex) }))
		})
	}
}

func TestAStrangerWithAPortsIndexIsNotAdopted(t *testing.T) {
	a, _, _ := newHosts(t)
	a.sh("ip link add x index 77 type veth peer y")
	must.Do(t, must.Get(a.Attach("x", vm)).Deliver())
	a.Close()
	a.sh("ip link delete x; ip link add stranger index 77 type veth peer y")
	a.open()
	if _, err := a.Attach("x", vm); err == nil {
		t.Error("the stranger is attached")
	}
	must.Do(t, each(a.kernel.Ports, func(_ kernelKey, port kernelPort) { t.Errorf("interface %d gets the tenant's frames", port.Ifindex) }))
}
