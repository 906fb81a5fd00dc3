package agent

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

func (a *api) DescribeDomains(ctx context.Context, _ *connect.Request[agentv1.DescribeDomainsRequest]) (*connect.Response[agentv1.DescribeDomainsResponse], error) {
	response := &agentv1.DescribeDomainsResponse{}
	if len(a.libvirt.Active()) == 0 {
		return reply(response, nil) // libvirt need not be installed
	}
	domains, err := a.libvirt.Describe(ctx)
	for _, domain := range domains {
		response.Domains = append(response.Domains, describeDomain(domain))
	}
	return reply(response, err)
}

func describeDomain(d libvirt.Description) *agentv1.Domain {
	out := &agentv1.Domain{
		Name: d.Name(), Uuid: d.UUID(), Memory: int64(d.Memory()), Cpus: int32(d.CPUs()), Disks: int32(d.Disks()), Paused: d.Status != libvirt.Running,
	}
	for _, card := range d.Interfaces() {
		described := &agentv1.DomainInterface{Mac: card.MAC[:], Bridge: card.Bridge, Obstacle: card.Obstacle}
		for _, ip := range d.IPs[card.MAC] {
			described.Ips = append(described.Ips, ip.String())
		}
		out.Interfaces = append(out.Interfaces, described)
	}
	return out
}
