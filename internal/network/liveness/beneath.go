package liveness

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"

	"github.com/tallowmere/ferry/internal/system/must"
)

// ProbeBeneathTCP reports whether a host answers a ping, or on this host's own link ARP, within the Window. It finds a
// kernel whose firewall drops every Probe. A switch may answer ARP in a dead host's place.
func ProbeBeneathTCP(ctx context.Context, from, addr netip.Addr) (bool, error) {
	known, err := neighbours(addr, netlink.NUD_REACHABLE|netlink.NUD_STALE|netlink.NUD_DELAY)
	for _, entry := range known {
		entry.State = netlink.NUD_PROBE // so the kernel asks again now
		err = errors.Join(err, netlink.NeighSet(&entry))
	}
	if err != nil {
		return false, fmt.Errorf("ask for %v by ARP: %w", addr, err)
	}
	if answered, err := ping(ctx, from, addr); answered || err != nil {
		return answered, err
	}
	confirmed, err := neighbours(addr, netlink.NUD_REACHABLE)
	return len(confirmed) > 0, err
}

func ping(ctx context.Context, from, addr netip.Addr) (bool, error) {
	conn, err := icmp.ListenPacket("ip4:icmp", from.String())
	if err != nil {
		return false, fmt.Errorf("ping %v: %w", addr, err)
	}
	defer conn.Close()
	request := must.Get((&icmp.Message{Type: ipv4.ICMPTypeEcho, Body: &icmp.Echo{ID: os.Getpid() & 0xffff}}).Marshal(nil))
	target, buffer := &net.IPAddr{IP: addr.AsSlice()}, make([]byte, 1500)
	for range MostTries {
		_, _ = conn.WriteTo(request, target) // fails if the host is known to be out of reach
		if err := errors.Join(ctx.Err(), conn.SetReadDeadline(time.Now().Add(Window/MostTries))); err != nil {
			return false, err
		}
		for {
			_, sender, err := conn.ReadFrom(buffer)
			if errors.Is(err, os.ErrDeadlineExceeded) {
				break
			} else if err != nil || sender.String() == target.String() { // even its refusal is a sign of life
				return err == nil, err
			}
		}
	}
	return false, nil
}

// neighbours returns the kernel's entries for the address that are in one of the states.
func neighbours(addr netip.Addr, states int) ([]netlink.Neigh, error) {
	all, err := netlink.NeighList(0, netlink.FAMILY_V4)
	return slices.DeleteFunc(all, func(entry netlink.Neigh) bool { return entry.State&states == 0 || !entry.IP.Equal(addr.AsSlice()) }), err
}
