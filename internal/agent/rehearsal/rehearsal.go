// Package rehearsal is all that an agent does only when a lab is watching it.
//
// It tells a local program, the observer, of the phases of every move, one JSON
// line each, and lets that program hold a move at some of them: the lab lands
// its faults that way. It also names the directory in which hypervisors record
// when they ran. With the zero Config it does nothing. Both are set on the
// agent's command line, so no caller can turn them on in a running agent.
package rehearsal

import (
	"context"
	"encoding/json"
	"net"
	"slices"

	"github.com/tallowmere/ferry/internal/move/trace"
)

// Config says where the lab is listening.
type Config struct {
	Witness  string        // a directory where hypervisors record when they ran
	Observer string        // a unix socket that is told of phases
	Hold     []trace.Phase // the phases at which a move waits for the observer
}

// observed lists the phases that the observer is told of. The others are only logged.
var observed = []trace.Phase{
	trace.Copying, trace.Prepared, trace.CatchingUp, trace.Pausing,
	trace.Paused, trace.Transferred, trace.Committed, trace.Resumed, trace.Advertised, trace.Checked, trace.Ended,
}

// maxQueued is far more events than the moves of one host make at once. If the
// queue fills, the observer is stuck, and it misses events.
const maxQueued = 1024

// Hooks is an agent's connection to the lab. It is safe for concurrent use.
type Hooks struct {
	ctx    context.Context
	config Config
	queue  chan queued
}

type queued struct {
	event trace.Event
	told  chan struct{}
}

// Start returns hooks that work until ctx ends.
func Start(ctx context.Context, config Config) *Hooks {
	h := &Hooks{ctx: ctx, config: config}
	if config.Observer != "" {
		h.queue = make(chan queued, maxQueued)
		go h.forward()
	}
	return h
}

// WitnessDir is the directory where hypervisors record when they ran, if any.
func (h *Hooks) WitnessDir() string { return h.config.Witness }

// Observe tells the observer of an event. At a phase that is held, it returns
// only when the observer has answered or hung up.
func (h *Hooks) Observe(e trace.Event) {
	if h.queue == nil || !slices.Contains(observed, e.Phase) {
		return
	}
	e.Held = slices.Contains(h.config.Hold, e.Phase)
	if e.Held && e.Phase == trace.Checked {
		h.tellApart(e)
		return
	}
	q := queued{e, make(chan struct{})}
	select {
	case h.queue <- q:
	default:
		return
	}
	if e.Held {
		select {
		case <-q.told:
		case <-h.ctx.Done():
		}
	}
}

// tellApart uses a connection of its own, so that other moves' events do not wait while the
// observer compares two memories.
func (h *Hooks) tellApart(e trace.Event) {
	if conn, err := net.Dial("unix", h.config.Observer); err == nil {
		defer conn.Close()
		_ = tell(conn, e) // an observer that has gone holds nothing
	}
}

func (h *Hooks) forward() {
	conn, _ := net.Dial("unix", h.config.Observer)
	for {
		select {
		case q := <-h.queue:
			if conn == nil {
				conn, _ = net.Dial("unix", h.config.Observer)
			}
			if conn != nil && tell(conn, q.event) != nil {
				conn.Close()
				conn = nil
			}
			close(q.told)
		case <-h.ctx.Done():
			return
		}
	}
}

func tell(conn net.Conn, e trace.Event) error {
	err := json.NewEncoder(conn).Encode(e)
	if err == nil && e.Held {
		_, err = conn.Read(make([]byte, 1))
	}
	return err
}
