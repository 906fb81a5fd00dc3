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

	"github.com/tallowmere/ferry/internal/network/forwarder"
)

// underlayMTU carries a tenant's 1,500 bytes inside VXLAN.
const underlayMTU = 1550

// pathMTU checks that a tenant's largest packet reaches some other hosts. The MTU of this
// host's interface says nothing of the switches, or of the other end.
func pathMTU(self netip.Addr) Finding {
	const check = "MTU to other hosts"
	hosts, err := forwarder.AdmittedHosts()
	if err != nil {
		return finding(check, "", fmt.Errorf("list the other hosts: %w", err))
	}
	peers := choosePeers(hosts, self)
	if len(peers) == 0 {
		return finding(check, "no other host has joined yet", nil)
	}

	errs := make([]error, len(peers))
	var checks sync.WaitGroup
	for i, peer := range peers {
		checks.Go(func() { errs[i] = CheckPath(self, peer) })
	}
	checks.Wait()
	var reached, silent, tooSmall []string
	for i, peer := range peers {
		switch {
		case errs[i] == nil:
			reached = append(reached, peer.String())
		case errors.Is(errs[i], ErrNoEcho):
			silent = append(silent, peer.String())
		case errors.Is(errs[i], ErrSmallMTU):
			tooSmall = append(tooSmall, peer.String())
		default:
			return finding(check, "", errs[i])
		}
	}
	switch {
	case len(tooSmall) > 0:
		return finding(check, "", fmt.Errorf("%s: %w", someOf(tooSmall), ErrSmallMTU))
	case len(silent) > 0:
		return finding(check, "", warnf("%s: %w", someOf(silent), ErrNoEcho))
	}
	return finding(check, fmt.Sprintf("packets of %d bytes reach %s", underlayMTU, someOf(reached)), nil)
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

// CheckPath fails unless a tenant's largest packet can travel from one address of this host
// to another host, and back.
func CheckPath(from, to netip.Addr) error {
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
	case echoes(conn, underlayMTU):
		return nil
	case !echoes(conn, smallPacket):
		return ErrNoEcho
	case echoes(conn, underlayMTU): // the host may have come up meanwhile
		return nil
	}
	return ErrSmallMTU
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
	packet := make([]byte, 2*underlayMTU)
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
