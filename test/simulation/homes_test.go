package simulation

import (
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

const ruleHomes rule = "homes"

// A home is where a VM may be returned to.
type home struct {
	hosts []string // more than one if either would be right

	// certain means that the VM has exactly that home: a drain took it away, and
	// nobody has moved it by hand.
	certain bool
	since   time.Time
}

type homeBook struct {
	homes     map[string]*home
	lastMoved time.Time

	// unknown means that the store has been restored, and may have any homes that were ever right.
	unknown bool
}

func newHomeBook() homeBook { return homeBook{homes: map[string]*home{}} }

func (w *world) forgetHomes() { w.homeBook.unknown = true }

// noteMoved is told of each VM as it changes hosts. It fails if a return takes one anywhere but home.
func (w *world) noteMoved(m *move) {
	w.count("moves")
	w.lastMoved = time.Now()
	for _, h := range w.hosts {
		if h.cutFromReflectors > 0 && h.runsVMs() {
			h.missedRoutes = append(h.missedRoutes, m.from.Name)
		}
	}
	all := func(is func(*order) bool) bool {
		return !slices.ContainsFunc(m.grantedBy, func(o *order) bool { return !is(o) })
	}
	drained := slices.ContainsFunc(m.grantedBy, func(o *order) bool { return o.Drain != "" })
	h := w.homeOf(m.spec.Name)

	switch {
	case w.notices[m.ID]["makes_room"] != "" && len(m.grantedBy) == 1 && !w.beingDrained(m.From):
		w.count("moves that make room") // which changes no home
		h.certain = h.certain && !slices.Contains(h.hosts, m.To)
	case w.notices[m.ID]["makes_room"] != "":
		h.hosts, h.certain = append(h.hosts, m.From), false
	case all(func(o *order) bool { return o.ReturnTo != "" }):
		w.count("moves home")
		if !w.homeBook.unknown && !slices.Contains(h.hosts, m.To) {
			w.fail(ruleHomes, "a return takes %s from %s to %s, and its home is %v", m.spec.Name, m.From, m.To, h.hosts)
		}
		*h = home{hosts: []string{m.To}}
	case all(func(o *order) bool { return len(o.Move) > 0 }) && w.calmFor(settleTime) && !w.beingDrained(m.From):
		*h = home{}
	case drained && len(h.hosts) == 0 && all(func(o *order) bool { return o.Drain != "" }) && !w.beingMovedByHand(m.spec.Name):
		*h = home{hosts: []string{m.From}, certain: true, since: time.Now()}
	case drained && !w.keepsHome(h):
		*h = home{hosts: append(h.hosts, m.From)}
	case !all(func(o *order) bool { return o.Drain != "" }):
		h.hosts = append(h.hosts, m.From)
		h.certain = false
	}
}

func (w *world) homeOf(vm string) *home {
	if w.homes[vm] == nil {
		w.homes[vm] = &home{}
	}
	return w.homes[vm]
}

// keepsHome reports whether maintenances have held a VM's home without a break since it left.
func (w *world) keepsHome(h *home) bool {
	if !h.certain {
		return false
	}
	since, held := w.outOfService[h.hosts[0]]
	return held && since.Before(h.since)
}

func (w *world) beingMovedByHand(vm string) bool {
	return slices.ContainsFunc(w.orders, func(o *order) bool { return o.live() && slices.Contains(o.Move, vm) })
}

// forgetHome is for a VM that is stopped: it may be given to any host, and keep any home.
func (w *world) forgetHome(vm string) {
	h := w.homeOf(vm)
	h.certain = false
	for _, host := range w.hosts {
		h.hosts = append(h.hosts, host.Name)
	}
}

func (w *world) beingDrained(host string) bool {
	return slices.ContainsFunc(w.orders, func(o *order) bool {
		return o.Drain != "" && o.live() && o.opened && slices.Contains(o.hosts, host)
	})
}

// couldReturn reports whether some VM is away from an open home in the order's place, which has room for any number.
func (w *world) couldReturn(o *order) bool {
	away := false
	needed := map[string]fleet.Bytes{}
	for name, vm := range fleet.InOrder(w.store.vms) {
		h := w.homeOf(name)
		for _, host := range h.hosts {
			if !slices.Contains(o.hosts, host) || vm.Host == host {
				continue
			}
			needed[host] += vm.Memory
			record := w.store.hosts[host]
			if vm.Group != "" || w.host(vm.Host).lie != honest || record.Down || needed[host]+w.recordedOn(host) > record.Memory {
				return false
			}
			away = away || slices.Contains(o.returns, name) && !record.Cordoned && w.host(vm.Host).copies[name] != nil && h.certain
		}
	}
	return away && !w.homeBook.unknown
}

// awayFrom names the VMs that a return of the place is sure to bring home.
func (w *world) awayFrom(place string) (vms []string) {
	for name, h := range fleet.InOrder(w.homes) {
		if !w.keepsHome(h) {
			continue
		}
		another := func(hold fleet.Hold) bool { return hold.IsCordon() || hold.Place != place }
		if !slices.ContainsFunc(w.store.hosts[h.hosts[0]].Holds, another) {
			vms = append(vms, name)
		}
	}
	return vms
}

// excuseReturnsTo is for a host that has got another hold. A return may leave its VMs away.
func (w *world) excuseReturnsTo(host string) {
	for _, o := range w.orders {
		o.returns = slices.DeleteFunc(o.returns, func(vm string) bool { return slices.Contains(w.homeOf(vm).hosts, host) })
	}
}
