package winddown

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/recorder"
	"github.com/tallowmere/ferry/internal/lab/testbed"
	"github.com/tallowmere/ferry/internal/lab/traffic"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// awaitAnswers waits until every VM answers, unless it died with its host or is in
// doubt. It first undoes the lasting faults that would keep a VM from being asked.
func (r Run) awaitAnswers(ctx context.Context) error {
	revealed, err := r.Faults.Reveal(slices.Collect(maps.Values(r.hostsOfVMs())))
	if err != nil {
		return err
	}
	allow(ctx, func(ctx context.Context) bool {
		silent := r.silentVMs()
		if len(silent) == 0 {
			return true
		}
		copies, hostOf := r.copiesByHost(ctx), r.hostsOfVMs()
		return !slices.ContainsFunc(silent, func(vm string) bool {
			return mayYetAnswer(vm, copies, hostOf[vm], slices.Contains(revealed, hostOf[vm]))
		})
	})
	return nil
}

// hostsOfVMs gives the host of each of the scenario's VMs. A fault can keep the
// ledger from hearing of a handover, so it also goes by the agents' events.
func (r Run) hostsOfVMs() map[string]string {
	hosts := map[string]string{}
	for name, vm := range r.Recorder.LedgerRecords() {
		last := r.Recorder.LastEventOf(name)
		hosts[name] = vm.Host
		if recorder.HandedOver(last) && (vm.Move.ID != last.Move.ID || vm.Move.UnderWay()) {
			hosts[name] = last.Move.To
		}
	}
	delete(hosts, layout.ControlVM)
	return hosts
}

// silentVMs asks every VM once, from its prober's port, and lists those that do
// not answer.
func (r Run) silentVMs() (silent []string) {
	var mu sync.Mutex
	wait.Do(r.Clients, func(p *testbed.Port) {
		wait.Do(p.Probes, func(vm traffic.Target) {
			if !vm.Control && p.AskVM(vm.IP) != nil {
				mu.Lock()
				defer mu.Unlock()
				silent = append(silent, vm.Name)
			}
		})
	})
	return silent
}

// copiesByHost lists what each host holds: nothing, if it has no power. A host
// whose agent does not say is left out.
func (r Run) copiesByHost(ctx context.Context) map[string][]*agentv1.Copy {
	var mu sync.Mutex
	copies := map[string][]*agentv1.Copy{}
	wait.Do(r.Bed.HostNodes(), func(host *testbed.Node) {
		if status, err := host.Status(ctx); err == nil || !host.Powered() {
			mu.Lock()
			defer mu.Unlock()
			copies[host.Name] = status.GetCopies()
		}
	})
	return copies
}

// mayYetAnswer reports whether a silent VM is still worth waiting for. It is not
// if no copy is left, or if its source has it in doubt and no fault that has just
// been undone on its host could settle that.
func mayYetAnswer(vm string, copies map[string][]*agentv1.Copy, host string, revealed bool) bool {
	_, hostSaid := copies[host]
	mayLive := !hostSaid
	for holder, held := range copies {
		for _, c := range held {
			if c.Vm != vm {
				continue
			}
			if c.InDoubt && !revealed {
				return false
			}
			mayLive = mayLive || holder == host || !c.InDoubt
		}
	}
	return mayLive
}
