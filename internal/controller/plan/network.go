package plan

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

var unlimited = fleet.Rate(math.Inf(1))

// A link is one direction of a host's link or of a rack's or a pod's uplink, or a job's
// bandwidth cap.
type link struct {
	owner, kind string
	wire        fleet.Rate // as configured; zero if there is no limit
	rate        fleet.Rate // what is left for pages, after tenants' traffic and framing
	measured    fleet.Rate // the part of that rate which the link has lately carried
	isCap       bool       // of a job
	load        float64    // the part of its measured rate that the racks would use: see addLoad
	spent       bool       // it carries less than its rate, and earlier flows can use all of that
	overdue     bool       // it cannot carry all its moves by their deadlines

	backlog fleet.Bytes // what moves have yet to send over it
	given   fleet.Rate  // the sum of what the flows have taken
	read    fleet.Rate  // the sum of their shares of the storage
	carried fleet.Rate  // in a simulation: the sum of the flows' speeds
	limit   fleet.Rate  // the most that may be given
	lead    fleet.Rate  // what may be given besides: see allowForDelay
	copies  int         // in flight over it
}

func (l *link) String() string { return l.owner + "'s " + l.kind }

// busyFor is how many seconds the link needs for its backlog and that many more bytes.
func (l *link) busyFor(more fleet.Bytes) float64 {
	return float64(l.backlog+more) / float64(l.measured)
}

// A path is the links that a move crosses. In place of a link that the move does not
// cross, it has an unlimited one.
type path [7]*link

const (
	sourceLink = iota
	sourceUplink
	sourcePodUplink
	destinationPodUplink
	destinationUplink
	destinationLink
	jobLimit
)

// rate is what the path carries with no other move on it.
func (p *path) rate() fleet.Rate { return p.narrowest().rate }

// measured is the part of that rate which the path has lately carried.
func (p *path) measured() fleet.Rate {
	least := unlimited
	for _, l := range p {
		if l.measured < least {
			least = l.measured
		}
	}
	return least
}

func (p *path) narrowest() *link {
	least := p[0]
	for _, l := range p[1:] {
		if l.rate < least.rate {
			least = l
		}
	}
	return least
}

// busyFor is how many seconds the path's busiest link needs for its backlog and
// that many more bytes.
func (p *path) busyFor(more fleet.Bytes) (seconds float64) {
	for _, l := range p {
		if s := l.busyFor(more); s > seconds {
			seconds = s
		}
	}
	return seconds
}

func (p *path) add(b fleet.Bytes) {
	for _, l := range p {
		l.backlog += b
	}
}

func (p *path) give(r fleet.Rate) {
	for _, l := range p {
		l.given += r
	}
}

// A network is a fleet's links. Each is made when it is first asked for, since most
// schedules touch only a few of 4,000 hosts.
type network struct {
	fleet   Fleet
	names   []string // of the hosts, in order
	nodes   map[string]*node
	racks   map[string]*rack
	pods    map[string]*pod
	limits  map[*Job]*link
	links   []*link
	none    *link // stands in for a link that a path lacks
	tenants traffic
	storage fleet.Rate // that all its moves together may read

	unreadPart fleet.Rate    // of each link, which reads leave free
	delay      time.Duration // see Book.SetDelay
}

func newNetwork(f Fleet) *network {
	n := &network{fleet: f, names: slices.Sorted(maps.Keys(f)), nodes: map[string]*node{}, racks: map[string]*rack{}, pods: map[string]*pod{}, limits: map[*Job]*link{}}
	n.none = n.link("", "", 0, 0, 0)
	for _, name := range n.names {
		h := f[name]
		r := n.racks[h.Rack]
		if r == nil {
			r = &rack{hosts: Fleet{}, groups: map[string]int{}}
			n.racks[h.Rack] = r
		}
		r.hosts[h.Name], n.storage = h, max(n.storage, h.Storage)
		r.shortIn, r.shortOut = max(r.shortIn, h.ShortIn.Uplink), max(r.shortOut, h.ShortOut.Uplink)
		r.tenants = traffic{r.tenants.in + h.In, r.tenants.out + h.Out}
		n.tenants = traffic{n.tenants.in + h.In, n.tenants.out + h.Out}
	}
	for _, r := range n.racks { // any order
		n.addToPod(r, r.agreedPod())
	}
	return n
}

func (n *network) addToPod(r *rack, name string) {
	if n.pods[name] == nil {
		n.pods[name] = &pod{name: name}
	}
	r.pod = n.pods[name]
	r.pod.racks = append(r.pod.racks, r)
}

// fork returns a network of the same fleet, on which nothing is booked. Several may be used at once.
func (n *network) fork() *network {
	empty := &network{fleet: n.fleet, names: n.names, tenants: n.tenants, nodes: map[string]*node{}, racks: map[string]*rack{}, pods: map[string]*pod{}, limits: map[*Job]*link{}}
	empty.none = empty.link("", "", 0, 0, 0)
	for name, r := range n.racks { // any order
		empty.racks[name] = &rack{tenants: r.tenants, shortIn: r.shortIn, shortOut: r.shortOut, hosts: r.hosts, groups: map[string]int{}}
		empty.addToPod(empty.racks[name], r.pod.name)
	}
	return empty
}

func (n *network) link(owner, kind string, wire, tenants fleet.Rate, shortfall float64) *link {
	l := &link{owner: owner, kind: kind, wire: wire, rate: unlimited}
	if wire > 0 {
		l.rate = max(wire-tenants, minLinkFraction*wire) * precopy.Goodput
	}
	l.measured = l.rate * fleet.Rate(1-shortfall)
	n.links = append(n.links, l)
	return l
}

func (n *network) node(name string) *node {
	if known := n.nodes[name]; known != nil {
		return known
	}
	h := n.fleet[name]
	r := n.racks[h.Rack]
	if r.in == nil {
		// Hosts do not say where their tenants' traffic goes. No more of it can cross the
		// uplink than the rest of the fleet sends or receives. Perhaps none does, so the
		// guess is also capped.
		uplink := agreedRate([]*rack{r}, func(h *Host) fleet.Rate { return h.Uplink })
		r.in = n.link(h.Rack, "uplink", uplink, min(r.tenants.in, n.tenants.out-r.tenants.out, maxTenantFraction*uplink), r.shortIn)
		r.out = n.link(h.Rack, "uplink", uplink, min(r.tenants.out, n.tenants.in-r.tenants.in, maxTenantFraction*uplink), r.shortOut)
	}
	if p := r.pod; p.in == nil { // its rate is what the operator leaves to moves, since nothing shows how much tenants take
		p.in, p.out = n.none, n.none
		if uplink := agreedRate(p.racks, func(h *Host) fleet.Rate { return h.PodUplink }); uplink > 0 && p.name != "" {
			p.in, p.out = n.link("pod "+p.name, "uplink", uplink, 0, 0), n.link("pod "+p.name, "uplink", uplink, 0, 0)
		}
	}
	made := &node{
		Host: h, rack: r, free: h.Memory - h.Used, freeVCPUs: h.FreeVCPUs(),
		mainIn: n.link(name, "link", h.Link, h.In, h.ShortIn.Link), mainOut: n.link(name, "link", h.Link, h.Out, h.ShortOut.Link),
	}
	made.in, made.out = made.mainIn, made.mainOut
	if wire := h.MoveNetwork.Link; wire > 0 {
		made.in, made.out = n.link(name, "link for moves", wire, 0, h.ShortIn.Link), n.link(name, "link for moves", wire, 0, h.ShortOut.Link)
	}
	n.nodes[name] = made
	return made
}

func (n *node) hasMoveLink() bool { return n.in != n.mainIn }

// limit is the link that stands for a job's bandwidth cap.
func (n *network) limit(job *Job) *link {
	if n.limits[job] == nil {
		rate := job.Limit
		if job.Ahead && job.AheadLimit > 0 && (rate == 0 || job.AheadLimit < rate) {
			rate = job.AheadLimit
		}
		n.limits[job] = n.link("the job", "bandwidth cap", rate, 0, 0)
		n.limits[job].isCap = true
	}
	return n.limits[job]
}

// finishingLimit is the cap under which a job's moves will finish. Moves that copy ahead
// are finished by another job.
func (n *network) finishingLimit(job *Job) *link {
	if job.Ahead {
		return n.none
	}
	return n.limit(job)
}

func (n *network) path(from, to *node, limit *link) path {
	p := path{from.out, n.none, n.none, n.none, n.none, to.in, limit}
	if from.hasMoveLink() != to.hasMoveLink() {
		p[sourceLink], p[destinationLink] = from.mainOut, to.mainIn
	}
	if from.rack != to.rack {
		p[sourceUplink], p[destinationUplink] = from.rack.out, to.rack.in
	}
	if from.rack.pod != to.rack.pod {
		p[sourcePodUplink], p[destinationPodUplink] = from.rack.pod.out, to.rack.pod.in
	}
	return p
}

// Crosses returns a test of whether a move of the job, between two hosts, uses
// the link that a Verdict names as its bottleneck.
func (b *Book) Crosses(job *Job, bottleneck string) func(from, to string) bool {
	owner, kind, _ := strings.Cut(bottleneck, "'s ")
	limit := b.limit(job)
	return func(from, to string) bool {
		if b.fleet[from] == nil || b.fleet[to] == nil {
			return false
		}
		p := b.path(b.node(from), b.node(to), limit)
		return slices.ContainsFunc(p[:], func(l *link) bool { return l.owner == owner && l.kind == kind && l != b.none })
	}
}

// pathOf is the path on which a move that has a destination will finish.
func (n *network) pathOf(m *Transfer) path {
	return n.path(n.node(m.From), n.node(m.To), n.finishingLimit(m.Job))
}

// cappedPath is pathOf, but under the job's cap even if the move copies ahead.
func (n *network) cappedPath(m *Transfer) path {
	return n.path(n.node(m.From), n.node(m.To), n.limit(m.Job))
}

// capped is the cappedPath of a flow.
func (n *network) capped(f *flow) path {
	p := f.path
	if f.Job.Ahead {
		p[jobLimit] = n.limit(f.Job)
	}
	return p
}
