package multimachine

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/machine"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/lab/traffic"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Remote is a machine.Machine that is another computer. Part 0 has one for each
// follower, and each call is answered by that follower's machine.Local.
type Remote struct {
	peer   *Peer
	leader *leader
}

// Invite waits for the other parts of the run, if there are any, and has them
// build their share of the fleet. It calls fail if one of them later goes away.
func Invite(ctx context.Context, l *layout.Layout, parts topology.Parts, fail func(error)) ([]*Remote, error) {
	authority, err := os.ReadFile(filepath.Join(l.AuthorityDir(), pki.AuthorityKeyFile))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, machine.BootTimeout)
	defer cancel()
	shared := &leader{parts: parts, fail: fail}
	var peers []*Peer
	var machines []*Remote
	for part := 1; part < len(l.Peers); part++ {
		peer, err := Dial(ctx, parts, part)
		if err != nil {
			return nil, err
		}
		peers, machines = append(peers, peer), append(machines, &Remote{peer, shared})
	}
	return machines, wait.Each(peers, func(p *Peer) error {
		return p.Call("Join", Invitation{l.Scenario, l.Peers, l.ServiceMachines, authority}, nil)
	})
}

// A leader is what part 0 serves to all its followers: their way to its Listener.
type leader struct {
	parts topology.Parts
	fail  func(error)

	once     sync.Once
	listener machine.Listener
	err      error
}

func (l *leader) serve(listener machine.Listener) error {
	l.once.Do(func() {
		l.listener = listener
		l.err = Serve(l.parts, l, func(part int) { l.fail(fmt.Errorf("part %d has gone; the output on its machine says why", part)) })
	})
	return l.err
}

// AtPhase returns once the faults that wait for e have struck.
func (l *leader) AtPhase(e trace.Event, _ *Nothing) error {
	l.listener.AtPhase(e)
	return nil
}

// Notify takes in what a follower's agents have reported.
func (l *leader) Notify(batch EventBatch, _ *Nothing) error {
	l.listener.Passed(batch.From, batch.Events)
	return nil
}

// BeginRecording also measures the follower's clock, now and from time to time.
func (r *Remote) BeginRecording(ctx context.Context, vms []fleet.VM, listener machine.Listener) error {
	if err := r.leader.serve(listener); err != nil {
		return err
	}
	if err := r.peer.Call("BeginRecording", vms, nil); err != nil {
		return err
	}
	go r.peer.SendEvents(ctx, 0, r.leader.fail)
	go func() {
		for wait.For(ctx, clockInterval) {
			if err := r.logClock(); err != nil {
				r.leader.fail(err)
			}
		}
	}()
	return r.logClock()
}

// EndRecording first measures the follower's clock once more.
func (r *Remote) EndRecording() error {
	return cmp.Or(r.logClock(), r.peer.Call("EndRecording", Nothing{}, nil))
}

func (r *Remote) logClock() error {
	clock, err := r.peer.MeasureClock()
	if err != nil {
		return err
	}
	return r.peer.Call("LogClock", clock, nil)
}

// ReadLinks puts the times of the readings on this machine's clock.
func (r *Remote) ReadLinks() (readings []topology.Reading, err error) {
	asked := time.Now()
	err = r.peer.Call("ReadLinks", Nothing{}, &readings)
	for i := range readings {
		readings[i].From, readings[i].To = asked, time.Now()
	}
	return readings, err
}

// The other methods only pass their call on. Those that take a context leave it to
// the follower to bound the wait.

func (r *Remote) Node(name string) machine.Node { return remoteNode{r.peer, name} }
func (r *Remote) Notify(events []trace.Event)   { r.peer.QueueEvents(events) }

func (r *Remote) StartSimHosts(context.Context) error {
	return r.peer.Call("StartSimHosts", Nothing{}, nil)
}

func (r *Remote) AwaitRoutes(_ context.Context, vms []fleet.VM) error {
	return r.peer.Call("AwaitRoutes", vms, nil)
}

func (r *Remote) Cut(from, to []string) (func() error, error) {
	return callUndoable(r.peer, "Cut", Request{From: from, To: to})
}

func (r *Remote) Slow(link string, rate fleet.Rate) error {
	return r.peer.Call("Slow", Request{Name: link, Rate: rate}, nil)
}

func (r *Remote) PowerOffSwitch(rack string) error {
	return r.peer.Call("PowerOffSwitch", Request{Name: rack}, nil)
}

func (r *Remote) ReadUplink(d topology.Direction) (usage topology.Usage, err error) {
	err = r.peer.Call("ReadUplink", Request{Uplink: d}, &usage)
	return usage, err
}

func (r *Remote) LimitUplink(d topology.Direction, c topology.Ceilings) error {
	return r.peer.Call("LimitUplink", Request{Uplink: d, Ceilings: c}, nil)
}

// callUndoable calls a method of the follower that answers with a token for Undo.
func callUndoable(p *Peer, method string, q Request) (undo func() error, err error) {
	var token int
	err = p.Call(method, q, &token)
	return func() error { return p.Call("Undo", token, nil) }, err
}

// A remoteNode is a machine.Node on a follower.
type remoteNode struct {
	peer *Peer
	name string
}

func (n remoteNode) call(method string, q Request, reply any) error {
	q.Name = n.name
	return n.peer.Call(method, q, reply)
}

func (n remoteNode) NoteShutdown() error        { return n.call("NoteShutdown", Request{}, nil) }
func (n remoteNode) SetPower(on bool) error     { return n.call("SetPower", Request{On: on}, nil) }
func (n remoteNode) StopDaemon() error          { return n.call("StopDaemon", Request{}, nil) }
func (n remoteNode) SaveDisk() error            { return n.call("SaveDisk", Request{}, nil) }
func (n remoteNode) Plug(port fleet.Spec) error { return n.call("Plug", Request{Spec: port}, nil) }
func (n remoteNode) Unplug(port string) error   { return n.call("Unplug", Request{Port: port}, nil) }

func (n remoteNode) LogTail() string {
	return fmt.Sprintf("\n  the log of %s is on part %d", n.name, n.peer.Part)
}

func (n remoteNode) State() (state machine.State, err error) {
	err = n.call("State", Request{}, &state)
	return state, err
}

func (n remoteNode) BeginFault(kind scenario.FaultKind) error {
	return n.call("BeginFault", Request{Fault: kind}, nil)
}

func (n remoteNode) EndFault(kind scenario.FaultKind) error {
	return n.call("EndFault", Request{Fault: kind}, nil)
}

func (n remoteNode) Lag(by, jitter time.Duration) (func() error, error) {
	return callUndoable(n.peer, "Lag", Request{Name: n.name, By: by, Jitter: jitter})
}

func (n remoteNode) Status(context.Context) (*agentv1.StatusResponse, error) {
	answer := new(agentv1.StatusResponse)
	return answer, n.call("Status", Request{}, answer)
}

func (n remoteNode) ReadResources() (held machine.Resources, err error) {
	err = n.call("ReadResources", Request{}, &held)
	return held, err
}

func (n remoteNode) StartClient(port string, config traffic.Config) error {
	return n.call("StartClient", Request{Port: port, Client: config}, nil)
}

func (n remoteNode) AskVM(port string, vm netip.Addr) (counter uint64, err error) {
	err = n.call("AskVM", Request{Port: port, VM: vm}, &counter)
	return counter, err
}
