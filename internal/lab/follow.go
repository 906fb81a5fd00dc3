package lab

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/multimachine"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/lab/traffic"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/pki"
)

// A Follower is what a part other than 0 serves to it. Each method does for the
// nodes of this machine what part 0 does for its own, and they are in the order
// of a run. None takes a program to run: a follower works out its daemons'
// command lines from its own copy of the scenario.
type Follower struct {
	lab           *lab
	ctx           context.Context
	joined, ended atomic.Bool

	mu    sync.Mutex
	undos []func() error // by token
}

// follow serves part 0 until it has gone.
func (l *lab) follow(ctx context.Context) (err error) {
	if l.recorder, err = newRecorder(l); err != nil {
		return err
	}
	f := &Follower{lab: l, ctx: ctx}
	left, leave := context.WithCancel(ctx)
	defer leave()
	if err := multimachine.Serve(l.parts(), f, func(int) { leave() }); err != nil {
		return err
	}
	l.progress.say("part %d has %s; waiting for part 0", l.Part, show.Names(names(l.here(slices.Concat(l.daemons(), l.crowds)))))
	<-left.Done()
	if !f.ended.Load() {
		return cmp.Or(context.Cause(ctx), errors.New("part 0 has gone before the end; its own output says why"))
	}
	return nil
}

// Nothing is the argument or the reply of a call that needs none.
type Nothing struct{}

// An Invitation is the run that part 0 is about to play.
type Invitation struct {
	Scenario  *scenario.Scenario
	Peers     []netip.Addr
	Authority []byte // of the lab's certificates, with its key
}

// An Order names a node, or a rack. Each call uses the other fields that it needs.
type Order struct {
	Node   string
	Harm   scenario.FaultKind `json:",omitzero"`
	On     bool               `json:",omitzero"`
	Rate   fleet.Rate         `json:",omitzero"`
	By     time.Duration      `json:",omitzero"`
	Jitter time.Duration      `json:",omitzero"`
	Port   fleet.Spec         `json:",omitzero"`
	Client *traffic.Config    `json:",omitzero"`
	VM     netip.Addr         `json:",omitzero"`
}

// A Cut is one direction of a cut, as topology has it.
type Cut struct{ From, To []string }

// Join builds this machine's share of the network, with its nodes powered off.
func (f *Follower) Join(in Invitation, _ *Nothing) (err error) {
	l := f.lab
	if f.joined.Swap(true) {
		return errors.New("it is playing another run")
	}
	l.Scenario.Seed, l.Scenario.Seeded = in.Scenario.Seed, in.Scenario.Seeded
	ours, _ := json.Marshal(l.Scenario)
	theirs, _ := json.Marshal(in.Scenario)
	if !bytes.Equal(ours, theirs) || !slices.Equal(l.Peers, in.Peers) {
		return errors.New("it was started with another scenario, --scale or --peers")
	}
	dir := l.authorityDir()
	if err := cmp.Or(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, pki.AuthorityKeyFile), in.Authority, 0o600)); err != nil {
		return err
	}
	if l.authority, err = pki.LoadAuthority(dir); err != nil {
		return err
	}
	l.progress.say("playing with seed %d", l.Scenario.Seed)
	l.planCrowd("")
	return cmp.Or(l.wire(), l.buildGuest(), l.issueCertificates())
}

// on does something to the node that o names.
func (f *Follower) on(o Order, do func(*machine) error) error {
	m := f.lab.machines[o.Node]
	if m == nil || m.away() {
		return fmt.Errorf("it has no node %q (do all the parts run the same build?)", o.Node)
	}
	return do(m)
}

// FlipSwitch turns a node on or off.
func (f *Follower) FlipSwitch(o Order, _ *Nothing) error {
	return f.on(o, func(m *machine) error { return m.flipSwitch(o.On) })
}

// StartCrowd starts this machine's share of the endpoints beyond the racks.
func (f *Follower) StartCrowd(Nothing, *Nothing) error { return f.lab.startCrowd(f.ctx) }

// AwaitRoutes returns once this machine's endpoints have them.
func (f *Follower) AwaitRoutes(vms []fleet.VM, _ *Nothing) error {
	return f.lab.awaitRoutes(f.ctx, vms)
}

// Begin starts to record the routes of vms, and the agents' events.
func (f *Follower) Begin(vms []fleet.VM, _ *Nothing) error {
	l := f.lab
	dialing, cancel := context.WithTimeout(f.ctx, bootPatience)
	defer cancel()
	leader, err := multimachine.Dial(dialing, l.parts(), 0)
	if err != nil {
		return err
	}
	l.peers = []*multimachine.Peer{leader}
	l.relay(f.ctx)
	if err := l.recorder.followTables(f.ctx, vms); err != nil {
		return err
	}
	go l.recorder.observe(func(e trace.Event) {
		if !e.Held { // no fault waits for it
			return
		}
		if err := leader.Call("Phase", e, nil); err != nil {
			l.fail(err)
		}
	})
	return nil
}

// LogClock records how this machine's clock stands to that of part 0.
func (f *Follower) LogClock(c record.Clock, _ *Nothing) error {
	f.lab.recorder.Add(record.Entry{Clock: &c})
	return nil
}

// SaveDisk keeps a node's disk for a rewind.
func (f *Follower) SaveDisk(o Order, _ *Nothing) error { return f.on(o, (*machine).saveDisk) }

// Plug makes a port on a host.
func (f *Follower) Plug(o Order, _ *Nothing) error {
	return f.on(o, func(m *machine) error { return m.plug(&port{spec: o.Port, host: m}) })
}

// StartClient starts a client at a port that Plug has made.
func (f *Follower) StartClient(o Order, _ *Nothing) error {
	return f.on(o, func(m *machine) error { return m.startClient(*o.Client, o.Port) })
}

// Hear takes in what the agents of the other parts have reported.
func (f *Follower) Hear(news multimachine.News, _ *Nothing) error {
	f.lab.recorder.spread(news)
	return nil
}

// ReadLinks reads the counters of this machine's links.
func (f *Follower) ReadLinks(_ Nothing, readings *[]topology.Reading) (err error) {
	*readings, err = f.lab.net.Read()
	*readings = append([]topology.Reading{}, *readings...) // a reply may not be null
	return err
}

// ReadUplink reads this machine's piece of an uplink.
func (f *Follower) ReadUplink(d topology.Direction, usage *topology.Usage) (err error) {
	*usage, err = f.lab.net.Used(d)
	return err
}

// HoldUplink keeps that piece to its share.
func (f *Follower) HoldUplink(s Share, _ *Nothing) error {
	return f.lab.net.Hold(s.Direction, s.Ceilings)
}

// Stun stops a node's service at once.
func (f *Follower) Stun(o Order, _ *Nothing) error {
	return f.on(o, func(m *machine) error {
		m.stun()
		return nil
	})
}

// Suffer does a harm to a node.
func (f *Follower) Suffer(o Order, _ *Nothing) error {
	return f.on(o, func(m *machine) error { return m.suffer(o.Harm) })
}

// Recover undoes it.
func (f *Follower) Recover(o Order, _ *Nothing) error {
	return f.on(o, func(m *machine) error { return m.recover(o.Harm) })
}

// Slow sets the rate of a link.
func (f *Follower) Slow(o Order, _ *Nothing) error { return f.lab.slowLink(o.Node, o.Rate) }

// PowerOffSwitch turns off this machine's piece of a rack's switch.
func (f *Follower) PowerOffSwitch(rack string, _ *Nothing) error { return f.lab.powerOffSwitch(rack) }

// Cut drops packets until Undo.
func (f *Follower) Cut(c Cut, token *int) error {
	heal, err := f.lab.cutOneWay(c.From, c.To)
	*token = f.keep(heal)
	return err
}

// Lag makes a reflector late until Undo.
func (f *Follower) Lag(o Order, token *int) error {
	return f.on(o, func(m *machine) error {
		end, err := m.lag(o.By, o.Jitter)
		*token = f.keep(end)
		return err
	})
}

func (f *Follower) keep(undo func() error) (token int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.undos = append(f.undos, undo)
	return len(f.undos) - 1
}

// Undo ends a Cut or a Lag.
func (f *Follower) Undo(token int, _ *Nothing) error {
	f.mu.Lock()
	undo := f.undos[token]
	f.mu.Unlock()
	return undo()
}

// State reads a node's.
func (f *Follower) State(o Order, s *State) error {
	return f.on(o, func(m *machine) error {
		*s = m.state()
		return nil
	})
}

// Status asks a host's agent what it holds.
func (f *Follower) Status(o Order, answer **agentv1.StatusResponse) error {
	return f.on(o, func(m *machine) (err error) {
		*answer, err = f.lab.recorder.status(f.ctx, m)
		return err
	})
}

// AskVM asks a VM for an answer, from a port.
func (f *Follower) AskVM(o Order, _ *Nothing) error {
	return f.on(o, func(m *machine) error { return m.askVM(o.Port, o.VM) })
}

// CountTAPs counts a host's TAPs.
func (f *Follower) CountTAPs(o Order, taps *int) error {
	return f.on(o, func(m *machine) (err error) {
		*taps, err = m.countTAPs()
		return err
	})
}

// End completes this machine's record. Its nodes run on, for the sake of the
// other parts' clients, until part 0 has gone.
func (f *Follower) End(Nothing, *Nothing) error {
	err := f.lab.recorder.finish()
	f.ended.Store(err == nil)
	return err
}
