package audit

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/lab/linux"
)

var (
	seed    = flag.Uint64("seed", 1, "picks the VMs, their destinations and the drawn faults")
	drawn   = flag.Int("drawn", 0, "how many episodes to draw, after the written ones")
	playFor = flag.Duration("for", 0, "go on drawing episodes until this much time has passed")
	only    = flag.String("only", "", "play this episode, such as 'move: committed crash destination 1s', for the written ones")
)

// An episode is "ORDER: FAULT, FAULT, ...". It starts and ends with the fleet at
// rest. The order is one move, three at once, or a drain. The word
// "prepared" before it has the rack prepared first, and allows two more orders: cancel
// and delete. The word "tightened" has the first VM's max_silence lowered just before.
// A return follows a drain and a power cut of the rack. A drain or a return may be "scheduled"
// for a window that opens in a few seconds, and "brief" makes that window too short for some faults.
var standInEpisodes = []string{
	"moves:",
	"drain:",
	"move: 0s kill r1 8s, 0s rewind store 300ms, +6500ms list source 0s",
	"moves: paused wipe store0 500ms",
	"drain: copying kill controller0 500ms, transferred rewind reflector1 500ms",
	"move: paused freeze source 700ms",
	"move: transferred kill source 300ms, committed kill destination 600ms",
	"move: transferred part destination 1s, transferred freeze store 500ms",
	"move: committed freeze-all destination 3s, +2500ms recover source 0s",
	"move: committed crash source 300ms",
	"move: resumed kill-keeper destination 0s",
	"move: advertised wipe destination 300ms",
	"move: resumed kill source 1500ms, +700ms delete source 0s",
	"drain: 0s kill source 7s, 0s wipe store&controller&reflector 300ms",
	"prepared drain:",
	"prepared drain: 0s kill destination 300ms, 0s kill controller 300ms, paused hold source 600ms",
	"prepared cancel: 1s freeze destination 1s",
	"prepared delete:",
	"move: paused hold source 600ms, +transferred hold destination 600ms",
	"move: transferred part destination 700ms, +committed crash source 300ms",
	"tightened move: paused outwait source 0s",
	"prepared tightened move: paused outwait source 0s",
	"drain: 0s sever r0&r1 lasting",
	"prepared cancel: 0s wipe store&controller 300ms",
	"scheduled drain: 0s kill controller0 300ms, paused attack r2h1 0s, transferred attack r2h1 0s",
	"brief drain: paused hold source 6s",
	"brief drain: 1s freeze source 9s",
	"return: transferred kill destination 300ms",
}

var (
	places = []string{"r0h0", "r0h1", "r1h0", "r1h1"} // rack r2 has the client, and no room for VMs
	harms  = []string{"kill", "freeze", "cut", "mute", "part", "sever", "crash", "wipe", "rewind"}
	others = []string{"store0", "store1", "store2", "store0&store1", "store", "store", "controller0", "controller1", "controller", "reflector0", "reflector", "store&controller"}
)

// draw makes up an episode with up to four faults, which mostly overlap. It may add a
// late pause before them, and a lasting cut from the store.
func draw(r *rand.Rand) string {
	pick := func(from ...string) string { return from[r.IntN(len(from))] }
	order := pick("move", "moves", "drain", "prepared drain", "prepared drain", pick("prepared move", "prepared cancel", "prepared delete"),
		"scheduled drain", "brief drain", pick("return", "scheduled return", "brief return"))
	var faults []string
	if strings.HasPrefix(order, "brief") { // a fault that lasts until about when the window closes
		faults = append(faults, fmt.Sprintf("%dms %s %s %dms", r.IntN(3000), pick("freeze", "cut", "mute", "kill"), pick("source", "destination", "controller", "store"), 4000+r.IntN(5000)))
	}
	if r.IntN(3) == 0 {
		faults = append(faults, pick(phases...)+" attack "+hostile+" 0s")
	}
	before := len(faults)
	if r.IntN(3) == 0 { // so that the other faults may land on a second pause
		faults = append(faults, pick("paused", "transferred")+" "+pick("hold source", "freeze source", "freeze destination", "part destination")+" "+pick("300ms", "600ms"))
	}
	for i := range 1 + r.IntN(4) {
		when, harm, target := pick(phases...), pick(harms...), pick(others...)
		if r.IntN(3) == 0 {
			when = fmt.Sprint(strings.Repeat("+", min(i, 1)), r.IntN(500), "ms")
		} else if i == 0 && len(faults) > before {
			when = "+" + when
		}
		if r.IntN(2) == 0 {
			harm = pick(harm, harm, "kill", pick("freeze-all", "freeze-keeper", "kill-keeper", "recover", "list"))
			target = pick("source", "destination", "source", "destination", pick(places...))
		}
		faults = append(faults, fmt.Sprintf("%s %s %s %s", when, harm, target, pick("10ms", "200ms", "600ms", "1500ms", "3s")))
	}
	if r.IntN(5) == 0 && !strings.HasSuffix(order, "cancel") && !strings.HasSuffix(order, "delete") {
		faults = append(faults, pick("0s", pick(phases...))+" sever "+pick("source", "destination", "source&destination")+" lasting")
	}
	return order + ": " + strings.Join(faults, ", ")
}

// A scale is what differs between a fleet of stand-ins and one of guests.
type scale struct {
	memory   int64         // of each VM
	deadline time.Duration // of an order that faults may defeat; some outlast it
	patience time.Duration // how long anything else may take
}

type audit struct {
	*site
	scale
	t        *testing.T
	random   *rand.Rand
	watch    *watch
	storm    atomic.Pointer[storm]
	pauses   pauseLog
	clients  map[string]*client // by tenant
	attacker *attacker
	image    linux.Image

	everyVM                 []*vm
	preparations, schedules int
	faults                  atomic.Int32
	states                  map[string]int // how many moves ended in each
	calms                   []calm

	tookOver, pausedAgain           int // how many moves committed with a prepared copy, and after a late pause
	boots, windowPauses, calledSafe int
	doubts, refusals, falseRoutes   atomic.Int32
}

// A calm is an episode whose faults excuse no loss.
type calm struct {
	from, to time.Time
	moved    map[string]bool
}

func (c calm) has(t time.Time) bool { return !t.Before(c.from) && !t.After(c.to) }

// standIns is the tenant of every stand-in.
const standIns = "default"

func TestStandIns(t *testing.T) {
	if !enterLab(t, labPlan{racks: 3}) {
		return
	}
	a := begin(t, scale{memory: 4 << 20, deadline: 7 * time.Second, patience: hangTimeout})
	a.clients[standIns] = newClient(t, standIns, "r2h0")
	for _, host := range slices.Concat(places, places[:2]) {
		a.create(host, model{tenant: standIns, dirtyRate: "2MB/s"})
	}
	// These two leave most pages alone for seconds, so that their prepared copies are refreshed.
	a.create("r0h0", model{tenant: standIns, dirtyRate: "200kB/s"})
	a.create("r1h0", model{tenant: standIns, dirtyRate: "200kB/s"})
	a.rest()

	defer a.sumUp()
	a.playAll(standInEpisodes)
	if !t.Failed() && *only == "" && (a.tookOver == 0 || a.pausedAgain == 0 || a.windowPauses == 0) {
		t.Errorf("%d moves committed with a prepared copy and %d after a late pause, and %d pauses had a window; the written episodes call for all three", a.tookOver, a.pausedAgain, a.windowPauses)
	}
}

// playAll stops at the first episode that breaks a promise.
func (a *audit) playAll(written []string) {
	t, episodes := a.t, slices.Clone(written)
	if *only != "" {
		episodes = strings.Split(*only, ";")
	}
	for range *drawn {
		episodes = append(episodes, draw(a.random))
	}
	a.attackAsFormerHost()
	began := time.Now()
	for i := 0; i < len(episodes) || time.Since(began) < *playFor; i++ {
		if i == len(episodes) {
			episodes = append(episodes, draw(a.random))
		}
		if i%20 == 0 {
			for _, n := range a.nodes {
				n.backUp()
			}
		}
		t.Logf("%d. %s", i, episodes[i])
		if a.play(episodes[i]); t.Failed() {
			return
		}
	}
	a.play("moves:")
	if a.watch.compared == 0 {
		t.Error("no two memories were ever compared")
	}
}

// begin restarts the agents so that they report to the audit.
func begin(t *testing.T, s scale) *audit {
	a := &audit{site: survey(), t: t, random: rand.New(rand.NewPCG(*seed, uint64(s.memory))), scale: s, states: map[string]int{}, clients: map[string]*client{}}
	must(ferry(nil, "vm", "delete", "first-0"))
	a.storm.Store(a.newStorm(nil, move{}))
	socket := filepath.Join(home, "observer")
	listener := get(net.Listen("unix", socket))
	go func() {
		for {
			go a.observe(get(listener.Accept()))
		}
	}()
	hosts := slices.Concat(a.all("r0"), a.all("r1"), a.all("r2"))
	a.watch, a.attacker = newWatch(t, hosts, s.memory), a.newAttacker(hostile)
	for _, n := range hosts {
		n.kill()
		n.args = append(n.args, "--observer", socket, "--hold", strings.Join(phases, ","))
		if !slices.Contains(places, n.name) {
			*n.flag("memory") = "0KiB"
		}
		n.start()
	}
	a.await(func() error { return ferry(nil, "audit") })
	return a
}

func (a *audit) names() (names []string) {
	a.watch.look(func() { names = slices.Sorted(maps.Keys(a.watch.vms)) })
	return names
}

// orders picks what to ask for. The first VM is the one that timed faults follow.
func (a *audit) orders(kind string) (orders [][]string, first move) {
	names := a.names()
	a.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for i, name := range names[:cmp.Or(map[string]int{"moves": 3}[kind], 1)] {
		m := move{VM: name}
		a.watch.look(func() { m.From = a.watch.vms[name].owner.host.name })
		m.To = places[(slices.Index(places, m.From)+1+a.random.IntN(len(places)-1))%len(places)]
		orders = append(orders, []string{"move", m.VM, "--to", m.To})
		if i == 0 {
			first = m
		}
	}
	switch kind {
	case "drain":
		orders = [][]string{{"drain", first.rack()}}
	case "return":
		orders = [][]string{{"undrain", first.rack(), "--return"}}
	case "cancel", "delete":
		orders = nil
	}
	return orders, first
}

func (a *audit) play(episode string) {
	order, faults, _ := strings.Cut(episode, ":")
	words := strings.Fields(order)
	kind, tightened := words[len(words)-1], slices.Contains(words, "tightened")
	orders, first := a.orders(kind)
	if tightened { // the VM moves back, from a host that has known only a lax policy
		a.setMaxSilence(first.VM, laxSilence)
		a.order("move", first.VM, "--to", first.To)
		a.rest()
		first.From, first.To = first.To, first.From
		orders = [][]string{{"move", first.VM, "--to", first.To}}
	}
	rack := first.rack()
	var homes map[string]string
	if kind == "return" {
		homes = a.maintain(rack)
		first.From, first.To = a.placement()[first.VM], first.From
	}
	before := a.placement()
	span := calm{from: time.Now(), moved: map[string]bool{}}
	var prepared *preparation
	if words[0] == "prepared" {
		prepared = a.prepare(&first)
		if kind == "move" {
			orders = [][]string{{"move", first.VM, "--to", first.To}}
		}
	}
	if tightened {
		a.setMaxSilence(first.VM, maxSilence)
	}
	deadline := a.deadline
	mustMove := words[0] != "brief" && (excusesNothing(faults) || onlyDelays(kind, faults))
	if mustMove {
		deadline = a.patience
	} else if words[0] == "brief" {
		deadline = briefWindow
	}
	var scheduled *window
	if words[0] == "scheduled" || words[0] == "brief" {
		scheduled = a.schedule(orders[0], deadline)
		orders[0] = []string{"attach", scheduled.job}
	} else {
		for i := range orders {
			orders[i] = append(orders[i], "--deadline", deadline.String())
		}
	}
	stopDoubting := func() {}
	if kind == "drain" || scheduled != nil { // an earlier yes is stale once a return is ordered
		stopDoubting = a.doubt(rack)
	}
	storm := a.newStorm(parseFaults(faults), first)
	a.storm.Store(storm)
	if prepared != nil {
		prepared.wait(kind, first)
	}
	answers := make([]answer, len(orders))
	var asking sync.WaitGroup
	for i, order := range orders {
		asking.Go(func() { answers[i] = a.order(order...) })
	}
	asking.Wait()
	storm.end()
	span.to = time.Now()
	stopDoubting()
	if scheduled != nil && answers[0].Outcome == "" {
		a.await(func() error { return unlessAbsent(ferry(nil, "cancel", scheduled.job)) })
	}
	if prepared != nil {
		prepared.end(kind, first, len(answers) > 0 && answers[0].Outcome == "drained")
	}
	a.rest()
	a.await(a.nothingLeftOver)
	if scheduled != nil {
		a.checkPauses(scheduled)
	}
	for _, rack := range []string{"r0", "r1"} { // a rewound store may bring back either's cordon
		a.await(func() error { return ferry(nil, "undrain", rack) })
	}

	a.watch.look(func() {
		for _, said := range answers {
			a.checkAtRest(said, before, mustMove, span.moved)
			a.checkHomes(homes, said, mustMove)
		}
		for _, v := range a.watch.vms {
			if v.booted {
				a.boots++
			}
			v.struck, v.mayBeLost, v.booted, v.owner = false, false, false, v.copies[0]
		}
	})
	if excusesNothing(faults) && kind != "delete" {
		a.calms = append(a.calms, span)
	}
}

// excusesNothing reports whether the faults take no more than one store member,
// one controller and one reflector. A hostile host excuses nothing.
func excusesNothing(faults string) bool {
	struck := map[string]bool{}
	for line := range strings.SplitSeq(faults, ",") {
		if words := strings.Fields(line); len(words) > 0 && words[1] != "attack" {
			role := strings.TrimRight(words[2], "012")
			if role == words[2] || struck[role] || !slices.Contains(others, role) {
				return false
			}
			struck[role] = true
		}
	}
	return true
}

// onlyDelays reports whether the faults may cost the order time, but no move: they are
// pauses that run late, or one lasting cut from the store during a drain.
func onlyDelays(kind, faults string) bool {
	lines := strings.Split(faults, ",")
	if kind == "drain" && len(lines) == 1 && strings.Contains(faults, " sever r") && strings.HasSuffix(faults, "lasting") {
		return true
	}
	return !slices.ContainsFunc(lines, func(line string) bool {
		return !strings.Contains(line, " hold ") && !strings.Contains(line, " outwait ")
	})
}

func (a *audit) checkAtRest(said answer, before map[string]string, mustMove bool, moved map[string]bool) {
	if mustMove && said.Outcome != "drained" && said.Outcome != "committed" {
		a.t.Errorf("the job ended as %q, with no fault to excuse that", said.Outcome)
	}
	for _, m := range said.Moves {
		a.states[m.State]++
		if n := len(m.Attempts); n > 0 && m.State == "committed" {
			if m.Attempts[n-1].Ahead.Sent > 0 {
				a.tookOver++
			}
			if m.Attempts[n-1].Pauses > 1 {
				a.pausedAgain++
			}
		}
		moved[m.VM] = true
		v := a.watch.vms[m.VM]
		if v != nil && !v.booted && (m.State == "aborted" || m.State == "refused") && !v.runsIn(cmp.Or(m.From, before[m.VM])) {
			a.t.Errorf("wrong answer: the move of %s from %s is said to be %s (%s), and it is on %s", m.VM, m.From, m.State, m.Reason, v.owner.host.name)
		}
		if v != nil && mustMove && m.State != "committed" {
			a.t.Errorf("the move of %s is %s (%s), with no fault to excuse that", m.VM, m.State, m.Reason)
		}
	}
}

// sumUp checks all that the clients have heard of their counters, and sums the audit up.
func (a *audit) sumUp() {
	const mostLost = int(50*time.Millisecond/askEvery) - 1
	histories := map[string][]request{}
	for _, c := range a.clients {
		maps.Copy(histories, c.histories())
	}
	var sent, calmSent, calmLost, recovered int
	for _, v := range a.everyVM {
		history := histories[v.name]
		sent, recovered = sent+len(history), recovered+len(v.recoveries)
		if err := oneCounter(history, v.recoveries); err != nil {
			a.t.Errorf("%s: %v", v.name, err)
		}
		for _, span := range a.calms {
			during := slices.DeleteFunc(slices.Clone(history), func(r request) bool { return !span.has(r.sent) })
			calmSent += len(during)
			lost := slices.DeleteFunc(during, func(r request) bool { return r.values != nil })
			calmLost += len(lost)
			if len(lost) > mostLost || len(lost) > 0 && !span.moved[v.name] {
				a.t.Errorf("loss: %d requests to %s had no reply, from %s", len(lost), v.name, clock(lost[0].sent))
			}
		}
	}
	a.watch.look(func() {
		a.t.Logf("seed %d: %d faults; moves %v, of which %d were prepared and %d paused again; %d waiting copies were refreshed; %d memories compared; %d VMs died with their hosts, %d were recovered; %d requests; %d of %d lost where nothing excuses it",
			*seed, a.faults.Load(), a.states, a.tookOver, a.pausedAgain, a.watch.refreshed, a.watch.compared, len(a.everyVM)-len(a.watch.vms), recovered, sent, calmLost, calmSent)
		a.t.Logf("%d pauses were checked against a window; racks were called safe %d times, and doubted %d times; the hostile host was refused %d times, and sent false routes %d times",
			a.windowPauses, a.calledSafe, a.doubts.Load(), a.refusals.Load(), a.falseRoutes.Load())
	})
}
