package audit

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// The stories in this file send frames of their own making into a tenant's network.

// A plug is an external VM: a network namespace, with one interface on the tenant's network.
type plug struct {
	*node
	host    *node
	mac     net.HardwareAddr
	ip, ip6 netip.Addr
}

func (s *shift) plugIn(name string, host *node, number byte, flags ...string) *plug {
	holder := exec.CommandContext(s.t.Context(), "sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET}
	must(holder.Start())
	p := &plug{
		node: &node{process: process{pid: holder.Process.Pid}, name: name, space: get(netns.GetFromPid(holder.Process.Pid))},
		host: host, mac: net.HardwareAddr{2, 0xb0, 0, 0, 0, number},
		ip: netip.AddrFrom4([4]byte{10, 1, 60, number}), ip6: netip.MustParseAddr(fmt.Sprint("fd00:1::60:", number)),
	}
	p.wire()
	inside(p.space, func() { // or its kernel would quote the stories' packets in errors
		discard := get(net.ListenUDP("udp4", &net.UDPAddr{Port: 9}))
		s.t.Cleanup(func() { discard.Close() })
	})
	s.insist(append([]string{"vm", "create", name, "--tenant", shop, "--interface", name, "--at", host.name,
		"--mac", p.mac.String(), "--ip", p.ip.String(), "--ip6", p.ip6.String()}, flags...)...)
	s.require("P95", eventually(patience, func() bool { return p.reaches(s.vms[0].ip) }), "%s is not connected", name)
	return p
}

// wire makes the plug's interface. Its kernel has no IPv6, so that it sends nothing unasked.
func (p *plug) wire() {
	get(p.host.shell(fmt.Sprintf("ip link add %s type veth peer inside address %s netns %d", p.name, p.mac, p.pid)))
	get(p.shell(fmt.Sprintf("echo 1 >/proc/sys/net/ipv6/conf/inside/disable_ipv6; ip address add %s/16 dev inside; ip link set inside up", p.ip)))
}

func (p *plug) reaches(ip netip.Addr) bool {
	_, err := p.shell("ping -c1 -w1 " + ip.String())
	return err == nil
}

func (p *plug) send(frame []byte, times int) {
	inside(p.space, func() {
		socket := get(unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0))
		defer unix.Close(socket)
		to := &unix.SockaddrLinklayer{Ifindex: get(netlink.LinkByName("inside")).Attrs().Index}
		for range times {
			unix.Sendto(socket, frame, 0, to) // it fails if the host drops the frame
		}
	})
}

var everyone = net.HardwareAddr{255, 255, 255, 255, 255, 255}

func ethernet(to, from net.HardwareAddr, kind uint16, payload ...[]byte) []byte {
	return slices.Concat(to, from, binary.BigEndian.AppendUint16(nil, kind), slices.Concat(payload...))
}

func ipv4(from, to netip.Addr, protocol byte, payload []byte) []byte {
	header := slices.Concat([]byte{0x45, 0, 0, 0, 0, 0, 0, 0, 64, protocol, 0, 0}, from.AsSlice(), to.AsSlice())
	binary.BigEndian.PutUint16(header[2:], uint16(len(header)+len(payload)))
	sum := 0
	for word := range slices.Chunk(header, 2) {
		sum += int(binary.BigEndian.Uint16(word))
	}
	binary.BigEndian.PutUint16(header[10:], ^uint16(sum+sum>>16))
	return append(header, payload...)
}

func ipv6(from, to netip.Addr, next byte, payload ...[]byte) []byte {
	body := slices.Concat(payload...)
	return slices.Concat([]byte{0x60, 0, 0, 0, byte(len(body) >> 8), byte(len(body)), next, 255}, from.AsSlice(), to.AsSlice(), body)
}

func udp(from, to uint16, payload []byte) []byte {
	be := binary.BigEndian
	return slices.Concat(be.AppendUint16(nil, from), be.AppendUint16(nil, to), be.AppendUint16(nil, uint16(8+len(payload))), []byte{0, 0}, payload)
}

func arpReply(mac net.HardwareAddr, ip netip.Addr, to *plug) []byte {
	return slices.Concat([]byte{0, 1, 8, 0, 6, 4, 0, 2}, mac, ip.AsSlice(), to.mac, to.ip.AsSlice())
}

// metric adds up the series of a daemon's that match a pattern.
func (n *node) metric(pattern string) (sum float64) {
	page, _ := n.fetch("/metrics")
	for _, line := range regexp.MustCompile(`(?m)^`+pattern+` (\S+)$`).FindAllStringSubmatch(page, -1) {
		sum += get(strconv.ParseFloat(line[1], 64))
	}
	return sum
}

const droppedFrames = `ferry_agent_dropped_frames_total\S*`

// forgeFrames sends each frame that networks.md forbids, to a VM on the same host and to one on another.
func forgeFrames(s *shift) {
	const times = 3
	forger, other := s.plugIn("forger", s.nodes["r3h1"], 1), s.vms[0]
	victims := []*plug{s.plugIn("near", forger.host, 2), s.plugIn("far", s.nodes["r2h1"], 3)}
	otherMAC, mark := get(net.ParseMAC(other.mac)), []byte("a mark of the audit's..")
	eventually(patience, func() bool { // a few frames are dropped while new interfaces come up
		before := forger.host.metric(droppedFrames)
		sleep(3)
		return forger.host.metric(droppedFrames) == before
	})
	for _, to := range victims {
		frame := func(kind uint16, payload ...[]byte) []byte { return ethernet(to.mac, forger.mac, kind, payload...) }
		over4 := func(protocol byte, payload []byte) []byte {
			return frame(unix.ETH_P_IP, ipv4(forger.ip, to.ip, protocol, payload))
		}
		over6 := func(next byte, payload ...[]byte) []byte {
			return frame(unix.ETH_P_IPV6, ipv6(forger.ip6, to.ip6, next, payload...))
		}
		icmp6 := func(kind byte, body ...byte) []byte {
			return slices.Concat([]byte{kind, 0, 0, 0, 0, 0, 0, 0}, body, mark)
		}
		plain, advert := udp(9, 9, mark), icmp6(134, make([]byte, 8)...)
		honest := [][]byte{over4(unix.IPPROTO_UDP, plain), over6(unix.IPPROTO_UDP, plain)}
		forged := map[string][]byte{
			"another's MAC":                      ethernet(to.mac, otherMAC, unix.ETH_P_IP, ipv4(forger.ip, to.ip, unix.IPPROTO_UDP, plain)),
			"another's IPv4 address":             frame(unix.ETH_P_IP, ipv4(other.ip, to.ip, unix.IPPROTO_UDP, plain)),
			"another's address, to everyone":     ethernet(everyone, forger.mac, unix.ETH_P_IP, ipv4(other.ip, netip.MustParseAddr("10.1.255.255"), unix.IPPROTO_UDP, plain)),
			"another's IPv6 address":             frame(unix.ETH_P_IPV6, ipv6(victims[1].ip6, to.ip6, unix.IPPROTO_UDP, plain)),
			"the router's link-local address":    frame(unix.ETH_P_IPV6, ipv6(netip.MustParseAddr("fe80::1"), to.ip6, unix.IPPROTO_UDP, plain)),
			"ARP for another's address":          frame(unix.ETH_P_ARP, arpReply(forger.mac, other.ip, to), mark),
			"ARP with another's MAC":             frame(unix.ETH_P_ARP, arpReply(otherMAC, forger.ip, to), mark),
			"an advert of another's address":     over6(unix.IPPROTO_ICMPV6, icmp6(136, victims[1].ip6.AsSlice()...)),
			"a DHCP reply":                       over4(unix.IPPROTO_UDP, udp(67, 68, mark)),
			"a DHCP reply from another port":     over4(unix.IPPROTO_UDP, udp(9, 68, mark)),
			"a DHCPv6 reply":                     over6(unix.IPPROTO_UDP, udp(547, 546, mark)),
			"a router's advert":                  over6(unix.IPPROTO_ICMPV6, advert),
			"a router's advert behind an option": over6(unix.IPPROTO_DSTOPTS, []byte{unix.IPPROTO_ICMPV6, 0, 1, 4, 0, 0, 0, 0}, advert),
			"a router's advert in a fragment":    over6(unix.IPPROTO_FRAGMENT, []byte{unix.IPPROTO_ICMPV6, 0, 0, 0, 0, 0, 0, 1}, advert),
			"an IPv6 redirect":                   over6(unix.IPPROTO_ICMPV6, icmp6(137, make([]byte, 32)...)),
			"a VLAN tag":                         frame(unix.ETH_P_8021Q, []byte{0, 5, 8, 0}, ipv4(forger.ip, to.ip, unix.IPPROTO_UDP, plain)),
			"a tag of VLAN 0":                    frame(unix.ETH_P_8021Q, []byte{0, 0, 8, 0}, ipv4(other.ip, to.ip, unix.IPPROTO_UDP, plain)),
			"LLDP":                               frame(unix.ETH_P_LLDP, mark),
		}
		try := func(frame []byte) (heard int, dropped float64) {
			listen, before := overhear(to.node), forger.host.metric(droppedFrames)
			forger.send(frame, times)
			heard = bytes.Count(listen(), mark)
			return heard, forger.host.metric(droppedFrames) - before
		}
		for _, frame := range honest {
			heard, dropped := try(frame)
			s.require("P88", heard == times && dropped == 0, "of %d honest frames, %s heard %d, and %v were counted as dropped", times, to.name, heard, dropped)
		}
		for what, frame := range forged {
			heard, dropped := try(frame)
			s.require("P88", heard == 0 && dropped == times, "of %d frames with %s, %s heard %d, and %v were counted as dropped", times, what, to.name, heard, dropped)
		}
	}
}

// floodATenant has one VM broadcast several times its share, beside one that keeps within it.
func floodATenant(s *shift) {
	const bursts, burst = 8, 10000
	flooder, speaker := s.plugIn("flooder", s.nodes["r3h1"], 1), s.plugIn("speaker", s.nodes["r3h1"], 2)
	listener := s.plugIn("listener", s.nodes["r2h1"], 3)
	broadcast := func(from *plug, text string) []byte {
		return ethernet(everyone, from.mac, unix.ETH_P_IP, ipv4(from.ip, netip.MustParseAddr("10.1.255.255"), unix.IPPROTO_UDP, udp(9, 9, []byte(text))))
	}
	listen, began := overhear(listener.node), now()
	for range bursts {
		flooder.send(broadcast(flooder, "too much"), burst)
		speaker.send(broadcast(speaker, "a little"), 1)
	}
	took := float64(now() - began)
	wire := listen()
	flood, little := bytes.Count(wire, []byte("too much")), bytes.Count(wire, []byte("a little"))
	dropped := flooder.host.metric(`ferry_agent_dropped_frames_total\{reason="flood_rate"\}`)
	s.t.Logf("in %.1f s, %d of the flood's %d frames arrived, and %v were counted as dropped", took, flood, bursts*burst, dropped)
	if flood == bursts*burst {
		s.t.Error("the flood was within its limit, so the story shows nothing")
	}
	s.require("P92", little == bursts, "beside a flood, %d of %d broadcasts arrived", little, bursts)
	s.require("P92", float64(flood) <= 10000*(took+0.25), "%d frames of a flood arrived in %.1f s", flood, took)
	s.require("P28", flood+int(dropped) == bursts*burst, "of %d frames, %d arrived and %v were counted as dropped", bursts*burst, flood, dropped)
	s.requireNoLoss("P92", began, now())
}

// shareAVirtualIP gives and takes an address while its holder's host is in trouble, and then fails it over with no control plane.
func shareAVirtualIP(s *shift) {
	virtual, mark := netip.MustParseAddr("10.1.50.50"), []byte("from the virtual IP")
	first, second := s.plugIn("first", s.nodes["r2h0"], 1), s.plugIn("second", s.nodes["r2h1"], 2)
	caller := s.plugIn("caller", s.nodes["r3h1"], 3)
	uses := func(p *plug) bool {
		listen := overhear(caller.node)
		p.send(ethernet(caller.mac, p.mac, unix.ETH_P_IP, ipv4(virtual, caller.ip, unix.IPPROTO_UDP, udp(9, 9, mark))), 1)
		return bytes.Contains(listen(), mark)
	}
	s.require("P91", !uses(first), "a VM uses an address that it was never allowed")
	for _, kind := range []string{"kill", "freeze", "no-ledger", "no-control", "no-answers"} {
		for _, change := range []string{"--allow", "--revoke"} {
			order := []string{"vm", "virtual-ip", first.name, change, virtual.String()}
			obeyed := func() bool { return uses(first) == (change == "--allow") }
			undo := s.inflict(blow{kind: kind, on: first.host})
			c := s.run(order...)
			s.require("P91", c.Exit != 0 || obeyed(), "under %q, the host does not obey %v", kind, c)
			s.require("P37", c.Exit != 3 || !obeyed(), "under %q, %v has changed something", kind, c)
			undo()
			c = s.insist(order...)
			s.require("P91", obeyed() && !uses(second), "after %q, the hosts do not obey %v", kind, c)
			s.inflict(blow{kind: "kill", on: first.host})()
			s.require("P91", eventually(patience, first.host.healthy) && obeyed(), "an agent's restart has undone %v", c)
		}
	}

	s.insist("vm", "virtual-ip", first.name, second.name, "--allow", virtual.String())
	var restarts []func()
	for _, n := range slices.Concat(s.stores, s.controllers, s.reflectors, []*node{first.host, second.host}) {
		restarts = append(restarts, s.inflict(blow{kind: "kill", on: n}))
	}
	for _, holder := range []*plug{first, second, first} {
		get(holder.shell(fmt.Sprintf("ip address add %s/32 dev inside", virtual)))
		announcement := slices.Concat([]byte{0, 1, 8, 0, 6, 4, 0, 1}, holder.mac, virtual.AsSlice(), everyone, virtual.AsSlice())
		holder.send(ethernet(everyone, holder.mac, unix.ETH_P_ARP, announcement), 1)
		s.require("P91", eventually(3, func() bool { return caller.reaches(virtual) }), "with no control plane, a virtual IP has not failed over to %s", holder.name)
		get(holder.shell(fmt.Sprintf("ip address del %s/32 dev inside", virtual)))
	}
	together(restarts...)()
	s.comesToRest()
}

// replugAnInterface takes an external VM's interface away, and brings it back with and without a fault.
func replugAnInterface(s *shift) {
	p := s.plugIn("outside", s.nodes["r2h1"], 1)
	for _, kind := range []string{"", "kill", "freeze", "no-control"} {
		undo := func() {}
		if kind != "" {
			undo = s.inflict(blow{kind: kind, on: p.host})
		}
		get(p.host.shell("ip link del " + p.name))
		if kind == "" {
			s.require("P43", eventually(15, func() bool { return s.listed(p.name).State != "running" }), "%s is running without its interface", p.name)
		}
		p.wire()
		undo()
		s.require("P95", eventually(15, func() bool { return p.reaches(s.vms[0].ip) }), "after %q, an interface that has returned is not connected", kind)
	}
	get(p.host.shell(fmt.Sprintf("ip link set %s netns %d; nsenter -n -t %[2]d ip link set %[1]s netns $$", p.name, p.pid))) // bug 121
	s.require("P95", eventually(15, func() bool { return p.reaches(s.vms[0].ip) }), "an interface that was away for an instant is not connected")
	s.expect("P95", refused, "move", p.name)
}

// narrowAHostsLink leaves one host with too small an MTU for one tenant.
func narrowAHostsLink(s *shift) {
	narrow := s.nodes["r1h0"]
	s.insist("network", "create", "jumbo", "--subnet", "10.2.0.0/24", "--mtu", "4000")
	s.insist("vm", "create", "wide", "--tenant", "jumbo", "--memory", "8MiB", "--at", "r0h1")
	get(narrow.shell("ip link set eth0 mtu 4049"))
	for _, order := range []string{"vm create wider --tenant jumbo --memory 8MiB --at r1h0", "move wide --to r1h0 --deadline 10s"} {
		c := s.expect("P93", fails, strings.Fields(order)...)
		s.require("P93", strings.Contains(c.Out+c.Stderr, "MTU"), "%v does not say why: %.600s %s", c, c.Out, c.Stderr)
	}
	s.expect("P53", succeeds, "drain", "r0h1", "--exclude", "r0", "--exclude", "r2", "--deadline", "30s")
	s.require("P93", s.listed("wide").Host == "r1h1" && s.hostsWithCopies("wider") == nil, "a host that is too narrow has %+v, or the other", s.listed("wide"))
	s.expect("P93", succeeds, "move", "s0", "--to", narrow.name)
}
