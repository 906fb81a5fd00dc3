package rollout

import (
	"net/netip"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A View is the fleet at about one instant.
type View struct {
	Hosts        []Host                  // all that have an agent
	Jobs         map[string]*ferryv1.Job // by id; read before Maintenances
	Maintenances []*ferryv1.Maintenance
	Submitting   map[string]bool // by id: the jobs whose Submit has yet to be answered

	Incarnation string
	Intact      bool // the store is known to have begun again without a loss
	Commands    recovery.Commands

	// ControlRacks has the racks that control machines have named, by address. Only New needs it.
	ControlRacks map[netip.Addr]string

	Damaged []string       // the VMs that have failed a memory check, in order
	Guests  func() []Guest // called only at a rollout's end

	byPlace map[string][]*Host
	places  map[netip.Addr]string // see placeAt
}

// A Host is a host's record and its last report.
type Host struct {
	fleet.Host
	Used fleet.Bytes
	VMs  int

	Asked      time.Time // zero if this leader has yet to ask
	Silent     bool
	SilentFor  time.Duration
	Forwards   bool   // its kernel answers, although its agent is silent
	Trouble    string // why it is unfit for VMs although it answers, in words that follow its name
	RunsVMs    bool   // by its own report, which no restore can outdate
	KnownEmpty bool   // it runs no VM even if it is silent
	Unmanaged  string // a domain that libvirt runs there without Ferry

	Kernel         string    // empty if its agent is too old to say what it runs
	Booted         time.Time // by its own clock
	Boot, Software uint32    // see ferryv1.RolloutHost
	UncleanBoot    bool      // no shutdown came before its boot
}

// A Guest is a running VM that has a QEMU.
type Guest struct {
	Name, Host, QEMU string
	Replaced         bool // its QEMU is no longer the one on disk
}

func (h *Host) answers() bool { return !h.Asked.IsZero() && !h.Silent }

// free is the memory that the host could give to more VMs now.
func (h *Host) free() fleet.Bytes {
	if h.Cordoned || h.Down || h.Silent {
		return 0
	}
	return max(h.Memory-h.Used, 0)
}

// hostsOf returns the hosts of a rack, or the one host of that name.
func (v *View) hostsOf(place string) []*Host {
	if v.byPlace == nil {
		v.byPlace = map[string][]*Host{}
		for i := range v.Hosts {
			h := &v.Hosts[i]
			v.byPlace[h.Name] = append(v.byPlace[h.Name], h)
			v.byPlace[h.Rack] = append(v.byPlace[h.Rack], h)
		}
	}
	return v.byPlace[place]
}

// host is nil for a host that has left the fleet.
func (v *View) host(name string) *Host {
	for _, h := range v.hostsOf(name) {
		if h.Name == name {
			return h
		}
	}
	return nil
}

// memoryOf adds up what the racks' VMs have taken, and what more they could take now.
func (v *View) memoryOf(racks ...*ferryv1.RolloutRack) (used, free fleet.Bytes) {
	for _, rack := range racks {
		for _, h := range v.hostsOf(rack.Name) {
			used += h.Used
			free += h.free()
		}
	}
	return used, free
}

func (v *View) freeMemory() (free fleet.Bytes) {
	for i := range v.Hosts {
		free += v.Hosts[i].free()
	}
	return free
}

// isLive reports whether a job is being submitted, or has yet to end.
func (v *View) isLive(job string) bool {
	return v.Submitting[job] || v.Jobs[job] != nil && !v.Jobs[job].Over()
}

func (v *View) someHostIsUnasked() bool {
	return slices.ContainsFunc(v.Hosts, func(h Host) bool { return h.Asked.IsZero() && !h.Down })
}
