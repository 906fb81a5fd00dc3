package source

import (
	"context"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// This file has the destination read the VM's cached blocks from its disks, during a first pass or a catch-up.

// Fills is what a supervisor needs of a fill.Source, which describes the methods.
type Fills interface {
	Limit(fleet.Rate)
	Saved() fleet.Bytes
	Wire() fleet.Bytes
	Left() fleet.Bytes
	Latency() time.Duration
	Report() trace.Fill
}

// A fillsFromDisks is a sender that has Fills. What they save counts in its Sent.
type fillsFromDisks interface{ Fills() Fills }

func (s *supervisor) fills() Fills {
	if sender, ok := s.sender.(fillsFromDisks); ok {
		return sender.Fills()
	}
	return new(fill.Source)
}

// A filler begins a move's fills.
type filler struct {
	move   *Outbound
	source fill.Source
}

func (m *Outbound) newFiller() filler {
	return filler{m, fill.Source{MayBeLocal: m.files != nil, Dial: func(ctx context.Context) (fill.Conn, error) {
		conn, err := m.host.Dial(ctx, m.peer.to, stream.Hello{Purpose: stream.Channel, VM: m.spec.Name, Move: m.move.ID, Format: format.Format{format.Fill}})
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		return conn, nil
	}}}
}

func (f *filler) Fills() Fills { return &f.source }

// A search finds a VM's notes while its move goes on, since a large VM's take seconds.
type search struct {
	done  chan struct{}
	notes []fill.Note
}

// search finds none if the destination could not use them, or they are very slow to come.
func (f *filler) search() *search {
	m, s := f.move, &search{done: make(chan struct{})}
	go func() {
		defer close(s.done)
		if !m.peer.format.Has(format.Fill) {
			return
		}
		ctx, cancel := context.WithTimeout(m.copying, leastNotesWait+leastNotesRate.Time(m.spec.Memory))
		defer cancel()
		var err error
		if s.notes, err = m.vm.Notes(ctx); err != nil {
			s.notes = nil
			m.log.Warn("the VM's cached blocks are sent, because it is not known which they are", "error", err)
		}
	}()
	return s
}

func (s *search) goesOn() bool {
	select {
	case <-s.done:
		return false
	default:
		return true
	}
}

func (s *search) await() []fill.Note {
	<-s.done
	return s.notes
}

// A fillingSender is the PageSender of a VM whose memory is tracked.
type fillingSender struct {
	*pages.Sender
	filler
	begun bool
}

// beginFill sends pages until it has the notes, unless begun is nil. That is for a move that has a
// share of the storage, and still waits for the link.
func (s *fillingSender) beginFill(ctx context.Context, begun func()) error {
	if s.begun {
		return nil
	}
	s.begun = true
	found := s.search()
	rest, err := s.ColdWhile(ctx, begun, func() bool { return begun != nil && found.goesOn() })
	if err == nil {
		err = s.Hold(ctx, &s.source, found.await(), rest...)
	}
	s.StartFill()
	return err
}

func (s *fillingSender) Cold(ctx context.Context, begun func()) error {
	if err := s.beginFill(s.move.copying, begun); err != nil {
		return err
	}
	if err := s.Sender.Cold(ctx, begun); err != nil {
		return err
	}
	return s.EndFill(ctx)
}

func (s *fillingSender) CatchUp(ctx context.Context) error {
	if notes := s.search().await(); len(notes) > 0 {
		stale, err := s.Stale()
		if err == nil {
			err = s.Hold(ctx, &s.source, notes, stale...)
		}
		if err != nil {
			return err
		}
		s.StartFill()
	}
	if err := s.Sender.CatchUp(ctx); err != nil {
		return err
	}
	return s.EndFill(ctx)
}

// holdUnsent keeps a domain's noted pages for its disks, from one page on. It leaves out those that a spare has already.
func (r *relayer) holdUnsent(notes []fill.Note, first int) (err error) {
	stale := []memory.Span{{First: first, End: r.whole[0].End}}
	if len(notes) > 0 && r.peer.reused {
		if stale, err = r.pages.Changed(r.copying, stale, false); err != nil {
			return err
		}
	}
	return r.pages.Hold(r.copying, &r.source, notes, stale...)
}

// patchAndFill brings some pages of a domain's prepared copy up to date. The destination can read the
// disks once it has started its QEMU.
func (r *relayer) patchAndFill(changed []memory.Span, notes []fill.Note) error {
	if err := r.pages.Hold(r.copying, &r.source, notes, changed...); err != nil {
		return err
	}
	r.pages.StartFill()
	if err := r.pages.Patch(r.copying, changed); err != nil {
		return err
	}
	return r.pages.EndFill(r.copying)
}
