package plan

import (
	"cmp"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// leftOutCost is the cost of a move that gets no host. An extra move costs 1.
const leftOutCost = 1 << 20

// A roomSearch looks for the fewest extra moves, by branch and bound. A move goes to a host that has
// room, or else residents leave a host until it has, and each of those is placed in the same way.
// The first descent is greedy, and in a large fleet is usually the only one.
//
// A move is booked only once its host has room, so the steps can be carried out in their order.
type roomSearch struct {
	*placer
	fixed, loose []*Transfer              // that have a destination, and must keep it or need not
	optional     map[string]*Transfer     // by VM: earlier extra moves, which the search may use again
	blocked      map[*Transfer]bool       // the moves that may be left out
	mayAdd       func(*Job) bool          // the jobs that may get extra moves
	moving       map[string]bool          // by VM
	ranks        map[*Job][]int           // see rank
	made         map[residentOf]*Transfer // by moveOf

	steps, best    []roomStep
	cost, bestCost int
	enough         int // a cost at which the search stops
	effortLeft     int
}

type residentOf struct {
	*Resident
	job *Job
}

type roomStep struct {
	move *Transfer
	to   *node
}

// An agenda is a list of the moves that are still to be placed.
type agenda struct {
	move  *Transfer
	rest  *agenda
	depth int   // how many moves wait for this one, each for the next
	leave *rack // that the VM has to leave, or nil

	to   *node // once it has been chosen
	next int   // the first resident of that host which may yet be moved
}

// newRoomSearch begins with the moves made that have a destination and may not change it.
func newRoomSearch(n *network, moves, blocked []*Transfer, mayAdd func(*Job) bool, mayChange func(*Transfer) bool) *roomSearch {
	s := &roomSearch{
		placer: n.placer(), blocked: map[*Transfer]bool{}, mayAdd: mayAdd, made: map[residentOf]*Transfer{},
		moving: map[string]bool{}, optional: map[string]*Transfer{}, ranks: map[*Job][]int{},
	}
	for _, m := range blocked {
		s.blocked[m] = true
	}
	for _, m := range moves {
		s.moving[m.VM.Name] = true
		switch {
		case m.MakesRoom && s.mayAdd(m.Job) && mayChange(m):
			s.moving[m.VM.Name], s.optional[m.VM.Name] = false, m
		case m.To == "":
		case mayChange(m):
			s.loose = append(s.loose, m)
		default:
			s.fixed = append(s.fixed, m)
			s.apply(roomStep{m, s.node(m.To)}, 1)
		}
	}
	return s
}

// apply books a step, or with a count of -1 takes it back.
func (n *network) apply(step roomStep, count int) {
	m := step.move
	step.to.book(&m.VM, count)
	if m.freesRoom() {
		n.node(m.From).book(&m.VM, -count)
	}
}

// solve adds the cheapest steps that it can find for the moves, and reports whether any cost less than bound.
func (s *roomSearch) solve(moves []*Transfer, enough, bound, effort int) bool {
	var todo *agenda
	for _, m := range slices.Backward(moves) {
		todo = &agenda{move: m, rest: todo}
	}
	earlier, earlierCost := s.steps, s.cost
	s.steps, s.best, s.cost, s.bestCost = nil, nil, 0, bound
	s.enough, s.effortLeft = enough, effort+(len(moves)+roomScans*min(len(moves), len(s.blocked)))*len(s.hosts)
	if s.fitInSum(moves) {
		s.search(todo)
	}
	for _, step := range s.best {
		s.apply(step, 1)
		s.moving[step.move.VM.Name] = true
	}
	s.steps, s.cost = append(earlier, s.best...), earlierCost+s.bestCost
	return s.bestCost < bound
}

// fitInSum reports whether the open hosts together have the memory for the moves that come from other hosts.
func (s *roomSearch) fitInSum(moves []*Transfer) bool {
	var free fleet.Bytes
	for _, n := range s.hosts {
		if n.Open() {
			free += max(n.free, 0)
		}
	}
	for _, m := range moves {
		if !s.fleet[m.From].Open() && m.Within == "" {
			free -= m.VM.Memory
		}
	}
	return free >= 0
}

// canAfford reports whether a plan that costs so much more is still worth looking for.
func (s *roomSearch) canAfford(more int) bool {
	return s.cost+more < s.bestCost && s.bestCost > s.enough && s.effortLeft > 0
}

func (s *roomSearch) search(todo *agenda) {
	s.effortLeft -= roomStepEffort
	switch {
	case !s.canAfford(0):
	case todo == nil:
		s.best, s.bestCost = slices.Clone(s.steps), s.cost
	case todo.to == nil:
		s.chooseHost(todo)
	case todo.to.canBook(todo.move):
		s.goTo(todo.to, todo)
	default:
		s.chooseResident(todo)
	}
}

// pay searches on at a higher cost.
func (s *roomSearch) pay(cost int, todo *agenda) {
	s.cost += cost
	s.search(todo)
	s.cost -= cost
}

func (s *roomSearch) goTo(to *node, todo *agenda) {
	step := roomStep{todo.move, to}
	s.apply(step, 1)
	s.steps = append(s.steps, step)
	s.search(todo.rest)
	s.steps = s.steps[:len(s.steps)-1]
	s.apply(step, -1)
}

// chooseHost tries the fullest hosts that have room, then those where room is cheapest to make.
func (s *roomSearch) chooseHost(todo *agenda) {
	m, ranks := todo.move, s.rank(todo.move.Job)
	for _, to := range s.shortlist(todo, func(n *node) (int, fleet.Bytes, bool) { return ranks[n.index], n.free, n.canBook(m) }) {
		s.goTo(to, todo)
	}
	if s.mayAdd(m.Job) && todo.depth < longestChain && s.canAfford(1) {
		hole := s.largestHole()
		s.effortLeft -= len(s.hosts)
		for _, to := range s.shortlist(todo, func(n *node) (int, fleet.Bytes, bool) {
			count := n.departuresFor(m, hole)
			return count*rankCount + ranks[n.index], -n.free, count > 0
		}) {
			chosen := *todo
			chosen.to = to
			s.search(&chosen)
		}
	}
	if s.blocked[m] {
		s.pay(leftOutCost, todo.rest)
	}
}

// rankCount exceeds every rank.
const rankCount = 24

// rank has, for each host by its index, how little the job likes it.
func (s *roomSearch) rank(job *Job) []int {
	if s.ranks[job] == nil {
		for _, n := range s.hosts {
			rank := 8*int(n.Health) + int(job.Preferences.of(n.Host)-Preferred)
			if n.isLastResort() {
				rank += 4
			}
			s.ranks[job] = append(s.ranks[job], rank)
		}
	}
	return s.ranks[job]
}

// shortlist returns the few hosts with the least score that the move may go to.
func (s *roomSearch) shortlist(todo *agenda, score func(*node) (first int, then fleet.Bytes, ok bool)) (hosts []*node) {
	type scored struct {
		first int
		then  fleet.Bytes
	}
	m, scores := todo.move, make([]scored, 0, hostsTried+1)
	s.effortLeft -= len(s.candidates(m))
	for _, n := range s.candidates(m) {
		first, then, ok := score(n)
		at := len(scores)
		for ok && at > 0 && (first < scores[at-1].first || first == scores[at-1].first && then < scores[at-1].then) {
			at--
		}
		if ok && at < hostsTried && n.rack != todo.leave && s.allows(m, n) && s.fastEnough(m, n) {
			kept := min(len(hosts)+1, hostsTried)
			scores, hosts = slices.Insert(scores, at, scored{first, then})[:kept], slices.Insert(hosts, at, n)[:kept]
		}
	}
	return hosts
}

// departuresFor guesses how many extra moves would make room on the host, if VMs up to that size have
// somewhere to go. It is zero if the host has room already, or never can.
func (n *node) departuresFor(m *Transfer, hole fleet.Bytes) (count int) {
	if n.Memory < m.VM.Memory || n.canBook(m) {
		return 0
	}
	short := m.VM.Memory - n.free
	for _, r := range n.Residents {
		if short <= 0 {
			break
		}
		if r.Memory <= hole {
			short -= r.Memory
			count++
		}
	}
	if short > 0 {
		count += 2 // a larger VM has to leave, and another to make room for that
	}
	if count == 0 || !n.keepsApart(m) {
		count++
	}
	return count
}

// chooseResident tries each VM whose leaving brings the move nearer to fitting on its host.
func (s *roomSearch) chooseResident(todo *agenda) {
	m, to := todo.move, todo.to
	if !s.canAfford(1) {
		return
	}
	if !to.keepsApart(m) {
		s.moveGroupAway(todo)
		return
	}
	// Best is the smallest VM that is enough, or else the largest, of those that have somewhere to go.
	hole, short := s.largestHole(), m.VM.Memory-to.free
	order := slices.Clone(to.Residents[todo.next:])
	slices.SortStableFunc(order, func(a, b *Resident) int {
		return cmp.Or(trueFirst(a.Memory <= hole, b.Memory <= hole), trueFirst(a.Memory >= short, b.Memory >= short), cmp.Compare(max(a.Memory, short), max(b.Memory, short)))
	})
	s.effortLeft -= len(s.hosts) + roomStepEffort*len(order)
	var last *Transfer
	for _, r := range order {
		if extra := s.moveOf(r, to, m.Job); extra != nil && !extra.isLike(last) && s.canAfford(1) {
			then := *todo
			then.next, last = slices.Index(to.Residents, r)+1, extra
			s.moveAway(extra, nil, &then)
		}
	}
}

// isLike reports whether two extra moves from one host would fare alike. The other may be nil.
func (m *Transfer) isLike(other *Transfer) bool {
	return other != nil && roomFor(&m.VM) == roomFor(&other.VM) && m.VM.Policy == other.VM.Policy && len(other.profile.Curve) == 0 && len(other.Barred) <= len(m.Barred)
}

// moveGroupAway moves one of the VMs that keep the move off its host by being of its spread group.
func (s *roomSearch) moveGroupAway(todo *agenda) {
	near, leave := []*node{todo.to}, (*rack)(nil)
	if todo.move.VM.Policy.SpreadRacks {
		near, leave = s.hostsIn(todo.to.Rack), todo.to.rack
	}
	for _, n := range near {
		for _, r := range n.Residents {
			if r.Group == todo.move.VM.Group && !s.moving[r.Name] {
				if extra := s.moveOf(r, n, todo.move.Job); extra != nil {
					extra.VM.Policy.Spread, extra.VM.Policy.SpreadRacks = true, leave != nil
					s.moveAway(extra, leave, todo)
				}
				return
			}
		}
	}
}

func (s *roomSearch) moveAway(extra *Transfer, leave *rack, then *agenda) {
	s.moving[extra.VM.Name] = true
	s.pay(1, &agenda{move: extra, rest: then, depth: then.depth + 1, leave: leave})
	delete(s.moving, extra.VM.Name)
}

// moveOf returns a new extra move of the resident, or nil if the resident must stay.
func (s *roomSearch) moveOf(r *Resident, from *node, job *Job) *Transfer {
	earlier, known := job.Bystanders[r.Name]
	switch planned := s.optional[r.Name]; {
	case s.moving[r.Name] || !from.CanSend() || from.Down:
		return nil
	case planned != nil && planned.Job == job && planned.From == from.Name:
		return planned
	case planned != nil || known && earlier == nil:
		return nil
	case s.made[residentOf{r, job}] != nil:
		return s.made[residentOf{r, job}]
	}
	m := &Transfer{}
	if s.made[residentOf{r, job}] = m; known {
		*m = *earlier
	} else {
		m.VM = fleet.Spec{Name: r.Name, Group: r.Group, Memory: r.Memory, Guest: fleet.Guest{CPUs: r.VCPUs}, Policy: r.Policy, Hypervisor: r.Hypervisor}
		m.Barred, m.profile = job.Exclusions, precopy.Profile{Memory: r.Memory, NonZero: r.Memory}
	}
	m.Job, m.From, m.MakesRoom = job, from.Name, true
	return m
}
