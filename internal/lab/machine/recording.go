package machine

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"sync"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/delays"
	"github.com/tallowmere/ferry/internal/lab/pathprobe"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/tables"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/lab/usage"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// BeginRecording is part of Machine.
func (m *Local) BeginRecording(ctx context.Context, vms []fleet.VM, listener Listener) error {
	if err := m.watchTables(ctx, vms); err != nil {
		return err
	}
	go m.acceptAgents(listener)
	go m.watchDomains(ctx)
	go m.watchUsage(ctx)
	if m.layout.WatchDelays || m.layout.WatchCores {
		m.watchDelays(ctx)
	}
	return m.probePaths(ctx)
}

func (m *Local) watchUsage(ctx context.Context) {
	if err := usage.Watch(ctx, m.layout.Part, func(u record.Usage) { m.log.Add(record.Entry{Usage: &u}) }); err != nil {
		m.fail(fmt.Errorf("read the cores' accounts: %w", err))
	}
}

// watchDelays records how long this machine keeps each node waiting.
func (m *Local) watchDelays(ctx context.Context) {
	nodeOf := func(pid int) string {
		id := topology.NamespaceIDOf(pid)
		for name, n := range m.nodes {
			if id != 0 && n.nsID.Load() == id {
				return name
			}
		}
		return record.TheLab
	}
	ctx, stop := context.WithCancel(ctx)
	var watching sync.WaitGroup
	found := func(d record.Delay) { m.log.Add(record.Entry{Delay: &d}) }
	if m.layout.WatchCores {
		watching.Go(func() { delays.WatchCores(ctx, found) })
	} else {
		watching.Go(func() { delays.Watch(ctx, nodeOf, found) })
	}
	m.stopWatchingDelays = func() { stop(); watching.Wait() }
}

// probePaths records the stalls of the real network from the other machines, if there are any.
func (m *Local) probePaths(ctx context.Context) error {
	if m.outside == nil {
		return nil
	}
	err := m.outside.Do(func() (err error) {
		m.paths, err = pathprobe.Listen(m.layout.Peers, m.layout.Part)
		return err
	})
	if err != nil {
		return err
	}
	m.paths.Start(ctx, func(s record.Stall) { m.log.Add(record.Entry{Stall: &s}) })
	return nil
}

// watchTables records the routes of vms in every host's kernel, and in the new
// kernel of a host that reboots.
func (m *Local) watchTables(ctx context.Context, vms []fleet.VM) (err error) {
	if len(m.hosts()) == 0 {
		vms = nil // there is no table to look them up in
	}
	if m.tables, err = tables.Watch(m.layout.Record, vms); err != nil {
		return err
	}
	return wait.Each(m.hosts(), func(host *node) error {
		watch := func() error {
			table, err := host.openTable()
			if err == nil {
				m.tables.Follow(host.Addr, table)
			}
			return err
		}
		host.mu.Lock()
		host.onBoot = func() {
			// If no table ever appears, the judge finds that the host has no routes.
			go func() { _ = wait.Until(ctx, watch) }()
		}
		host.mu.Unlock()
		return watch()
	})
}

func (m *Local) acceptAgents(listener Listener) {
	for {
		conn, err := m.observer.Accept()
		if err != nil {
			m.fail(fmt.Errorf("listen for the agents' events: %w", err))
			return
		}
		go m.readEvents(conn, listener)
	}
}

// readEvents logs one agent's events. An agent that holds its move is let go as
// soon as the listener has seen the event.
func (m *Local) readEvents(conn net.Conn, listener Listener) {
	defer conn.Close()
	for events := json.NewDecoder(bufio.NewReader(conn)); ; {
		var e trace.Event
		if events.Decode(&e) != nil {
			return // the agent has died, perhaps in mid-line
		}
		listener.AtPhase(e)
		if e.Held && e.Phase == trace.Checked {
			m.compareMemories(e)
		}
		m.clients.Observe(e) // before a prepared move can go on to its pause
		if e.Held {
			_, _ = conn.Write([]byte{1}) // a fault may just have killed the agent
		}
		m.tables.Observe(e)
		listener.Passed(m.layout.Part, []trace.Event{e})
		m.log.Add(record.Entry{Trace: &e})
	}
}

// Notify is part of Machine.
func (m *Local) Notify(events []trace.Event) {
	for _, e := range events {
		m.clients.Observe(e)
		m.tables.Observe(e)
	}
}

// EndRecording stops the clients and the simulated hosts, and closes the record.
func (m *Local) EndRecording() error {
	err := cmp.Or(m.clients.Stop(), m.tables.Close())
	if m.paths != nil {
		m.paths.Stop()
	}
	if m.stopWatchingDelays != nil {
		m.stopWatchingDelays()
	}
	if m.simHosts != nil {
		err = cmp.Or(err, m.simHosts.Stop())
	}
	for _, host := range m.hosts() {
		err = cmp.Or(err, host.recordDomains(), copyTree(record.WitnessDir(m.layout.Record, host.Name), host.WitnessDir()))
	}
	for _, rack := range m.racks {
		gates, incomplete := rack.EndRecording()
		m.log.Add(record.Entry{Gates: &gates})
		err = cmp.Or(err, incomplete)
	}
	return cmp.Or(err, m.log.Close())
}
