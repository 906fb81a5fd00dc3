package maintenance

import (
	"testing"
	"time"
)

// Bug 545. An old maintenance of r0 has left the VM on r1, and now both racks are drained.
func TestAVMKeepsAHomeWhenItsOldHomeIsDrainedToo(t *testing.T) {
	var book Book
	begin := func(name, host string) *Maintenance {
		m := New(name, host, "ann", time.Unix(1e9, 0))
		m.AddHosts(host)
		m.Enter(Draining, true)
		book.Add(m)
		return m
	}
	is := func(awaited string) func(string) bool { return func(host string) bool { return host == awaited } }
	old := begin("old", "r0h0")
	book.Leave(old, "app", "r0h0", is(""))
	book.End(old, Done)

	r0, r1 := begin("r0", "r0h0"), begin("r1", "r1h0")
	book.Leave(r1, "app", "r1h0", is("r0h0"))
	book.Leave(r0, "web", "r0h0", is("r1h0"))
	if homes := book.Homes(); homes["app"] != "r0h0" || homes["web"] != "r0h0" {
		t.Errorf("the homes are %v", homes)
	}
}
