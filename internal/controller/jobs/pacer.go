package jobs

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/controller/jobs/turns"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Fabric is the reflectors. A *reflector.Client is one.
type Fabric interface {
	// Pace is how many moves a second the reflectors can tell every endpoint of, or zero
	// if none of them says. They probe their links for up to the wanted pace.
	Pace(ctx context.Context, wanted float64) float64
}

// A pacer gives moves their turns to pause, as package turns decides. It has a lock of its
// own, so that no turn waits for a plan to be made.
type pacer struct {
	fabric  Fabric
	changed chan struct{} // wakes giveTurns

	mu       sync.Mutex
	queue    turns.Queue
	instruct map[*turns.Ticket]chan struct{} // wakes whoever sends the move's grants
}

func newPacer(fabric Fabric) *pacer {
	return &pacer{fabric: fabric, changed: make(chan struct{}, 1), instruct: map[*turns.Ticket]chan struct{}{}}
}

// with calls use under the lock.
func (p *pacer) with(use func(now time.Time)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	use(time.Now())
}

// giveTurns runs until ctx ends.
func (p *pacer) giveTurns(ctx context.Context) {
	for ctx.Err() == nil {
		var again time.Time
		p.with(func(now time.Time) {
			var given []*turns.Ticket
			given, again = p.queue.Decide(now)
			for _, ticket := range given {
				wait.Wake(p.instruct[ticket])
			}
		})
		select {
		case <-p.changed:
		case <-time.After(time.Until(again)):
		case <-ctx.Done():
		}
	}
}

// keepMeasuring asks the reflectors for their pace whenever a move may need it, until ctx ends.
func (p *pacer) keepMeasuring(ctx context.Context) {
	for wait.For(ctx, tick) {
		var needed bool
		p.with(func(time.Time) { needed = p.queue.NeedsPace() })
		if needed {
			p.measure(ctx, 0)
		}
	}
}

// measure asks for the pace. For a new job, it gives the reflectors time to show that they can
// carry the routes of that many moves.
func (p *pacer) measure(ctx context.Context, moves int) {
	ctx, cancel := context.WithTimeout(ctx, paceTimeout+min(time.Duration(moves)*probeTimePerMove, maxProbeTime))
	defer cancel()
	wanted := float64(moves) / quickHandovers.Seconds()
	pace := p.fabric.Pace(ctx, wanted)
	p.with(func(now time.Time) {
		switch {
		case pace == 0 && ctx.Err() != nil:
			p.queue.MissPace(now)
		case wanted > p.queue.UsualPace():
			p.queue.ProvePace(pace, now)
		default:
			p.queue.SetPace(pace, now)
		}
	})
	wait.Wake(p.changed)
}

func (p *pacer) pace() (pace float64) {
	p.with(func(time.Time) { pace = p.queue.UsualPace() })
	return pace
}

// join returns the move's ticket. The pacer wakes instruct when the move gets a turn.
func (p *pacer) join(vm fleet.Spec, inherited bool, instruct chan struct{}) (ticket *turns.Ticket) {
	p.with(func(now time.Time) {
		ticket = p.queue.Join(vm, inherited, now)
		p.instruct[ticket] = instruct
	})
	return ticket
}

func (p *pacer) leave(ticket *turns.Ticket) {
	p.with(func(time.Time) {
		p.queue.Leave(ticket)
		delete(p.instruct, ticket)
	})
	wait.Wake(p.changed)
}

func (p *pacer) report(ticket *turns.Ticket, vm fleet.Spec, stage control.Stage) {
	p.with(func(now time.Time) {
		if p.instruct[ticket] != nil { // a report may arrive just after its move has left
			p.queue.Report(ticket, vm, stage, now)
		}
	})
	if stage >= control.Ready {
		wait.Wake(p.changed)
	}
}

func (p *pacer) loseContact(ticket *turns.Ticket) {
	p.with(func(time.Time) { p.queue.LoseContact(ticket) })
}

func (p *pacer) setLeftPaused(byGroup map[string]string) {
	p.with(func(time.Time) { p.queue.SetLeftPaused(byGroup) })
}

func (p *pacer) turnOf(ticket *turns.Ticket) *control.Window {
	var turn control.Window
	p.with(func(now time.Time) { turn = p.queue.TurnOf(ticket, now) })
	return &turn
}
