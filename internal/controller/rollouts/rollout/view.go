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

	// ClockAhead is how far the times of the record and of each call are ahead of the wall clock.
	ClockAhead time.Duration

	Incarnation string
	Intact      bool // the store is known to have begun again without a loss
	Commands    recovery.Commands

	// ControlRacks has the racks that control machines have named, by address. Only New needs it.
	ControlRacks map[netip.Addr]string

	VMHolds map[string]*fleet.VMHold // by host: the last to end of those of its running VMs

	Damaged []string       // the VMs that have failed a memory check, in order
	Guests  func() []Guest // called only at a rollout's end

	maxFill float64 // the order's
	byPlace map[string][]*Host
	byPart  map[string][]*ferryv1.Maintenance // see maintenancesNaming
	places  map[netip.Addr]string             // see placeAt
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

	MayBeFenced bool // it is silent, and the controller has yet to decide on that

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
func (v *View) free(h *Host) fleet.Bytes {
	if h.Cordoned || h.Down || h.Silent {
		return 0
	}
	return max(h.Memory-h.Headroom(v.maxFill)-h.Used, 0)
}

// hostsOf returns the hosts of a place.
func (v *View) hostsOf(place string) []*Host {
	if v.byPlace == nil {
		v.byPlace = map[string][]*Host{}
		for i := range v.Hosts {
			h := &v.Hosts[i]
			v.byPlace[h.Name] = append(v.byPlace[h.Name], h)
			v.byPlace[h.Rack] = append(v.byPlace[h.Rack], h)
		}
	}
	if _, isKnown := v.byPlace[place]; !isKnown && fleet.IsJoined(place) {
		for _, name := range fleet.Parts(place) {
			if h := v.host(name); h != nil {
				v.byPlace[place] = append(v.byPlace[place], h)
			}
		}
	}
	return v.byPlace[place]
}

// maintenancesNaming returns the maintenances whose place is a rack or a host, or joins that host with others.
func (v *View) maintenancesNaming(name string) []*ferryv1.Maintenance {
	if v.byPart == nil {
		v.byPart = map[string][]*ferryv1.Maintenance{}
		for _, m := range v.Maintenances {
			for _, part := range fleet.Parts(m.Place) {
				v.byPart[part] = append(v.byPart[part], m)
			}
		}
	}
	return v.byPart[name]
}

// maintenancesOver returns the maintenances of the hosts' racks, and those that name one of them which answers.
func (v *View) maintenancesOver(hosts []*Host) (found []*ferryv1.Maintenance) {
	for _, h := range hosts {
		if found = append(found, v.maintenancesNaming(h.Rack)...); !h.Silent {
			found = append(found, v.maintenancesNaming(h.Name)...)
		}
	}
	return found
}

// lacks reports whether a rack or a host has left the fleet.
func (v *View) lacks(place string) bool { return len(v.hostsOf(place)) == 0 }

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
			free += v.free(h)
		}
	}
	return used, free
}

func (v *View) freeMemory() (free fleet.Bytes) {
	for i := range v.Hosts {
		free += v.free(&v.Hosts[i])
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
