package lab

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/multimachine"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/tables"
	"github.com/tallowmere/ferry/internal/lab/traffic"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// observerSocket is where agents report their moves' phases.
const observerSocket = sandbox.RunDir + "/observer"

const (
	linksEvery     = 250 * time.Millisecond
	statusPatience = 3 * time.Second
)

// A recorder gathers a run's evidence: from the agents, the ledger, the links,
// the clients, the endpoints' tables and the VMs' own witnesses.
type recorder struct {
	*record.Log
	lab      *lab
	clients  traffic.Group
	mirror   *ledger.Mirror
	tables   *tables.Watcher
	observer net.Listener

	mu        sync.Mutex
	vms       map[string]fleet.VM    // those of the Setup, as the ledger last had them
	events    map[string]trace.Event // by VM: the latest
	checked   map[string]bool        // by move: its source has made the whole-memory check
	lastEvent time.Time
}

func newRecorder(l *lab) (*recorder, error) {
	observer, err := net.Listen("unix", observerSocket)
	if err != nil {
		return nil, err
	}
	log, err := record.Create(l.Record)
	return &recorder{Log: log, lab: l, observer: observer, vms: map[string]fleet.VM{}, events: map[string]trace.Event{}, checked: map[string]bool{}}, err
}

// observe takes up the agents' connections. One that holds its move is let go as
// soon as onPhase has returned.
func (r *recorder) observe(onPhase func(trace.Event)) {
	for {
		conn, err := r.observer.Accept()
		if err != nil {
			r.lab.fail(fmt.Errorf("listen to the agents: %w", err))
			return
		}
		go r.hear(conn, onPhase)
	}
}

func (r *recorder) hear(conn net.Conn, onPhase func(trace.Event)) {
	defer conn.Close()
	for events := json.NewDecoder(bufio.NewReader(conn)); ; {
		var e trace.Event
		if events.Decode(&e) != nil {
			return // the agent has died, perhaps in mid-line
		}
		onPhase(e)
		if e.Held {
			conn.Write([]byte{1})
		}
		r.spread(multimachine.News{From: r.lab.Part, Events: []trace.Event{e}})
		r.Add(record.Entry{Trace: &e})
	}
}

// spread tells the probers and the tables' watchers what to look at closely: on
// this machine, and on the others that have not heard.
func (r *recorder) spread(news multimachine.News) {
	for _, e := range news.Events {
		r.clients.Observe(e)
		r.tables.Observe(e)
		for _, p := range r.lab.peers {
			if p.Part != news.From {
				p.Tell(e)
			}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lastEvent = time.Now()
	for _, e := range news.Events {
		if e.Phase == trace.Checked {
			r.checked[e.Move.ID] = true
		} else if e.At.After(r.events[e.VM].At) {
			r.events[e.VM] = e
		}
	}
}

func (r *recorder) lastOf(vm string) trace.Event {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.events[vm]
}

func (r *recorder) isChecked(move string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.checked[move]
}

func (r *recorder) lastMoveEnded() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lastEvent
}

// begin logs the fleet as it stands, and follows it from here on.
func (r *recorder) begin(ctx context.Context, vms []fleet.VM) (setup record.Setup, err error) {
	l := r.lab
	setup = record.Setup{
		Scenario: l.Scenario, Reflectors: names(l.reflectors), Stores: names(l.stores),
		Hosts: slices.Clone(l.extras.hosts), VMs: vms, Control: controlVM,
	}
	for _, n := range l.hosts {
		setup.Hosts = append(setup.Hosts, l.describe(n))
	}
	if setup.Routes, err = r.followLedger(ctx, vms); err != nil {
		return setup, err
	}
	r.Add(record.Entry{Setup: &setup})
	go func() {
		for wait.For(ctx, linksEvery) {
			r.readLinks()
		}
	}()
	return setup, r.followTables(ctx, vms)
}

// followTables records the routes of vms in every host's kernel, and in the new
// kernel of a host that reboots.
func (r *recorder) followTables(ctx context.Context, vms []fleet.VM) (err error) {
	if r.tables, err = tables.Watch(r.lab.Record, vms); err != nil {
		return err
	}
	return each(r.lab.pick(names(r.lab.here(r.lab.hosts))...), func(host *machine) error {
		follow := func() error {
			table, err := host.openTable()
			if err == nil {
				r.tables.Follow(host.Addr, table)
			}
			return err
		}
		host.mu.Lock()
		host.rebooted = func() { go await(ctx, follow) }
		host.mu.Unlock()
		return follow()
	})
}

// followLedger logs every change to the records of vms. It returns how many
// routes the ledger holds, the control's aside.
func (r *recorder) followLedger(ctx context.Context, vms []fleet.VM) (routes int, err error) {
	for _, vm := range vms {
		r.vms[vm.Name] = vm
	}
	counted := make(chan int, 1)
	r.mirror = r.lab.ledger.Mirror(func(u ledger.Update) {
		r.logChanges(u)
		select {
		case counted <- len(u.VMs) - 1:
		default:
		}
	})
	go r.mirror.Run(ctx)
	select {
	case routes = <-counted:
		return routes, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (r *recorder) logChanges(u ledger.Update) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, gone := time.Now(), u.DeletedVMs
	if u.Reset {
		gone = slices.Collect(maps.Keys(r.vms))
	}
	for _, vm := range u.VMs {
		if _, ours := r.vms[vm.Name]; ours {
			r.vms[vm.Name] = vm
			r.Add(record.Entry{Ledger: &record.Change{At: now, VM: vm}})
			gone = slices.DeleteFunc(gone, func(name string) bool { return name == vm.Name })
		}
	}
	for _, name := range gone {
		if vm, ours := r.vms[name]; ours {
			r.Add(record.Entry{Ledger: &record.Change{At: now, VM: vm, Deleted: true}})
		}
	}
}

// latest is each VM's record, as the ledger last had it.
func (r *recorder) latest() map[string]fleet.VM {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.vms)
}

func (r *recorder) readLinks() {
	links, err := r.lab.links()
	if err != nil {
		r.lab.fail(fmt.Errorf("read the links' counters: %w", err))
		return
	}
	r.Add(record.Entry{Links: links})
}

// status asks a host's agent what it holds: from the host itself, so that no
// cut is in the way.
func (r *recorder) status(ctx context.Context, host *machine) (*agentv1.StatusResponse, error) {
	if host.away() {
		answer := new(agentv1.StatusResponse)
		return answer, host.ask("Status", Order{}, answer)
	}
	asker, err := r.lab.authority.Identity(pki.Controller, "lab") // agents answer only controllers
	if err != nil {
		return nil, err
	}
	ns := host.namespace()
	if ns == nil || !host.serving() {
		return nil, errors.New("its agent is not running")
	}
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	http := daemon.ClientVia(ns.DialContext, asker, pki.Host, host.Name)
	defer http.CloseIdleConnections()
	agent := agentv1.NewAgentServiceClient(http, daemon.URL(host.Addr, fleet.AgentPort))
	answer, err := agent.Status(ctx, connect.NewRequest(&agentv1.StatusRequest{}))
	if err != nil {
		return nil, err
	}
	return answer.Msg, nil
}

// logStatus logs what those of the hosts that answer hold.
func (r *recorder) logStatus(ctx context.Context, hosts []*machine) {
	each(hosts, func(host *machine) error {
		answer, err := r.status(ctx, host)
		if err != nil {
			return nil
		}
		status := record.Status{At: time.Now(), Host: host.Name, Packets: answer.Packets}
		for _, c := range answer.Copies {
			status.Copies = append(status.Copies, record.Copy{VM: c.Vm, Gate: fleet.Gate(c.Gate), InDoubt: c.InDoubt})
		}
		r.Add(record.Entry{Status: &status})
		return nil
	})
}

// end takes the last evidence, while the VMs still run, and closes the record.
func (r *recorder) end(ctx context.Context, span record.Span, leaks []string) error {
	l := r.lab
	r.Add(record.Entry{Span: &span})
	if len(leaks) > 0 {
		r.Add(record.Entry{Leaks: leaks})
	}
	r.readLinks()
	r.logStatus(ctx, l.pick(names(l.hosts)...))
	syncing, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	r.mirror.Sync(syncing) // unless the store is down for good
	return cmp.Or(l.measureClocks(), l.everywhere(r.finish, "End", Nothing{}))
}

// finish stops what records on this machine, and closes its record.
func (r *recorder) finish() error {
	l := r.lab
	err := cmp.Or(r.clients.Stop(), r.tables.Close())
	if l.extras.running != nil {
		err = cmp.Or(err, l.extras.running.Stop())
	}
	for _, n := range l.here(l.hosts) {
		err = cmp.Or(err, copyTree(record.WitnessDir(l.Record, n.Name), n.witness()))
	}
	return cmp.Or(err, r.Close())
}
