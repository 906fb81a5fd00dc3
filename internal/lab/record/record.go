// Package record is what a run of the lab leaves behind: a folder for each
// machine, holding enough to judge the run again later.
//
//	log.jsonl       what the lab set up, did and saw, one Entry a line
//	clients/NAME    every request of one client, and every reply
//	installs/NAME   every route that some endpoints put in their tables
//	witness/HOST/   when each VM process on that host really ran
//	parts/N/        on part 0, the folder of part N, once the run has ended
//
// Every time in a folder is on its own machine's wall clock. Load puts them all
// on one. The package draws no conclusions; package judge does.
package record

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/scenario"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/witness"
)

// An Entry is one line of the log. Exactly one of its fields is set.
type Entry struct {
	Setup  *Setup       `json:"setup,omitzero"`
	Part   int          `json:"part,omitzero"` // whose log this is, unless it has the Setup
	Clock  *Clock       `json:"clock,omitzero"`
	Span   *Span        `json:"span,omitzero"`
	Step   *Step        `json:"step,omitzero"`
	Fault  *Fault       `json:"fault,omitzero"`
	Trace  *trace.Event `json:"trace,omitzero"`
	Ledger *Change      `json:"ledger,omitzero"`
	Links  []Link       `json:"links,omitzero"`
	Status *Status      `json:"status,omitzero"`

	Blackout   *Blackout   `json:"blackout,omitzero"`
	Gates      *Gates      `json:"gates,omitzero"`
	Comparison *Comparison `json:"comparison,omitzero"`
	Stall      *Stall      `json:"stall,omitzero"`
	Delay      *Delay      `json:"delay,omitzero"`
	TenantRead *TenantRead `json:"tenant_read,omitzero"`
	Usage      *Usage      `json:"usage,omitzero"`

	// Leaks are what the fleet still held of its moves, long after they ended.
	Leaks []string `json:"leaks,omitzero"`
}

// OwnRack is the rack of the hosts that the lab adds for itself. They are
// watched like any other, and are not counted among the scenario's endpoints.
const OwnRack = "lab"

// Setup is the fleet as it stood when the scenario began. One machine logs it.
type Setup struct {
	Scenario *scenario.Scenario `json:"scenario"` // as played: scaled, and with this run's Seed

	// Hosts are the tunnel endpoints, those that run no VMs too. In a large modelled fleet most are
	// Unwatched instead: of those, the record has only the last in each rack to install a route.
	Hosts     []fleet.Host `json:"hosts"`
	Unwatched []fleet.Host `json:"unwatched,omitzero"`

	Reflectors []string `json:"reflectors"`
	Stores     []string `json:"stores"`
	Routes     int      `json:"routes"` // in the fabric, as counted

	// Followers is how many other machines played the run. They are parts 1 and up.
	Followers int `json:"followers,omitzero"`

	// If there are any, Parts says which machine has each endpoint and daemon, and
	// ProbeInterval how often each path between two machines is probed.
	Parts         map[string]int `json:"parts,omitzero"`
	ProbeInterval time.Duration  `json:"probe_interval,omitzero"`

	// ComparesMemory means that the lab tries to log a Comparison for each move of a stand-in.
	ComparesMemory bool `json:"compares_memory,omitzero"`

	// VMs are the scenario's, and the control.
	VMs     []fleet.VM `json:"vms"`
	Control string     `json:"control"` // the VM that never moves
}

// AllHosts lists every tunnel endpoint.
func (s *Setup) AllHosts() []fleet.Host { return slices.Concat(s.Hosts, s.Unwatched) }

// Gates is what has been witnessed of copies that leave no witness file: modelled ones, and domains.
type Gates struct {
	Witnesses []Witness         `json:"witnesses"`
	Releases  []witness.Release `json:"releases"`
}

// A Clock relates this machine's clock to that of the machine that logs the
// Setup, which needs none. A machine may measure it more than once.
type Clock struct {
	Ahead time.Duration `json:"ahead"`
	Error time.Duration `json:"error"` // Ahead is off by no more than this
	At    int64         `json:"at"`    // Unix nanoseconds, on this machine's clock
}

// A TenantRead is one page that the lab has read over the storage's link, as a tenant would.
type TenantRead struct {
	At   int64         `json:"at"` // Unix nanoseconds
	Took time.Duration `json:"took"`
}

// A Span is the time that is judged. The clients run from before its Start
// until after its End, which is at least a second after the last move's.
type Span struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// A Step is how one step of the scenario went.
type Step struct {
	Index    int              `json:"index"`
	Start    time.Time        `json:"start"` // the request
	End      time.Time        `json:"end"`   // its answer
	Outcome  scenario.Outcome `json:"outcome"`
	Reason   string           `json:"reason,omitzero"`
	Estimate time.Duration    `json:"estimate,omitzero"` // the service's, up front

	// Opens is when its window opened, if that was later than its start. Its time and its
	// deadline count from then.
	Opens time.Time `json:"opens,omitzero"`

	// PoweredOff is when a power_off step began to cut the power, if it did.
	PoweredOff time.Time `json:"powered_off,omitzero"`

	// Reboots are those that a rollout has asked for, and Done has the racks that it says are done.
	Reboots []Reboot   `json:"reboots,omitzero"`
	Done    []DoneRack `json:"done,omitzero"`

	// Results has the final outcome of each VM of a move, and of each single
	// move of a bounce.
	Results []Result `json:"results,omitzero"`

	// Earlier has the orders for the same step that the store lost, so that they were given again.
	// Each is a Step of its own in a Run, and comes before the one that got the answer.
	Earlier []Step `json:"earlier,omitzero"`
}

// A Reboot is one spell for which a rollout had a rack's power cut.
type Reboot struct {
	Place string    `json:"place"`
	Off   time.Time `json:"off"`
	On    time.Time `json:"on"`
	Back  time.Time `json:"back"` // its hosts were healthy, or the lab had stopped waiting for them
}

// A DoneRack is a rack that a rollout has closed and reopened, by the service's word.
type DoneRack struct {
	Place    string    `json:"place"`
	Closed   time.Time `json:"closed"`
	Reopened time.Time `json:"reopened"`
}

// A Result is the service's answer about one VM.
type Result struct {
	VM      string           `json:"vm"`
	Outcome scenario.Outcome `json:"outcome"`
	Reason  string           `json:"reason,omitzero"`
}

// A Fault is one firing of a scenario's fault. It is logged when it strikes,
// and again, with the same Index and Start, once it has been undone.
type Fault struct {
	Index int `json:"index"`

	// Nodes are the names that the target resolved to: a rack is its hosts. From
	// is the same for the other side of a cut, and empty if that is everybody.
	Nodes []string `json:"nodes"`
	From  []string `json:"from,omitzero"`

	Move string `json:"move,omitzero"` // the id of the move that set it off

	Start  time.Time `json:"start"`           // just before it struck
	Struck time.Time `json:"struck,omitzero"` // by then it had taken effect
	Undone time.Time `json:"undone,omitzero"` // its time was up
	End    time.Time `json:"end,omitzero"`    // and a restarted target serves again
}

// A Blackout is a node losing power, as the machine that has the node saw it.
type Blackout struct {
	Node   string    `json:"node"`
	At     time.Time `json:"at"`              // by then all its processes were killed
	Killed []string  `json:"killed,omitzero"` // the witness files of the copies that had lived until then
}

// A Comparison is the lab's own, of a source's paused memory with what the move's
// destination arrived with.
type Comparison struct {
	At        time.Time `json:"at"` // when the source reached the phase Checked
	Move      string    `json:"move"`
	Different int       `json:"different"`     // how many pages are
	Last      int       `json:"last,omitzero"` // the number of the last of those
}

// A Stall is a time during which the plain datagrams from one machine to another were
// late or lost. The machine that they were sent to logs it. If From and To are the same,
// that machine itself stood still.
type Stall struct {
	From  int           `json:"from"` // a part
	To    int           `json:"to"`
	Start time.Time     `json:"start"`
	End   time.Time     `json:"end"`
	Held  time.Duration `json:"held"` // the longest that a datagram was overdue
	Lost  int           `json:"lost,omitzero"`
}

// A Delay is how long one machine kept the lab's threads waiting, for a core or inside its kernel, between two looks.
type Delay struct {
	Start  time.Time                `json:"start"`
	End    time.Time                `json:"end"`
	Waited map[string]time.Duration `json:"waited"` // by node, or TheLab; all its threads together
}

// TheLab stands for what belongs to no node: the clients, the simulated hosts and the machine as a whole.
const TheLab = "the lab"

// A Change is a VM's record as the ledger came to have it. The last one of
// each VM is the ledger's final state.
type Change struct {
	At      time.Time `json:"at"`
	VM      fleet.VM  `json:"vm"`
	Deleted bool      `json:"deleted,omitzero"`
}

// StorageLink is the name of the shared storage's link.
const StorageLink = "lab-storage"

// MoveLinkSuffix follows a host's name in that of its link for moves.
const MoveLinkSuffix = "-move"

// A Link is one reading of the counter of one direction of a link. Every link
// is logged when a step starts and ends, and a few times a second while it is busy.
type Link struct {
	Name   string      `json:"name"` // of a host, or of a rack for its uplink
	Out    bool        `json:"out"`  // away from that host or rack
	Rate   fleet.Rate  `json:"rate"`
	Burst  fleet.Bytes `json:"burst"` // what its shaper may pass at once
	Bytes  fleet.Bytes `json:"bytes"`
	Before time.Time   `json:"before"` // the counter was read between these two
	After  time.Time   `json:"after"`
}

// A Status is what a host's agent says that it holds. Every agent that answers
// is asked before its host loses power, and after the Span.
type Status struct {
	At      time.Time         `json:"at"`
	Host    string            `json:"host"`
	Copies  []Copy            `json:"copies,omitzero"`
	Packets map[string]uint64 `json:"packets,omitzero"` // the forwarder's counters
}

// A Copy is one copy of a VM on a host.
type Copy struct {
	VM      string     `json:"vm"`
	Gate    fleet.Gate `json:"gate"`
	InDoubt bool       `json:"in_doubt,omitzero"`
}

// An Install is one endpoint's table coming to hold a route. Only the routes of
// the Setup's VMs are recorded, the first ones too.
type Install struct {
	At       int64      // Unix nanoseconds
	Endpoint netip.Addr // whose table
	VNI      uint32
	MAC      fleet.MAC
	Host     netip.Addr // where the route leads; the zero Addr if it was removed
	Sequence uint32
}
