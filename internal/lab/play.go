package lab

import (
	"cmp"
	"context"
	"path/filepath"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/controller/page"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/fit"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/sandbox"
	"github.com/tallowmere/ferry/internal/lab/traffic"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const (
	// afterMove is how long a VM is watched closely once its move has ended.
	afterMove = time.Second

	// afterCalm gives a client that has just been reconnected time to be answered.
	afterCalm = 200 * time.Millisecond
)

// run boots the fleet, plays the scenario under its traffic, and completes the
// record.
func (l *lab) run(ctx context.Context) (err error) {
	if l.recorder, err = newRecorder(l); err != nil {
		return err
	}
	vms, err := l.boot(ctx)
	if err != nil {
		return err
	}
	setup, err := l.recorder.begin(ctx, vms)
	if err != nil {
		return err
	}
	faults := newFaults(l)
	go l.recorder.observe(faults.onPhase)
	if err := l.lead(ctx, vms, faults.onPhase); err != nil {
		return err
	}
	if err := faults.prepare(ctx); err != nil {
		return err
	}
	fit.Warm(ctx, l.Scenario)
	var ports []*port
	err = l.unlessAGuestDies(ctx, func() (err error) {
		ports, err = l.startClients(ctx, setup)
		return err
	})
	if err != nil {
		return err
	}
	go l.keepPortsRegistered(ctx, ports)

	// Until the lab has told the probers that a move began, they probe its VM only
	// every 10ms, and those gaps would count as the move's silence.
	priority.SetLowLatency()
	l.progress.say("every VM answers its clients")
	span := record.Span{Start: time.Now()}
	l.play(ctx, span.Start, faults)
	played := time.Now()
	leaks := l.awaitCalm(ctx, faults.lasting(), faults.storeless, ports)
	if len(l.Scenario.Faults) > 0 {
		l.watchRecovery(ctx, played, faults.lasting())
		if err := l.awaitAnswers(ctx, faults, ports); err != nil {
			return err
		}
	}
	if !wait.For(ctx, max(afterCalm, time.Until(l.recorder.lastMoveEnded().Add(afterMove)))) {
		return context.Cause(ctx)
	}
	span.End = time.Now()
	if err := l.recorder.end(ctx, span, leaks); err != nil {
		return err
	}
	l.savePage(ctx)
	return nil
}

// savePage keeps the controller's pictures of the run. They are no part of the
// record, and a scenario may well end with no controller to ask.
func (l *lab) savePage(ctx context.Context) {
	if l.governed.Err() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	path := cmp.Or(l.Page, filepath.Join(l.Dir, pageFile))
	if err := page.Save(ctx, l.api, path); err != nil {
		l.progress.say("no page was saved: %v", err)
	} else {
		l.progress.say("the run is drawn in %s", path)
	}
}

// play returns when every step has ended, and every fault that ends has too.
func (l *lab) play(ctx context.Context, start time.Time, faults *faults) {
	stepping, stepsEnded := context.WithCancel(ctx)
	faults.schedule(ctx, stepping, start)

	var steps sync.WaitGroup
	previous := make(chan struct{})
	close(previous)
	for i, step := range l.Scenario.Steps {
		before, ended := previous, make(chan struct{})
		steps.Go(func() {
			defer close(ended)
			if step.Timed {
				wait.For(ctx, time.Until(start.Add(step.At)))
			} else {
				<-before
			}
			if ctx.Err() == nil {
				l.playStep(ctx, i, step, faults)
			}
		})
		previous = ended
	}
	steps.Wait()
	stepsEnded()
	faults.wait()
}

func (l *lab) startClients(ctx context.Context, setup record.Setup) (ports []*port, err error) {
	ctx, cancel := context.WithTimeout(ctx, bootPatience)
	defer cancel()
	var mu sync.Mutex
	err = each(traffic.Plan(setup, l.probes), func(client traffic.Config) error {
		p, err := l.openPort(ctx, client.Tenant, client.Host)
		if err != nil {
			return err
		}
		if client.Prober {
			p.probes = client.Targets
		}
		mu.Lock()
		ports = append(ports, p)
		mu.Unlock()
		return p.host.startClient(client, p.spec)
	})
	return ports, err
}

func (m *machine) startClient(client traffic.Config, at fleet.Spec) error {
	if m.away() {
		return m.ask("StartClient", Order{Client: &client, Port: at}, nil)
	}
	p := m.port(at.Name)
	client.Record = m.lab.Record
	return m.lab.recorder.clients.Start(client, sandbox.Self(traffic.Verb), p.ns.Start)
}

// describe is the ledger's record of a host, as its agent will register it.
func (l *lab) describe(n node) fleet.Host {
	h := fleet.Host{Name: n.Name, Rack: cmp.Or(n.Rack, record.OwnRack), Addr: n.Addr, Memory: n.memory, Link: n.Link}
	if n.Rack != "" {
		h.Uplink = l.Scenario.Fleet.RackUplink
	}
	return h
}
