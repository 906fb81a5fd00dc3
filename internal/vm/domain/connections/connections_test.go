package connections

import (
	"bytes"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ti-mo/conntrack"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/move/pipe"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/namespace"
)

const established, closed = 3, 8

func between(protocol uint8, from, to string) entry {
	e := entry{Protocol: protocol, From: netip.MustParseAddrPort(from), To: netip.MustParseAddrPort(to), Answered: true, Left: time.Minute}
	if protocol == unix.IPPROTO_TCP {
		e.TCPState, e.Assured = established, true
	}
	return e
}

type recording struct{ bytes.Buffer }

func (*recording) Flush() error { return nil }

// tableAfter has a host with some entries receive others, and returns what it has then.
func tableAfter(t *testing.T, rules Rules, had, sent []entry) (has []entry) {
	must.Do(t, namespace.Fresh(func() error {
		table := must.Get(conntrack.Dial(nil))
		defer table.Close()
		for _, e := range had {
			must.Do(t, table.Create(e.flow()))
		}
		var channel recording
		must.Do(t, pipe.Greet(&channel, sent))
		must.Do(t, Receive(&channel, rules))
		for _, flow := range must.Get(table.Dump(nil)) {
			e, _ := entryOf(flow)
			e.Left = e.Left.Truncate(time.Minute)
			has = append(has, e)
		}
		return nil
	}))
	slices.SortFunc(has, func(a, b entry) int { return strings.Compare(a.From.String(), b.From.String()) })
	return has
}

func rulesOfTheTest(hasArrived bool) Rules {
	return Rules{
		Guest:      []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")},
		Guarded:    []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")},
		HasArrived: func() bool { return hasArrived },
	}
}

func TestAHostTakesOnlyItsGuestsConnectionsWithOutsiders(t *testing.T) {
	want := []entry{
		between(unix.IPPROTO_TCP, "192.0.2.1:1", "192.0.2.9:80"),
		between(unix.IPPROTO_ICMP, "192.0.2.1:2", "192.0.2.9:0"),
		between(unix.IPPROTO_UDP, "192.0.2.9:3", "192.0.2.1:53"),
		between(unix.IPPROTO_TCP, "[2001:db8::1]:4", "[2001:db8::9]:80"),
		between(unix.IPPROTO_ICMPV6, "[2001:db8::1]:5", "[2001:db8::9]:0"),
	}
	forged := []entry{
		between(unix.IPPROTO_TCP, "198.51.100.7:22", "192.0.2.1:1"),
		between(unix.IPPROTO_TCP, "192.0.2.1:1", "198.51.100.7:22"),
		between(unix.IPPROTO_TCP, "[::ffff:198.51.100.7]:22", "[2001:db8::1]:1"),
		between(unix.IPPROTO_TCP, "192.0.2.8:1", "192.0.2.9:22"),
		between(unix.IPPROTO_TCP, "192.0.2.1:1", "127.0.0.1:22"),
		between(unix.IPPROTO_GRE, "192.0.2.1:1", "192.0.2.9:1"),
		{},
	}
	if has := tableAfter(t, rulesOfTheTest(false), nil, slices.Concat(forged, want)); !slices.Equal(has, want) {
		t.Errorf("the host has\n%v, and not\n%v", has, want)
	}
}

func TestAnEntryOfAnEarlierStayIsReplacedButNotOneOfThisStay(t *testing.T) {
	theirs := between(unix.IPPROTO_TCP, "192.0.2.1:1", "192.0.2.9:80")
	ours := theirs
	ours.TCPState = closed
	for hasArrived, want := range map[bool]entry{false: theirs, true: ours} {
		if has := tableAfter(t, rulesOfTheTest(hasArrived), []entry{ours}, []entry{theirs}); !slices.Equal(has, []entry{want}) {
			t.Errorf("with the guest here: %v, the host has %v", hasArrived, has)
		}
	}
}

// Bug 1564. The host is the guest's gateway, and masquerades its connection.
func TestAHostKeepsAnEntryThatItTranslates(t *testing.T) {
	must.Do(t, namespace.Fresh(func() error {
		const setUp = "ip link set lo up; ip addr add 192.0.2.1 dev lo; ip addr add 192.0.2.9 dev lo; ip addr add 192.0.2.77 dev lo; " +
			"nft 'add table ip t; add chain ip t c { type nat hook postrouting priority 100; }; add rule ip t c udp dport 53 snat to 192.0.2.77'"
		must.Do(t, exec.Command("sh", "-ec", setUp).Run())
		e := between(unix.IPPROTO_UDP, "192.0.2.1:5000", "192.0.2.9:53")
		conn := must.Get(net.DialUDP("udp4", net.UDPAddrFromAddrPort(e.From), net.UDPAddrFromAddrPort(e.To)))
		defer conn.Close()
		must.Get(conn.Write([]byte("?")))

		var channel recording
		must.Do(t, pipe.Greet(&channel, []entry{e}))
		must.Do(t, Receive(&channel, rulesOfTheTest(false)))
		table := must.Get(conntrack.Dial(nil))
		defer table.Close()
		if flow := must.Get(table.Get(e.flow())); !flow.Status.SrcNAT() {
			t.Error("the entry is now", flow)
		}
		return nil
	}))
}
