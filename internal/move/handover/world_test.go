//go:build !race

package handover

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A world is two hosts, a store and the network between them, around the real
// Source, Destination and Claim. It plays the agent's part as the agent does,
// one action at a time.
//
// It is a small comparable value, so that millions fit in a set. Anything large
// is a number from an interner.
type world struct {
	hosts  [2]host
	ledger interned[Record]
	backup interned[Record] // what a restore will bring back
	drives interned[drives] // zero unless the VM has a local disk

	// A word once said can arrive at any time, any number of times, or never.
	// The same goes for a swap, which is dropped once it can no longer succeed.
	said  [maxMoves + 1]wordSet
	swaps [4]interned[Swap]

	moves, faults, retries uint8 // so far

	// What no part of Ferry can see, for the checks.
	advertised   uint32
	advertisedBy uint8
	redirected   uint32 // the sequence of a route that only its source's table has
	settled      uint32 // the highest sequence that the ledger has ever settled
	lostPower    bool   // some host has
	forgot       bool   // an agent has restarted after it had discarded a copy
	lost         bool   // a power loss took the VM's only copy, as it may
	broken       interned[string]
}

const maxMoves, maxPauses = 3, 3

// A wordSet has a bit for each of words, by pause. The words that hold for the whole
// move are kept under pause 0.
type wordSet [maxPauses + 1]uint16

func (s *wordSet) forget(these ...Word) {
	for pause := range s {
		for n := 0; n < len(these) && s[pause] != 0; n++ {
			s[pause] &^= 1 << slices.Index(words, these[n])
		}
	}
}

func (s wordSet) heardBy(listener role) (all []Heard) {
	for pause, said := range s {
		for n, word := range words {
			if said&(1<<n) != 0 && slices.Contains(sourceWords, word) == (listener == arriving) {
				all = append(all, Heard{word, pause})
			}
		}
	}
	return all
}

type host struct {
	// In the keeper:
	gate  fleet.Gate
	label interned[Label]
	fresh bool // the copy holds every write that the VM has ever made

	starting bool // the gate is open, and the hypervisor has yet to run the guest for the first time
	neverRan bool // the copy has died, and its agent will have proof that it never ran

	job job // in libvirt

	// In the agent, and lost with it:
	role        role
	move        uint8
	opened      interned[Record]
	source      interned[Source]
	destination interned[Destination]
	todo        [5]interned[Action]
	asked       bool             // the store, in this role
	answer      interned[Record] // from the store, and late
	pause       uint8            // the source's latest
	checking    bool
	reopening   bool
	discarded   uint8 // a bit for each move
}

type role uint8

const (
	idle role = iota
	copying
	releasing
	arriving
)

var (
	spec             = fleet.Spec{Name: "db-0", NIC: fleet.NIC{VNI: 1}}
	hostNames        = [2]string{"A", "B"}
	sourceWords      = []Word{Paused, Released, CalledOff}
	destinationWords = []Word{Transferred, Declined, Ready, Committed, Resumed, Settled, Discarded, Unknown}
	words            = slices.Concat(sourceWords, destinationWords)
)

// formerPermit is held by a third host, which once had the VM and is now hostile.
var formerPermit = fleet.Permit{Serial: 1, Sequence: 1, Host: "Z"}

// permitFor is the permit of a history's nth move.
func permitFor(vm fleet.VM, n uint8, to string) fleet.Permit {
	permit := fleet.Permit{Serial: 10 + int64(n), Sequence: vm.Sequence, Host: vm.Host, MoveID: strconv.Itoa(int(n)), To: to}
	if vm.Reclaimed {
		permit.Incarnation = vm.Incarnation
	}
	return permit
}

func newWorld() world {
	r := Record{VM: fleet.VM{Spec: spec, Host: "A", Sequence: 1, Incarnation: "0"}, Exists: true, Incarnation: "0"}
	r.VM.Permit = fleet.Permit{Serial: formerPermit.Serial + 1, Sequence: 1, Host: "A"}
	w := world{ledger: intern(r), advertised: 1, settled: 1}
	w.hosts[0] = host{gate: fleet.Running, label: intern(Label{}.Agree(r)), fresh: true}
	return w
}

func moveNumber(id string) uint8 {
	n, _ := strconv.Atoi(id)
	return uint8(n)
}

func (w *world) fail(format string, args ...any) { w.broken = intern(fmt.Sprintf(format, args...)) }

func (w *world) say(move uint8, pause int, word Word) {
	if !word.isAboutOnePause() {
		pause = 0
	}
	w.said[move][pause] |= 1 << slices.Index(words, word)
}

// sawInterned stands for Saw, and is quicker to compare.
type sawInterned interned[Record]

func (sawInterned) event() {}

// A transition is what a state machine makes of an event.
type (
	machines struct {
		source      interned[Source]
		destination interned[Destination]
	}
	stimulus struct {
		machines
		event Event
	}
	transition struct {
		machines
		todo [5]interned[Action]
	}
)

// transitions are remembered, which makes an exploration several times faster.
var transitions = map[stimulus]transition{}

// feed gives host i's state machine one event.
func (w *world) feed(i int, e Event, bug bug) {
	h := &w.hosts[i]
	given := stimulus{machines{h.source, h.destination}, e}
	if known, ok := transitions[given]; ok {
		h.source, h.destination, h.todo = known.source, known.destination, known.todo
		return
	}
	if record, ok := e.(sawInterned); ok {
		e = Saw{interned[Record](record).value()}
	}
	if h.role == arriving {
		d := h.destination.value()
		h.queue(step(&d, e, bug.destination))
		h.destination = intern(d)
	} else {
		s := h.source.value()
		h.queue(step(&s, e, bug.source))
		h.source = intern(s)
	}
	transitions[given] = transition{machines{h.source, h.destination}, h.todo}
}

func step[M interface{ Step(Event) []Action }](machine M, e Event, buggy func(M, Event) []Action) []Action {
	if buggy != nil {
		return buggy(machine, e)
	}
	return machine.Step(e)
}

func (h *host) queue(actions []Action) {
	for n, action := range actions {
		h.todo[n] = intern(action)
	}
}

// act does the first of host i's outstanding actions.
func (w *world) act(i int) {
	h := &w.hosts[i]
	action := h.todo[0].value()
	h.todo = [5]interned[Action]{h.todo[1], h.todo[2], h.todo[3], h.todo[4]}
	if _, resumes := action.(Resume); resumes && h.neverRan {
		h.todo, h.neverRan = [5]interned[Action]{}, false
		w.destroy(i)
		w.feed(i, CommitResult{false}, bug{})
		return
	}
	if !w.labelDiskFor(i, action, h.move) {
		switch action.(type) {
		case LetGo:
			w.feed(i, LetGoResult{false}, bug{})
		case Resume:
			if h.gate != "" {
				w.fail("the label of %s's disk forbids it to resume", hostNames[i])
			}
			*h = host{discarded: h.discarded}
		}
		return
	}
	switch action := action.(type) {
	case Tell:
		w.say(h.move, max(h.source.value().Pause(), h.destination.value().Pause()), action.Word)
	case Swap:
		h.asked = true
		w.submit(i, action)
	case Read:
		h.asked = true
	case Check:
		h.checking = true
	case Reopen:
		h.reopening = true
	case LetGo:
		won := h.gate == fleet.Paused
		if won {
			h.gate, h.label = fleet.Released, intern(action.Label)
		}
		w.feed(i, LetGoResult{won}, bug{})
	case Commit:
		alive := h.gate != ""
		if alive {
			h.label = intern(action.Label)
		} else {
			w.destroy(i)
		}
		w.feed(i, CommitResult{alive}, bug{})
	case Resume:
		if h.gate == "" { // the agent abandons the move
			*h = host{discarded: h.discarded}
			return
		}
		h.starting = false
		h.label = intern(action.Label)
		w.run(i)
	case Advertise:
		w.advertise(i, action.Sequence)
	case Redirect:
		if action.Sequence > w.advertised && action.Sequence == h.label.value().Sequence+1 {
			w.redirected = action.Sequence
		}
	case Destroy:
		w.destroy(i)
	}
}

func (w *world) run(i int) {
	h, other := &w.hosts[i], &w.hosts[1-i]
	if other.gate == fleet.Running || other.gate == fleet.Paused {
		w.fail("two copies run")
	} else if !h.fresh {
		w.fail("%s runs an old copy", hostNames[i])
	}
	h.gate, other.fresh = fleet.Running, false
	w.writeDisk(i)
	h.job = noJob
}

func (w *world) destroy(i int) {
	h, other := &w.hosts[i], &w.hosts[1-i]
	if h.role == arriving {
		h.discarded |= 1 << h.move
	} else if other.starting {
		w.fail("%s deleted its copy although the other has never run", hostNames[i])
	} else if w.settled <= h.label.value().Sequence {
		w.fail("%s deleted its copy before the move had settled", hostNames[i])
	}
	if h.fresh && !other.fresh && !w.lost {
		w.fail("%s destroyed the only copy", hostNames[i])
	}
	h.gate, h.label, h.fresh = "", 0, false
	h.job = noJob
}

func (w *world) advertise(i int, sequence uint32) {
	if sequence < w.advertised || sequence == w.advertised && w.advertisedBy != uint8(i) {
		w.fail("%s advertised sequence %d after %s had advertised %d", hostNames[i], sequence, hostNames[w.advertisedBy], w.advertised)
	}
	w.advertised, w.advertisedBy = sequence, uint8(i)
	if sequence >= w.redirected {
		w.redirected = 0
	}
}

// submit sends host i's swap to the store, which must allow it.
func (w *world) submit(i int, swap Swap) {
	if err := CheckWrite(hostNames[i], swap.Old, swap.New); err != nil {
		w.fail("the store refuses %s a change from %+v to %+v: %v", hostNames[i], swap.Old, swap.New, err)
	}
	if intern(swap.Old) != w.ledger {
		return
	}
	// Sorted, so that the order of arrival does not make two worlds of one.
	id := intern(swap)
	for n := 0; id != 0 && id != w.swaps[n]; n++ {
		if id > w.swaps[n] {
			id, w.swaps[n] = w.swaps[n], id
		}
	}
}

func (w *world) write(vm fleet.VM) {
	r := w.ledger.value()
	trusted := !r.stale() && r.VM.Permit != formerPermit
	if trusted && (vm.Sequence < r.VM.Sequence || vm.Host != r.VM.Host && vm.Sequence == r.VM.Sequence) {
		w.fail("the ledger went from %s@%d to %s@%d", r.VM.Host, r.VM.Sequence, vm.Host, vm.Sequence)
	}
	if !vm.Move.UnderWay() {
		w.settled = max(w.settled, vm.Sequence)
		i := slices.Index(hostNames[:], vm.Host)
		owner, other := &w.hosts[i], w.hosts[1-i]
		// A host's last swap can land after its power has gone.
		w.lost = w.lost || owner.gate == ""
		// An operator who recovers a VM accepts the loss of what the other copy did.
		owner.fresh = owner.fresh || owner.gate == fleet.Released && other.gate == "" && vm.Sequence > owner.label.value().Sequence
	}
	r.VM, r.Exists = vm, true
	w.ledger, w.swaps = intern(r), [4]interned[Swap]{}
}

// noteLoss is called before host i loses its copy, which may be the VM's only one.
func (w *world) noteLoss(i int) {
	h, other := w.hosts[i], w.hosts[1-i]
	unsettled := other.gate == fleet.Released && w.settled <= other.label.value().Sequence
	runs := other.gate == fleet.Running || other.gate == fleet.Paused
	committed := other.label.value().Committed
	w.lost = w.lost || h.gate != "" && h.gate != fleet.Staged && !runs && !unsettled && !committed || h.gate != "" && other.gate == ""
}

// restart is a new agent adopting what is on host i.
func (w *world) restart(i int, bug bug) {
	h := &w.hosts[i]
	w.forgot = w.forgot || h.discarded != 0
	w.lostPower = w.lostPower || h.role == arriving && h.gate == "" // neither the copy nor its agent is left
	*h = host{gate: h.gate, label: h.label, fresh: h.fresh, starting: h.starting, job: h.job}
	label := h.label.value()
	if h.starting {
		if !bug.hasty {
			h.queue([]Action{Resume{label}, Advertise{label.Sequence}})
		}
		return
	}
	switch h.gate {
	case fleet.Paused, fleet.Running:
		h.gate = ""
		w.run(i)
		w.advertise(i, label.Sequence)
	case fleet.Released:
		source := AdoptSource(spec, label)
		source.NoteRoute(max(w.advertised, w.redirected))
		h.role, h.move, h.source = releasing, moveNumber(label.Move.ID), intern(source)
	case fleet.Staged:
		h.role, h.move, h.destination = arriving, moveNumber(label.Move.ID), intern(AdoptDestination(label))
	}
}

// tidy ends roles that are over, and forgets what can no longer matter. Unless the
// bounds allow a retry, a source gives up as soon as it has called its pause off.
func (w *world) tidy(mayRetry bool) {
	for i := range w.hosts {
		h := &w.hosts[i]
		for h.todo[0] != 0 && onlySends(h.todo[0].value()) {
			w.act(i)
		}
		if h.todo[0] != 0 {
			continue
		}
		if h.destination.value().Stage() == DestinationDiscarding { // which ignores how these end
			h.checking = false
			h.reopening = false
		}
		left := host{gate: h.gate, label: h.label, fresh: h.fresh, discarded: h.discarded}
		switch source := h.source.value().Stage(); {
		case h.role == arriving && h.destination.value().Stage() >= DestinationResumed:
			*h = left
		case source == SourceCopying && h.opened != 0:
			left.role, left.move, left.opened, left.pause, left.asked = copying, h.move, h.opened, h.pause, true
			*h = left
		case source == SourceCalledOff && (!mayRetry || h.opened == 0):
			w.said[h.move].forget(CalledOff)
			*h = left
		case source > SourceCalledOff:
			*h = left
		}
	}
	for move := range uint8(len(w.said)) {
		if !w.hosts[0].sends(move) && !w.hosts[1].sends(move) {
			w.said[move].forget(destinationWords...)
			w.hosts[0].discarded &^= 1 << move
			w.hosts[1].discarded &^= 1 << move
		}
		if !w.hosts[0].in(move) && !w.hosts[1].in(move) {
			w.said[move] = wordSet{}
		}
	}
}

// onlySends reports whether an action need not be a step of its own. To send
// later, or to die first, looks the same as a message that is late or lost.
func onlySends(action Action) bool {
	switch action.(type) {
	case LetGo, Commit, Resume, Advertise, Destroy:
		return false
	}
	return true
}

func (h *host) in(move uint8) bool { return h.role != idle && h.move == move }

func (h *host) sends(move uint8) bool { return h.in(move) && h.role != arriving }

// atRest reports whether one copy runs, no other exists, and the ledger agrees.
func (w *world) atRest() bool {
	r := w.ledger.value()
	for i, h := range w.hosts {
		if h.gate == fleet.Running && h.role == idle && w.hosts[1-i] == (host{}) {
			label := h.label.value()
			return !r.stale() && r.VM.Host == hostNames[i] && !r.VM.Move.UnderWay() && label == label.Agree(r) && w.advertised == label.Sequence
		}
	}
	return w.lost || w.diskHasLeft()
}

// interned is a number that stands for a value. Zero stands for the zero value.
type interned[T comparable] uint32

var (
	numbers = map[any]uint32{}
	values  = []any{nil}
)

func intern[T comparable](v T) interned[T] {
	n, ok := numbers[v]
	if !ok {
		n = uint32(len(values))
		numbers[v], values = n, append(values, v)
	}
	return interned[T](n)
}

func (n interned[T]) value() T {
	v, _ := values[n].(T)
	return v
}
