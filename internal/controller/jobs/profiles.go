package jobs

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/move/allowance"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// A profiler asks hosts how their VMs write to memory, and caches the answers. It is safe
// for concurrent use.
type profiler struct {
	fleet *inventory.Inventory

	mu    sync.Mutex
	cache map[string]cachedProfile // by VM
}

type cachedProfile struct {
	precopy.Profile
	measured time.Time
	host     string
}

func newProfiler(hosts *inventory.Inventory) *profiler {
	return &profiler{fleet: hosts, cache: map[string]cachedProfile{}}
}

// fetch has each host profile some of its VMs. It leaves out VMs for which no answer came.
func (p *profiler) fetch(ctx context.Context, vmsByHost map[string][]string) map[string]precopy.Profile {
	answers := askAll(ctx, agentCallTimeout, p.fleet, vmsByHost, func(ctx context.Context, agent agentv1.AgentServiceClient, vms []string) (*connect.Response[agentv1.ProfileResponse], error) {
		return agent.Profile(ctx, connect.NewRequest(&agentv1.ProfileRequest{Vms: vms}))
	})
	agreed := map[allowance.Kind]allowance.Allowance{}
	p.mu.Lock()
	defer p.mu.Unlock()
	profiles := map[string]precopy.Profile{}
	now := time.Now()
	for host, answer := range answers {
		for vm, message := range answer.Profiles {
			profiles[vm] = p.withAllowance(vm, message.Precopy(), agreed)
			p.cache[vm] = cachedProfile{profiles[vm], now, host}
		}
	}
	return profiles
}

// withAllowance prefers what the fleet has learnt of the VM's kind to what the VM's own host
// expects. It keeps that in agreed, since working it out visits every host.
func (p *profiler) withAllowance(vm string, profile precopy.Profile, agreed map[allowance.Kind]allowance.Allowance) precopy.Profile {
	record, _ := p.fleet.VM(vm)
	kind := allowance.KindOf(record.Spec)
	if _, known := agreed[kind]; !known {
		agreed[kind] = p.fleet.Reports.Allowance(kind)
	}
	profile.Devices = cmp.Or(agreed[kind].Devices, profile.Devices)
	profile.WarmUp = cmp.Or(agreed[kind].WarmUp, profile.WarmUp)
	return profile
}

// cached returns the profiles that it has of those VMs, if they are younger than the age given for each.
// A VM that is in hostOf gets only a profile from that host.
func (p *profiler) cached(maxAge map[string]time.Duration, hostOf map[string]string) map[string]precopy.Profile {
	p.mu.Lock()
	defer p.mu.Unlock()
	profiles := map[string]precopy.Profile{}
	now := time.Now()
	for vm, limit := range maxAge {
		if c := p.cache[vm]; now.Sub(c.measured) < limit && (hostOf[vm] == "" || hostOf[vm] == c.host) {
			c.Bursts.Phase += now.Sub(c.measured)
			profiles[vm] = c.Profile
		}
	}
	return profiles
}

func (p *profiler) forget(vm string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.cache, vm)
}

func (p *profiler) prune(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.cache, func(_ string, c cachedProfile) bool { return now.Sub(c.measured) > watchedProfileLifetime })
}

// askAll makes one call to each host, about some of its VMs. It makes all the calls at
// once, and returns the answers that came in time, by host.
func askAll[T any](
	ctx context.Context, timeout time.Duration, hosts *inventory.Inventory, vmsByHost map[string][]string,
	call func(context.Context, agentv1.AgentServiceClient, []string) (*connect.Response[T], error),
) map[string]*T {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var (
		calls   sync.WaitGroup
		mu      sync.Mutex
		answers = map[string]*T{}
	)
	for host, vms := range vmsByHost {
		if agent, err := hosts.Agent(host); err == nil {
			calls.Go(func() {
				if answer, err := call(ctx, agent, vms); err == nil {
					mu.Lock()
					defer mu.Unlock()
					answers[host] = answer.Msg
				}
			})
		}
	}
	calls.Wait()
	return answers
}
