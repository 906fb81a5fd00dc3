// Package destination is the side of a move that takes the VM.
//
// To follow a move, start at [Receiver.stage], which makes a copy, and go
// on to run in move.go, which lists the phases. Package handover decides when the
// copy may run; this package does what it decides.
//
// Until it has committed, a destination can always destroy its copy, because the
// source keeps its own.
package destination

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/agent/localdisk"
	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/agent/recent"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/limits"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// Config is what a destination needs of its host.
type Config struct {
	Self        string // the host's name
	Identity    *pki.Identity
	VMs         VMs
	Disks       *localdisk.Host
	ExpectFiles func(fleet.VM, *localdisk.Set) (localdisk.Admit, error)
	ReadRecord  func(ctx context.Context, vm string) (handover.Record, error)
	Log         *slog.Logger

	// MarkDamaged keeps a copy that lacks a write from moving.
	MarkDamaged func(context.Context, *localvm.Copy) error

	// HeardFrom is told of each message from a source, which a host that is cut off
	// from the store can use as a relay.
	HeardFrom func(pki.Peer, netip.Addr)
}

// VMs is the copies on the host. See [localvm.Host].
type VMs interface {
	WaiveSpread(vm string) (done func())
	Stage(ctx context.Context, spec fleet.Spec, inUse fleet.Bytes, label handover.Label) (c *localvm.Copy, reused bool, err error)
	Start(c *localvm.Copy, finishMove func()) error

	// Find fails if the host has a copy whose keeper has not yet answered this agent.
	Find(vm string) (*localvm.Copy, error)
	RunsUnmanaged(vm string) bool
}

// A Receiver is the moves to one host. It is safe for concurrent use.
type Receiver struct {
	ctx    context.Context // ends when the agent stops
	config Config

	// discarded holds the moves whose copy was destroyed here without having run.
	discarded recent.Moves[bool]

	callers callers

	mu    sync.Mutex
	moves map[string]*move // by VM, from staging until the move has settled or its copy is removed
}

// NewReceiver returns a receiver whose moves go on until ctx ends.
func NewReceiver(ctx context.Context, config Config) *Receiver {
	return &Receiver{ctx: ctx, config: config, moves: map[string]*move{}}
}

// Serve takes connections from the sources of moves, until the receiver's context ends.
func (r *Receiver) Serve(listener net.Listener) {
	context.AfterFunc(r.ctx, func() { listener.Close() })
	for r.ctx.Err() == nil {
		socket, err := listener.Accept()
		if err != nil {
			time.Sleep(acceptRetryInterval)
			continue
		}
		go r.serveConn(socket)
	}
}

func (r *Receiver) serveConn(socket net.Conn) {
	conn, from, hello, err := stream.Accept(socket, r.config.Identity)
	if errors.Is(err, stream.ErrOnGuestsCore) {
		return
	}
	if errors.Is(err, stream.ErrRedialled) {
		r.config.Log.Info(err.Error(), "from", from)
		return
	}
	if err != nil {
		r.config.Log.Warn("bad connection", "error", err)
		return
	}
	defer conn.Close()
	if hello.Purpose == stream.Channel {
		if m := r.find(hello.VM, hello.Move, from); m != nil {
			m.storePages(conn)
		}
		return
	}

	if hello.Purpose == stream.Frames || hello.Purpose == stream.Connections {
		if m := r.find(hello.VM, hello.Move, from); m != nil {
			m.serveBeside(conn, hello.Purpose)
		}
		return
	}

	if hello.Purpose == stream.DiskOffer || hello.Purpose == stream.DiskChannel {
		r.config.Disks.Serve(conn, from, hello)
		return
	}

	caller := r.callers.named(from)
	giveSlotBack, ok := caller.takeSlot()
	if !ok {
		return
	}
	defer giveSlotBack()
	if hello.Purpose == stream.DiskPush {
		if opened, err := r.readOpenMove(caller, hello, from); err == nil {
			giveSlotBack()
			r.endEarlierMove(hello)
			r.config.Disks.Take(conn, from, hello, func(set *localdisk.Set) (localdisk.Admit, error) { return r.config.ExpectFiles(opened.VM, set) })
		}
		return
	}
	if hello.Purpose == stream.Probe {
		conn.AnswerProbe()
		return
	}

	link := stream.NewLink(r.ctx, func(context.Context) (*stream.Conn, error) { return conn, nil })
	defer link.Close()
	var offered *move // the one that this link has staged
	if hello.Purpose == stream.Offer {
		if !caller.mayOffer() {
			link.Send(stream.Message{Reason: fmt.Sprintf("too many offers from %s have failed, so %s takes none for a while", from, r.config.Self)})
		} else if m, err := r.stage(link.Broken(), hello, from, conn.Peer()); err != nil {
			caller.noteFailedOffer()
			link.Send(stream.Message{Reason: err.Error(), Incompatible: fleet.IsIncompatible(err)})
		} else {
			offered = m
			giveSlotBack()
			conn.ExpectDevices()
			defer m.sourceHungUp()
			link.Send(stream.Message{Ready: true, Format: hello.Format, Reused: m.reused, CountsFrames: true, SparesCores: new(stream.SparesCores())})
		}
	}
	for message := range link.In {
		if message.Withdrawn {
			if m := r.find(hello.VM, hello.Move, from); m != nil {
				m.unwanted.Store(true)
			}
			return
		}
		if message.PauseIsNear {
			if m := r.find(hello.VM, hello.Move, from); m != nil {
				go priority.SetRealtimeBriefly() // which can take milliseconds, and Paused may be next
			}
			continue
		}
		if message.DevicesAhead {
			offered.loadAhead(message)
			continue
		}
		if message.MissedWrite {
			if !r.noteMissedWrite(link.Broken(), hello, from) {
				return // the source asks again
			}
			link.Send(stream.Message{MissedWrite: true})
			continue
		}
		if message.LoadFailure {
			link.Send(offered.describeLoadFailure(link.Broken()))
			continue
		}
		if message.Disk != nil {
			r.find(hello.VM, hello.Move, from).checkDisk(*message.Disk, link)
			continue
		}
		r.config.HeardFrom(pki.Peer{Role: pki.Host, Name: from}, conn.Peer())
		if _, err := r.config.VMs.Find(hello.VM); err != nil {
			// This agent cannot yet tell whether its copy ran, so it does not answer. The source will ask again.
			continue
		}
		if m := r.find(hello.VM, hello.Move, from); m == nil || !m.deliver(message, link) {
			// On Unknown an operator may recover the VM with no fencing, so that is not said of a domain that libvirt runs here.
			if word := r.answerWithoutCopy(hello); word != handover.Unknown || !r.config.VMs.RunsUnmanaged(hello.VM) {
				link.Send(stream.Message{Word: word})
			}
		}
	}
}

// readOpenMove fails unless the ledger has the move open. It waits out an election.
func (r *Receiver) readOpenMove(caller *caller, hello stream.Hello, from string) (opened handover.Record, err error) {
	if !caller.mayOffer() {
		return opened, fmt.Errorf("too many offers from %s have failed", from)
	}
	ctx, cancel := context.WithTimeout(r.ctx, limits.Stage)
	defer cancel()
	err = wait.Until(ctx, func() (err error) {
		opened, err = r.config.ReadRecord(ctx, hello.VM)
		return err
	})
	if err == nil && (opened.VM.TooNew || !handover.Names(opened, fleet.Move{ID: hello.Move, From: from, To: r.config.Self}) || r.config.Identity.VerifyPermit(opened.VM) != nil) {
		caller.noteFailedOffer()
		err = fmt.Errorf("the ledger has no open move of %s from %s", hello.VM, from)
	}
	return opened, err
}

// stage makes a copy for a move, if the ledger names that move.
func (r *Receiver) stage(ctx context.Context, offer stream.Hello, from string, fromAddr netip.Addr) (*move, error) {
	opened, err := r.config.ReadRecord(ctx, offer.VM)
	for errors.Is(err, localvm.ErrStoreUnavailable) && ctx.Err() == nil {
		time.Sleep(localvm.StoreRetryInterval) // the source gives up when its deadline is near
		opened, err = r.config.ReadRecord(ctx, offer.VM)
	}
	spec, self := opened.VM.Spec, r.config.Self
	receive := engines[spec.Hypervisor.Abilities().Engine]
	switch {
	case err != nil:
		return nil, err
	case !handover.Names(opened, fleet.Move{ID: offer.Move, From: from, To: self}) || r.discarded.Find(offer.Move):
		return nil, fmt.Errorf("the ledger has no open move of %s from %s to %s", offer.VM, from, self)
	case receive == nil || offer.Channels < 1 || offer.Channels > pages.MaxChannels:
		return nil, fmt.Errorf("%s cannot take a %s VM over %d channels", self, spec.Hypervisor, offer.Channels)
	case !offer.Keys.Valid():
		return nil, fmt.Errorf("%s offered %s without the keys to hash its memory with", from, offer.VM)
	}

	if opened.VM.TooNew {
		return nil, fmt.Errorf("%s has settings that the agent of %s is too old to understand; upgrade that host", offer.VM, self)
	}
	if err := r.config.Identity.VerifyPermit(opened.VM); err != nil {
		return nil, err
	}

	machine := handover.NewDestination(opened)
	r.endEarlierMove(offer)
	if offer.SharesHost {
		defer r.config.VMs.WaiveSpread(spec.Name)()
	}
	vm, reused, err := r.config.VMs.Stage(ctx, spec, offer.InUse, machine.Label())
	if err != nil {
		return nil, err
	}
	vm.InheritBursts(offer.Bursts)
	vm.InheritLineage(offer.Lineage)
	if vm.Modelled() != nil {
		receive = receiveModelled
	}
	received, err := receive(vm, reused, offer)
	m := r.add(vm, machine, received)
	m.reused, m.sourceAddr = reused, fromAddr
	m.reached(trace.Event{Phase: trace.Staging})
	err = errors.Join(err, vm.RehearseCommit(), r.config.VMs.Start(vm, m.run))
	if err != nil {
		m.sourceHungUp()
	}
	return m, err
}

// endEarlierMove gives up the VM's move before this one, whose link may not have timed out yet.
func (r *Receiver) endEarlierMove(offer stream.Hello) {
	r.hangUpIf(offer.VM, func(id string) bool { return id != offer.Move })
}

// GiveUpSource stops waiting for the source of a move. A copy that has committed is not affected.
func (r *Receiver) GiveUpSource(vm, move string) {
	r.hangUpIf(vm, func(id string) bool { return id == move })
}

func (r *Receiver) hangUpIf(vm string, isMeant func(move string) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m := r.moves[vm]; m != nil && isMeant(m.move.ID) && m.transfer != nil {
		go m.sourceHungUp()
	}
}

// Adopt takes over the move of a copy that an earlier agent had staged. The copy's
// goroutine must call the function that it returns.
func (r *Receiver) Adopt(vm *localvm.Copy) (finishMove func()) {
	return r.add(vm, handover.AdoptDestination(vm.State().Label.Label), nil).run
}

// NoteSettled tells the source of a move that the ledger now gives the VM to this
// host. The copy's goroutine calls it.
func (r *Receiver) NoteSettled(vm *localvm.Copy, settled fleet.Move) {
	if m := r.find(vm.Spec().Name, settled.ID, settled.From); m != nil {
		m.tell(handover.Settled)
		m.reached(trace.Event{Phase: trace.Settled})
		close(m.settled)
		r.forget(m)
	}
}

func (r *Receiver) add(vm *localvm.Copy, machine handover.Destination, received transfer) *move {
	m := newMove(r.ctx, vm, machine, received, r.noteDiscarded)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.moves[vm.Spec().Name] = m
	go func() {
		select {
		case <-vm.Removed():
			r.forget(m)
		case <-m.settled:
		case <-r.ctx.Done():
		}
	}()
	return m
}

// Discarded names the latest moves whose copy was destroyed here without having run.
func (r *Receiver) Discarded() []string { return r.discarded.Latest(listedDiscards) }

func (r *Receiver) noteDiscarded(id string) {
	r.discarded.Begin(id, true)
	r.discarded.End(id)
}

func (r *Receiver) forget(m *move) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if name := m.vm.Spec().Name; r.moves[name] == m {
		delete(r.moves, name)
	}
}

// find returns a move for its own source only, and nil for any other host.
func (r *Receiver) find(vm, id, from string) *move {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m := r.moves[vm]; m != nil && m.move.ID == id && m.move.From == from {
		return m
	}
	return nil
}

// noteMissedWrite marks the copy here if it descends from the caller's. It reports whether the
// caller is done: the copy is marked, or the VM has been booted since.
func (r *Receiver) noteMissedWrite(ctx context.Context, hello stream.Hello, from string) (done bool) {
	vm, _ := r.config.VMs.Find(hello.VM)
	if vm == nil {
		return false
	}
	// A source of the previous release sends no lineage.
	now := vm.State()
	if move := now.Label.Move; now.Label.IsOf(hello.Lineage) || move.ID == hello.Move && move.From == from {
		return r.config.MarkDamaged(ctx, vm) == nil
	}
	return now.Gate == fleet.Running
}

// answerWithoutCopy speaks of a move that has no staged copy here.
func (r *Receiver) answerWithoutCopy(hello stream.Hello) handover.Word {
	ran := false
	if vm, _ := r.config.VMs.Find(hello.VM); vm != nil { // the caller has checked that any copy here is adopted
		now := vm.State()
		ran = now.Gate == fleet.Running && now.Label.Move.ID == hello.Move
	}
	return handover.Answer(ran, r.discarded.Find(hello.Move))
}
