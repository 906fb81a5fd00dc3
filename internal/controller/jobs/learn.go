package jobs

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const (
	// profileWithin allows for an agent's quarter of a second, on a busy host.
	profileWithin = 3 * time.Second

	// profileKeeps is how long a profile is good enough to admit a move. None is
	// refused on an old one.
	profileKeeps = 10 * time.Second
)

type profile struct {
	precopy.Profile
	taken time.Time
}

// unseen stands in for the profile of a VM whose host has not given one. It
// books the VM's room, and refuses nothing.
func unseen(vm fleet.Spec) precopy.Profile {
	return precopy.Profile{Memory: vm.Memory, NonZero: vm.Memory}
}

// see plans by the calmest profile that the VM has shown, since the others may be
// of a burst. But a VM that is short of CPU also looks somewhat calmer, so a small
// drop has to be seen twice.
func (t *task) see(p precopy.Profile) {
	const span, burst = 250 * time.Millisecond, 3
	t.seen, t.profiled = append(t.seen, p), true
	slices.SortFunc(t.seen, func(a, b precopy.Profile) int { return cmp.Compare(a.Written(span), b.Written(span)) })
	calmest, hottest := t.seen[0], t.seen[len(t.seen)-1]
	if len(t.seen) > 1 && hottest.Written(span) < burst*calmest.Written(span) {
		calmest = t.seen[1]
	}
	t.SetProfile(calmest)
}

// fetchProfiles asks hosts how their VMs write. A VM that is not answered for is left
// out.
func (r *Runner) fetchProfiles(byHost map[string][]string) map[string]precopy.Profile {
	profiles := map[string]precopy.Profile{}
	answers := askAll(r, byHost, func(ctx context.Context, agent agentv1.AgentServiceClient, vms []string) (*connect.Response[agentv1.ProfileResponse], error) {
		return agent.Profile(ctx, connect.NewRequest(&agentv1.ProfileRequest{Vms: vms}))
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, answer := range answers {
		for vm, p := range answer.Profiles {
			profiles[vm] = p.Precopy()
			r.profiles[vm] = profile{profiles[vm], time.Now()}
		}
	}
	return profiles
}

// askAll makes one call about some VMs to each of some hosts, all at once, and
// returns the answers that came.
func askAll[T any](r *Runner, byHost map[string][]string, call func(context.Context, agentv1.AgentServiceClient, []string) (*connect.Response[T], error)) map[string]*T {
	ctx, cancel := context.WithTimeout(r.term, profileWithin)
	defer cancel()
	var (
		calls   sync.WaitGroup
		mu      sync.Mutex
		answers = map[string]*T{}
	)
	for host, vms := range byHost {
		if agent, err := r.fleet.Agent(host); err == nil {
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

// reprofile gets the tasks of one host the profiles that they lack.
func (r *Runner) reprofile(host string, tasks []*task) {
	var vms []string
	for _, t := range tasks {
		vms = append(vms, t.VM.Name)
	}
	r.errand("profile "+host, func() {
		profiles := r.fetchProfiles(map[string][]string{host: vms})
		r.update(func() {
			for i, t := range tasks {
				if p, answered := profiles[vms[i]]; answered {
					t.SetProfile(p)
					t.profiled, r.placeAt = true, time.Time{}
				}
			}
		})
		if len(profiles) < len(vms) {
			wait.For(r.term, tick)
		}
	})
}

func (r *Runner) forgetLessons() {
	maps.DeleteFunc(r.profiles, func(_ string, p profile) bool { return time.Since(p.taken) > profileKeeps })
	maps.DeleteFunc(r.shunned, func(_ path, s shun) bool { return time.Since(s.until) > shunMost })
	maps.DeleteFunc(r.suspected, func(_ string, s suspicion) bool { return time.Since(s.since) > shunMost })
}
