package simulation

import (
	"errors"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/handover"
)

// A host holds copies of VMs, which have a size and no memory. It keeps their records by the
// real agent's rules, those of package handover.
type host struct {
	fleet.Host // its agent's settings
	w          *world
	ledger     *ledger.Client

	agent *process
	runs  uint64 // of its agent
	boots int    // before this one
	off   bool

	agentWasStopped bool // by a shutdown, at the end of its last run

	slowLink fleet.Rate // unless zero, all that its link carries

	// How many faults make each of these so.
	cutFromControllers, cutFromStore, cutFromHosts, cutFromReflectors, refusesVMs, delaysOrders int

	lie        lie
	lyingSince time.Time

	copies map[string]*vmCopy
	moves  map[string]*move // from here, since its agent started

	disks    map[string]diskCopy // by VM
	hostList *agentv1.HostList   // on its disk

	discarded []string // the moves whose staged copy this agent has destroyed

	ledgerTime int64 // as it was told at toldTime, since it last booted
	toldTime   time.Time

	registeredUnder string    // the store's incarnation
	registerAgain   time.Time // unless zero: the store has denied its settings
	missedRoutes    []string  // the hosts that a VM has left while this one ran VMs, cut off from the reflectors
}

// A vmCopy is one copy of a VM.
type vmCopy struct {
	spec    fleet.Spec
	gate    fleet.Gate
	label   handover.Label
	since   time.Time // it has run
	claimed bool      // the ledger has been asked to agree with it
	move    *move     // that it is the source or the staged copy of
}

func (h *host) startAgent() {
	if h.agent.alive() || h.off {
		return
	}
	h.agent = h.w.newProcess(0)
	h.runs++
	a := &agent{h: h, clock: agentv1.NewClock()}
	_, h.agent.handler = agentv1.NewAgentServiceHandler(a, a.clock.StampAnswers())
	h.registeredUnder = ""
	h.w.healed.Tell()
}

// killAgent leaves the VMs running. Only a move whose source has let go outlives it.
func (h *host) killAgent() {
	h.agent.kill()
	h.agentWasStopped = false
	for _, m := range fleet.InOrder(h.moves) {
		if m.stage == control.Staging && m.source == nil {
			m.abort(errors.New("the agent was killed"))
		}
	}
	h.moves = map[string]*move{}
	h.discarded = nil
	for vm := range h.disks { // any order
		h.stopFilling(vm)
	}
	for name, c := range fleet.InOrder(h.copies) {
		c.claimed = false
		switch {
		case c.gate == fleet.Staged: // the next agent does this
			delete(h.copies, name)
			h.discarded = append(h.discarded, c.move.ID)
		case c.gate == fleet.Released:
			h.moves[c.move.ID] = c.move
		case c.move != nil:
			c.move.abort(errors.New("the agent was killed"))
		}
	}
}

func (h *host) powerOff() {
	h.killAgent()
	h.off = true
	h.boots++
	h.ledgerTime = 0
	for _, m := range h.moves {
		m.end(abortedReport("the source lost power"))
	}
	clear(h.moves)
	clear(h.copies)
	h.discarded = nil
}

func (h *host) powerOn() {
	h.off = false
	h.startAgent()
}

func (h *host) reachesStore() bool {
	return h.agent.alive() && h.cutFromStore == 0 && h.w.store.down == 0
}

func (h *host) reaches(other *host) bool {
	return h.agent.alive() && other.agent.alive() && h.cutFromHosts == 0 && other.cutFromHosts == 0
}

// used is the memory that the host's copies take.
func (h *host) used() (total fleet.Bytes) {
	for _, c := range h.copies {
		total += c.spec.Memory
	}
	return total
}

// tend does what the agent does of itself: it registers, and claims its VMs' records.
func (h *host) tend() {
	if h.agent.alive() {
		h.tendDisks()
	}
	if !h.reachesStore() {
		return
	}
	incarnation := h.w.store.incarnation()
	if h.registeredUnder != incarnation || !h.registerAgain.IsZero() && time.Now().After(h.registerAgain) {
		h.registerAgain = time.Time{}
		if h.ledger.RegisterHost(h.w.ctx, h.Host) != nil {
			h.registerAgain = time.Now().Add(time.Second)
		}
	}
	if h.registeredUnder != incarnation {
		h.registeredUnder = incarnation
		for _, c := range fleet.InOrder(h.copies) {
			c.claimed = false
			if c.gate == fleet.Running && c.move != nil {
				c.move.abort(errors.New("the store has begun again"))
			}
			if c.gate == fleet.Released && c.move.inDoubt() {
				h.discard(c.spec.Name) // a real source restores the record; package handover explores that
			}
		}
	}
	for _, c := range h.unclaimed() {
		_, _ = h.claim(c) // a copy that the ledger contradicts runs on
	}
}

func (h *host) unclaimed() (copies []*vmCopy) {
	for _, c := range h.copies {
		if !c.claimed && c.gate == fleet.Running && c.move == nil {
			copies = append(copies, c)
		}
	}
	return copies
}

func (h *host) record(vm string) handover.Record {
	record, exists := h.w.store.vms[vm]
	return handover.Record{VM: record, Exists: exists, Incarnation: h.w.store.incarnation()}
}

// claim makes the ledger agree with a running copy. That settles the move that has brought it
// here, and aborts one that was to take it away.
func (h *host) claim(c *vmCopy) (handover.Record, error) {
	for {
		record := h.record(c.spec.Name)
		want, err := handover.Claim(record, c.spec, c.label, h.Name)
		if err == nil && want == record.VM {
			c.label = c.label.Agree(record)
			c.spec = c.spec.WithSettings(want.Settings())
			c.claimed = true
			return record, nil
		}
		if err == nil {
			err = h.swap(record, want)
		}
		if err != nil {
			c.claimed = true
			return record, err
		}
	}
}

func (h *host) swap(old handover.Record, next fleet.VM) error {
	_, _, err := h.ledger.Swap(h.w.ctx, ledger.Entry(old), next)
	return err
}

// run lets a copy run.
func (h *host) run(c *vmCopy) {
	h.w.checkArrival(h, c)
	h.w.writeDisk(h, c.spec.Name)
	c.gate = fleet.Running
	c.since = time.Now()
	c.move = nil
	h.copies[c.spec.Name] = c
}

// running names the VMs that run on the host, in order.
func (h *host) running() (names []string) {
	for name, c := range fleet.InOrder(h.copies) {
		if c.gate == fleet.Running {
			names = append(names, name)
		}
	}
	return names
}

// discard destroys the host's copy of a VM, if it has one.
func (h *host) discard(vm string) {
	c := h.copies[vm]
	delete(h.copies, vm)
	switch {
	case c == nil || c.move == nil || c.gate == fleet.Staged:
	case c.gate == fleet.Released:
		c.move.end(abortedReport("the VM was stopped"))
	default:
		c.move.abort(errors.New("the VM was stopped"))
	}
}

// shutDown ends a running copy, and records that.
func (h *host) shutDown(c *vmCopy) {
	h.discard(c.spec.Name)
	for {
		record := h.record(c.spec.Name)
		next, needed := handover.Stop(record, c.spec, c.label, h.Name)
		if !needed || h.swap(record, next) != nil {
			return
		}
		c.label = c.label.Agree(h.record(c.spec.Name))
	}
}

// send begins a move, which waits for any earlier one of the VM.
func (h *host) send(c *vmCopy, req *agentv1.SendRequest) *move {
	m := &move{
		Move: fleet.Move{ID: req.Move, From: h.Name, To: req.To},
		w:    h.w, from: h, to: h.w.host(req.To), spec: c.spec, permit: req.Permit.Fleet(), started: time.Now(),
	}
	h.moves[m.ID] = m
	h.w.moves = append(h.w.moves, m)
	c.giveWay("another move of the VM has been asked for")
	return m
}

// giveWay cancels the copy's move, if that only copies ahead.
func (c *vmCopy) giveWay(reason string) {
	if c.move != nil && c.gate == fleet.Running && c.move.grant.Mode == control.Prepare {
		c.move.cancelled = errors.New(reason)
	}
}
