package stream

import (
	"errors"
	"net"
	"testing"

	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/cores"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestEitherHostTurnsDownAChannelOnAGuestsCore(t *testing.T) {
	defer func() { reservedCores = cores.Reserved }()
	authority := must.Get(pki.NewAuthority())
	source, destination := must.Get(authority.Identity(pki.Host, "r0h0")), must.Get(authority.Identity(pki.Host, "r1h0"))
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for _, test := range []struct {
		name                    string
		atDestination, atSource []int
		want                    error
	}{
		{"no guest is busy", nil, nil, nil},
		{"guests need all the destination's cores", cores.Of(0), nil, ErrOnGuestsCore},
		{"guests need all the source's cores", nil, cores.Of(0), ErrOnGuestsCore},
	} {
		answers := make(chan []int, 2)
		answers <- test.atDestination // which asks first
		answers <- test.atSource
		reservedCores = func() []int { return <-answers }
		near := must.Get(net.Dial("tcp", listener.Addr().String()))
		far := must.Get(listener.Accept())
		accepted := make(chan error)
		go func() {
			_, _, _, err := Accept(far, destination)
			accepted <- err
		}()
		_, err := sendHello(t.Context(), near, source, "r1h0", Hello{Purpose: Channel, OnTrial: true})
		if other := <-accepted; !errors.Is(err, test.want) || !errors.Is(other, test.want) {
			t.Errorf("%s: the source got %v, and the destination %v", test.name, err, other)
		}
		near.Close()
		far.Close()
	}
}
