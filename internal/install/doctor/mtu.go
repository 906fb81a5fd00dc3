package doctor

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/network/forwarder"
)

// underlayMTU carries a tenant's 1,500 bytes inside VXLAN.
const underlayMTU = fleet.DefaultMTU + fleet.TunnelOverhead

const mtuCheck = "MTU to other hosts"

// pathMTU checks that a tenant's largest packet reaches some other hosts. The MTU of this
// host's interface says nothing of the switches, or of the other end.
func pathMTU(self netip.Addr) Finding {
	hosts, err := forwarder.AdmittedHosts()
	if err != nil {
		return finding(mtuCheck, "", fmt.Errorf("list the other hosts: %w", err))
	}
	peers := choosePeers(hosts, self)
	if len(peers) == 0 {
		return finding(mtuCheck, "no other host has joined yet", nil)
	}
	return examinePaths(self, peers)
}

// examinePaths tries the default MTU, and then the largest for which this host's agent accepts a VM.
func examinePaths(self netip.Addr, peers []netip.Addr) Finding {
	link, err := linkWith(self)
	if err != nil {
		return finding(mtuCheck, "", err)
	}
	largest := max(underlayMTU, min(link.MTU, fleet.MaxMTU+fleet.TunnelOverhead))
	errs := make([]error, len(peers))
	var checks sync.WaitGroup
	for i, peer := range peers {
		checks.Go(func() { errs[i] = checkPathUpTo(self, peer, largest) })
	}
	checks.Wait()
	var reached, silent, tooSmall, noJumbo []string
	for i, peer := range peers {
		switch {
		case errs[i] == nil:
			reached = append(reached, peer.String())
		case errors.Is(errs[i], ErrNoEcho):
			silent = append(silent, peer.String())
		case errors.Is(errs[i], ErrSmallMTU):
			tooSmall = append(tooSmall, peer.String())
		case errors.Is(errs[i], errNoJumbo):
			noJumbo = append(noJumbo, peer.String())
		default:
			return finding(mtuCheck, "", errs[i])
		}
	}
	tenantMTU := largest - fleet.TunnelOverhead
	switch {
	case len(tooSmall) > 0:
		return finding(mtuCheck, "", fmt.Errorf("%s: %w", someOf(tooSmall), ErrSmallMTU))
	case len(noJumbo) > 0:
		return finding(mtuCheck, "", warnf("%s: packets of %d bytes arrive, but not those of %d, so a network with an MTU above %d may lose packets, though this host accepts up to %d; raise the MTU on those hosts and on the switches, or lower that of %s",
			someOf(noJumbo), underlayMTU, largest, fleet.DefaultMTU, tenantMTU, link.Name))
	case len(silent) > 0:
		return finding(mtuCheck, "", warnf("%s: %w", someOf(silent), ErrNoEcho))
	}
	return finding(mtuCheck, fmt.Sprintf("packets of %d bytes, enough for a network's MTU of %d, reach %s", largest, tenantMTU, someOf(reached)), nil)
}

// choosePeers takes up to pathsChecked hosts at even steps through the sorted addresses,
// beginning after self. Addresses tend to follow racks, so that gives a neighbour and hosts far away.
func choosePeers(hosts []netip.Addr, self netip.Addr) (peers []netip.Addr) {
	others := slices.DeleteFunc(slices.Clone(hosts), func(host netip.Addr) bool { return host == self })
	next, _ := slices.BinarySearchFunc(others, self, netip.Addr.Compare)
	count := min(len(others), pathsChecked)
	for i := range count {
		peers = append(peers, others[(next+i*len(others)/count)%len(others)])
	}
	return peers
}

// The ways in which a path can fail CheckPath.
var (
	ErrNoEcho   = errors.New("no answer to ping, so the path's MTU is unknown; the host is off, or ICMP is blocked")
	ErrSmallMTU = fmt.Errorf("small packets arrive, but not those of %d bytes, so tenants' full-sized packets are lost; raise the MTU on both hosts and on the switches between them", underlayMTU)
)

var errNoJumbo = errors.New("the path carries packets of the default MTU, but not the largest")

// CheckPath fails unless a tenant's packet of the default MTU can travel from one address of this host
// to another host, and back.
func CheckPath(from, to netip.Addr) error { return checkPathUpTo(from, to, underlayMTU) }

func checkPathUpTo(from, to netip.Addr, largest int) error {
	const smallPacket = 64
	conn, err := net.DialIP("ip4:icmp", &net.IPAddr{IP: from.AsSlice()}, &net.IPAddr{IP: to.AsSlice()})
	if errors.Is(err, unix.ENETUNREACH) {
		return ErrNoEcho
	} else if err != nil {
		return fmt.Errorf("ping %s: %w", to, err)
	}
	defer conn.Close()
	if err := forbidFragments(conn); err != nil {
		return fmt.Errorf("ping %s: %w", to, err)
	}
	switch {
	case echoes(conn, largest):
		return nil
	case !echoes(conn, smallPacket):
		return ErrNoEcho
	case !echoes(conn, underlayMTU):
		return ErrSmallMTU
	case echoes(conn, largest): // the host may have come up meanwhile
		return nil
	}
	return errNoJumbo
}

func forbidFragments(conn *net.IPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var refused error
	err = raw.Control(func(fd uintptr) {
		refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	})
	return errors.Join(err, refused)
}

// echoes reports whether an ICMP echo in an IP packet of that size is answered.
func echoes(conn *net.IPConn, size int) bool {
	const icmpHeader = 8
	data := make([]byte, size-ipv4.HeaderLen-icmpHeader)
	rand.Read(data)
	request, _ := (&icmp.Message{Type: ipv4.ICMPTypeEcho, Body: &icmp.Echo{Data: data}}).Marshal(nil) // an echo always can be
	packet := make([]byte, 2*size)
	for range echoTries {
		// A packet that cannot be sent is one that is not answered.
		_, _ = conn.Write(request)
		_ = conn.SetReadDeadline(time.Now().Add(echoTimeout))
		for {
			n, _, err := conn.ReadFrom(packet)
			if err != nil {
				break
			}
			if n > icmpHeader && packet[0] == byte(ipv4.ICMPTypeEchoReply) && bytes.Equal(packet[icmpHeader:n], data) {
				return true
			}
		}
	}
	return false
}
