package judge

import (
	"slices"

	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/lab/scenario"
)

// A Check is one thing that is asked of a run.
type Check string

// The promises.
const (
	OneCopy         Check = "one_copy"
	IdenticalMemory Check = "identical_memory" // and so no confirmed write undone
	NeverLost       Check = "never_lost"
	Deadline        Check = "deadline"
	SequenceOrder   Check = "sequence_order"
	Convergence     Check = "convergence"
	Loss            Check = "loss"
	Silence         Check = "silence"
	Slowdown        Check = "slowdown"
)

var promises = []Check{OneCopy, IdenticalMemory, NeverLost, Deadline, SequenceOrder, Convergence, Loss, Silence, Slowdown}

// The checks that are not promises.
const (
	Expect    Check = "expect"    // each step ended as the file expects, and as the service said
	Limits    Check = "limits"    // the file's own pass marks
	Faults    Check = "faults"    // each one fired
	Placement Check = "placement" // spread and host memory
	Links     Check = "links"     // none carried more than its rate
	Leaks     Check = "leaks"     // nothing is left of the moves that have ended
)

// A Standing is how a promise fared.
type Standing string

const (
	Held      Standing = "held"
	Excused   Standing = "excused" // it yielded only to faults, which the Excuses name, or to the machine's stalls
	Unchecked Standing = "unchecked"
	Broken    Standing = "broken"
)

var fromBestToWorst = []Standing{Held, Excused, Unchecked, Broken}

// A Report is the verdict on a run, and its figures. Its JSON is a fixed
// interface: fields may be added, and never renamed or dropped.
type Report struct {
	Verdict   string             `json:"verdict"` // pass or fail
	Scenario  string             `json:"scenario"`
	Seed      uint64             `json:"seed"`
	Endpoints int                `json:"endpoints"`
	Routes    int                `json:"routes"`
	Promises  map[Check]Standing `json:"promises"`
	Failures  []Failure          `json:"failures"`
	Excuses   []*Excuse          `json:"excuses"`
	Steps     []Step             `json:"steps"`

	// MachineStalled means that the machine's own stalls excuse some lateness, so the run does not
	// show whether Ferry keeps its times. Only Options.Timely finds that out.
	MachineStalled bool `json:"machine_stalled,omitzero"`

	// Modelled means that the hosts were, and so is every figure. If they were too many to record,
	// WatchedTables is of how many the judge has seen every route.
	Modelled      bool `json:"modelled,omitzero"`
	WatchedTables int  `json:"watched_tables,omitzero"`

	// The spreads are of what was seen, whether or not a fault excuses it.
	Silence        Spread  `json:"silence_ms"`
	ControlSilence Spread  `json:"control_silence_ms"`
	Convergence    Spread  `json:"convergence_ms"`
	Slowdown       float64 `json:"slowdown_max"`    // unexcused
	LongestWait    Millis  `json:"longest_wait_ms"` // of any request that no fault held up

	CPU CPU `json:"cpu_seconds_per_gib,omitzero"`

	// ClockError is how far times from two machines may disagree. It is zero on one.
	ClockError Millis `json:"clock_error_ms,omitzero"`
	Paths      *Paths `json:"paths,omitzero"` // nil on one machine

	Packets Packets      `json:"packets"`
	Moves   []MoveReport `json:"moves"`

	failed map[Check]int
}

// A Failure is one way in which a check did not hold.
type Failure struct {
	Check  Check  `json:"check"`
	Text   string `json:"text"`
	Waived bool   `json:"waived,omitzero"` // by Options.SafetyOnly
}

// An Excuse is one promise yielding to one fault.
type Excuse struct {
	Promise Check    `json:"promise"`
	Fault   string   `json:"fault"`
	At      float64  `json:"at_seconds"`
	Because string   `json:"because"`
	VMs     []string `json:"vms"`

	// FaultEnded is false for a fault that lasted to the end of the run.
	FaultEnded bool `json:"fault_ended"`

	// Recovery runs from the fault's end, through any restart, until the last of the
	// VMs had the promise kept again. It is null if the fault never ended, or one never did.
	Recovery *Millis `json:"recovery_ms"`
}

// A Step is how one step of the file went.
type Step struct {
	Step      string           `json:"step"`
	Outcome   scenario.Outcome `json:"outcome"`
	Reason    string           `json:"reason,omitzero"`
	Seconds   float64          `json:"seconds"`
	Estimate  float64          `json:"estimate_seconds"`
	WireBound float64          `json:"wire_bound_seconds"`
	WireRatio float64          `json:"wire_ratio"`
	WireBytes int64            `json:"wire_bytes"` // that left its VMs' hosts meanwhile

	StorageBytes int64  `json:"storage_bytes"`           // that all hosts read over the storage_link meanwhile
	StorageP99   Millis `json:"storage_p99_ms,omitzero"` // of a tenant's reads there

	// Of a rollout: its moves that committed, and the VMs that ran in its racks.
	Moves int `json:"moves,omitzero"`
	VMs   int `json:"vms,omitzero"`
}

// Packets counts the clients' requests, probes included.
type Packets struct {
	Sent        int               `json:"sent"`
	Lost        int               `json:"lost"`
	LostExcused int               `json:"lost_excused"` // of Lost
	Duplicated  int               `json:"duplicated"`
	Reordered   int               `json:"reordered"`
	Redirected  uint64            `json:"redirected"`
	Forwarders  map[string]uint64 `json:"forwarders"` // their counters, summed
}

// A MoveReport is one attempt to move a VM.
type MoveReport struct {
	VM       string  `json:"vm"`
	From     string  `json:"from"`
	To       string  `json:"to"`
	Outcome  string  `json:"outcome"`
	Reason   string  `json:"reason,omitzero"`
	Sequence uint32  `json:"sequence"`
	At       float64 `json:"at_seconds"`
	Seconds  float64 `json:"seconds"`

	Silence        Millis `json:"silence_ms"`
	ControlSilence Millis `json:"control_silence_ms"`
	Stopped        Millis `json:"stopped_ms"` // the longest that no copy ran
	Convergence    Millis `json:"convergence_ms"`
	Lost           int    `json:"lost"`

	// The rest is the source's own account.
	Sent     int64   `json:"sent_bytes"`
	Rounds   int     `json:"rounds"`
	Pauses   int     `json:"pauses"` // more than one if some were called off
	Throttle float64 `json:"throttle"`
	Pause    Pause   `json:"pause_ms,omitzero"`
}

// A Pause is a move's last one, split into its parts.
type Pause struct {
	Stop   Millis `json:"stop"`
	Pages  Millis `json:"pages"`
	Commit Millis `json:"commit"`
	Resume Millis `json:"resume"` // the rest
	Total  Millis `json:"total"`
}

func newReport(run *record.Run) *Report {
	r := &Report{
		Verdict:    "pass",
		Scenario:   run.Scenario.Name,
		Seed:       run.Scenario.Seed,
		Routes:     run.Routes,
		Modelled:   run.Scenario.Fleet.Modelled,
		ClockError: millis(run.ClockError),
		Promises:   map[Check]Standing{},
		Failures:   []Failure{},
		Excuses:    []*Excuse{},
		Steps:      []Step{},
		Packets:    Packets{Forwarders: map[string]uint64{}},
		Moves:      []MoveReport{},
		failed:     map[Check]int{},
	}
	if len(run.Unwatched) > 0 {
		r.WatchedTables = len(run.Hosts)
	}
	for _, h := range run.AllHosts() {
		if h.Rack != record.OwnRack {
			r.Endpoints++
		}
	}
	for _, promise := range promises {
		r.Promises[promise] = Held
	}
	return r
}

// Passed reports whether every promise and expectation held.
func (r *Report) Passed() bool { return r.Verdict == "pass" }

func (r *Report) add(f Failure, standing Standing) {
	r.failed[f.Check]++
	if r.failed[f.Check] <= maxFailures || r.Passed() && !f.Waived {
		r.Failures = append(r.Failures, f)
	}
	if !f.Waived {
		r.Verdict = "fail"
	}
	r.lower(f.Check, standing)
}

func (r *Report) lower(check Check, to Standing) {
	if now, ok := r.Promises[check]; ok && slices.Index(fromBestToWorst, to) > slices.Index(fromBestToWorst, now) {
		r.Promises[check] = to
	}
}
