package lab

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/traffic"
	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

// Every VM must answer at the end of a run, unless it died with its host or is in
// doubt. This file gives the VMs the chance to. The judge decides whether they did,
// from what the probers heard.

// A hidingFault cuts nodes off from everybody, or freezes their VMs, for good.
// However well Ferry works, no VM there can answer while it lasts.
type hidingFault struct {
	scenario.Fault
	nodes []string
	undo  func() error
}

// awaitAnswers keeps the record open until every VM that should answer does, or
// its excuses have run out.
func (l *lab) awaitAnswers(ctx context.Context, faults *faults, ports []*port) error {
	revealed, err := faults.reveal(l.whereVMsRun())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, calmPatience)
	defer cancel()
	await(ctx, func() error {
		silent := silentVMs(ports)
		if len(silent) == 0 {
			return nil
		}
		copies := l.copiesByHost(ctx)
		for _, vm := range silent {
			if host := l.whereVMsRun()[vm]; shouldAnswer(vm, copies, host, slices.Contains(revealed, host)) {
				return fmt.Errorf("%s does not answer", vm)
			}
		}
		return nil
	})
	return nil
}

// reveal undoes the faults that hide a VM, now that the scenario is over, and
// returns their nodes. The record still has them as lasting, so that they excuse
// the time that the fleet takes to get over them.
func (f *faults) reveal(hostOf map[string]string) (nodes []string, err error) {
	hosts := slices.Collect(maps.Values(hostOf))
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, fault := range f.hiding {
		if !slices.ContainsFunc(fault.nodes, func(node string) bool { return slices.Contains(hosts, node) }) {
			continue
		}
		f.progress.say("the scenario is over; undoing %v, so that the VMs there can be asked", fault.Fault)
		if err := fault.undo(); err != nil {
			return nil, fmt.Errorf("undo the fault on line %d, %v: %w", fault.Line, fault.Fault, err)
		}
		nodes = append(nodes, fault.nodes...)
	}
	return nodes, nil
}

// whereVMsRun gives the host of each of the scenario's VMs. A fault can keep the
// ledger from hearing of a handover, so it also goes by the agents' events.
func (l *lab) whereVMsRun() map[string]string {
	hosts := map[string]string{}
	for name, vm := range l.recorder.latest() {
		last := l.recorder.lastOf(name)
		hosts[name] = vm.Host
		result, _ := resultAfter(last, time.Unix(0, 0))
		if result.Outcome == scenario.Committed && (vm.Move.ID != last.Move.ID || vm.Move.UnderWay()) {
			hosts[name] = last.Move.To
		}
	}
	delete(hosts, controlVM)
	return hosts
}

// copiesByHost lists what each host holds: nothing, if it has no power. A host
// whose agent does not say is left out.
func (l *lab) copiesByHost(ctx context.Context) map[string][]*agentv1.Copy {
	var mu sync.Mutex
	copies := map[string][]*agentv1.Copy{}
	each(l.pick(names(l.hosts)...), func(host *machine) error {
		status, err := l.recorder.status(ctx, host)
		if err == nil || !host.powered() {
			mu.Lock()
			defer mu.Unlock()
			copies[host.Name] = status.GetCopies()
		}
		return nil
	})
	return copies
}

// shouldAnswer reports whether a silent VM is still worth waiting for. It is not
// if no copy is left, or if its source has it in doubt and no fault that has just
// been undone on its host could settle that.
func shouldAnswer(vm string, copies map[string][]*agentv1.Copy, host string, revealed bool) bool {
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

// silentVMs asks every VM once, from its prober's port, and lists those that do
// not answer.
func silentVMs(ports []*port) (silent []string) {
	var mu sync.Mutex
	each(ports, func(p *port) error {
		return each(p.probes, func(vm traffic.Target) error {
			if !vm.Control && p.host.askVM(p.spec, vm.IP) != nil {
				mu.Lock()
				defer mu.Unlock()
				silent = append(silent, vm.Name)
			}
			return nil
		})
	})
	return silent
}

// askVM reads a VM's counter from one of the machine's ports, which changes nothing.
func (m *machine) askVM(from fleet.Spec, vm netip.Addr) error {
	if m.away() {
		return m.ask("AskVM", Order{Port: from, VM: vm}, nil)
	}
	var conn net.Conn
	err := m.port(from.Name).ns.Do(func() (err error) {
		conn, err = net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(vm, service.Port)))
		return err
	})
	if err != nil {
		return err
	}
	defer conn.Close()
	message := make([]byte, service.Size)
	service.Request{Op: service.Read}.Put(message)
	conn.SetDeadline(time.Now().Add(250 * time.Millisecond))
	if _, err := conn.Write(message); err != nil {
		return err
	}
	_, err = conn.Read(message)
	return err
}
