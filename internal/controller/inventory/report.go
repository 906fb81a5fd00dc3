package inventory

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A Report is what a host's agent last said. It is zero if it was never asked.
type Report struct {
	Asked   time.Time
	Err     error     // if it did not answer; the rest is then from when it last did
	Failing time.Time // since when it has been known not to

	Addr                netip.Addr // at which it answered, and so proved the address to be its own
	Copies              []*agentv1.Copy
	Starting            []string // the VMs that it may be launching
	Unmanaged           []*agentv1.UnmanagedDomain
	AdoptAll            *agentv1.AdoptAll          // nil unless its agent has that setting
	OtherGuests         []*agentv1.OtherGuest      // only of a closed host
	HeldDomains         []*agentv1.UnmanagedDomain // adopted ones that libvirt may not start there for now
	StartsByHand        []*agentv1.StartByHand     // of other hosts' domains
	UnsavedDefinitions  []string
	Leftovers           []*agentv1.Leftover
	UnsettledDisks      []*agentv1.UnsettledDisks
	Spares              []string // the VMs whose memory it has kept from an aborted move
	Discarded           []string // the latest moves whose copy it has destroyed without its having run
	Incarnation         string   // under which the ledger agrees with them
	TenantIn, TenantOut fleet.Rate
	Allowances          map[string]*agentv1.Allowance // by kind of guest

	LacksRoutes        time.Time // since when it has said so, or zero
	RoutesSince        string    // the incarnation under which its table was first filled
	RoutesToOldAddress bool
	TakesPushes        bool // its kernel has its PushKey
	LacksVectorCodecs  bool
	LinkMTU            int       // zero if it is not known
	CutOff             bool      // from the reflectors
	NoSession          bool      // with any of them, however briefly
	HadSession         time.Time // when it was last asked, and had one

	Clock Reading

	Software *agentv1.Software // nil if the agent does not say

	damaged []*agentv1.Copy // those of Copies that are

	RefusedRack string // which its settings name, and its record may not

	HostList fleet.Edition // of the list of hosts that it keeps
}

// Silent reports whether the agent failed to answer.
func (r Report) Silent() bool { return r.Err != nil }

// Answered reports whether the agent has been asked, and answered the last time.
func (r Report) Answered() bool { return !r.Asked.IsZero() && !r.Silent() }

// CopyOf is the host's copy of a VM, or nil.
func (r Report) CopyOf(vm string) *agentv1.Copy {
	if i := slices.IndexFunc(r.Copies, func(c *agentv1.Copy) bool { return c.Vm == vm }); i >= 0 {
		return r.Copies[i]
	}
	return nil
}

// PluggedMemory is the size that a domain's record should have. That is its present one while the domain moves.
func (r *Report) PluggedMemory(vm fleet.VM) fleet.Bytes {
	if vm.Hypervisor != fleet.Libvirt || vm.Stopped || vm.Move.UnderWay() {
		return vm.Memory
	}
	if c := r.CopyOf(vm.Name); c.GetMemory() > 0 && fleet.Gate(c.Gate) == fleet.Running && c.Sequence == vm.Sequence {
		return fleet.Bytes(c.Memory)
	}
	return vm.Memory
}

// Runs reports whether the host has just said that it runs a VM.
func (r Report) Runs(vm string) bool {
	return !r.Silent() && r.CopyOf(vm).GetGate() == string(fleet.Running)
}

// Holders names the hosts that may hold a copy of the VM.
func Holders(vm fleet.VM) []string {
	if vm.Move.UnderWay() {
		return []string{vm.Move.From, vm.Move.To}
	}
	return []string{vm.Host}
}
