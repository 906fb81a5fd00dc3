package agent

import (
	"context"
	"encoding/json"
	"net"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
)

// An observer is a local program that is told of every phase of every move, one
// JSON line each, and that may hold a move at some phases. The lab lands its
// faults that way. A nil observer is told nothing.
type observer struct {
	hold []trace.Phase

	// queue holds far more than the moves that one host has under way at once.
	// If it fills, the observer is stuck, and misses events.
	queue chan told
}

type told struct {
	event trace.Event
	done  chan struct{}
}

func observe(ctx context.Context, socket string, hold []trace.Phase) *observer {
	if socket == "" {
		return nil
	}
	o := &observer{hold: hold, queue: make(chan told, 1024)}
	go o.run(ctx, socket)
	return o
}

// passed says that the copy has reached a phase of a move.
func (r *resident) passed(move fleet.Move, e trace.Event) {
	o := r.observer
	if o == nil {
		return
	}
	e.At, e.Host, e.VM, e.Move = time.Now(), r.host.Name, r.spec.Name, move
	e.Sequence = max(e.Sequence, r.state().label.Sequence)
	e.Held = slices.Contains(o.hold, e.Phase)
	t := told{e, make(chan struct{})}
	select {
	case o.queue <- t:
	default:
		return
	}
	if e.Held {
		select {
		case <-t.done:
		case <-r.ctx.Done():
		}
	}
}

func (o *observer) run(ctx context.Context, socket string) {
	conn, _ := net.Dial("unix", socket)
	for {
		select {
		case t := <-o.queue:
			if conn == nil {
				conn, _ = net.Dial("unix", socket)
			}
			if conn != nil && tell(conn, t.event) != nil {
				conn.Close()
				conn = nil
			}
			close(t.done)
		case <-ctx.Done():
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
