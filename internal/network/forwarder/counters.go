package forwarder

import (
	"errors"
	"fmt"

	"github.com/cilium/ebpf"
)

// The counters that a caller may act on. All those whose names begin with
// Dropped count frames that were dropped, by reason.
const (
	BytesIn    = "bytes_in"   // of tenants' frames from other hosts
	BytesOut   = "bytes_out"  // and to them
	Redirected = "redirected" // frames sent on after a VM that has left
	Dropped    = "dropped_"
)

var counterNames = [kernelCounterCOUNTERS]string{
	kernelCounterBYTES_IN:     BytesIn,
	kernelCounterBYTES_OUT:    BytesOut,
	kernelCounterDELIVERED:    "delivered",
	kernelCounterREDIRECTED:   Redirected,
	kernelCounterHANDED_OVER:  "handed_over", // those redirected that had waited through the pause
	kernelCounterARP_ANSWERED: "arp_answered",
	kernelCounterFLOODED:      "flooded", // frames, each of which was copied to its tenant's VMs

	kernelCounterNEIGHBORS_ANSWERED: "neighbors_answered",
	kernelCounterREQUESTS:           "requests",                // DHCP and router solicitations, passed to the agent
	kernelCounterDROP_FORGED_SERVER: Dropped + "forged_server", // a guest's DHCP reply, router advertisement or redirect
	kernelCounterDROP_REQUEST_LIMIT: Dropped + "request_limit",
	kernelCounterDROP_NO_AGENT:      Dropped + "no_agent", // a request, while the agent is behind or down

	kernelCounterDROP_MALFORMED:        Dropped + "malformed",
	kernelCounterDROP_TOO_LARGE:        Dropped + "too_large",    // for any network, or to be cut into too many segments
	kernelCounterDROP_UNKNOWN_HOST:     Dropped + "unknown_host", // VXLAN from a host that was not admitted
	kernelCounterDROP_UNKNOWN_PORT:     Dropped + "unknown_port", // from a port that is closed
	kernelCounterDROP_FORGED_MAC:       Dropped + "forged_mac",
	kernelCounterDROP_FORGED_IP:        Dropped + "forged_ip",
	kernelCounterDROP_PROTOCOL:         Dropped + "protocol",         // neither IPv4 nor ARP, nor IPv6 on a network that has it
	kernelCounterDROP_BROADCAST:        Dropped + "broadcast",        // that no VM needed
	kernelCounterDROP_FLOOD_RATE:       Dropped + "flood_rate",       // its port had flooded too much
	kernelCounterDROP_TENANT_TOO_LARGE: Dropped + "tenant_too_large", // a flood to more than maxMembers
	kernelCounterDROP_NO_ROUTE:         Dropped + "no_route",
	kernelCounterDROP_NOT_HERE:         Dropped + "not_here", // the route names this host, which lacks the VM
	kernelCounterDROP_HOP_LIMIT:        Dropped + "hop_limit",
	kernelCounterDROP_PORT_FULL:        Dropped + "port_full",
	kernelCounterDROP_PORT_GONE:        Dropped + "port_gone",
	kernelCounterDROP_TUNNEL:           Dropped + "tunnel", // by the VXLAN device, as when the underlay has no route
}

// Counters returns what the host has forwarded and dropped since it booted. It
// may wait for the lock on network devices, so it has no place in a pause.
func (f *Forwarder) Counters() (map[string]uint64, error) {
	counters := make(map[string]uint64, len(counterNames))
	var perCPU []uint64
	for i, name := range counterNames {
		if err := f.kernel.Totals.Lookup(uint32(i), &perCPU); err != nil {
			return nil, fmt.Errorf("read counter %s: %w", name, err)
		}
		for _, n := range perCPU {
			counters[name] += n
		}
	}
	tunnel, err := f.links.LinkByIndex(f.tunnel.Attrs().Index)
	if err != nil {
		return nil, fmt.Errorf("read the counters of %s: %w", tunnelName, err)
	}
	stats := tunnel.Attrs().Statistics
	counters[counterNames[kernelCounterDROP_TUNNEL]] += stats.RxErrors + stats.RxDropped + stats.TxErrors + stats.TxDropped
	return counters, nil
}

// Delivered counts the frames that the port has been given.
func (p *Port) Delivered() (frames uint64) {
	_ = p.f.kernel.Given.Lookup(p.ifindex, &frames) // fails only once the port is closed
	return frames
}

// beginCount leaves alone the count of a port that an earlier agent made.
func (p *Port) beginCount() error {
	if err := p.f.kernel.Given.Update(p.ifindex, uint64(0), ebpf.UpdateNoExist); !errors.Is(err, ebpf.ErrKeyExist) {
		return err
	}
	return nil
}
