package agent

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/agent/destination"
	"github.com/tallowmere/ferry/internal/agent/localdisk"
	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/agent/source"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// A mover is a host's copies of VMs, and both sides of their moves. It needs no
// privileges of its own, so tests put two of them together.
type mover struct {
	self     string
	dialer   stream.Dialer
	vms      *localvm.Host
	disks    *localdisk.Host
	writers  *diskWriters
	sender   *source.Sender
	receiver *destination.Receiver
	agreed   chan struct{} // wakes tendLabels
}

// startMover adopts the copies that an earlier agent left, and carries on their moves. It
// calls heardFrom whenever the source of a move to this host says something.
func startMover(ctx context.Context, id *pki.Identity, dial daemon.Dial, heardFrom func(pki.Peer, netip.Addr), host localvm.Config) (*mover, error) {
	m := &mover{self: host.Self.Name, agreed: make(chan struct{}, 1)}
	host.Agreed = m.ledgerAgreed
	files := localFiles{host.Keepers.GuestDirs, host.Domains}
	host.LabelDisks = func(id string, action handover.Action, move string) error { return m.disks.Before(id, action, move) }
	host.CopiedFiles = func(id, move string) []libvirt.LocalFile { return forLibvirt(m.disks.Incoming(id, move)) }
	m.vms = localvm.NewHost(ctx, host)
	m.dialer = stream.Dialer{Self: host.Self, Identity: id, FindHost: host.Records.Host, Via: dial}
	m.writers = &diskWriters{self: m.self, records: host.Records, domains: host.Domains, dirs: files.dirs, kept: m.vms.KeptVMs, clones: openCloneList(host.DisksDir)}
	if host.Modelled == nil && host.DisksDir != "" {
		go m.writers.keepListingClones(ctx, host.Log)
	}
	m.disks = localdisk.Open(ctx, localdisk.Config{
		GuestDirs: append(slices.Clone(host.Keepers.GuestDirs), libvirt.ImagesDir), NotesDir: host.DisksDir,
		Dial: m.dialer.Dial, Compression: host.Compression, Log: host.Log, Conclude: followDisks(ctx, host.Self.Name, host.Domains), GateOf: m.gateOf,
		CheckWriters: func(set localdisk.Set) error { return m.writers.check(ctx, set, 0) },
		CheckSpare:   func(set localdisk.Set) error { return m.writers.checkSpare(ctx, set, 0) },
		CheckUnused:  func(set localdisk.Set, path string) error { return m.writers.checkUnused(ctx, set, path) },
		CheckStopped: func(set localdisk.Set) error { return files.checkStopped(ctx, set) },
		Hold: func(set localdisk.Set) error {
			return cmp.Or(holdStopped(ctx, host, set), m.writers.checkOwn(ctx, set, 0))
		},
		EndHold: func(set localdisk.Set) error { return host.Domains.EndHold(ctx, domainOf(set)) },
		EndLog:  func(set localdisk.Set) error { return host.Domains.EndWriteLog(ctx, domainOf(set)) },
	})
	m.sender = source.NewSender(ctx, source.Config{
		Self: m.self, FindHost: host.Records.Host, HearRevocation: host.Records.HearRevocation,
		ReadRecord: host.Records.Read, NotesDir: string(host.Keepers.StopNotes),
		LearnRoute: host.Routes.Learn, FindRoute: host.Routes.Highest, Compression: host.Compression, GuestDirs: host.Keepers.GuestDirs,
		Dial: m.dialer.Dial, Disks: m.disks, LocalFiles: files.ofRunning,
	})
	m.sender.TellOfEarlierDamage(host.Log)
	expectFiles := func(vm fleet.VM, set *localdisk.Set) (localdisk.Admit, error) {
		return files.expectRunning(ctx, vm, set)
	}
	m.receiver = destination.NewReceiver(ctx, destination.Config{Self: m.self, Identity: id, VMs: m.vms, Disks: m.disks, ExpectFiles: expectFiles, ReadRecord: host.Records.Read, MarkDamaged: m.sender.MarkDamaged, HeardFrom: heardFrom, Log: host.Log})
	return m, m.vms.Adopt(m.adoptMove)
}

// serve takes moves at the listener, and on the host's network for moves, until ctx ends.
func (m *mover) serve(ctx context.Context, main net.Listener, node *daemon.Node) error {
	go m.receiver.Serve(main)
	network := m.dialer.Self.MoveNetwork
	if !network.Exists() {
		return nil
	}
	second, err := stream.Listen(ctx, network)
	if err != nil {
		return err
	}
	if err := stream.CheckAssigned(network); err != nil {
		node.Log.Error("the network for moves is down", "error", err)
	}
	node.Check(func() error { return stream.CheckAssigned(network) })
	go m.receiver.Serve(second)
	return nil
}

func (m *mover) gateOf(name string) fleet.Gate {
	vm, err := m.vms.Find(name)
	switch {
	case err != nil:
		return fleet.GateUnknown
	case vm == nil:
		return ""
	}
	return vm.State().Gate
}

// adoptMove hands a copy that was left in the middle of a move to its side of that move.
func (m *mover) adoptMove(vm *localvm.Copy) (finishMove func()) {
	switch vm.State().Gate {
	case fleet.Staged:
		return m.receiver.Adopt(vm)
	case fleet.Released:
		return m.sender.Adopt(vm)
	}
	return nil
}

// ledgerAgreed passes on how a running copy's last move has ended.
func (m *mover) ledgerAgreed(vm *localvm.Copy, last fleet.Move) {
	wait.Wake(m.agreed)
	switch {
	case last.State == fleet.Settled:
		m.receiver.NoteSettled(vm, last)
	case last.State == fleet.Aborted && last.From == m.self:
		m.sender.NoteAborted(vm, last)
		if err := m.disks.TakeBack(vm.Spec().DisksID(), last.ID); err != nil {
			vm.Log().Warn("cannot take the VM's disk back yet", "error", err)
		}
	}
}

// storeChanged has every copy check its record under a new incarnation of the store.
func (m *mover) storeChanged(incarnation string) {
	m.vms.RecheckStops(incarnation)
	for _, vm := range m.vms.All() {
		// The ledger may have forgotten a move that was opened before. A move that is
		// waiting for its turn would keep its VM from claiming its record.
		now := vm.State()
		if move := m.sender.Find(now.Leaving.ID); move != nil && now.Gate == fleet.Running && now.Label.Incarnation != incarnation {
			move.Postpone(errors.New("the store has restarted or been restored since the move began"))
		}
		vm.Recheck()
	}
}
