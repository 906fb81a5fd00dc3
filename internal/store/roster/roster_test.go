package roster

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

func addr(i int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}) }

func addrs(n int) (all []netip.Addr) {
	for i := range n {
		all = append(all, addr(i))
	}
	return all
}

// reports reads a story's members, the first of which is deciding:
//
//   - out of reach
//     w7    waiting, with a disk at index 7 (w0: empty)
//     r7    the same, just restored from a backup; o7 was restored long ago
//     i7    the same as w7, but the disk is intact
//     u7    unfit, with a disk at index 7; c7 knows that index to be confirmed; d's disk is unreadable
//     x7    waiting, with another list of members
//     f7    founding, from a disk at index 7
//     v, V  voting in a cluster of all the members; V leads, and the rest know it
//     l, L  learning in that cluster; L has caught up
func reports(story string) (self Report, others []Report) {
	words := strings.Fields(story)
	var seats []Seat
	for i, word := range words {
		seats = append(seats, Seat{addr(i), "old", word != "l"})
	}
	for i, word := range words {
		r := Report{Addr: addr(i), Members: addrs(len(words)), Ticket: "new"}
		var index uint64
		fmt.Sscan(word[1:], &index)
		if index > 0 {
			r.Disk = Position{Epoch: 1, Index: index}
		}
		switch word[0] {
		case '-':
			continue
		case 'w':
			r.Stage = Waiting
		case 'i':
			r.Stage, r.Intact = Waiting, true
		case 'u':
			r.Stage = Unfit
		case 'c':
			r.Stage, r.Disk.Confirmed = Unfit, index
		case 'd':
			r.Stage, r.Unreadable = Waiting, true
		case 'x':
			r.Stage, r.Members = Waiting, addrs(len(words)+2)
		case 'r':
			r.Stage, r.Disk.Restored = Waiting, true
		case 'o':
			r.Stage, r.LapsedRestore = Waiting, true
		case 'f':
			r.Stage, r.Cluster, r.Seats = Founding, Cluster{Incarnation: word, Epoch: 2, Origin: r.Disk}, []Seat{{r.Addr, r.Ticket, true}}
			r.Leads, r.HasLeader = true, true
		case 'l', 'L':
			r.Stage, r.Ticket, r.Cluster, r.Seats, r.HasLeader = Learning, "old", Cluster{Incarnation: "old", Epoch: 1}, seats, true
			if word == "L" {
				r.Stage, seats[i].Voter = CaughtUp, false
			}
		default:
			r.Stage, r.Ticket, r.Cluster, r.Seats = Voting, "old", Cluster{Incarnation: "old", Epoch: 1}, seats
			r.Leads, r.HasLeader = word == "V", strings.Contains(story, "V")
		}
		others = append(others, r)
	}
	others[0].Witnesses = Tickets(others[1:])
	return others[0], others[1:]
}

func TestNext(t *testing.T) {
	tests := []struct{ name, story, want string }{
		{"a first start needs everybody", "w0 w0 -", "stay"},
		{"and then the lowest address founds", "w0 w0 w0", "found"},
		{"the best disk founds", "w9 w7 w0", "found"},
		{"a worse one does not", "w7 w9 w0", "stay"},
		{"a majority waits for the missing member", "w9 w7 -", "stay"},
		{"unless its disks cannot be old", "i9 i7 -", "found, reluctantly"},
		{"one such disk is not enough", "i9 w7 -", "stay"},
		{"an unfit member is present", "w7 w7 u9", "found"},
		{"but is waited for beside an empty disk", "w7 w0 u9", "stay"},
		{"or if it has a confirmed write that the others lack", "w7 w7 c9", "stay"},
		{"and not if it has none", "w9 w0 c9", "found"},
		{"an unreadable disk gives way to a sound one", "w9 d d", "found"},
		{"but not to empty ones", "w0 w0 d", "stay"},
		{"a member with another list stops a founding", "i9 i9 x7", "stay"},
		{"a minority never founds", "w9 - -", "stay"},
		{"a returning member waits for a seat, whatever its disk", "w9 V v", "stay"},
		{"and sits out an election", "w9 v v", "stay"},
		{"a founder is not raced", "w7 w7 f7", "stay"},
		{"the last voter gives up at once", "v w0 w0", "leave"},
		{"but waits for a silent fellow", "v w7 -", "stay"},
		{"unless the other's disk cannot be old", "v i7 -", "leave, reluctantly"},
		{"as that of a learner which has caught up cannot", "v L -", "leave, reluctantly"},
		{"and the learner agrees", "L v -", "leave, reluctantly"},
		{"but not before it has", "v l -", "stay"},
		{"a voter that is cut off keeps its seat", "v - -", "stay"},
		{"two voters of three can elect", "v v w0", "stay"},
		{"two of five cannot", "v v w0 w0 w0", "leave"},
		{"a learner outlives its leader", "l w7 -", "leave"},
		{"a founder gives way to a better disk", "f7 w9 w0", "leave"},
		{"and to a cluster that serves", "f9 V v", "leave"},
		{"of two founders the better stays", "f9 f7 w0", "stay"},
		{"and the worse leaves", "f7 f9 w0", "leave"},
		{"a restored disk is the best", "r1 w9 w9", "found"},
		{"a cluster that began without it gives way", "V v r1", "leave"},
		{"and so does a founder", "f9 w9 r1", "leave"},
		{"but not to a restore of long ago", "V v o1", "stay"},
	}
	for _, test := range tests {
		step := Next(reports(test.story))
		got := string(step.Action)
		if step.Reluctant {
			got += ", reluctantly"
		}
		if got != test.want {
			t.Errorf("%s (%s): got %s, because %s; want %s", test.name, test.story, got, step.Why, test.want)
		}
	}
}

// A world is members and the Raft clusters that they make, with Raft reduced to
// its rule: a cluster can commit if a quorum of its voters run it and reach its
// leader.
type world struct {
	*testing.T
	seed    uint64
	members []Report
	up, cut []bool
	seats   map[Cluster][]Seat
	heard   [][]Report // an earlier poll of each member's, which it may still act on
	served  []Cluster  // in order
	serial  int64

	// The writes are numbered, and each log holds all up to some number.
	holds     []int           // by member, what its disk has
	logs      map[Cluster]int // what its leader has
	confirmed int
	copies    []disk // earlier disks, of the minority whose disks may be bad
	random    *rand.Rand
}

type disk struct {
	position  Position
	lastEpoch int64
	holds     int
}

func (w *world) wait(i int) {
	w.serial++
	w.members[i] = Report{Addr: addr(i), Members: addrs(len(w.members)), Ticket: fmt.Sprint(w.serial), Stage: Waiting, Disk: w.members[i].Disk, LastEpoch: max(w.members[i].LastEpoch, 1)}
}

// leader is the lowest voter that has a quorum, or -1.
func (w *world) leader(c Cluster) int {
	var alive []int
	for i, m := range w.members {
		if seat, _ := SeatOf(w.seats[c], m); w.up[i] && m.Cluster == c && seat.Voter && (!w.cut[i] || voters(w.seats[c]) == 1) {
			alive = append(alive, i)
		}
	}
	if len(alive) < majority(voters(w.seats[c])) {
		return -1
	}
	return alive[0]
}

func (w *world) report(i int) Report {
	r := w.members[i]
	if r.Stage != Waiting {
		leader := w.leader(r.Cluster)
		_, seated := SeatOf(w.seats[r.Cluster], r)
		r.Seats, r.Leads, r.HasLeader = w.seats[r.Cluster], leader == i, leader == i || seated && leader >= 0 && !w.cut[i]
	}
	return r
}

func (w *world) poll(i int) (others []Report) {
	for j := range w.members {
		if j != i && w.up[j] && !w.cut[i] && !w.cut[j] {
			others = append(others, w.report(j))
		}
	}
	return others
}

func (w *world) round(i int, others []Report) {
	if !w.up[i] {
		return
	}
	m, self := &w.members[i], w.report(i)
	if m.Stage == Unfit {
		return
	}
	if m.Stage = Mature(self, self.HasLeader); self.Stage == Learning && m.Stage == CaughtUp || self.Stage == Founding && m.Stage == Voting {
		w.keep(i)
	}
	m.Served = m.Served || w.report(i).Serving()
	self = w.report(i)
	step := Next(self, others)
	if m.Stage == Waiting {
		m.Witnesses = Tickets(others)
		for _, r := range others {
			m.LastEpoch = max(m.LastEpoch, r.LastEpoch, r.Cluster.Epoch)
		}
	}
	switch step.Action {
	case Found:
		w.serial++
		m.Stage, m.Cluster = Founding, step.Cluster
		m.Cluster.Incarnation = fmt.Sprint(w.serial)
		m.Cluster.Epoch += w.random.Int64N(1e9) // its clock may say anything
		m.LastEpoch, w.logs[m.Cluster] = m.Cluster.Epoch, w.holds[i]
		w.seats[m.Cluster] = []Seat{{m.Addr, m.Ticket, true}}
	case Join:
		m.Stage, m.Cluster, m.Witnesses = Learning, step.Leader.Cluster, step.Leader.Witnesses
	case Leave:
		intact := m.Intact || m.Disk.Epoch == m.Cluster.Epoch
		w.wait(i)
		m.Intact = intact
	default:
		if change, ok := Reseat(self, others); ok && self.Leads {
			if change.Edit == Promote {
				w.keep(i)
			}
			seats := slices.DeleteFunc(slices.Clone(self.Seats), func(s Seat) bool { return s == change.Seat })
			if change.Edit != Retire {
				change.Seat.Voter = change.Seat.Voter || change.Edit == Promote
				seats = append(seats, change.Seat)
			}
			w.seats[self.Cluster] = seats
		}
	}
}

func (w *world) keep(i int) {
	m := &w.members[i]
	w.holds[i] = w.logs[m.Cluster]
	m.Disk = Position{Epoch: m.Cluster.Epoch, Index: uint64(w.holds[i])}
}

// write confirms a write on as few disks as Raft allows, if member i leads.
func (w *world) write(i int) {
	leader := w.report(i)
	if !w.up[i] || !leader.Leads || !leader.Serving() {
		return
	}
	w.confirmed++
	w.logs[leader.Cluster] = w.confirmed
	w.keep(i)
	needed := majority(voters(leader.Seats)) - 1
	for _, j := range w.random.Perm(len(w.members)) {
		if seat, _ := SeatOf(leader.Seats, w.members[j]); j != i && needed > 0 && seat.Voter && w.up[j] && !w.cut[j] {
			w.keep(j)
			needed--
		}
	}
}

// spoil gives one of a minority an earlier disk, which at first is empty, or makes it unfit.
func (w *world) spoil(i int, unfit bool) {
	i %= len(w.copies)
	m := &w.members[i]
	if !unfit {
		earlier := w.copies[i]
		w.copies[i] = disk{m.Disk, m.LastEpoch, w.holds[i]}
		m.Disk, m.LastEpoch, w.holds[i] = earlier.position, earlier.lastEpoch, earlier.holds
	}
	if w.wait(i); unfit {
		m.Stage = Unfit
	}
}

func (w *world) judge() {
	for i := range w.members {
		r := w.report(i)
		if !w.up[i] || !r.Serving() {
			continue
		}
		if w.copies != nil && w.logs[r.Cluster] < w.confirmed {
			w.Fatalf("seed %d: %v serves with %d of %d confirmed writes", w.seed, r.Cluster, w.logs[r.Cluster], w.confirmed)
		}
		if at := slices.Index(w.served, r.Cluster); at < 0 {
			w.served = append(w.served, r.Cluster)
		} else if at < len(w.served)-1 {
			w.Fatalf("seed %d: %v serves after %v has", w.seed, r.Cluster, w.served[at+1])
		}
	}
}

// Reluctance is left out, and polls may be old: safety must depend on neither.
func TestIncarnationsServeInTurnAndTheStoreRecovers(t *testing.T) {
	playWorlds(t, false)
}

func TestAMinorityOfBadDisksLosesNoWrite(t *testing.T) { playWorlds(t, true) }

var worlds = flag.Uint64("worlds", 400, "how many random histories each test of the model plays")

// playWorlds either spoils only a minority of the disks, or wipes any and has an operator waive any.
func playWorlds(t *testing.T, minority bool) {
	t.Parallel()
	for seed := range *worlds {
		n := 3 + 2*int(seed%2)
		w := &world{T: t, seed: seed, members: make([]Report, n), up: make([]bool, n), cut: make([]bool, n), heard: make([][]Report, n), seats: map[Cluster][]Seat{}}
		for i := range n {
			w.up[i] = true
			w.wait(i)
		}
		random := rand.New(rand.NewPCG(seed, 0))
		w.holds, w.logs, w.random = make([]int, n), map[Cluster]int{}, rand.New(rand.NewPCG(seed, 1))
		steps, calm := 450, 5
		if minority {
			w.copies = make([]disk, n/2)
			steps, calm = 1000, 50*int(seed/2%3)
		}
		for range steps {
			w.happen(random.IntN(n), random.IntN(50+calm))
			w.judge()
		}

		copy(w.up, slices.Repeat([]bool{true}, n))
		clear(w.cut)
		for i, m := range w.members {
			if m.Stage == Unfit {
				w.wait(i)
			}
		}
		for turn := range 30 * n {
			w.round(turn%n, w.poll(turn%n))
			w.judge()
		}
		for i := range n {
			if r := w.report(i); !r.Serving() {
				t.Fatalf("seed %d: with the faults over, member %d is still %s: %s", seed, i, r.Stage, Next(r, w.poll(i)).Why)
			}
		}
	}
}

func (w *world) happen(i, event int) {
	switch event {
	case 0:
		if w.copies != nil {
			w.spoil(i, w.random.IntN(3) == 0)
			return
		}
		w.members[i].Disk = Position{}
		w.wait(i)
	case 1, 2:
		w.wait(i)
	case 3:
		w.up[i] = false
	case 4:
		w.cut[i] = true
	case 5, 6, 7, 8, 9:
		w.up[i], w.cut[i] = true, false
	case 10, 11:
		w.heard[i] = w.poll(i)
	case 12, 13:
		w.round(i, w.heard[i])
	case 14:
		if w.copies == nil {
			w.members[i].Waived = w.members[i].Members
		}
	case 15, 16, 17, 18, 19:
		w.write(i)
	default:
		w.round(i, w.poll(i))
	}
}

func TestARestoredMemberDoesNotGiveUpItsBackup(t *testing.T) {
	for story, want := range map[string]Action{"w1 V v": Join, "r1 V v": Stay, "o1 V v": Stay} {
		self, others := reports(story)
		others[0].Seats[0].Ticket = self.Ticket
		if step := Next(self, others); step.Action != want {
			t.Errorf("%s: got %s, because %s", story, step.Action, step.Why)
		}
	}
}

// A member with a new ticket may have served another cluster since the founder saw its disk.
func TestAFoundersFirstMajorityIsOfTheTicketsThatItSaw(t *testing.T) {
	self, others := reports("w9 w7 w7")
	others[0].Ticket = "newer"
	if step := Next(self, others); step.Action != Stay {
		t.Errorf("after one poll with these tickets: got %s, because %s", step.Action, step.Why)
	}
	founder, others := reports("f9 w0 w7")
	others[0].Ticket = "newer"
	if change, _ := Reseat(founder, others); change.Seat.Addr != others[1].Addr {
		t.Errorf("got %+v; want a seat for the member that has not restarted", change)
	}
	if step := Next(founder, others[:1]); step.Action != Leave {
		t.Errorf("with only the restarted member in reach: got %s", step.Action)
	}
}

func TestCovers(t *testing.T) {
	c := Cluster{Epoch: 9, Origin: Position{Epoch: 7, Index: 50}, WholeSince: 5}
	for disk, want := range map[Position]bool{
		{}: true, {Epoch: 9, Index: 99}: true, {Epoch: 7, Index: 50}: true, {Epoch: 5, Index: 99}: true,
		{Epoch: 7, Index: 51}: false, {Epoch: 8}: false, {Epoch: 10}: false, {Epoch: 4}: false,
	} {
		if c.Covers(disk) != want {
			t.Errorf("%+v: want %v", disk, want)
		}
	}
}

func TestAFounderThatIsReadyGoesBeforeAnEqualOneThatIsLoading(t *testing.T) {
	ready, others := reports("f7 f7 w7")
	loading, waiting := others[0], others[1]
	loading.Cluster.Incarnation, loading.Seats = "z", nil
	if step := Next(ready, []Report{loading, waiting}); step.Action != Stay {
		t.Errorf("the founder: got %s, because %s", step.Action, step.Why)
	}
	ready.Seats = append(ready.Seats, Seat{Addr: waiting.Addr, Ticket: waiting.Ticket})
	if step := Next(waiting, []Report{loading, ready}); step.Action != Join || step.Leader.Addr != ready.Addr {
		t.Errorf("the third member: got %s, because %s", step.Action, step.Why)
	}
}

func TestAMemberThatHasJustStartedHasNotedNoEpoch(t *testing.T) {
	founder, others := reports("f9 w7 w7 - -")
	others[0].LastEpoch, others[1].Stage = founder.Cluster.Epoch, Starting
	if change, made := Reseat(founder, others); made {
		t.Errorf("got %+v, with the epoch noted by two of five", change)
	}
}

func TestEveryMemberNamesOnlyTheMissingOneAndTheWayOn(t *testing.T) {
	for story, missing := range map[string]int{"w7 v -": 2, "v w7 -": 2, "w7 w7 -": 2, "w7 w7 v v -": 4} {
		if got, want := Next(reports(story)).Why, waitFor([]netip.Addr{addr(missing)}).Why; got != want {
			t.Errorf("%s: got %q; want %q", story, got, want)
		}
	}
}

// Two founders of five members cannot see each other, and member 2 sees both. No disk is bad. Members 0 and 1
// write their disks under the higher epoch, so the other three must not serve under the lower one.
func TestAFoundingThatFailedOutranksNoConfirmedWrite(t *testing.T) {
	w := &world{T: t, members: make([]Report, 5), up: slices.Repeat([]bool{true}, 5), cut: make([]bool, 5), seats: map[Cluster][]Seat{}}
	w.holds, w.logs, w.random, w.copies = make([]int, 5), map[Cluster]int{}, rand.New(rand.NewPCG(0, 1)), []disk{}
	for i, index := range []uint64{9, 7, 7, 9, 7} {
		w.members[i].Disk = Position{Epoch: 1, Index: index}
		w.wait(i)
		w.members[i].Intact = true
	}
	play := func(rounds int, actors []int, inReach ...int) {
		for range rounds {
			for _, i := range actors {
				w.round(i, filter(w.poll(i), func(r Report) bool { return slices.Contains(inReach, slices.Index(r.Members, r.Addr)) }))
				w.write(i)
				w.judge()
			}
		}
	}
	w.members[0].LastEpoch = 1e12 // as if its clock were ahead
	play(2, []int{0}, 1, 2)
	play(2, []int{3}, 2, 4)
	play(1, []int{2}, 0, 1)
	play(10, []int{0, 1}, 0, 1, 2)
	play(20, []int{2, 3, 4}, 2, 3, 4)

	all := []int{0, 1, 2, 3, 4}
	for _, i := range all {
		w.wait(i)
	}
	play(30, all, all...)
	if !w.report(0).Serving() {
		t.Error("the store does not serve")
	}
}

func TestOnlyAWitnessNotesAnEpoch(t *testing.T) {
	founder, others := reports("f9 w7 w7 w7 -")
	others[1].LastEpoch = founder.Cluster.Epoch - 1
	others[2].LastEpoch, others[2].Ticket = founder.Cluster.Epoch, "newer"
	if change, made := Reseat(founder, others); made {
		t.Errorf("got %+v, with the epoch noted by two witnesses of five", change)
	}
}

func TestASupersededFounderBeginsAgain(t *testing.T) {
	founder, others := reports("f9 w7 w7 - -")
	others[0].LastEpoch = founder.Cluster.Epoch + 1
	if step := Next(founder, others); step.Action != Leave {
		t.Errorf("got %s, although one of its two witnesses will not join", step.Action)
	}
}
