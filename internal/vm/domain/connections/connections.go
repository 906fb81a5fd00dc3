// Package connections gives a domain's next host the state of the connections that its filter tracks.
//
// Without that, the next host's filter drops the replies to what the guest has opened. And a host to which a
// guest returns drops its old connections, whose sequence numbers have moved on.
//
// The source sends the kernel's entries for the guest's addresses while the guest is copied, so none of this is in
// the pause. No entry is ever removed, since each expires by itself. Only TCP, UDP and echo requests are
// carried, and only without NAT or a zone, whose numbers mean something else on each host.
//
// An entry lets packets through every stateful filter of its host. So the destination takes none that
// names an address which it guards.
package connections

import (
	"net/netip"
	"time"

	"github.com/ti-mo/conntrack"
	"golang.org/x/sys/unix"
)

// An entry is one connection, in the direction in which it was opened.
//
// The source greets with lists of them, and the destination answers each empty list with another.
type entry struct {
	Protocol uint8          `json:"protocol"`
	From     netip.AddrPort `json:"from"` // the port of an echo request is its identifier
	To       netip.AddrPort `json:"to"`

	Answered bool          `json:"answered,omitzero"`
	Assured  bool          `json:"assured,omitzero"`
	TCPState uint8         `json:"tcp_state,omitzero"`
	Left     time.Duration `json:"left"`
}

// echoTypes are those of a request and its reply.
var echoTypes = map[uint8][2]uint8{unix.IPPROTO_ICMP: {8, 0}, unix.IPPROTO_ICMPV6: {128, 129}}

// entryOf reports whether the flow is one that can be carried.
func entryOf(flow conntrack.Flow) (_ entry, carried bool) {
	ip, proto := flow.TupleOrig.IP, flow.TupleOrig.Proto
	e := entry{
		Protocol: proto.Protocol, From: netip.AddrPortFrom(ip.SourceAddress, proto.SourcePort), To: netip.AddrPortFrom(ip.DestinationAddress, proto.DestinationPort),
		Answered: flow.Status.SeenReply(), Assured: flow.Status.Assured(), Left: time.Duration(flow.Timeout) * time.Second,
	}
	if types, isICMP := echoTypes[e.Protocol]; isICMP {
		if e.From = netip.AddrPortFrom(ip.SourceAddress, proto.ICMPID); proto.ICMPType != types[0] {
			return e, false
		}
	}
	if flow.ProtoInfo.TCP != nil {
		e.TCPState = flow.ProtoInfo.TCP.State
	}
	isInZone := flow.Zone != 0 || flow.TupleOrig.Zone != 0 || flow.TupleReply.Zone != 0
	return e, e.isWhole() && !isInZone && flow.Status&conntrack.StatusNATMask == 0
}

func (e entry) isWhole() bool {
	from, to := e.From.Addr(), e.To.Addr()
	_, isICMP := echoTypes[e.Protocol]
	isPlain := func(a netip.Addr) bool { return a.IsGlobalUnicast() && !a.Is4In6() && a.Zone() == "" }
	return isPlain(from) && isPlain(to) && from.Is4() == to.Is4() &&
		(isICMP || e.Protocol == unix.IPPROTO_UDP || e.Protocol == unix.IPPROTO_TCP && e.TCPState != 0)
}

// flow takes any sequence number, like a connection that the kernel has picked up in its midst.
func (e entry) flow() conntrack.Flow {
	status := conntrack.StatusConfirmed
	if e.Answered {
		status |= conntrack.StatusSeenReply
	}
	if e.Assured {
		status |= conntrack.StatusAssured
	}
	left := min(max(e.Left, 0), longestEntry) + resendEvery
	flow := conntrack.NewFlow(e.Protocol, status, e.From.Addr(), e.To.Addr(), e.From.Port(), e.To.Port(), uint32(left.Seconds()), 0)
	if types, isICMP := echoTypes[e.Protocol]; isICMP {
		for i, proto := range []*conntrack.ProtoTuple{&flow.TupleOrig.Proto, &flow.TupleReply.Proto} {
			*proto = conntrack.ProtoTuple{Protocol: e.Protocol, ICMPv4: e.From.Addr().Is4(), ICMPv6: e.From.Addr().Is6(), ICMPID: e.From.Port(), ICMPType: types[i]}
		}
	}
	if e.Protocol == unix.IPPROTO_TCP {
		const liberal = 0x0808 // IP_CT_TCP_FLAG_BE_LIBERAL, as the flags and as their mask
		flow.ProtoInfo.TCP = &conntrack.ProtoInfoTCP{State: e.TCPState, OriginalFlags: liberal, ReplyFlags: liberal}
	}
	return flow
}
