// Package traffic is the lab's clients: the scenario's tenants, and the probers
// that measure silence.
//
// Clients are open loop: they send on a schedule, whatever comes back. Half of
// their requests add one to a counter in the VM's memory and half read it, so
// that a lost or repeated write shows. They record every request and reply, and
// leave all conclusions to the judge.
package traffic

import (
	"math"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

// A Config is one client. It needs an interface of its own, on its tenant's
// network at its host.
type Config struct {
	Name    string
	Host    string
	Tenant  string
	Prober  bool
	Targets []Target
	Streams []Stream
	Seed    uint64
	Record  string // the folder of the run's record
}

// A Target is a VM that a client talks to.
type Target struct {
	Name string
	IP   netip.Addr
	MAC  fleet.MAC

	// For a prober: how often to probe while the VM is not moving, and whether
	// to probe it as if it were whenever any other VM is.
	Every   time.Duration
	Control bool
}

// A Stream is a steady flow of requests.
type Stream struct {
	Targets []int     // the most popular first
	Weights []float64 // the targets' popularity
	Rate    float64   // a second
	Size    int
}

// Plan lists the clients that a run needs. The probers go on probeHosts, which
// must be ones that no VM can come to. Setting each Record is left to the caller.
func Plan(setup record.Setup, probeHosts []string) []Config {
	var p planner
	for i, vm := range setup.VMs {
		prober := p.client(probeHosts[i%len(probeHosts)], vm.Tenant, true)
		// A gap of one period is always seen, so it must be well inside the policy.
		every := min(max(vm.Policy.MaxSilence/probesPerMaxSilence, tick), maxProbeInterval)
		prober.Targets = append(prober.Targets, Target{vm.Name, vm.IP, vm.MAC, every, vm.Name == setup.Control})
	}
	for _, flow := range setup.Scenario.Traffic {
		p.addFlow(setup, flow)
	}

	configs := make([]Config, len(p.clients))
	for i, c := range p.clients {
		c.Seed = setup.Scenario.Seed + uint64(i)
		configs[i] = *c
	}
	return configs
}

type planner struct {
	clients []*Config
}

// addFlow shares a flow equally between the hosts that it comes from. A client reaches only its own
// tenant's VMs, so each tenant gets a stream with its VMs' share of the requests.
func (p *planner) addFlow(setup record.Setup, flow scenario.Traffic) {
	members, hosts := setup.Scenario.Members(flow.To), setup.Scenario.Fleet.Hosts(flow.From...)
	weights, total := make([]float64, len(members)), 0.0
	for rank := range weights {
		weights[rank] = math.Pow(float64(rank+1), -flow.Skew)
		total += weights[rank]
	}
	for _, host := range hosts {
		hasStream := map[*Config]bool{}
		for rank, name := range members {
			vm := setup.VMs[slices.IndexFunc(setup.VMs, func(vm fleet.VM) bool { return vm.Name == name })]
			c := p.client(host, vm.Tenant, false)
			if !hasStream[c] {
				c.Streams, hasStream[c] = append(c.Streams, Stream{Size: max(flow.Size, service.Size)}), true
			}
			stream := &c.Streams[len(c.Streams)-1]
			stream.Targets, stream.Weights = append(stream.Targets, c.target(vm)), append(stream.Weights, weights[rank])
			stream.Rate += flow.Rate / float64(len(hosts)) * weights[rank] / total
		}
	}
}

// client finds a client of that kind with room for more, or adds one.
func (p *planner) client(host, tenant string, prober bool) *Config {
	for _, c := range p.clients {
		if c.Host == host && c.Tenant == tenant && c.Prober == prober && (!prober || len(c.Targets) < vmsPerProber) {
			return c
		}
	}
	c := &Config{Name: "lab-client-" + strconv.Itoa(len(p.clients)), Host: host, Tenant: tenant, Prober: prober}
	p.clients = append(p.clients, c)
	return c
}

func (c *Config) target(vm fleet.VM) int {
	i := slices.IndexFunc(c.Targets, func(t Target) bool { return t.Name == vm.Name })
	if i < 0 {
		i = len(c.Targets)
		c.Targets = append(c.Targets, Target{Name: vm.Name, IP: vm.IP, MAC: vm.MAC})
	}
	return i
}

// popularity is the running sum of the weights of a stream's targets.
func (s Stream) popularity() []float64 {
	sums := make([]float64, len(s.Targets))
	sum := 0.0
	for rank := range sums {
		sum += s.Weights[rank]
		sums[rank] = sum
	}
	return sums
}
