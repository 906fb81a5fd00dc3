// Package machine is all that a lab does to one of the real computers that play it.
//
// [Machine] is the only difference between a lab on one computer and a lab on many.
// [Local] does the work on this computer, and package multimachine passes the same
// calls to the Local of another. What to do, and when, is left to the caller.
package machine

import (
	"context"
	"net/netip"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/lab/traffic"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// A Machine has some of a lab's nodes, and the links and switches that they need.
// Its methods are safe for concurrent use.
type Machine interface {
	// Node returns one of the machine's nodes, which must run a daemon.
	Node(name string) Node

	Network

	// StartSimHosts starts the machine's share of the simulated hosts.
	StartSimHosts(ctx context.Context) error

	// AwaitRoutes returns once every endpoint on the machine has the routes of vms,
	// and every simulated host has those of the filler VMs too.
	AwaitRoutes(ctx context.Context, vms []fleet.VM) error

	// BeginRecording records the routes of vms and the agents' events, until
	// EndRecording completes the machine's record. The listener hears each event.
	BeginRecording(ctx context.Context, vms []fleet.VM, listener Listener) error
	EndRecording() error

	// Notify tells the machine's probers, and the watcher of its tables, of events
	// on other machines, so that they look closely at the VMs that are moving.
	Notify(events []trace.Event)
}

// A Network is one machine's share of the lab's links and switches. A name that is
// on another machine is no error: the call then changes nothing here.
type Network interface {
	// Cut drops what the nodes or racks in from send to those in to, until heal is
	// called. An empty list stands for everybody.
	Cut(from, to []string) (heal func() error, err error)

	// Slow sets the rate of a node's link or a rack's uplink. Zero restores it.
	Slow(link string, rate fleet.Rate) error

	PowerOffSwitch(rack string) error

	// ReadLinks reads the links' counters. Its times are on the caller's clock.
	ReadLinks() ([]topology.Reading, error)

	// ReadUplink and LimitUplink are for the machine's piece of an uplink that is
	// split over several.
	ReadUplink(topology.Direction) (topology.Usage, error)
	LimitUplink(topology.Direction, topology.Ceilings) error
}

// A Node is one simulated computer as it runs: a namespace, a disk and a daemon.
type Node interface {
	// SetPower turns the node on or off, as an operator does.
	SetPower(on bool) error

	// NoteShutdown has the node's next agent take the coming loss of power for a shutdown.
	NoteShutdown() error

	State() (State, error)

	// LogTail is the end of the daemon's log, to follow an error.
	LogTail() string

	// StopDaemon stops the daemon at once, ahead of a fault that takes longer to begin.
	StopDaemon() error

	// BeginFault returns once the node's processes can do no more than the fault
	// allows. Faults may overlap, and each lasts until its own EndFault.
	BeginFault(scenario.FaultKind) error
	EndFault(scenario.FaultKind) error

	// Lag delays a reflector's updates until end is called.
	Lag(by, jitter time.Duration) (end func() error, err error)

	// SaveDisk keeps the disk as it is now, for a rewind.
	SaveDisk() error

	Host
}

// A Host is what can be done only to a node that runs an agent.
type Host interface {
	// Status asks the agent what it holds. It asks from the host itself, so that no
	// cut is in the way.
	Status(ctx context.Context) (*agentv1.StatusResponse, error)

	// ReadResources looks at the host's kernel, and does not ask its agent.
	ReadResources() (Resources, error)

	// Plug makes a port: a namespace for a tenant's program, with an interface on
	// the host. To Ferry a port is an external VM.
	Plug(port fleet.Spec) error
	Unplug(port string) error

	// StartClient starts a client at a port, and returns once its VMs have answered.
	StartClient(port string, client traffic.Config) error

	// AskVM reads a VM's counter from a port, once. That changes nothing.
	AskVM(port string, vm netip.Addr) (counter uint64, err error)
}

// Resources are what the copies of VMs take of a host.
type Resources struct {
	TAPs     int
	Memories []fleet.Bytes // what each guest's memory holds, unless it is empty
}

// A State says whether a node has power, and whether its daemon can run.
type State struct{ Powered, Serving bool }

// A Listener hears the agents' events.
type Listener interface {
	// AtPhase is called first. An agent that holds its move at the phase goes no
	// further until AtPhase has returned.
	AtPhase(e trace.Event)

	// Passed is called once the agents have been let go, with the part that they are on.
	Passed(part int, events []trace.Event)
}
