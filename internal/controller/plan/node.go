package plan

import (
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A node is a host with its links, and what a plan has booked there.
type node struct {
	*Host
	rack *rack

	// Moves cross in and out, which are the main link's unless the host has a link for moves.
	in, out, mainIn, mainOut *link

	free      fleet.Bytes    // memory, after bookings
	freeVCPUs int            // likewise
	joined    map[string]int // how many VMs of each spread group are booked to arrive or leave

	arrivals []*flow // in a Book: the flows that are bound for the host

	// For a placer.
	index     int                // in its hosts
	vacated   room               // the part of what is free that VMs have yet to leave
	wave      int                // the first by which they have left
	disks     map[*Transfer]bool // the moves that bring local disks
	offLimits bool               // see restrict
	sender    *node              // the source that sends to the host, or the host itself if several do
	targets   []*node            // the hosts to which it sends
}

// isIn is In, without a copy of the host's record.
func (n *node) isIn(place string) bool {
	return place == "" || fleet.Lists(place, n.Name) || n.Rack == place
}

// holds reports whether a VM of the group is on the host, or is booked to be.
func (n *node) holds(group string) bool { return n.Groups[group]+n.joined[group] > 0 }

// keepsApart reports whether the move's VM would be as far from the rest of its group, on
// this host, as its policy asks.
func (n *node) keepsApart(m *Transfer) bool {
	switch {
	case !m.VM.MustSpread() || m.Overrides.SharesHost:
		return true
	case !m.VM.Policy.SpreadRacks || m.Overrides.SharesRack:
		return !n.holds(m.VM.Group)
	}
	others := n.rack.count(m.VM.Group)
	if n.rack.hosts[m.From] != nil {
		others-- // the VM itself
	}
	return others <= 0
}

// canBook reports whether the move can be booked on the host now.
func (n *node) canBook(m *Transfer) bool {
	return n.hasRoomFor(m) && n.keepsApart(m)
}

func (n *node) hasRoomFor(m *Transfer) bool {
	return n.freeFor(m.Job) >= m.VM.Memory && n.hasVCPUsFor(m)
}

// freeFor is the memory that the job may still book.
func (n *node) freeFor(j *Job) fleet.Bytes { return n.free - n.Headroom(j.MaxFill) }

func (n *node) hasVCPUsFor(m *Transfer) bool { return max(n.freeVCPUs, 0) >= m.VM.Guest.CPUs }

// fullness is the share of the host's memory or of its vCPUs that is booked, whichever is greater.
func (n *node) fullness() float64 {
	free := float64(n.free) / float64(n.Memory)
	if n.VCPUs > 0 {
		free = min(free, float64(n.freeVCPUs)/float64(n.VCPUs))
	}
	return 1 - free
}

// A room is what a VM takes of a host.
type room struct {
	memory fleet.Bytes
	vcpus  int
	group  string // empty unless the group is to be spread
}

func roomFor(vm *fleet.Spec) room {
	if vm.MustSpread() {
		return room{vm.Memory, vm.Guest.CPUs, vm.Group}
	}
	return room{vm.Memory, vm.Guest.CPUs, ""}
}

// book adds the VM to the host's bookings, or with a count of -1 takes it away.
func (n *node) book(vm *fleet.Spec, count int) { n.take(roomFor(vm), count) }

func (n *node) take(r room, count int) {
	n.free -= fleet.Bytes(count) * r.memory
	n.freeVCPUs -= count * r.vcpus
	if r.group == "" {
		return
	}
	if n.joined == nil {
		n.joined = map[string]int{}
	}
	n.joined[r.group] += count
	n.rack.groups[r.group] = n.rack.count(r.group) + count
}

// addSender notes that a source sends to the host.
func (n *node) addSender(from *node) {
	if n.sender == nil {
		from.targets = append(from.targets, n)
	}
	if n.sender != nil && n.sender != from {
		from = n
	}
	n.sender = from
}

// hasOtherSender reports whether any other source sends to the host.
func (n *node) hasOtherSender(from *node) bool { return n.sender != nil && n.sender != from }

type rack struct {
	pod               *pod
	in, out           *link
	tenants           traffic
	shortIn, shortOut float64 // see Shortfall
	hosts             Fleet
	groups            map[string]int // for the groups that count has been asked about
}

// count is how many VMs of the group are in the rack, or are booked to be.
func (r *rack) count(group string) int {
	if _, counted := r.groups[group]; !counted {
		total := 0
		for _, h := range r.hosts { // any order
			total += h.Groups[group]
		}
		r.groups[group] = total
	}
	return r.groups[group]
}

// A pod is the racks that reach all others through one uplink. Those that name no pod form one too,
// whose uplink has no limit.
type pod struct {
	name    string
	racks   []*rack
	in, out *link
}

// agreedRate is the median of what the hosts of some racks say of a rate, so that no single host
// decides. Of two in the middle it is the faster, and zero, which is no limit, counts as the fastest.
func agreedRate(racks []*rack, says func(*Host) fleet.Rate) fleet.Rate {
	var limits []fleet.Rate
	hosts := 0
	for _, r := range racks {
		for _, h := range r.hosts { // any order
			if !h.hasASay() {
				continue
			}
			if hosts++; says(h) > 0 {
				limits = append(limits, says(h))
			}
		}
	}
	if hosts/2 >= len(limits) {
		return 0
	}
	slices.Sort(limits)
	return limits[hosts/2]
}

// hasASay is false for a host that takes no VMs.
func (h *Host) hasASay() bool { return h.Memory > 0 || h.Used > 0 }

// agreedPod is the pod that over half of the rack's hosts name, if there is one.
func (r *rack) agreedPod() string {
	votes, hosts := map[string]int{}, 0
	for _, h := range r.hosts { // any order
		if h.hasASay() {
			votes[h.Pod]++
			hosts++
		}
	}
	for name, count := range votes { // any order
		if count > hosts/2 {
			return name
		}
	}
	return ""
}

type traffic struct{ in, out fleet.Rate }
