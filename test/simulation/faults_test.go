package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

var faults = []*kind{
	{2, (*world).killLeader},
	{1, (*world).killControllers},
	{1, (*world).cutController},
	{1, (*world).troubleStore},
	{1, (*world).restoreStore},
	{1, (*world).forkHistory},
	{2, (*world).killAgent},
	{1, (*world).cutPower},
	{2, (*world).cutHost},
	{1, (*world).refuseVMs},
	{1, (*world).delayOrders},
	{1, (*world).addHost},
	{1, (*world).growExcludedRack},
	{1, (*world).loseSightOfMove},
	{1, (*world).breakIn},
	{1, (*world).changeSettings},
	{1, (*world).jumpOneClock},
	{1, (*world).scheduleByFastClock},
	{1, (*world).leapAhead},
	{1, (*world).correctClocksAroundFailover},
}

// weather is what has gone wrong in a run. A rule that demands an outcome waits for calm.
type weather struct {
	active     int       // faults that have begun, or are about to, and have not ended
	troubled   time.Time // when the last of them ended
	restored   time.Time
	clockSkew  time.Duration // the sum of all jumps
	unled      time.Duration // for how long in all no controller has led
	timeUntold time.Time     // when last none led, and the hosts could not have told the next one the time
	reshaped   bool          // an agent has changed its settings
}

// calmFor reports whether no fault has been active for so long.
func (w *weather) calmFor(span time.Duration) bool {
	return w.active == 0 && (w.troubled.IsZero() || time.Since(w.troubled) >= span)
}

// strike begins a fault a little later, so that it can land inside the next command, and ends it again.
func (w *world) strike(d dice, what string, begin, end func()) {
	delay := pick(d, 0, d.between(0, 20*time.Millisecond), d.between(0, 500*time.Millisecond))
	length := pick(d, d.between(0, time.Second), d.between(time.Second, 5*time.Second), d.between(time.Second, 20*time.Second))
	w.active++
	w.count("faults")
	w.background.Go(func() {
		wait.For(w.ctx, delay)
		w.note("FAULT %s, for %v", what, length.Round(time.Millisecond))
		begin()
		if wait.For(w.ctx, length) {
			end()
			w.active--
			w.troubled = time.Now()
			w.healed.Tell()
		}
	})
}

// raise is strike, for a fault that a counter stands for.
func (w *world) raise(d dice, what string, counters ...*int) {
	add := func(n int) func() {
		return func() {
			for _, counter := range counters {
				*counter += n
			}
		}
	}
	w.strike(d, what, add(1), add(-1))
}

// likelyLeader is the leader, or during an election any controller.
func (w *world) likelyLeader() *node {
	if n := w.leader(); n != nil {
		return n
	}
	return w.nodes[0]
}

func (w *world) killLeader(d dice) {
	n := w.likelyLeader()
	w.strike(d, n.name+" is killed", func() { n.process.kill() }, n.start)
}

func (w *world) killControllers(d dice) {
	for _, n := range w.nodes {
		w.strike(d, n.name+" is killed", func() { n.process.kill() }, n.start)
	}
}

func (w *world) cutController(d dice) {
	n := w.likelyLeader()
	if d.oneIn(2) {
		w.raise(d, n.name+" is cut off from the store", &n.cutFromStore)
	} else {
		w.raise(d, n.name+" is cut off from the hosts", &n.cutFromHosts)
	}
}

func (w *world) troubleStore(d dice) {
	if d.oneIn(2) {
		w.raise(d, "the store is down", &w.store.down)
	} else {
		w.raise(d, "the store is slow", &w.store.slow)
	}
}

// A backup is the ledger at some time, and the orders that it may hold.
type backup struct {
	taken   time.Time
	records map[string]*ledgerv1.Record
	orders  []savedOrder
	drives  map[string]map[string]diskCopy // by host
}

func (w *world) takeBackup() {
	w.backup = backup{taken: time.Now(), records: maps.Clone(w.store.records), orders: w.saveOrders(), drives: w.saveDrives()}
}

// restoreStore has the store begin again: from its own disks, from a backup, or with nothing.
func (w *world) restoreStore(d dice) {
	way := pick(d, "is backed up", "is backed up", "restarts", "is restored", "is restored", "is restored", "is wiped")
	if way == "is backed up" {
		w.note("the store %s", way)
		w.takeBackup()
		return
	}
	w.strike(d, "the store "+way, func() { w.store.down++ }, func() {
		w.store.down--
		from := w.backup
		switch way {
		case "restarts":
			w.takeBackup()
			from = w.backup
			from.orders = slices.Clone(from.orders)
			for i := range from.orders {
				from.orders[i].waiting = from.orders[i].withheld // a store that has lost nothing resumes its schedules by itself
			}
		case "is wiped":
			from = backup{}
		}
		w.beginAgain(from)
	})
}

func (w *world) beginAgain(from backup) {
	w.note("the store begins again, as it was at %.3f", max(from.taken.Sub(w.began), 0).Seconds())
	w.count("restores")
	w.store.begin(from.records)
	w.restored = time.Now()
	w.restoreOrders(from.orders)
	w.restoreHolds()
	w.forgetHomes()
	w.restoreEvents()
}

// forkHistory gives a VM two histories that no clock orders. The store is wiped during one move
// of the VM, a controller with a slow clock makes another, and the first history is restored.
func (w *world) forkHistory(d dice) {
	if w.creating > 0 {
		return // the name would go to one VM in each history, and only clocks order those: see docs/threat-model.md
	}
	vm := w.someVM(d)
	move := func(wait time.Duration) {
		o := w.newOrder(d)
		o.Move = []string{vm}
		w.give(d, o)
		w.pass(wait)
	}
	w.active++
	w.count("faults")
	move(200 * time.Millisecond)
	w.takeBackup()
	w.beginAgain(backup{})
	w.note("FAULT all clocks jump back by a minute")
	w.jumpClocks(-time.Minute, w.nodes...)
	w.pass(2 * time.Second)
	move(2 * time.Second)
	w.beginAgain(w.backup)
	w.active--
	w.troubled = time.Now()
}

func (w *world) killAgent(d dice) {
	h := pick(d, w.hosts...)
	w.strike(d, "the agent of "+h.Name+" is killed", h.killAgent, h.startAgent)
}

func (w *world) cutPower(d dice) {
	h := pick(d, w.hosts...)
	for _, m := range w.moves {
		h = pick(d, h, m.from, m.to)
	}
	w.cutPowerOf(d, h)
}

func (w *world) cutPowerOf(d dice, h *host) {
	w.strike(d, h.Name+" loses power", h.powerOff, h.powerOn)
}

func (w *world) cutHost(d dice) {
	h := pick(d, w.hosts...)
	switch d.IntN(5) {
	case 0:
		w.raise(d, h.Name+" is cut off from the controllers", &h.cutFromControllers)
	case 1:
		w.raise(d, h.Name+" is cut off from the store", &h.cutFromStore)
	case 2:
		w.raise(d, h.Name+" is cut off from the other hosts", &h.cutFromHosts)
	case 3:
		w.raise(d, h.Name+" is cut off from the reflectors", &h.cutFromReflectors)
	default:
		w.raise(d, h.Name+" is cut off", &h.cutFromControllers, &h.cutFromStore, &h.cutFromHosts, &h.cutFromReflectors)
	}
}

func (w *world) refuseVMs(d dice) {
	var counters []*int
	for _, h := range w.hosts {
		counters = append(counters, &h.refusesVMs)
	}
	w.raise(d, "every destination refuses", counters...)
}

func (w *world) delayOrders(d dice) {
	var counters []*int
	for _, h := range w.hosts {
		counters = append(counters, &h.delaysOrders)
	}
	w.raise(d, "orders to send reach their sources late", counters...)
}

// addHost puts a new machine in a rack, which is most often one that is held.
func (w *world) addHost(d dice) { w.addHostTo(w.closedPlace(d, false)[:2]) }

func (w *world) addHostTo(rack string) {
	if len(w.hosts) < maxHosts {
		w.note("%s joins %s", w.newHost(fmt.Sprint(rack, "h", len(w.hosts)), rack).Name, rack)
		w.count("hosts that join")
		w.troubled = time.Now()
	}
}

// growExcludedRack adds a host to a rack between the order that excludes it and that order's window.
func (w *world) growExcludedRack(d dice) {
	o := w.newDrain(d)
	o.Exclude = []string{pick(d, "r1", "r2")}
	o.At = timestamppb.New(w.likelyLeader().wallClock().Add(3 * time.Second))
	w.give(d, o)
	w.addHostTo(o.Exclude[0])
}

// loseSightOfMove cuts the controllers off from the hosts during a move, which an operator then cancels.
func (w *world) loseSightOfMove(d dice) {
	o := w.newOrder(d)
	o.Move = []string{w.someVM(d)}
	w.give(d, o)
	w.pass(d.between(0, 400*time.Millisecond))
	var counters []*int
	for _, h := range w.hosts {
		counters = append(counters, &h.cutFromControllers)
	}
	w.raise(d, "every host is cut off from the controllers", counters...)
	w.pass(d.between(0, time.Second))
	w.steer(&ferryv1.SteerJobRequest{Id: o.Id, Cancel: true})
	for range 12 { // the other rules look no more at a job that has been cancelled
		w.pass(500 * time.Millisecond)
		response, _ := peek(w, ferryv1.FerryServiceClient.GetJob, &ferryv1.GetJobRequest{Id: o.Id})
		w.checkTasks(&order{Order: o}, response.GetJob())
	}
}

// breakIn does not disturb the calm: a liar excuses nothing that happens to other hosts' VMs.
func (w *world) breakIn(d dice) {
	for _, h := range w.hosts {
		if h.lie != honest {
			w.note("%s is honest again", h.Name)
			h.lie = honest
			w.troubled = time.Now()
			return
		}
	}
	h := pick(d, w.hosts...)
	h.lie = pick(d, lies...)
	h.lyingSince = time.Now()
	w.count("lies")
	w.note("FAULT %s says %s", h.Name, h.lie)
}

// changeSettings restarts an agent with another rack or memory. The store takes most
// such changes only from a host that is closed, so one of those is preferred.
func (w *world) changeSettings(d dice) {
	h := pick(d, w.hosts...)
	for _, other := range w.hosts {
		if w.store.hosts[other.Name].Cordoned && d.oneIn(2) {
			h = other
		}
	}
	rack := pick(d, h.Rack, "r0", "r1", "r9", "r9")
	memory := pick(d, hostMemory, hostMemory, hostMemory/2, 2*hostMemory)
	w.strike(d, fmt.Sprintf("the agent of %s restarts in rack %s, with %v", h.Name, rack, fleet.Bytes(memory)), h.killAgent, func() {
		h.killAgent()
		h.Rack = rack
		h.Memory = memory
		w.reshaped = true
		h.startAgent()
	})
}

// jumpOneClock sets a controller's clock wrong, or corrects it.
func (w *world) jumpOneClock(d dice) {
	n := pick(d, w.likelyLeader(), pick(d, w.nodes...))
	by := pick(d, -time.Minute, time.Minute, -5*time.Second, 5*time.Second)
	if other := w.nodes[2-n.machine]; n.clockAhead != other.clockAhead && !d.oneIn(4) {
		by = other.clockAhead - n.clockAhead
	}
	w.note("FAULT the clock of %s jumps by %v", n.name, by)
	w.jumpClocks(by, n)
}

// scheduleByFastClock gives an order while the leader's clock is fast, and then corrects that.
func (w *world) scheduleByFastClock(d dice) {
	n := w.likelyLeader()
	w.note("FAULT the clock of %s is a minute fast", n.name)
	w.jumpClocks(time.Minute, n)
	w.scheduleDrain(d)
	w.note("the clock of %s is corrected", n.name)
	w.jumpClocks(-time.Minute, n)
}

// correctClocksAroundFailover puts the clocks back during a drain, before or after its leader dies.
// The destinations refuse meanwhile, so that the drain still has moves to make.
func (w *world) correctClocksAroundFailover(d dice) {
	w.refuseVMs(d)
	w.drain(d)
	events := []func(){
		func() { w.killLeader(d) },
		func() {
			w.note("FAULT all clocks jump back by a minute")
			w.jumpClocks(-time.Minute, w.nodes...)
		},
	}
	if d.oneIn(2) {
		slices.Reverse(events)
	}
	events[0]()
	w.pass(4 * time.Second)
	events[1]()
}

// leapAhead moves every clock on, which is also how a run comes to a window that is hours away.
func (w *world) leapAhead(d dice) {
	by := pick(d, time.Minute, time.Hour)
	for _, o := range w.orders {
		if o.At != nil && o.live() && !o.opened && d.oneIn(2) {
			by = max(o.At.AsTime().Sub(w.likelyLeader().wallClock())+d.between(-20*time.Second, 20*time.Second), time.Second)
		}
	}
	w.note("FAULT all clocks jump by %v", by)
	w.jumpClocks(by, w.nodes...)
}

func (w *world) jumpClocks(by time.Duration, nodes ...*node) {
	w.noteOpenWindows()
	for _, n := range nodes {
		n.jumpClock(by)
	}
	w.noteOpenWindows()
	w.clockSkew += by.Abs()
	w.troubled = time.Now()
	w.count("jumps of a clock")
}
