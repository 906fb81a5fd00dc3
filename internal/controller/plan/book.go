package plan

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Book holds what the moves of all jobs have booked: room and spread groups at their
// destinations, and shares of the links. It is kept between decisions. The cost of a decision
// therefore depends only on the started moves of the lanes that have changed, and not on the size
// of the fleet or the jobs.
//
// A book reads the links' rates, the jobs' caps and ranks, and the moves' destinations only when it
// is made. The caller makes a new book when any of those has changed. A Book is not safe for
// concurrent use.
type Book struct {
	*network
	flows  []*flow // in the order in which they should begin
	byMove map[*Transfer]*flow
	lanes  []*lane
}

// NewBook books the moves that have a destination. It keeps the fleet and the moves, and must be
// told when either changes.
func NewBook(hosts Fleet, moves []*Transfer) *Book { return newNetwork(hosts).book(moves) }

func (n *network) book(moves []*Transfer) *Book {
	b := &Book{network: n, byMove: make(map[*Transfer]*flow, len(moves))}
	for _, m := range placed(moves) {
		f := &flow{Transfer: m, from: n.node(m.From), to: n.node(m.To), path: n.pathOf(m)}
		f.rate = f.path.rate()
		f.to.arrivals = append(f.to.arrivals, f)
		b.flows, b.byMove[m] = append(b.flows, f), f
	}
	inParallel(b.flows, forecastsPerThread, (*flow).forecast)
	b.triage()
	slices.SortStableFunc(b.flows, byStart)
	for _, l := range n.links {
		l.backlog = 0
	}
	b.lanes = b.divideIntoLanes()
	for i, f := range b.flows {
		f.order = i
		f.refresh()
		if f.started && f.Stage != Paused && !f.Job.Ahead { // until its own lane is decided
			f.taken = f.Share.Rate
			f.path.give(f.taken)
			f.read(f.Share.Storage)
		}
	}
	for _, l := range b.lanes {
		l.measureReads()
	}
	return b
}

// inParallel calls do for every item, with a goroutine for each chunk of them.
func inParallel[T any](items []T, chunk int, do func(T)) {
	var chunks sync.WaitGroup
	for ; len(items) > chunk; items = items[chunk:] {
		some := items[:chunk]
		chunks.Go(func() { inParallel(some, chunk, do) })
	}
	for _, item := range items {
		do(item)
	}
	chunks.Wait()
}

// Update records a move's progress. It reports false if the move has a path that the book does not
// know, in which case the caller needs a new book.
func (b *Book) Update(m *Transfer) (ok bool) {
	f := b.byMove[m]
	if f == nil || f.from.Name != m.From || f.to.Name != m.To {
		b.Remove(m)
		return m.To == ""
	}
	f.forecast()
	f.refresh()
	return true
}

// Remove frees all that a move has booked, if anything.
func (b *Book) Remove(m *Transfer) {
	f := b.byMove[m]
	if f == nil {
		return
	}
	delete(b.byMove, m)
	f.lane.due = f.lane.due || f.Stage != Paused || f.taken > 0
	f.path.add(-f.backlog)
	f.setStarted(false)
	f.queue.queued.remove(f)
	f.to.arrivals = slices.DeleteFunc(f.to.arrivals, func(other *flow) bool { return other == f })
	f.to.wakeArrivals()
}

// SetHost records a host's present load. It reports false if the host is new or has changed racks,
// in which case the caller needs a new book.
func (b *Book) SetHost(h *Host) (ok bool) {
	r := b.racks[h.Rack]
	if r == nil || r.hosts[h.Name] == nil {
		return false
	}
	old := r.hosts[h.Name]
	r.hosts[h.Name], b.fleet[h.Name] = h, h
	for group := range r.groups { // any order
		r.groups[group] += h.Groups[group] - old.Groups[group]
	}
	if n := b.nodes[h.Name]; n != nil {
		n.Host = h
		n.free += h.Memory - h.Used - (old.Memory - old.Used)
		n.freeVCPUs += h.FreeVCPUs() - old.FreeVCPUs()
		if h.Used < old.Used || h.Silent != old.Silent {
			n.wakeArrivals()
		}
	}
	return true
}

// wakeArrivals marks as due each lane with a move that waits for room on this host. Call it when
// the host may have gained room.
func (n *node) wakeArrivals() {
	for _, f := range n.arrivals {
		f.lane.due = f.lane.due || f.lacksRoom
	}
}

// Arrivals returns the moves that are bound for a host.
func (b *Book) Arrivals(host string) (moves []*Transfer) {
	if n := b.nodes[host]; n != nil {
		for _, f := range n.arrivals {
			moves = append(moves, f.Transfer)
		}
	}
	return moves
}

// A Grant gives a move a new share of the links. A Grant for a queued move also starts the move.
type Grant struct {
	Transfer *Transfer
	Share    Share
	Path     fleet.Rate // what its path carries with no other move on it
}

// Schedule says which moves to start, and which shares to change. It considers only the lanes in
// which a move has changed, unless all is set. It starts moves only until about maxOpen are open.
//
// The caller must call Update for each move that Schedule says to start, even if the caller does
// not start it.
func (b *Book) Schedule(all bool, maxOpen int) (grants []Grant) {
	for _, l := range b.lanes {
		if !all && !l.due {
			continue
		}
		l.decide(maxOpen)
		l.setExpectations()
		for _, f := range l.started {
			if f.Stage == Queued || f.Stage != Paused && f.next.differs(f.Share) {
				grants = append(grants, Grant{f.Transfer, f.next, f.rate})
			}
		}
	}
	return grants
}

// OpenMoves counts the moves that have started and have yet to pause, without the prepared ones that only wait.
func (b *Book) OpenMoves() (n int) {
	for _, l := range b.lanes {
		n += l.openMoves()
	}
	return n
}

// differs reports whether the change is worth a message to the source.
func (s Share) differs(from Share) bool {
	return s.Finish != from.Finish || s.Sweep != from.Sweep || s.Rate > from.Rate*(1+minShareChange) || s.Rate < from.Rate*(1-minShareChange) ||
		s.Storage > from.Storage*(1+minStorageChange) || s.Storage < from.Storage*(1-minStorageChange)
}

// Alternative returns the best other host for a move that is under way, or nil. The host has room
// beside all that is booked or planned there, and is not among the barred ones.
func (b *Book) Alternative(m *Transfer, barred map[string]string) *Host {
	f := b.byMove[m]
	if f == nil {
		return nil
	}
	f.to.take(f.room, -1)
	defer f.to.take(f.room, 1)
	again := *m
	again.Stage, again.Sent, again.Barred = Queued, 0, barred
	hasRoom := func(to *node, m *Transfer) bool {
		for _, other := range to.arrivals {
			if !other.started {
				to.book(&other.VM, 1)
				defer to.book(&other.VM, -1)
			}
		}
		return to != f.to && to.canBook(m)
	}
	if best := b.placer().bestHost(&again, 1, hasRoom); best != nil {
		return best.Host
	}
	return nil
}

// A flowList is flows in the order in which they should begin.
type flowList []*flow

func (l flowList) find(f *flow) (int, bool) {
	return slices.BinarySearchFunc(l, f, func(a, b *flow) int { return cmp.Compare(a.order, b.order) })
}

func (l *flowList) add(f *flow) {
	if i, found := l.find(f); !found {
		*l = slices.Insert(*l, i, f)
	}
}

func (l *flowList) remove(f *flow) {
	if i, found := l.find(f); found {
		*l = slices.Delete(*l, i, i+1)
	}
}
