package multimachine

import (
	"net/netip"
	"testing"

	"github.com/tallowmere/ferry/internal/lab/topology"
)

type Echo struct{}

func (Echo) Say(word string, reply *string) error {
	*reply = word
	return nil
}

func TestOnlyPeersAreHeard(t *testing.T) {
	machine, err := topology.NewNamespace()
	if err != nil {
		t.Fatal(err)
	}
	defer machine.Close()
	leader, follower, stranger := netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")
	gone := make(chan int, 1)
	if err := Serve(topology.Parts{Addrs: []netip.Addr{leader, follower}, Self: 1, Outside: machine}, Echo{}, func(part int) { gone <- part }); err != nil {
		t.Fatal(err)
	}
	for _, caller := range []netip.Addr{stranger, leader} {
		peer, err := Dial(t.Context(), topology.Parts{Addrs: []netip.Addr{caller, follower}, Outside: machine}, 1)
		if err != nil {
			t.Fatal(err)
		}
		var reply string
		if err := peer.Call("Say", "hello", &reply); (reply == "hello") != (caller == leader) {
			t.Errorf("%s was answered %q, %v", caller, reply, err)
		}
		peer.client.Close()
	}
	if part := <-gone; part != 0 {
		t.Errorf("part %d hung up, want 0", part)
	}
}
