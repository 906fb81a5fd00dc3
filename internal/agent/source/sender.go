// Package source is the side of a move that sends the VM away.
//
// To follow a move, start at Outbound.run in move.go, which lists its phases. An engine (engine.go)
// copies the VM. Package precopy decides when to pause, and package handover decides which copy may
// run; this package does what they decide.
//
// Until it has released the VM, a source can always abort, and the VM keeps running where it was.
package source

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallowmere/ferry/internal/agent/localdisk"
	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/agent/recent"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

// Config is what a source needs of its host, besides the copy that it moves.
type Config struct {
	Self     string // the host's name
	FindHost func(ctx context.Context, name string) (fleet.Host, error)
	Dial     func(context.Context, fleet.Host, stream.Hello) (*stream.Conn, error)

	ReadRecord func(ctx context.Context, vm string) (handover.Record, error)

	// NotesDir must outlast a reboot of the host. See damage.go.
	NotesDir string

	// HearRevocation returns once this host knows whether another was revoked before the call.
	HearRevocation func(ctx context.Context, host string) error

	Compression *compress.Budget
	GuestDirs   guestfile.Dirs

	// Disks copies the files that LocalFiles lists. Both may be nil.
	Disks      *localdisk.Host
	LocalFiles func(context.Context, *localvm.Copy) (localdisk.Set, error)

	// LearnRoute has this host forward the VM's packets to its new host, without
	// waiting for the reflectors.
	LearnRoute func(location.Route) error
	FindRoute  func(location.Key) (location.Route, bool)
}

// An Order is what the controller asks of a move.
type Order struct {
	ID     string
	To     string
	Permit fleet.Permit  // for this move; the store does not open it otherwise
	Grant  control.Grant // until the controller gives another
}

// A Sender is the moves from one host. It is safe for concurrent use.
type Sender struct {
	ctx    context.Context // ends when the agent stops
	config Config
	moves  recent.Moves[*Outbound]
}

// NewSender returns a sender whose moves go on until ctx ends.
func NewSender(ctx context.Context, config Config) *Sender { return &Sender{ctx: ctx, config: config} }

// Find returns a move that is under way or has lately ended, or nil.
func (s *Sender) Find(id string) *Outbound { return s.moves.Find(id) }

// Send queues a move, which begins when the copy is in no other. If a move of that
// id has been asked for before, Send returns that one.
func (s *Sender) Send(vm *localvm.Copy, order Order) *Outbound {
	m := s.newMove(vm, order)
	if known := s.moves.Begin(order.ID, m); known != m {
		m.giveUp(errors.New("the move was asked for twice"))
		return known
	}
	m.Grant(order.Grant) // which sets the timer for its deadline
	s.GiveWay(vm, "another move of the VM has been asked for")
	go func() {
		defer s.moves.End(order.ID)
		err := vm.Do(m.copying, func() error {
			vm.SetLeaving(m.move)
			m.finish(m.run())
			return nil
		})
		if err != nil {
			m.report(trace.Aborted, err)
		}
	}()
	return m
}

// Adopt takes over the move of a copy that an earlier agent had released. The
// copy's goroutine must call the function that it returns.
func (s *Sender) Adopt(vm *localvm.Copy) (finishMove func()) {
	label := vm.State().Label
	m := s.moves.Begin(label.Move.ID, s.newMove(vm, Order{ID: label.Move.ID, To: label.Move.To}))
	vm.SetLeaving(m.move)
	return func() {
		defer s.moves.End(label.Move.ID)
		m.finish(m.runAdopted(label))
	}
}

// NoteAborted reports a move from this host that the ledger shows as aborted,
// unless this agent knows of it. An earlier agent began it, and the controller may
// still be waiting to hear how it ended.
func (s *Sender) NoteAborted(vm *localvm.Copy, move fleet.Move) {
	if s.Find(move.ID) == nil {
		m := s.moves.Begin(move.ID, s.newMove(vm, Order{ID: move.ID, To: move.To}))
		m.report(trace.Aborted, fmt.Errorf("the agent of %s restarted", s.config.Self))
		s.moves.End(move.ID)
	}
}
