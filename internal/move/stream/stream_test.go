package stream

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"reflect"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/storetest"
)

type accepted struct {
	conn *Conn
	from string
	err  error
}

// greet has a caller of the given role dial r1h0, where a host of the given name
// listens.
func greet(t *testing.T, role pki.Role, listening string) (*Conn, accepted, error) {
	authority, _ := pki.NewAuthority()
	caller, _ := authority.Identity(role, "r0h0")
	called, _ := authority.Identity(pki.Host, listening)
	to := fleet.Host{Name: "r1h0", Addr: storetest.Loopback()}
	listener, err := net.Listen("tcp", netip.AddrPortFrom(to.Addr, fleet.CopyPort).String())
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	far := make(chan accepted)
	go func() {
		socket, _ := listener.Accept()
		conn, from, _, err := Accept(socket, called)
		far <- accepted{conn, from, err}
	}()
	near, err := Dial(t.Context(), caller, to, Hello{Purpose: Offer})
	return near, <-far, err
}

func TestOnlyHostsConnectAndOnlyToTheHostTheyMean(t *testing.T) {
	if _, far, _ := greet(t, pki.Operator, "r1h0"); far.err == nil {
		t.Error("an operator was let in")
	}
	if _, _, err := greet(t, pki.Host, "r1h1"); err == nil {
		t.Error("r1h1 passed for r1h0")
	}
}

func TestALinkCarriesWordsAndNoticesSilence(t *testing.T) {
	near, far, err := greet(t, pki.Host, "r1h0")
	if err != nil || far.err != nil || far.from != "r0h0" {
		t.Fatal(err, far)
	}
	defer near.Close()
	link := NewLink(t.Context(), func(context.Context) (*Conn, error) { return far.conn, nil })
	release := Message{Word: handover.Release, Passes: 3, Digest: 1<<64 - 1, Devices: bytes.Repeat([]byte{7}, 300_000)}
	if err := near.send(release, release.Devices); err != nil {
		t.Fatal(err)
	}
	if got := <-link.In; !reflect.DeepEqual(got, release) {
		t.Errorf("heard %v with %d bytes", got.Word, len(got.Devices))
	}
	// The near end has no link, and so sends no heartbeats.
	if _, ok := <-link.In; ok || !strings.Contains(context.Cause(link.Broken()).Error(), "said nothing") {
		t.Errorf("the link ended with %v", context.Cause(link.Broken()))
	}
}

func FuzzFrame(f *testing.F) {
	var frame bytes.Buffer
	writeFrame(&frame, Message{Word: handover.Release, Digest: 7}, []byte("devices"))
	f.Add(frame.Bytes())
	f.Add([]byte{255, 255, 255, 255, 0, 0, 0, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		readFrame(bytes.NewReader(data), new(Hello))
		if raw, err := readFrame(bytes.NewReader(data), new(Message)); err == nil && len(raw) > len(data) {
			t.Errorf("%d bytes came out of %d", len(raw), len(data))
		}
	})
}
