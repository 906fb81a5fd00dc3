package stream

import (
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// TestWindowsFillALinkWithAShortQueue finds the queue at which equal channels, each of
// which sends a window in a round trip, carry just what the tenants leave of a link.
func TestWindowsFillALinkWithAShortQueue(t *testing.T) {
	const overbooking = 1.25
	tests := []struct {
		name       string
		path, link fleet.Rate
		channels   int
		missing    float64 // the part of the link that tenants or a fault take, unknown to the schedule
		base, most time.Duration
	}{
		{"two sources", 10 * fleet.Gbit, 13 * fleet.Gbit, 8, 0, 100 * time.Microsecond, 1200 * time.Microsecond},
		{"forty sources", 10 * fleet.Gbit, 100 * fleet.Gbit, 160, 0, 100 * time.Microsecond, 1200 * time.Microsecond},
		{"slow links", fleet.Gbit, 4 * fleet.Gbit, 20, 0, 100 * time.Microsecond, 1300 * time.Microsecond},
		{"tenants take most of the link", 10 * fleet.Gbit, 13 * fleet.Gbit, 8, 0.6, 100 * time.Microsecond, 2000 * time.Microsecond},
		{"a link at a tenth of its rate", 10 * fleet.Gbit, 13 * fleet.Gbit, 8, 0.9, 100 * time.Microsecond, 4200 * time.Microsecond},
		{"a long path", 10 * fleet.Gbit, 13 * fleet.Gbit, 8, 0, 5 * time.Millisecond, 2 * time.Millisecond},
	}
	for _, tt := range tests {
		t.Run(tt.name, func(t *testing.T) {
			w := window{path: tt.path / 4, slack: bulkSlack, target: bulkQueueTarget}
			share, left := tt.link*overbooking/fleet.Rate(tt.channels), tt.link*fleet.Rate(1-tt.missing)
			var queue time.Duration
			for w.size(share, tt.base, tt.base+queue).Per(tt.base+queue)*fleet.Rate(tt.channels) > left {
				queue += 10 * time.Microsecond
			}
			if queue < bulkQueueTarget || queue > tt.most {
				t.Errorf("the queue settles at %v, want from %v to %v", queue, bulkQueueTarget, tt.most)
			}
		})
	}
}

func TestAQueueIsNotTakenForPartOfThePath(t *testing.T) {
	var known baseRoundTrips
	near, far, start := netip.MustParseAddr("10.1.0.1"), netip.MustParseAddr("10.2.0.1"), time.Now()
	for _, step := range []struct {
		name              string
		host              netip.Addr
		after, seen, want time.Duration
	}{
		{"the first connection", near, 0, 100, 100},
		{"one that opens behind a queue", near, time.Second, 900, 100},
		{"another host", far, time.Second, 5000, 5000},
		{"a path that has become longer", near, baseRoundTripLifetime, 900, 900},
	} {
		if got := known.shortest(step.host, roundTrip{step.seen, start.Add(step.after)}); got != step.want {
			t.Errorf("%s: the base is %v, want %v", step.name, got, step.want)
		}
	}
}

// TestChannelsBackOffFromARealQueue has channels with wide windows share an uplink that
// has one queue, and that is overbooked by a quarter.
func TestChannelsBackOffFromARealQueue(t *testing.T) {
	const channels, path, uplink = 4, 10 * fleet.Gbit, 20 * fleet.Mbit
	network, conns := dialAcrossUplink(t, channels)
	must.Do(t, network.Slow("r0", uplink))

	// The first writes go out before any round trip has shown the queue.
	var held [channels][]fleet.Bytes
	var sending sync.WaitGroup
	for i, conn := range conns {
		conn.Tune(Bulk, path/channels)
		conn.SetShare(1.25 * uplink / channels)
		sending.Go(func() {
			for range 40 {
				sendBytes(t, conn, 64*fleet.KiB)
				held[i] = append(held[i], unacknowledged(conn))
			}
		})
	}
	sending.Wait()
	for i := range held {
		if most := slices.Max(held[i][36:]); most > 256*fleet.KiB {
			t.Errorf("channel %d has %v on its way, in a queue that stands", i, most)
		}
	}

	must.Do(t, network.Slow("r0", 0))
	conns[0].SetShare(path / channels)
	for sent := fleet.Bytes(0); conns[0].sendBuffer < (path / channels).In(bulkSlack); sent += 64 * fleet.KiB {
		if sent > fleet.GiB {
			t.Fatalf("the window is still %v, long after the queue has gone", conns[0].sendBuffer)
		}
		sendBytes(t, conns[0], 64*fleet.KiB)
		for unacknowledged(conns[0]) > 0 { // or these writes would make a queue of their own
			time.Sleep(time.Millisecond)
		}
	}
}

func sendBytes(t *testing.T, conn *Conn, size fleet.Bytes) {
	conn.Write(make([]byte, size))
	if err := conn.Flush(); err != nil {
		t.Error(err)
	}
}

func unacknowledged(conn *Conn) (held fleet.Bytes) {
	conn.control(func(fd int) { held = fleet.Bytes(must.Get(unix.IoctlGetInt(fd, unix.SIOCOUTQ))) })
	return held
}

// dialAcrossUplink opens channels from a host in rack r0 to one that discards what
// they carry.
func dialAcrossUplink(t *testing.T, channels int) (*topology.Network, []*Conn) {
	from, to := netip.MustParseAddr("10.1.0.1"), netip.MustParseAddr("10.2.0.1")
	network, err := topology.Build(topology.Plan{
		Racks:    []topology.Rack{{Name: "r0"}, {Name: "r1"}},
		Nodes:    []topology.Node{{Name: "r0h0", Rack: "r0", Addr: from}, {Name: "r1h0", Rack: "r1", Addr: to}},
		Switch:   func(string) *exec.Cmd { return exec.Command("cat") },
		OneQueue: true,
	})
	must.Do(t, err)
	t.Cleanup(func() { network.Close() })
	var listener net.Listener
	must.Do(t, must.Get(network.Namespace("r1h0")).Do(func() (err error) {
		listener, err = net.Listen("tcp4", netip.AddrPortFrom(to, 0).String())
		return err
	}))
	defer listener.Close()

	authority := must.Get(pki.NewAuthority())
	source, destination := must.Get(authority.Identity(pki.Host, "r0h0")), must.Get(authority.Identity(pki.Host, "r1h0"))
	var conns []*Conn
	for range channels {
		near := must.Get(must.Get(network.Namespace("r0h0")).DialContext(t.Context(), "tcp4", listener.Addr().String()))
		far := must.Get(listener.Accept())
		t.Cleanup(func() { near.Close(); far.Close() })
		go io.Copy(io.Discard, newConn(far, tls.Server, destination.ServerTLS()))
		conns = append(conns, must.Get(sendHello(t.Context(), near, source, "r1h0", Hello{Purpose: Channel})))
	}
	return network, conns
}
