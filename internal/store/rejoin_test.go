package store_test

import (
	"net/netip"
	"os"
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 881. Members 0 and 1 leave together, and only 0 comes back.
func TestAMemberThatRejoinsMakesTheStoreWaitForNoneThatLeftWithIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	first, last := c.addrs[:3], []netip.Addr{c.addrs[0], c.addrs[2], c.addrs[3]}
	awaitAll := func(what string, addrs []netip.Addr, holds func(store.Answer) bool) {
		c.until(what, func() bool {
			return !slices.ContainsFunc(store.AskAll(t.Context(), c.http, addrs), func(a store.Answer) bool { return !holds(a) })
		})
	}
	restartWith := func(lists ...[]netip.Addr) {
		for i, list := range lists {
			if list != nil {
				c.startWith(i, list)
			}
		}
		awaitAll("the members to serve", lists[2], func(a store.Answer) bool { return a.Serving() })
	}
	restartWith(first, first, first)
	kept := filler(0, must.Get(c.ledger.Incarnation(t.Context())))
	must.Work(c.ledger.Create(t.Context(), kept))
	c.play("kill 0 1 2", []int{0, 1, 2}, nil)

	restartWith(first, first, first[2:])
	c.until("a former member to note that its records are passed on", func() bool {
		return !slices.Contains(must.Get(pki.Load(c.path("certs", 0))).RecallMembers(c.path("certs", 0)), c.addrs[1])
	})
	c.play("kill 0 1 2", []int{0, 1, 2}, nil)
	must.Work(os.RemoveAll(c.path("data", 0)))

	restartWith(last, nil, last, last)
	if !must.Get(c.ledger.VM(t.Context(), kept.Name)).Exists {
		t.Error("the store has lost a record")
	}
}
