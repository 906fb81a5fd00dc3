package address

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// bookOf has a tenant of that size, whose first VM has those virtual IPs.
func bookOf(t *testing.T, size int, virtual fleet.Addrs) *Book {
	book := NewBook()
	book.AllowLargeTenants()
	for i := range size {
		must.Do(t, book.Assign(new(routedVM(fmt.Sprint("vm", i), virtual))))
		virtual = ""
	}
	book.allowsLarge = false
	return book
}

func TestATenantOutgrowsItsBroadcastsOnlyByOrder(t *testing.T) {
	const most, virtual = fleet.MaxBroadcastVMs, "100.64.200.1"
	for _, story := range []struct {
		name             string
		size             int
		has, wants       fleet.Addrs
		ordered, refused bool
	}{
		{name: "the last VM that fits", size: most - 1, has: virtual},
		{name: "one more", size: most, refused: true},
		{name: "one more, by order", size: most, ordered: true},
		{name: "one more, beside a virtual IP", size: most, has: virtual, ordered: true, refused: true},
		{name: "a tenant that is large already", size: most + 1},
		{name: "a virtual IP in such a tenant", size: most + 1, wants: virtual, refused: true},
	} {
		book := bookOf(t, story.size, story.has)
		if story.ordered {
			book.AllowLargeTenants()
		}
		if err := book.Assign(new(routedVM("new", story.wants))); story.refused && !errors.Is(err, ErrTooLarge) || !story.refused && err != nil {
			t.Errorf("%s: got %v", story.name, err)
		}
	}
}

func TestALargeTenantCanLoseVirtualIPsButGainNone(t *testing.T) {
	vm, addrs := routedVM("vm0", ""), []string{"100.64.200.1"}
	allow, revoke := must.Get(ParseChange(addrs, nil)), must.Get(ParseChange(nil, addrs))
	must.Do(t, bookOf(t, fleet.MaxBroadcastVMs, "").CheckChange(vm, allow))
	large := bookOf(t, fleet.MaxBroadcastVMs+1, "")
	must.Do(t, large.CheckChange(vm, revoke))
	if err := large.CheckChange(vm, allow); !errors.Is(err, ErrTooLarge) {
		t.Errorf("allowing a virtual IP: got %v", err)
	}
}
