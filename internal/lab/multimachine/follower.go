package multimachine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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
	"github.com/tallowmere/ferry/internal/lab/layout"
	"github.com/tallowmere/ferry/internal/lab/machine"
	"github.com/tallowmere/ferry/internal/lab/progress"
	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/lab/traffic"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Nothing is the argument or the reply of a call that needs none.
type Nothing struct{}

// An Invitation is the run that part 0 is about to play.
type Invitation struct {
	Scenario        *scenario.Scenario
	Peers           []netip.Addr
	ServiceMachines int
	Authority       []byte // of the lab's certificates, with its key
}

// A Request has the arguments of a call to a follower. Each call uses those that it needs.
type Request struct {
	Name       string             `json:",omitzero"` // of a node, a link or a rack
	On         bool               `json:",omitzero"`
	Fault      scenario.FaultKind `json:",omitzero"`
	By, Jitter time.Duration      `json:",omitzero"`
	From, To   []string           `json:",omitzero"`
	Rate       fleet.Rate         `json:",omitzero"`
	Uplink     topology.Direction `json:",omitzero"`
	Ceilings   topology.Ceilings  `json:",omitzero"`
	Spec       fleet.Spec         `json:",omitzero"`
	Port       string             `json:",omitzero"`
	Client     traffic.Config     `json:",omitzero"`
	VM         netip.Addr         `json:",omitzero"`
}

// A follower is what a part other than 0 serves to part 0. No call takes a program
// to run: a follower works out its daemons' command lines from its own copy of the
// scenario.
type follower struct {
	ctx      context.Context
	layout   *layout.Layout
	local    *machine.Local
	progress *progress.Printer
	fail     func(error)
	packed   func() io.Reader // the record, for part 0 to collect

	joined, ended atomic.Bool

	mu    sync.Mutex
	undos []func() error // by token
}

// Follow plays a part other than 0: it does on this machine what part 0 asks,
// until that has gone.
func Follow(ctx context.Context, l *layout.Layout, local *machine.Local, printer *progress.Printer, fail func(error)) error {
	f := &follower{ctx: ctx, layout: l, local: local, progress: printer, fail: fail, packed: packOnDemand(l.Record)}
	leaderGone := make(chan struct{}, 1)
	if err := Serve(local.Parts(), f, func(int) { wait.Wake(leaderGone) }); err != nil {
		return err
	}
	printer.Printf("part %d has %s; waiting for part 0", l.Part, show.Names(layout.Names(l.Here(slices.Concat(l.Daemons(), l.SimNodes)))))
	select {
	case <-leaderGone:
	case <-ctx.Done():
	}
	if !f.ended.Load() {
		return cmp.Or(context.Cause(ctx), errors.New("part 0 has gone before the end of the run; the output on its machine says why"))
	}
	return nil
}

// Join builds this machine's share of the fleet, with no daemon running.
func (f *follower) Join(in Invitation, _ *Nothing) error {
	l := f.layout
	if f.joined.Swap(true) {
		return errors.New("this part is already playing another run")
	}
	l.Scenario.Seed, l.Scenario.Seeded = in.Scenario.Seed, in.Scenario.Seeded
	ours, _ := json.Marshal(l.Scenario)
	theirs, _ := json.Marshal(in.Scenario)
	if !bytes.Equal(ours, theirs) || !slices.Equal(l.Peers, in.Peers) || l.ServiceMachines != in.ServiceMachines {
		return errors.New("this part was started with another scenario, --scale, --peers or --service-machines than part 0")
	}
	dir := l.AuthorityDir()
	if err := cmp.Or(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, pki.AuthorityKeyFile), in.Authority, 0o600)); err != nil {
		return err
	}
	authority, err := pki.LoadAuthority(dir)
	if err != nil {
		return err
	}
	f.progress.Printf("playing with seed %d", l.Scenario.Seed)
	return f.local.Build(authority)
}

// BeginRecording passes the agents' events on to part 0.
func (f *follower) BeginRecording(vms []fleet.VM, _ *Nothing) error {
	dialing, cancel := context.WithTimeout(f.ctx, machine.BootTimeout)
	defer cancel()
	leader, err := Dial(dialing, f.local.Parts(), 0)
	if err != nil {
		return err
	}
	go leader.SendEvents(f.ctx, f.layout.Part, f.fail)
	return f.local.BeginRecording(f.ctx, vms, remoteListener{leader, f.layout.Scenario, f.fail})
}

// A remoteListener is the machine.Listener of part 0, as a follower reaches it.
type remoteListener struct {
	leader   *Peer
	scenario *scenario.Scenario
	fail     func(error)
}

// AtPhase holds a move for a round trip to part 0 only if a fault waits for its VM.
func (l remoteListener) AtPhase(e trace.Event) {
	awaits := func(f scenario.Fault) bool { return l.scenario.Awaits(f, e) }
	if !slices.ContainsFunc(l.scenario.Faults, awaits) {
		return
	}
	if err := l.leader.Call("AtPhase", e, nil); err != nil {
		l.fail(err)
	}
}

func (l remoteListener) Passed(_ int, events []trace.Event) { l.leader.QueueEvents(events) }

// EndRecording completes this machine's record. Its nodes run on, for the sake of
// the other parts' clients, until part 0 has gone.
func (f *follower) EndRecording(Nothing, *Nothing) error {
	err := f.local.EndRecording()
	f.ended.Store(err == nil)
	return err
}

// LogClock records how this machine's clock stands to that of part 0.
func (f *follower) LogClock(c record.Clock, _ *Nothing) error {
	f.local.Log().Add(record.Entry{Clock: &c})
	return nil
}

// Undo ends a Cut or a Lag.
func (f *follower) Undo(token int, _ *Nothing) error {
	f.mu.Lock()
	undo := f.undos[token]
	f.mu.Unlock()
	return undo()
}

func (f *follower) keepUndo(undo func() error) (token int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.undos = append(f.undos, undo)
	return len(f.undos) - 1
}

// The methods below are those of a machine.Machine, in the form that net/rpc wants.

func (f *follower) StartSimHosts(Nothing, *Nothing) error { return f.local.StartSimHosts(f.ctx) }
func (f *follower) AwaitRoutes(vms []fleet.VM, _ *Nothing) error {
	return f.local.AwaitRoutes(f.ctx, vms)
}
func (f *follower) Slow(q Request, _ *Nothing) error           { return f.local.Slow(q.Name, q.Rate) }
func (f *follower) PowerOffSwitch(q Request, _ *Nothing) error { return f.local.PowerOffSwitch(q.Name) }
func (f *follower) LimitUplink(q Request, _ *Nothing) error {
	return f.local.LimitUplink(q.Uplink, q.Ceilings)
}

func (f *follower) Notify(batch EventBatch, _ *Nothing) error {
	f.local.Notify(batch.Events)
	return nil
}

func (f *follower) Cut(q Request, token *int) error {
	heal, err := f.local.Cut(q.From, q.To)
	*token = f.keepUndo(heal)
	return err
}

func (f *follower) ReadLinks(_ Nothing, reply *[]topology.Reading) error {
	readings, err := f.local.ReadLinks()
	*reply = append([]topology.Reading{}, readings...) // a reply may not be null
	return err
}

func (f *follower) ReadUplink(q Request, usage *topology.Usage) (err error) {
	*usage, err = f.local.ReadUplink(q.Uplink)
	return err
}

// And these are those of a machine.Node.

func (f *follower) onNode(q Request, do func(machine.Node) error) error {
	n := f.local.Node(q.Name)
	if n == nil {
		return fmt.Errorf("this part has no node %q; check that all the parts run the same build", q.Name)
	}
	return do(n)
}

func (f *follower) StopDaemon(q Request, _ *Nothing) error {
	return f.onNode(q, machine.Node.StopDaemon)
}
func (f *follower) SaveDisk(q Request, _ *Nothing) error { return f.onNode(q, machine.Node.SaveDisk) }

func (f *follower) NoteShutdown(q Request, _ *Nothing) error {
	return f.onNode(q, machine.Node.NoteShutdown)
}

func (f *follower) SetPower(q Request, _ *Nothing) error {
	return f.onNode(q, func(n machine.Node) error { return n.SetPower(q.On) })
}

func (f *follower) BeginFault(q Request, _ *Nothing) error {
	return f.onNode(q, func(n machine.Node) error { return n.BeginFault(q.Fault) })
}

func (f *follower) EndFault(q Request, _ *Nothing) error {
	return f.onNode(q, func(n machine.Node) error { return n.EndFault(q.Fault) })
}

func (f *follower) Plug(q Request, _ *Nothing) error {
	return f.onNode(q, func(n machine.Node) error { return n.Plug(q.Spec) })
}

func (f *follower) Unplug(q Request, _ *Nothing) error {
	return f.onNode(q, func(n machine.Node) error { return n.Unplug(q.Port) })
}

func (f *follower) StartClient(q Request, _ *Nothing) error {
	return f.onNode(q, func(n machine.Node) error { return n.StartClient(q.Port, q.Client) })
}

func (f *follower) AskVM(q Request, counter *uint64) error {
	return f.onNode(q, func(n machine.Node) (err error) {
		*counter, err = n.AskVM(q.Port, q.VM)
		return err
	})
}

func (f *follower) Lag(q Request, token *int) error {
	return f.onNode(q, func(n machine.Node) error {
		end, err := n.Lag(q.By, q.Jitter)
		*token = f.keepUndo(end)
		return err
	})
}

func (f *follower) State(q Request, state *machine.State) error {
	return f.onNode(q, func(n machine.Node) (err error) {
		*state, err = n.State()
		return err
	})
}

func (f *follower) Status(q Request, answer **agentv1.StatusResponse) error {
	return f.onNode(q, func(n machine.Node) (err error) {
		*answer, err = n.Status(f.ctx)
		return err
	})
}

func (f *follower) ReadResources(q Request, held *machine.Resources) error {
	return f.onNode(q, func(n machine.Node) (err error) {
		*held, err = n.ReadResources()
		return err
	})
}
