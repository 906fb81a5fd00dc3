package forwarder

import (
	"os"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAnInterfaceThatLeavesAndReturnsCountsAsRemoved(t *testing.T) {
	a, b, _ := newHosts(t)
	nic := nicOf(1, 1)
	defer must.Get(topology.Plug(a.ns, "client", nic)).Close()
	port := must.Get(a.Attach("client", nic))
	link := must.Get(a.links.LinkByName("client"))
	if must.Do(t, a.links.LinkSetDown(link)); port.InterfaceRemoved() {
		t.Fatal("an interface that is only down counts as removed")
	}

	for _, trip := range [][2]*host{{a, b}, {b, a}} {
		from, to := trip[0], must.Get(os.Open(trip[1].ns.Path()))
		defer to.Close()
		must.Do(t, from.links.LinkSetNsFd(must.Get(from.links.LinkByName("client")), int(to.Fd())))
	}
	if back := must.Get(a.links.LinkByName("client")); back.Attrs().Index != link.Attrs().Index {
		t.Fatalf("the index was %d, and is %d", link.Attrs().Index, back.Attrs().Index)
	}
	if !port.InterfaceRemoved() {
		t.Fatal("the interface has lost its program, and its port has not noticed")
	}
	must.Do(t, port.Close())
	if must.Get(a.Attach("client", nic)).InterfaceRemoved() {
		t.Error("the interface counts as removed after it has been attached again")
	}
}
