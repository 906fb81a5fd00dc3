package plan

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// house is run, for VMs that may be moved to make room.
func (w *world) house(k kind, count int, hosts ...string) []*Transfer {
	moves := w.run(k, count, hosts...)
	for _, m := range moves {
		w.Fleet[m.From].Residents = w.Fleet[m.From].Residents.With(m.VM)
	}
	w.job.Bystanders = Bystanders{}
	return moves
}

// checkPlan makes the moves wave by wave, with every VM of a wave on both its hosts at once.
func checkPlan(t *testing.T, f Fleet, moves []*Transfer) {
	t.Helper()
	n := newNetwork(f)
	for _, wave := range inWaves(moves) {
		for _, m := range wave {
			if to := n.node(m.To); !to.canBook(m) || !to.Open() {
				t.Fatalf("%s cannot go to %s in wave %d", m.VM.Name, m.To, m.Wave)
			}
			n.node(m.To).book(&m.VM, 1)
		}
		for _, m := range wave {
			n.node(m.From).book(&m.VM, -1)
		}
	}
	if slices.Contains(Simulate(f, moves), fleet.Forever) {
		t.Fatal("the schedule never makes one of the moves")
	}
	again := Clone(moves)
	if extra, blockers := Unblock(f, again, Place(f, again)); len(extra)+len(blockers) > 0 {
		t.Fatalf("planning again adds %d moves and the blockers %v", len(extra), blockers)
	}
	for i, m := range again {
		if m.To != moves[i].To {
			t.Fatalf("planning again sends %s to %q, and not to %s", m.VM.Name, m.To, moves[i].To)
		}
	}
}

// drawTightFleet fills four or five small hosts, and drains the first. It returns a move for every VM.
func drawTightFleet(seed uint64) (w *world, all []*Transfer) {
	d := rand.New(rand.NewPCG(seed, 0))
	w = newWorld(4+d.IntN(2), 1, 12*gib, 10*fleet.Gbit)
	w.Fleet["r2h0"].Rack = "r1"
	for name, h := range fleet.InOrder(w.Fleet) {
		for full := fleet.Bytes(7+d.IntN(5)) * gib; h.Used < full && len(h.Residents) < 4; {
			k := quiet(fmt.Sprint("g", len(all)), min(fleet.Bytes(1+d.IntN(7))*gib, full-h.Used))
			if d.IntN(8) == 0 && h.Groups["apart"] == 0 {
				k.group, k.policy.Spread = "apart", true
			}
			m := w.run(k, 1, name)[0]
			m.VM.Name = fmt.Sprint("vm", len(all))
			all, h.Residents = append(all, m), h.Residents.With(m.VM)
		}
	}
	w.job.Bystanders = Bystanders{}
	w.drain(filter(all, func(m *Transfer) bool { return m.From == "r0h0" }))
	return w, all
}

// fewestExtraMoves tries every sequence of up to so many moves of other VMs, each moved once, and then
// every way to place the drained ones. It returns -1 if none will do.
func fewestExtraMoves(w *world, all []*Transfer, most int) int {
	p, moved := newNetwork(w.Fleet).placer(), map[*Transfer]bool{}
	tryHosts := func(m *Transfer, then func() bool) bool {
		return slices.ContainsFunc(p.hosts, func(to *node) bool {
			if moved[m] || !to.Open() || to.Name == m.From || !to.canBook(m) {
				return false
			}
			shift := func(count int) {
				to.book(&m.VM, count)
				p.node(m.From).book(&m.VM, -count)
				moved[m] = count > 0
			}
			shift(1)
			defer shift(-1)
			return then()
		})
	}
	var fits func(extra, placed int) bool
	fits = func(extra, placed int) bool {
		if extra > 0 {
			return slices.ContainsFunc(all[len(w.moves):], func(m *Transfer) bool { return tryHosts(m, func() bool { return fits(extra-1, 0) }) })
		}
		return placed == len(w.moves) || tryHosts(w.moves[placed], func() bool { return fits(0, placed+1) })
	}
	for extra := range most + 1 {
		if fits(extra, 0) {
			return extra
		}
	}
	return -1
}

var tightFleets = flag.Uint64("fleets", 400, "how many small fleets to compare with the best plan")

func TestRoomIsMadeWithTheFewestMoves(t *testing.T) {
	const most = 4
	needed := map[int]int{}
	for seed := range *tightFleets {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, all := drawTightFleet(seed)
			want, got := fewestExtraMoves(w, all, most), -1
			if v := Admit(w.Fleet, nil, w.moves); len(v.Blockers) == 0 {
				got = len(v.Extra)
				checkPlan(t, w.Fleet, slices.Concat(w.moves, v.Extra))
			}
			if needed[want]++; got != want && (want >= 0 || got <= most) {
				t.Errorf("the plan has %d extra moves, and the best has %d (-1: there is no plan)", got, want)
			}
		})
	}
	t.Log("fleets by the extra moves that they need:", needed)
	if needed[1] < 20 || needed[2] < 5 || needed[3] == 0 {
		t.Error("the drawn fleets are too easy")
	}
}

// fullFleet has 4,000 hosts that all carry the same 24 GiB, and drains the first so many racks.
func fullFleet(racks, percentFull int) *world {
	w := newWorld(100, 40, 24*gib*100/fleet.Bytes(percentFull), 100*fleet.Gbit)
	for name, h := range fleet.InOrder(w.Fleet) {
		var rack int
		fmt.Sscanf(h.Rack, "r%d", &rack)
		h.Link, h.Cordoned = 25*fleet.Gbit, rack < racks
		for size, count := range []int{12, 10, 4, 2, 2} { // no two hosts' VMs write alike, so that they do not end together
			writes := []fleet.Rate{1, 5, 20, 60, 200}[size] * fleet.MBps * (1 + fleet.Rate(len(w.moves)%97)/500)
			if moves := w.house(kind{fmt.Sprint(name, "-", size), 256 * fleet.MiB << size, writes, 0.3, fleet.DefaultPolicy}, count, name); h.Cordoned {
				w.move(moves, "")
			}
		}
	}
	return w
}

func TestAFullFleetNeedsOneExtraMoveForEachVMThatFitsNowhere(t *testing.T) {
	w := fullFleet(2, 90)
	v := Admit(w.Fleet, nil, w.moves)
	if len(v.Blockers) > 0 || len(v.Extra) != 160 || v.Estimate > scale(v.WireBound, 1.25) {
		t.Fatalf("%d blockers, %d extra moves, and an estimate of %v for a bound of %v", len(v.Blockers), len(v.Extra), v.Estimate, v.WireBound)
	}
	checkPlan(t, w.Fleet, slices.Concat(w.moves, v.Extra))
}

func BenchmarkMakingRoom(b *testing.B) {
	for _, c := range [][2]int{{1, 80}, {1, 90}, {1, 97}, {10, 80}, {10, 85}, {10, 88}, {10, 89}, {10, 91}} {
		b.Run(fmt.Sprintf("%d racks at %d%%", c[0], c[1]), func(b *testing.B) {
			w := fullFleet(c[0], c[1])
			for b.Loop() {
				v := Admit(w.Fleet, nil, Clone(w.moves))
				b.ReportMetric(v.Estimate.Seconds(), "estimate-s")
				b.ReportMetric(float64(len(v.Extra)), "extra")
				b.ReportMetric(float64(len(v.Blockers)), "blockers")
			}
		})
	}
}

func TestSmallVMsLeaveTheHolesOfLargeOnes(t *testing.T) {
	w := newWorld(2, 3, 16*gib, 10*fleet.Gbit)
	w.house(quiet("large", 8*gib), 3, hostsOf("r1", 3)...)
	w.house(quiet("medium", 4*gib), 2, "r1h1", "r1h2")
	w.drain(w.house(quiet("small", gib), 6, "r0h0", "r0h1"))
	if blockers := Place(w.Fleet, w.moves); len(blockers) > 0 || slices.ContainsFunc(w.moves, func(m *Transfer) bool { return m.To == "r1h0" }) {
		t.Errorf("a small VM takes the only room for a large one, or is blocked: %v", blockers)
	}
}

func TestOrdersFitOneAfterAnotherIfTheyFitTogether(t *testing.T) {
	fitted := 0
	for seed := range *tightFleets {
		w, all := drawTightFleet(seed)
		w.Fleet["r3h0"].Memory += 8 * gib
		second := filter(all, func(m *Transfer) bool { return m.From == "r1h0" })
		together := Clone(slices.Concat(w.moves, second))
		first := append(w.moves, Admit(w.Fleet, nil, w.moves).Extra...)
		w.Fleet["r1h0"].Cordoned = true
		if len(Admit(w.Fleet, nil, together).Blockers) > 0 {
			continue
		}
		fitted++
		first = filter(first, func(m *Transfer) bool { return m.From != "r1h0" }) // the second order takes those over
		if blockers := Admit(w.Fleet, first, Clone(second)).Blockers; len(blockers) > 0 {
			t.Errorf("seed %d: the second order is refused: %s", seed, blockers[0].Reason)
		}
	}
	if t.Log(fitted, "pairs of orders fit together"); fitted < 50 {
		t.Error("the drawn fleets are too full")
	}
}

func TestRoomIsMadeAtTheCostOfAnotherJobsCopy(t *testing.T) {
	w := newWorld(4, 1, 8*gib, 10*fleet.Gbit)
	w.house(quiet("other", 2*gib), 6, "r1h0", "r2h0")
	ahead := w.run(quiet("later", 2*gib), 1, "r3h0")
	ahead[0].Job, ahead[0].To, ahead[0].Stage, w.Fleet["r3h0"].Cordoned = &Job{Ahead: true}, "r1h0", Copying, true
	w.drain(w.house(quiet("big", 4*gib), 1, "r0h0"))
	if v := Admit(w.Fleet, ahead, w.moves); len(v.Blockers) > 0 || len(v.Extra) != 1 || !ahead[0].Evicted {
		t.Errorf("the verdict is %+v, and the copy is evicted: %v", v, ahead[0].Evicted)
	}
}

// drawFeasibleFleet fills about a hundred hosts, moves some of their VMs back to r0, and then scatters the
// room that those have left. So r0 can be drained, although hardly any memory will then be free.
func drawFeasibleFleet(seed uint64, percentFull int) *world {
	d := rand.New(rand.NewPCG(seed, 1))
	w := newWorld(8, 12, 16*gib, 8*fleet.Gbit)
	p := newNetwork(w.Fleet).placer()
	drained, others := p.hosts[:12], p.hosts[12:]
	var vms []*Transfer
	put := func(m *Transfer, hosts []*node, choose func([]*node) *node) bool {
		if hosts = filter(hosts, func(n *node) bool { return n.Name != m.From && n.canBook(m) }); len(hosts) == 0 {
			return false
		}
		if m.From != "" {
			p.node(m.From).book(&m.VM, -1)
		}
		m.From = choose(hosts).Name
		p.node(m.From).book(&m.VM, 1)
		return true
	}
	anyOf := func(hosts []*node) *node { return hosts[d.IntN(len(hosts))] }
	for left := 16 * gib * fleet.Bytes(len(others)*percentFull) / 100; left > 0; {
		m := &Transfer{Job: w.job, VM: fleet.Spec{Name: fmt.Sprint("vm", len(vms)), Memory: gib << []int{3, 3, 2, 2, 1, 1, 0}[d.IntN(7)], Policy: fleet.DefaultPolicy}}
		if len(vms) < 7 {
			m.VM.Group, m.VM.Memory, m.VM.Policy.SpreadRacks = "byrack", 2*gib, true
		} else if len(vms) < 6+len(others) {
			m.VM.Group, m.VM.Memory, m.VM.Policy.Spread = "byhost", gib, true
		}
		if put(m, others, anyOf) {
			vms, left = append(vms, m), left-m.VM.Memory
		}
	}
	for _, i := range d.Perm(len(vms)) {
		put(vms[i], filter(drained, func(n *node) bool { return n.free >= vms[i].VM.Memory+2*gib }), anyOf)
	}
	for _, i := range d.Perm(len(vms))[:200] {
		if w.Fleet[vms[i].From].Rack != "r0" {
			put(vms[i], others, func(hosts []*node) *node {
				return slices.MaxFunc(hosts, func(a, b *node) int { return int(a.free - b.free) })
			})
		}
	}
	w.drainFirstRackOf(vms)
	return w
}

// drainFirstRackOf puts each VM on its host, and drains r0.
func (w *world) drainFirstRackOf(vms []*Transfer) {
	for _, m := range vms {
		h := w.Fleet[m.From]
		h.Used, h.Residents = h.Used+m.VM.Memory, h.Residents.With(m.VM)
		h.Groups[m.VM.Group]++
		m.SetProfile(quiet("", m.VM.Memory).profile())
	}
	w.job.Bystanders = Bystanders{}
	w.drain(filter(vms, func(m *Transfer) bool { return w.Fleet[m.From].Rack == "r0" }))
}

func TestRoomIsMadeInAnUnevenFleetThatWillBeAlmostFull(t *testing.T) {
	for _, full := range []int{92, 96, 98} {
		extra := 0
		for seed := range *tightFleets / 80 {
			w := drawFeasibleFleet(seed, full)
			if v := Admit(w.Fleet, nil, w.moves); len(v.Blockers) > 0 {
				t.Errorf("seed %d at %d%%: %d VMs are blocked", seed, full, len(v.Blockers))
			} else {
				extra += len(v.Extra)
				checkPlan(t, w.Fleet, slices.Concat(w.moves, v.Extra))
			}
		}
		t.Logf("%d extra moves at %d%%", extra, full)
	}
}

// The rest of bug 390. This fleet ends 98% full, and most of its free memory is in holes of 1GiB.
func TestRoomIsGatheredFromScraps(t *testing.T) {
	// Each word is a host, with a label if it has a plus. A digit is a VM of so many GiB. The others
	// require that label (g), or are spread over hosts (h) or racks (r).
	const hosts = `
		+g28 -842 +824 -482 +g82 -824 +482 -824
		-rh184 +hg82 +hg4222 -h2144 -h8421 -h2218 -h144221 +h82211
		+hggg21 +hg28 +rh282 +h8421 +h424121 -h481 -h1824 -h244211
		-h822 -h444 -h1182 -h441111 -h2418 +rhg441 +hggg +hg812
		-h482 +rh4422 -h84 +hg224 +gg242 +hggg21 +hg81 -h1812
		-h8211 -rh4421 -h142421 +hg242 -h8241 -h282 +hgg22 +h8221
		+h282 -h124422 +hggg2 +rh84 +h428 -h822 +h842 -h4441
		-rh24122 -h2442 -h44222 +h482 -h822 -h481 +hg441 +h8211
		-h842 +rhg24 -h184 -h1182 -h8241 -h841 -h1812 +h842
		+h428 -h282 +hg81 +h84 -h8421 +rh444 +h84 +hgg421
		+rhg44 +hg2224 -h444111 +hg42221 +hg44 -h441111 -h184 +h24421
		-rh4422 +hg4421 -h8214 +hggg111 -h244221 +hgg12 -h184 +hggg`
	kinds := map[rune]fleet.Spec{'g': {Group: "gpu", Memory: 4 * gib}, 'h': {Group: "sh", Memory: gib}, 'r': {Group: "sr", Memory: 2 * gib}}
	w := newWorld(12, 8, 16*gib, 8*fleet.Gbit)
	var vms []*Transfer
	for i, word := range strings.Fields(hosts) {
		host := fmt.Sprint("r", i/8, "h", i%8)
		if word[0] == '+' {
			w.Fleet[host].Labels = "gpu=y"
		}
		for _, kind := range word[1:] {
			vm := cmp.Or(kinds[kind], fleet.Spec{Group: "u", Memory: fleet.Bytes(kind-'0') * gib})
			vm.Name, vm.Policy = fmt.Sprint(vm.Group, len(vms)), fleet.DefaultPolicy
			if vm.Policy.Spread, vm.Policy.SpreadRacks = kind == 'h', kind == 'r'; kind == 'g' {
				vm.Policy.Require = "gpu=y"
			}
			vms = append(vms, &Transfer{Job: w.job, VM: vm, From: host})
		}
	}
	w.drainFirstRackOf(vms)
	v := Admit(w.Fleet, nil, w.moves)
	if len(v.Blockers) > 0 {
		t.Fatalf("%d VMs are blocked", len(v.Blockers))
	}
	checkPlan(t, w.Fleet, slices.Concat(w.moves, v.Extra))
}
