// Package fleet is the vocabulary that every part of Ferry shares: hosts, VMs,
// their policies and their moves.
//
// The types are plain values, and are what the ledger stores. The package does
// no I/O and imports nothing else of Ferry's.
package fleet

import (
	"cmp"
	"encoding/json"
	"hash/fnv"
	"net/netip"
	"time"
)

// Every node has an address of its own and listens on these ports.
const (
	ControllerPort = 7400
	AgentPort      = 7401
	CopyPort       = 7402
	StorePort      = 7403
	StorePeerPort  = 7404
	ReflectorPort  = 7405 // its API
	RoutePort      = 7406 // BGP inside TLS; third parties use 179
	EnrollPort     = 7407 // where a controller gives out certificates
	TrialPort      = 7408 // open only while `ferry trial` measures a link
	MetricsPort    = 7409
)

// A Host is a VXLAN tunnel endpoint. Memory says only whether the host can take more VMs: any host
// with an agent may be running VMs, even if its Memory is zero.
type Host struct {
	Name   string     `json:"name"`
	Rack   string     `json:"rack"`
	Addr   netip.Addr `json:"addr"`
	Memory Bytes      `json:"memory,omitzero"` // the total offered to VMs
	VCPUs  int        `json:"vcpus,omitzero"`  // the limit for all guests together; zero for no limit
	Link   Rate       `json:"link,omitzero"`   // wire rate, each way
	Uplink Rate       `json:"uplink,omitzero"` // of its rack; zero if never the bottleneck

	MoveNetwork MoveNetwork `json:"move_network,omitzero"`

	// A pod is the racks that reach all others through one uplink.
	Pod       string `json:"pod,omitzero"`
	PodUplink Rate   `json:"pod_uplink,omitzero"` // zero if never the bottleneck

	Accelerator Accelerator `json:"accelerator,omitzero"` // what a QEMU guest gets if it boots here

	// DomainsOnly means that the kernel cannot track writes, which PageEngine needs.
	DomainsOnly bool `json:"domains_only,omitzero"`

	// ThirdParty means that the host is another EVPN speaker, and has no agent.
	ThirdParty bool `json:"third_party,omitzero"`

	// Simulated means that the host is one of a lab's extra endpoints. It has
	// Ferry's sessions with the reflectors, but no agent.
	Simulated bool `json:"simulated,omitzero"`

	// The operator sets these. An agent that registers again leaves them alone.
	Holds    []Hold `json:"holds,omitzero"`    // change them with SetHolds
	Cordoned bool   `json:"cordoned,omitzero"` // closed to new VMs by a hold
	Down     bool   `json:"down,omitzero"`     // declared powered off: nobody waits for it
}

// HasAgent reports whether an agent runs on the host, and so whether VMs may.
func (h Host) HasAgent() bool { return h.Name != "" && !h.ThirdParty && !h.Simulated }

// SuitsEngineOf reports whether the host's kernel has what it takes to move such a VM.
func (h *Host) SuitsEngineOf(vm *Spec) bool {
	return !h.DomainsOnly || vm.Hypervisor.Abilities().Engine != PageEngine
}

// NeedsCordonAfter reports whether a change from the old record would draw VMs to the host, or affect the plans for a rack.
func (h Host) NeedsCordonAfter(old Host) bool {
	return h.Memory > old.Memory || h.Link > old.Link || h.Rack != old.Rack || h.Uplink != old.Uplink ||
		h.Pod != old.Pod || h.PodUplink != old.PodUplink || h.MoveNetwork.Link > max(old.Link, old.MoveNetwork.Link)
}

// A VM is the ledger's record of who may run one machine.
type VM struct {
	Spec

	// Host owns the VM. While Move is Open that does not say where the VM runs:
	// the destination writes the record only after it has resumed the VM.
	Host string `json:"host"`

	// Sequence is the ownership epoch, and the mobility sequence of the VM's
	// route. It starts at 1 or above, and rises whenever Host changes.
	Sequence uint32 `json:"sequence"`

	// Incarnation is the store's incarnation when the record was last known to be true. Under any
	// other incarnation the record may be stale, because the store may have lost writes.
	Incarnation string `json:"incarnation"`

	// Move is the move under way, or else the last one.
	Move Move `json:"move,omitzero"`

	// Permit is the latest that a controller has issued and the VM has used.
	Permit Permit `json:"permit,omitzero"`

	// Reclaimed means that Host claimed the record after the store was restored, and
	// that no move has begun since. A host with a newer Permit may overrule it.
	Reclaimed bool `json:"reclaimed,omitzero"`

	// AbortPresumed means that the store was restored without the end of Move, and has
	// only the source's word that it was aborted. The destination may overrule that.
	AbortPresumed bool `json:"abort_presumed,omitzero"`

	// Stopped means that the VM has been shut down. Host may not boot the VM, and reserves no
	// memory for it. Before the VM goes to another host, Host must still confirm that it holds no
	// copy.
	Stopped bool `json:"stopped,omitzero"`

	// MayBeBooting means that a controller set Stopped, and that Host has not yet confirmed it.
	// Host may have begun a boot just before, and may be running the VM by now.
	MayBeBooting bool `json:"may_be_booting,omitzero"`

	// DiskGeneration is the number that the host wrote on the VM's disk at the VM's last shutdown,
	// or zero. A host refuses to boot the VM from a disk with an earlier generation.
	DiskGeneration uint32 `json:"disk_generation,omitzero"`

	// TooNew is not stored. It is set on reading a record that a later version of Ferry
	// wrote, with fields that this type lacks.
	TooNew bool `json:"-"`
}

// IsShutDown reports whether the record says that the VM is stopped, and its host has confirmed that.
func (vm VM) IsShutDown() bool { return vm.Stopped && !vm.MayBeBooting }

// Digest tells one version of a record from another. It is no proof against forgery.
func (vm VM) Digest() uint64 {
	digest := fnv.New64a()
	_ = json.NewEncoder(digest).Encode(vm) // of plain fields, so it cannot fail
	return digest.Sum64()
}

// A Move is one attempt to take a VM to another host. A retry is a new Move.
type Move struct {
	ID    string    `json:"id"` // random, never reused
	From  string    `json:"from"`
	To    string    `json:"to"`
	State MoveState `json:"state"`

	// Declined is the number of a pause that the destination has declined, because the source's
	// release did not arrive in time. The destination will never commit that pause, but the move
	// stays open.
	Declined int `json:"declined,omitzero"`
}

// MoveState is how far the ledger knows a move to have come.
type MoveState string

// A move goes from Open to Settled or to Aborted.
const (
	Open    MoveState = "open"    // the two hosts may hand the VM over, at Sequence + 1
	Settled MoveState = "settled" // they have; the source may delete its copy
	Aborted MoveState = "aborted" // the source keeps it
)

// UnderWay reports whether the move has begun and not yet ended.
func (m Move) UnderWay() bool { return m.State == Open }

// A Gate says whether one copy of a VM may run. Only Running lets it.
type Gate string

// A source's copy goes from Running through Paused to Released, and a
// destination's from Staged to Running.
const (
	Running  Gate = "running"
	Paused   Gate = "paused"   // runs again by itself unless released in time
	Released Gate = "released" // runs again only on proof that no other copy can
	Staged   Gate = "staged"   // being filled; has never run

	// GateUnknown is what an agent reports of a copy whose keeper has not answered it.
	GateUnknown Gate = "unknown"
)

// A Policy bounds what a move may do to a VM.
type Policy struct {
	MaxSilence  time.Duration `json:"max_silence"`
	MaxSlowdown float64       `json:"max_slowdown"`          // share of write speed; 0 forbids throttling
	Spread      bool          `json:"spread,omitzero"`       // no move may join two VMs of the group on a host
	SpreadRacks bool          `json:"spread_racks,omitzero"` // no move may join them in a rack; implies Spread
	Require     Labels        `json:"require,omitzero"`      // no move or boot may put the VM on a host that lacks one of these

	// RestartIfStuck lets a drain shut the VM down and boot it on another host, if it cannot move live.
	RestartIfStuck bool `json:"restart_if_stuck,omitzero"`

	// CheckSilence is how much of MaxSilence may be spent on reading the VM's whole memory in its pause. Zero means the
	// default MaxSilence. More finds a missed write of a larger VM before the commit, for about 50 ms of one thread for
	// each GiB in use. Raise it where wrong memory costs more than silence. See journal/large-guests.md.
	CheckSilence time.Duration `json:"check_silence,omitzero"`
}

// SilenceForCheck is the max_silence under which a pause must have the time to read the whole memory, or else does not.
func (p Policy) SilenceForCheck() time.Duration {
	return min(p.MaxSilence, cmp.Or(p.CheckSilence, DefaultPolicy.MaxSilence))
}

// MustSpread reports whether the VM has to be kept apart from the others of its group. No
// two such VMs are paused at once, either.
func (s Spec) MustSpread() bool { return s.Group != "" && (s.Policy.Spread || s.Policy.SpreadRacks) }

// DefaultPolicy is the policy of a VM that states none.
var DefaultPolicy = Policy{MaxSilence: 50 * time.Millisecond, MaxSlowdown: 0.9}
