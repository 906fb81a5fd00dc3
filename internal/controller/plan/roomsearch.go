package plan

import (
	"cmp"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// leftOutCost is the cost of a move that gets no host. An extra move costs 1.
const leftOutCost = 1 << 20

// A roomSearch looks for the fewest extra moves, by branch and bound. A move goes to a host that
// has room. If no host has room, residents leave a host until it does, and each of those residents
// is placed in the same way. A greedy pass comes first, and in a large fleet is usually the only
// pass.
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
	enough         int  // a cost at which the search stops
	isGreedy       bool // it trusts its guesses, and tries only one host that has room
	gathersScraps  bool // it allows many extra moves at once, each of a smaller VM than the one that waits for it
	furthest       int  // the most steps that the pass has had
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

	least, most int // the plan's cost once the move is booked, if it needs extra moves

	to   *node // once it has been chosen
	next int   // the first resident of that host which may yet be moved
}

// newRoomSearch returns a search in which the moves that must keep their destinations are already
// booked.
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
	if s.enough = enough; s.fitInSum(moves) {
		pass := func(isGreedy, gathersScraps bool) {
			s.isGreedy, s.gathersScraps, s.effortLeft, s.furthest = isGreedy, gathersScraps, max(effort, roomScans*len(s.hosts)), 0
			s.search(todo)
		}
		pass(true, false)
		pass(false, false)
		if s.bestCost >= leftOutCost {
			pass(true, true)
		}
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

// canAfford reports whether the search should go on if the plan's cost rises by more.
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
		if s.cost >= todo.least { // or else this plan has been tried
			s.goTo(todo.to, todo)
		}
	case s.cost < todo.most && s.canAfford(1):
		s.chooseResident(todo)
	}
}

// pay continues the search with cost added to the plan's cost.
func (s *roomSearch) pay(cost int, todo *agenda) {
	s.cost += cost
	s.search(todo)
	s.cost -= cost
}

func (s *roomSearch) goTo(to *node, todo *agenda) {
	step := roomStep{todo.move, to}
	s.apply(step, 1)
	if s.steps = append(s.steps, step); len(s.steps) > s.furthest {
		s.effortLeft, s.furthest = max(s.effortLeft, roomScans*len(s.hosts)), len(s.steps)
	}
	s.search(todo.rest)
	s.steps = s.steps[:len(s.steps)-1]
	s.apply(step, -1)
}

// chooseHost tries the fullest hosts that have room, then those where room is cheapest to make.
func (s *roomSearch) chooseHost(todo *agenda) {
	m, ranks, tried := todo.move, s.rank(todo.move.Job), hostsTried
	if s.isGreedy {
		tried = 1
	}
	for _, to := range s.shortlist(todo, tried, func(n *node, _ bool) (int, fleet.Bytes, bool) { return ranks[n.index], n.free, n.canBook(m) }) {
		s.goTo(to, todo)
	}
	if s.mayAdd(m.Job) && s.canAfford(1) && (todo.depth == 0 || todo.depth < longestChain && s.cost < todo.most) {
		s.chooseHostToEmpty(*todo)
	}
	if s.blocked[m] {
		s.pay(leftOutCost, todo.rest)
	}
}

// chooseHostToEmpty tries every host with one extra move, before it tries any with two, and so on.
func (s *roomSearch) chooseHostToEmpty(todo agenda) {
	hole, ranks, prospects := s.largestHole(), s.rank(todo.move.Job), s.prospects(todo.move.Job)
	departures := func(n *node, exact bool) int {
		return n.departuresFor(todo.move, func(r *Resident) (mayMove, fits bool) {
			if s.gathersScraps && r.Memory >= todo.move.VM.Memory {
				return false, false
			}
			if exact {
				s.effortLeft -= roomStepEffort
				return prospects(r, n)
			}
			return true, r.Memory <= hole
		})
	}
	s.effortLeft -= 4 * len(s.hosts) // a guess takes about so much longer than a look
	hosts := s.shortlist(&todo, hostsTried, func(n *node, exact bool) (int, fleet.Bytes, bool) {
		count := departures(n, exact)
		return count*rankCount + ranks[n.index], -n.free, count > 0
	})
	tryAll := func() {
		for _, todo.to = range hosts {
			if !s.isGreedy || todo.depth > 0 || s.cost+departures(todo.to, true) <= todo.most {
				s.search(&todo)
			}
		}
	}
	if todo.depth > 0 {
		tryAll()
		return
	}
	todo.most = s.cost
	for _, extra := range allowances {
		if s.gathersScraps && extra < allowances[len(allowances)-1] {
			continue
		}
		todo.least, todo.most = todo.most+1, s.cost+extra
		if s.canAfford(todo.least - s.cost) {
			tryAll()
		}
	}
}

// rankCount exceeds every rank.
const rankCount = 24

// rank returns the job's rank of each host, by the host's index. A lower rank is better.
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

// shortlist returns the hosts with the lowest scores that the move may go to, and no more than
// most. It computes a host's exact score only if a quick, optimistic score would put the host on
// the list.
func (s *roomSearch) shortlist(todo *agenda, most int, score func(n *node, exact bool) (first int, then fleet.Bytes, ok bool)) (hosts []*node) {
	type scored struct {
		first int
		then  fleet.Bytes
	}
	m, scores := todo.move, make([]scored, 0, most+1)
	s.effortLeft -= len(s.candidates(m))
	position := func(n *node, exact bool) (int, scored) {
		first, then, ok := score(n, exact)
		if !ok {
			return most, scored{}
		}
		at := len(scores)
		for at > 0 && (first < scores[at-1].first || first == scores[at-1].first && then < scores[at-1].then) {
			at--
		}
		return at, scored{first, then}
	}
	for _, n := range s.candidates(m) {
		if at, _ := position(n, false); at == most || n.rack == todo.leave || !s.allows(m, n) || !s.fastEnough(m, n) {
			continue
		}
		if at, score := position(n, true); at < most {
			kept := min(len(hosts)+1, most)
			scores, hosts = slices.Insert(scores, at, score)[:kept], slices.Insert(hosts, at, n)[:kept]
		}
	}
	return hosts
}

// What it is guessed to cost, in extra moves, to move a resident away.
const (
	costIfItFits    = 1
	costIfSmaller   = 3  // room has to be made for it in turn
	costIfNoEasier  = 6  // to place than the VM that needs its room
	costIfSameGroup = 12 // it needs a host of the very kind that is lacking
)

// departuresFor guesses how many extra moves would make room on the host, given whether each resident
// may move, and has somewhere to go. It is zero if the host has room already, or never can.
func (n *node) departuresFor(m *Transfer, prospects func(*Resident) (mayMove, fits bool)) (count int) {
	if n.Memory < m.VM.Memory || n.canBook(m) {
		return 0
	}
	costOf := func(r *Resident) int {
		switch mayMove, fits := prospects(r); {
		case !mayMove:
			return 0
		case fits:
			return costIfItFits
		case r.Memory < m.VM.Memory && !r.Policy.Spread && !r.Policy.SpreadRacks:
			return costIfSmaller
		}
		return costIfNoEasier
	}
	short := m.VM.Memory - n.free
	for _, cost := range [...]int{costIfItFits, costIfSmaller, costIfNoEasier} {
		for i := 0; short > 0 && i < len(n.Residents); i++ {
			if costOf(n.Residents[i]) == cost {
				short, count = short-n.Residents[i].Memory, count+cost
			}
		}
	}
	switch {
	case short > 0:
		return 0
	case !n.keepsApart(m):
		return count + costIfSameGroup
	}
	return max(count, 1)
}

// prospects returns a test of whether a resident may move, and has somewhere to go as things stand.
func (s *roomSearch) prospects(job *Job) func(r *Resident, from *node) (mayMove, fits bool) {
	type likeness struct {
		room
		fleet.Policy
	}
	fitting := map[likeness]bool{}
	return func(r *Resident, from *node) (bool, bool) {
		m := s.moveOf(r, from, job)
		if m == nil {
			return false, false
		}
		like := likeness{roomFor(&m.VM), m.VM.Policy}
		if len(m.profile.Curve) > 0 {
			like.group = r.Name // it may be too hot to go where its like can
		}
		if _, known := fitting[like]; !known {
			s.effortLeft -= len(s.hosts)
			fitting[like] = s.fitsSomewhere(m)
		}
		return true, fitting[like]
	}
}

// chooseResident tries each VM whose leaving brings the move nearer to fitting on its host.
func (s *roomSearch) chooseResident(todo *agenda) {
	m, to := todo.move, todo.to
	if !to.keepsApart(m) {
		s.moveGroupAway(todo)
		return
	}
	// Best is the smallest VM that is enough, or else the largest, of those that have somewhere to go.
	prospects, short := s.prospects(m.Job), m.VM.Memory-to.free
	fits := func(r *Resident) bool {
		_, fits := prospects(r, to)
		return fits
	}
	order := filter(to.Residents[todo.next:], func(r *Resident) bool { return !s.gathersScraps || r.Memory < m.VM.Memory })
	slices.SortStableFunc(order, func(a, b *Resident) int {
		return cmp.Or(trueFirst(fits(a), fits(b)), trueFirst(a.Memory >= short, b.Memory >= short), cmp.Compare(max(a.Memory, short), max(b.Memory, short)))
	})
	s.effortLeft -= roomStepEffort * len(order)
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
	most := then.most
	if leave == nil && then.to.free+extra.VM.Memory < then.move.VM.Memory {
		most-- // another VM will have to leave too
	}
	if s.cost >= most {
		return
	}
	s.moving[extra.VM.Name] = true
	s.pay(1, &agenda{move: extra, rest: then, depth: then.depth + 1, leave: leave, most: most})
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
