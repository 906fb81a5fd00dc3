package job

import (
	"cmp"
)

// HostsAwaited gives the hosts that the drains which are at work cannot do without, and for each
// such a drain or its rollout: their own hosts, and the unheard hosts that may be running one of their VMs.
func (s *State) HostsAwaited() (own, unheard map[string]string) {
	own, unheard = map[string]string{}, map[string]string{}
	for _, j := range s.running {
		if !j.IsDrain() || j.Paused || j.Cancellation() != nil {
			continue
		}
		id := cmp.Or(j.Order.Rollout, j.ID())
		for _, host := range j.hosts {
			own[host] = id
		}
		for _, t := range j.Tasks {
			if host := s.view.VMs[t.VM.Name].MayRunOn; host != "" && !t.Over() {
				unheard[host] = id
			}
		}
	}
	return own, unheard
}
