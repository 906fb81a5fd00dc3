// Package scenario reads the files that describe a fleet, its tenants, what the
// operator does and what goes wrong (docs/scenarios.md).
//
// A Scenario that Parse returns is whole: every default is filled in, and every
// name in it refers to something. Whether a machine can hold it, and what
// becomes of it, is for the lab to find out.
package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// A Scenario is one file.
type Scenario struct {
	Name    string    `json:"name"`
	Seed    uint64    `json:"seed"`
	Seeded  bool      `json:"seeded"` // if not, each run draws its own Seed
	Fleet   Fleet     `json:"fleet"`
	Groups  []Group   `json:"vms"`
	Traffic []Traffic `json:"traffic,omitzero"`
	Steps   []Step    `json:"steps,omitzero"`
	Limits  Limits    `json:"limits,omitzero"`
	Faults  []Fault   `json:"faults,omitzero"`
}

// A Fleet is the racks, and the services that run outside them.
type Fleet struct {
	Racks        int         `json:"racks"`
	HostsPerRack int         `json:"hosts_per_rack"`
	HostMemory   fleet.Bytes `json:"host_memory"`
	HostLink     fleet.Rate  `json:"host_link"`
	MoveLink     fleet.Rate  `json:"move_link,omitzero"` // each host's second link, if it has one
	RackUplink   fleet.Rate  `json:"rack_uplink"`
	StorageLink  fleet.Rate  `json:"storage_link,omitzero"`  // by which all hosts together read shared disks
	StorageAuto  bool        `json:"storage_auto,omitzero"`  // the controller is not told what that link can spare
	RacksPerPod  int         `json:"racks_per_pod,omitzero"` // only modelled hosts have pods
	PodUplink    fleet.Rate  `json:"pod_uplink,omitzero"`
	Priorities   bool        `json:"priorities"`        // if not, every link is one queue, whatever a packet's DSCP
	Endpoints    int         `json:"endpoints"`         // in all, the racks' hosts included
	Routes       int         `json:"routes"`            // in all, the groups' VMs included
	Modelled     bool        `json:"modelled,omitzero"` // the hosts only count their VMs' bytes
	Drives       bool        `json:"drives,omitzero"`   // a power cut loses the writes that were not synced
	Reflectors   int         `json:"reflectors"`
	Controllers  int         `json:"controllers"`
	StoreMembers int         `json:"store_members"`
}

// AllRacks, as the place of a group or of a rollout, stands for every rack.
const AllRacks = "all"

// A Group is a number of like VMs.
type Group struct {
	Name       string           `json:"group"`
	Count      int              `json:"count"`
	At         []string         `json:"at"` // racks or hosts; Parse replaces AllRacks
	Memory     fleet.Bytes      `json:"memory"`
	Tenant     string           `json:"tenant"`
	Tenants    int              `json:"tenants,omitzero"` // if not zero, the VMs are dealt over so many, in place of Tenant
	Hypervisor fleet.Hypervisor `json:"hypervisor"`
	Bridged    bool             `json:"bridged,omitzero"`    // the domains stay on their hosts' own bridges
	Disk       bool             `json:"disk,omitzero"`       // the guest keeps its clients' writes on one
	LocalDisk  bool             `json:"local_disk,omitzero"` // which is on its host's own drive
	DiskSize   fleet.Bytes      `json:"disk_size,omitzero"`
	Fill       fleet.Fill       `json:"fill,omitzero"`
	Dirty      fleet.Dirty      `json:"dirty,omitzero"`
	Policy     fleet.Policy     `json:"policy"`
	Line       int              `json:"line"`
}

// Traffic is tenants' requests to a group or a VM.
type Traffic struct {
	To   string   `json:"to"`
	From []string `json:"from"` // racks or hosts
	Rate float64  `json:"rate"` // requests a second, over the group
	Skew float64  `json:"skew,omitzero"`
	Size int      `json:"size"`
	Line int      `json:"line"`
}

// A Verb is what a step does.
type Verb string

const (
	Prepare  Verb = "prepare"
	Drain    Verb = "drain"
	Move     Verb = "move"
	Bounce   Verb = "bounce"
	Wait     Verb = "wait"
	Recover  Verb = "recover"
	PowerOff Verb = "power_off"
	Undrain  Verb = "undrain"
	Rollout  Verb = "rollout"
)

// An Outcome is how a step ended.
type Outcome string

const (
	Prepared  Outcome = "prepared"
	Drained   Outcome = "drained"
	Partial   Outcome = "partial"
	Committed Outcome = "committed"
	Aborted   Outcome = "aborted"
	Refused   Outcome = "refused"
	Done      Outcome = "done"   // of a wait, a recover, a power_off, an undrain or a rollout
	Failed    Outcome = "failed" // none of the above: an error, or a VM lost or in doubt

	Any Outcome = "any" // only ever expected
)

// A Step is one act of the operator's.
type Step struct {
	Verb    Verb     `json:"verb"`
	Subject string   `json:"subject,omitzero"` // the rack, host, group or VM
	Also    []string `json:"also,omitzero"`    // more racks or hosts, of a Drain, a Prepare or a Rollout

	// A step that is not Timed starts when the one before it has ended.
	Timed bool          `json:"timed,omitzero"`
	At    time.Duration `json:"at,omitzero"`

	To        string        `json:"to,omitzero"`
	Via       []string      `json:"via,omitzero"`
	Moves     int           `json:"moves,omitzero"`
	Wait      time.Duration `json:"wait,omitzero"`
	In        time.Duration `json:"in,omitzero"`       // from the step's start until its window opens
	Deadline  time.Duration `json:"deadline,omitzero"` // the length of its window
	Return    bool          `json:"return,omitzero"`   // an Undrain also brings the VMs home
	Partial   bool          `json:"partial,omitzero"`
	Bandwidth fleet.Rate    `json:"bandwidth,omitzero"` // a cap on a Prepare
	AtOnce    int           `json:"at_once,omitzero"`   // how many racks a Rollout may have closed
	Stripe    int           `json:"stripe,omitzero"`    // how many hosts of each, if not all
	Reboot    time.Duration `json:"reboot,omitzero"`    // how long each of them is off
	Expect    []Outcome     `json:"expect"`
	Line      int           `json:"line"`
}

// Expects reports whether the file allows the step to end so.
func (s Step) Expects(o Outcome) bool {
	return slices.Contains(s.Expect, o) || slices.Contains(s.Expect, Any)
}

// Places lists the racks and hosts of a step whose Subject is one.
func (s Step) Places() []string { return append([]string{s.Subject}, s.Also...) }

// CopiesAhead reports whether the step has memory copied before any VM may move.
func (s Step) CopiesAhead() bool {
	return s.Verb == Prepare || s.Verb == Rollout || s.In > 0 && s.Verb != Move
}

func (s Step) String() string {
	switch {
	case s.Verb == Wait:
		return "wait " + s.Wait.String()
	case s.Verb == Rollout && len(s.Also) > 2:
		return fmt.Sprintf("rollout of %d racks", len(s.Places()))
	case s.Return:
		return "return " + s.Subject
	case s.To != "":
		return "move " + s.Subject + " to " + s.To
	}
	return string(s.Verb) + " " + strings.Join(s.Places(), " ")
}

// Limits are pass marks beyond the promises. Zero means no limit.
type Limits struct {
	SilenceP99     time.Duration `json:"silence_p99,omitzero"`
	WireRatio      float64       `json:"wire_ratio,omitzero"`
	ConvergenceMax time.Duration `json:"convergence_max,omitzero"`
}

// A FaultKind is what a fault does to its target.
type FaultKind string

const (
	Kill      FaultKind = "kill"
	Crash     FaultKind = "crash"
	Wipe      FaultKind = "wipe"
	Rewind    FaultKind = "rewind"
	Freeze    FaultKind = "freeze"
	FreezeAll FaultKind = "freeze-all"
	Cut       FaultKind = "cut"
	Slow      FaultKind = "slow"
	Lag       FaultKind = "lag"
)

// CutsPower reports whether every process and VM of the target dies.
func (k FaultKind) CutsPower() bool { return k == Crash || k == Wipe || k == Rewind }

// A Target is one of the words below, or the name of a rack or a host.
type Target string

const (
	Source      Target = "source"
	Destination Target = "destination"
	AnyHost     Target = "any-host"
	Reflector   Target = "reflector"
	Reflectors  Target = "reflectors"
	Controller  Target = "controller"
	Controllers Target = "controllers"
	StoreLeader Target = "store-leader"
	StoreMember Target = "store-member"
	Store       Target = "store"
)

// A Link is one of a host's two. A Cut that names none strikes both, and a Slow the main one.
type Link string

const (
	MainLink Link = "main"
	MoveLink Link = "move"
)

// AnyVM, in a When, matches every VM.
const AnyVM = "any"

// When says what sets a fault off: a Phase if there is one, else Every if it
// is not zero, else At.
type When struct {
	At    time.Duration `json:"at,omitzero"`
	Every time.Duration `json:"every,omitzero"`
	Phase trace.Phase   `json:"phase,omitzero"`
	VM    string        `json:"vm,omitzero"`
	Nth   int           `json:"nth,omitzero"` // from 1
}

// A Fault is one thing that goes wrong.
type Fault struct {
	When   When          `json:"when"`
	Do     FaultKind     `json:"do"`
	Target Target        `json:"target"`
	For    time.Duration `json:"for,omitzero"` // zero means for good

	From   Target        `json:"from,omitzero"`    // of a Cut
	OneWay bool          `json:"one_way,omitzero"` // of a Cut
	Link   Link          `json:"link,omitzero"`    // of a Cut or a Slow
	Rate   fleet.Rate    `json:"rate,omitzero"`    // of a Slow
	By     time.Duration `json:"by,omitzero"`      // of a Lag
	Jitter time.Duration `json:"jitter,omitzero"`  // of a Lag
	Line   int           `json:"line"`
}

func (f Fault) String() string {
	s := string(f.Do) + " " + string(f.Target)
	if f.Link != "" {
		s += "'s " + string(f.Link) + " link"
	}
	if f.From != "" {
		s += " from " + string(f.From)
	}
	if f.OneWay {
		s += " one way"
	}
	if f.When.Phase != "" {
		s += " at " + string(f.When.Phase)
	}
	return s
}

// Scale multiplies link rates and dirty rates by f, and divides deadlines and
// the times of steps and faults by it: the same story, on slower machines.
func (s *Scenario) Scale(f float64) {
	rates := []*fleet.Rate{&s.Fleet.HostLink, &s.Fleet.RackUplink, &s.Fleet.StorageLink}
	if s.Fleet.MoveLink > 0 {
		rates = append(rates, &s.Fleet.MoveLink)
	}
	if s.Fleet.PodUplink > 0 {
		rates = append(rates, &s.Fleet.PodUplink)
	}
	var times []*time.Duration
	for i := range s.Groups {
		dirty := &s.Groups[i].Dirty
		rates = append(rates, &dirty.Rate, &dirty.Burst.Rate)
	}
	for i := range s.Steps {
		step := &s.Steps[i]
		rates = append(rates, &step.Bandwidth)
		times = append(times, &step.At, &step.Wait, &step.In, &step.Reboot, &step.Deadline)
	}
	for i := range s.Faults {
		fault := &s.Faults[i]
		rates = append(rates, &fault.Rate)
		times = append(times, &fault.When.At, &fault.When.Every, &fault.For)
	}
	for _, r := range rates {
		*r *= fleet.Rate(f)
	}
	for _, t := range times {
		*t = time.Duration(min(float64(*t)/f, float64(fleet.Forever)))
	}
}
