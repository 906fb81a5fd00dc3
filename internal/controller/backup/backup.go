// Package backup keeps, on a controller's own disk, what the controller needs if the store loses
// writes: the last checkpoint, the fleet's version, the networks, the operator's lists, the deletions that some host has
// yet to hear of, and a register of the VMs' records. Every controller keeps its backup up to date,
// whether or not it leads.
//
// When the store begins a new incarnation, each controller adds its checkpoint to the
// recovery.State, and restores what the ledger lacks. A disk that fails or hangs holds up no
// command for long.
package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A memory is everything in a backup except the register of VMs.
type memory struct {
	Incarnation string `json:"incarnation"`
	recovery.Checkpoint
	Controllers []string `json:"controllers,omitempty"`

	Networks []fleet.TenantNetwork `json:"networks,omitempty"`
	Absences []Absence             `json:"absences,omitempty"`
	Version  ledger.Version        `json:"version,omitzero"`
	Labels   labelBook             `json:"labels,omitzero"`
	Allowed  ledger.Allowed        `json:"allowed,omitzero"`

	VMHolds list[fleet.VMHold] `json:"vm_holds,omitzero"`
	Fences  list[fleet.Fence]  `json:"fences,omitzero"`
}

// updateInterval is how far a standby's disk may lag behind the ledger. It is a guess.
const updateInterval = 500 * time.Millisecond

// A Backup keeps the recovery.State, the inventory and one controller's memory in step, whether or
// not that controller leads.
type Backup struct {
	self   string // the controller's name
	ledger *ledger.Client
	fleet  *inventory.Inventory

	packed    atomic.Pointer[packedHosts] // of the last List
	register  *register                   // nil without a disk
	importing chan struct{}               // holds a token while VMs are put back from it

	broughtCount atomic.Int64 // of the backup that this process has brought into the incarnation

	busy    chan struct{} // holds a token while the rest is in use
	disk    Disk
	memory  memory
	unsaved bool

	recordsRead bool // from the ledger, by this process

	// importingSince is when this leader began to wait for the other controllers' imports, and
	// importingUnder is the store's incarnation at that time.
	importingSince time.Time
	importingUnder string
}

// New returns a backup that remembers nothing.
func New(self string, store *ledger.Client, hosts *inventory.Inventory) *Backup {
	return &Backup{self: self, ledger: store, fleet: hosts, busy: make(chan struct{}, 1), importing: make(chan struct{}, 1)}
}

// UseDisk reads what the controller knew when it last ran. Call it before any other method.
func (b *Backup) UseDisk(disk Disk, records Log) {
	b.disk = disk
	b.register = &register{log: records, fleet: b.fleet}
	data, err := disk.Load()
	if err == nil && len(data) > 0 {
		err = json.Unmarshal(data, &b.memory)
	}
	if err != nil {
		b.memory = memory{}
		slog.Error("this controller cannot read its list of hosts, and begins another", "error", err)
	}
}

// Run keeps the backup up to date, and restores VMs from it when a recovery calls for that. It
// returns when ctx ends.
func (b *Backup) Run(ctx context.Context) {
	for wait.For(ctx, updateInterval) {
		state, err := b.Update(ctx, nil)
		b.SaveRecords(ctx, state)
		if b.mayImport(state) {
			err = b.putBackVMs(ctx)
		}
		if err != nil {
			slog.Debug("cannot compare the ledger with this controller's list of hosts", "error", err)
		}
	}
}

// Update brings the state up to date, applies edit unless that is nil, and returns the state
// once the inventory and this controller's disk reflect it.
func (b *Backup) Update(ctx context.Context, edit func(*recovery.State)) (recovery.State, error) {
	state, _, err := b.update(ctx, edit)
	return state, err
}

// Note edits the State in the ledger, and waits for neither the disk nor an Update that is under way.
func (b *Backup) Note(ctx context.Context, edit func(*recovery.State)) error {
	incarnation := b.fleet.Incarnation()
	return b.ledger.UpdateDocumentUnder(ctx, incarnation, recovery.StateKey, func(old []byte) ([]byte, error) {
		var state recovery.State
		if json.Unmarshal(old, &state) != nil || state.Incarnation != incarnation {
			return nil, ledger.ErrDeposed
		}
		edit(&state)
		return json.Marshal(state)
	})
}

// Learn merges a host's list into the State, and restores the revocations in that list.
func (b *Backup) Learn(ctx context.Context, l List) (recovery.State, error) {
	if err := b.ledger.PutBackRevocations(ctx, l.Revoked); err != nil { // first, as no list is read twice
		return recovery.State{}, err
	}
	state, err := b.Update(ctx, nil)
	if err == nil && state.Recovering() {
		err = b.putBackHosts(ctx, state, l.Checkpoint)
	}
	if err != nil {
		return state, err
	}
	return b.Update(ctx, func(next *recovery.State) {
		next.CompareList(l.Checkpoint, b.isRecorded)
		b.strikeOutRecorded(next)
	})
}

// Publish returns the list that the hosts are to keep. The ledger has its edition before any host does.
func (b *Backup) Publish(ctx context.Context, authority *pki.Authority) (List, error) {
	state, hosts, err := b.update(ctx, nil)
	packed := b.packed.Load().of(hosts)
	b.packed.Store(packed)
	list := List{state.Checkpoint(hosts), Listable(b.ledger.KnownRevocations()), packed, state.EditionSince}
	digest := list.Digest(authority)
	if err != nil || digest == state.EditionDigest {
		return list, err
	}
	state, err = b.Update(ctx, func(next *recovery.State) {
		if next.Edition == list.Edition { // or else those hosts may be out of date
			if len(list.Revoked) > 0 && digest != next.EditionDigest {
				next.OutrunLostEditions() // a revoked host has the list from just before, and may be the first to show one
			}
			next.Publish(digest, time.Now())
		}
	})
	if err == nil && state.EditionDigest != digest {
		return b.Publish(ctx, authority)
	}
	list.Edition, list.since = state.Edition, state.EditionSince
	return list, err
}

func (b *Backup) update(ctx context.Context, edit func(*recovery.State)) (recovery.State, []fleet.Host, error) {
	select {
	case b.busy <- struct{}{}:
		defer func() { <-b.busy }()
	case <-ctx.Done():
		return recovery.State{}, nil, ctx.Err()
	}
	if err := b.fleet.Sync(ctx); err != nil {
		return recovery.State{}, nil, err
	}
	incarnation := b.fleet.Incarnation()
	var state recovery.State
	err := b.ledger.UpdateDocumentUnder(ctx, incarnation, recovery.StateKey, func(old []byte) ([]byte, error) {
		state = recovery.State{} // this may be a second try
		if json.Unmarshal(old, &state) != nil || state.Incarnation == "" {
			state = recovery.State{}
		}
		knownToHaveForgotten := state.Forgot && state.Incarnation == incarnation
		if err := b.catchUp(ctx, &state, incarnation); err != nil {
			return nil, err
		}
		if edit != nil {
			edit(&state)
		}
		b.strikeOutReused(&state)
		if state.Forgot && !knownToHaveForgotten {
			if err := b.takeBackDowns(ctx); err != nil {
				return nil, err
			}
		}
		return json.Marshal(state)
	})
	if err == nil && (state.Count != b.memory.Count || state.Edition != b.memory.Edition) {
		err = b.fleet.Sync(ctx) // the hosts that are remembered must be no older than those
	}
	if err != nil {
		return recovery.State{}, nil, err
	}
	hosts, current := b.fleet.History.ExpectHosts(incarnation, state.Edition, state.Missing)
	if !current {
		return recovery.State{}, nil, ledger.ErrDeposed
	}
	b.fleet.History.NoteRecovery(state)
	labels, err := b.labelsAt(ctx, state)
	if err != nil {
		return recovery.State{}, nil, err
	}
	b.fleet.SetLabels(labels.Hosts)
	allowed, err := b.allowedAt(ctx, state)
	if err != nil {
		return recovery.State{}, nil, err
	}
	holds, errHolds := listAt(ctx, b, state, vmHoldsKey, b.memory.VMHolds)
	fences, errFences := listAt(ctx, b, state, fencesKey, b.memory.Fences)
	if err := cmp.Or(errHolds, errFences); err != nil {
		return recovery.State{}, nil, err
	}
	b.fleet.SetVMHolds(holds.Entries)
	networks, absences, err := b.recordsAt(ctx, state)
	if err != nil {
		return recovery.State{}, nil, err
	}
	version, err := b.versionOf(ctx, hosts)
	if err != nil {
		return recovery.State{}, nil, err
	}
	b.remember(memory{incarnation, state.Checkpoint(hosts), state.Controllers, networks, absences, version, labels, allowed, holds, fences})
	return state, hosts, nil
}

// versionOf returns the fleet's version. It reads the ledger only while some host has yet to be migrated.
func (b *Backup) versionOf(ctx context.Context, hosts []fleet.Host) (ledger.Version, error) {
	known := b.memory.Version
	if known.Format >= ledger.LatestFormat && !slices.ContainsFunc(hosts, func(h fleet.Host) bool { return !known.Covers(h.Name) }) {
		return known, nil
	}
	recorded, err := b.ledger.Version(ctx)
	return known.Merge(recorded), err
}

// strikeOutReused removes from State.Vacated each address that a host has taken since. It ignores a
// host that has the address only because its record was restored from before it was readdressed.
func (b *Backup) strikeOutReused(state *recovery.State) {
	if len(state.Vacated) == 0 {
		return
	}
	for _, h := range b.fleet.Hosts("") {
		if i := slices.Index(state.Vacated, h.Addr); i >= 0 && !slices.ContainsFunc(state.Missing, func(m fleet.Host) bool { return m.Name == h.Name && m.Addr != h.Addr }) {
			state.Vacated = slices.Delete(state.Vacated, i, i+1)
		}
	}
}

// putBackHosts corrects the hosts to which a restore has given an old place, less memory or a slower
// link. The store would not let the hosts do that themselves. It acts only if the checkpoint has a
// later list of hosts than the state has, and does nothing after a wipe.
func (b *Backup) putBackHosts(ctx context.Context, state recovery.State, later recovery.Checkpoint) error {
	if state.CountFound == 0 || !later.Edition.Supersedes(state.Edition) {
		return nil
	}
	for _, known := range later.Hosts {
		if h, recorded := b.fleet.Host(known.Name); !recorded || h.Forgotten || !known.NeedsCordonAfter(h.Host) {
			continue
		}
		err := b.ledger.UpdateHosts(ctx, []string{known.Name}, func(h *fleet.Host) {
			h.Rack, h.Uplink, h.Pod, h.PodUplink = known.Rack, known.Uplink, known.Pod, known.PodUplink
			h.Memory, h.Link = max(h.Memory, known.Memory), max(h.Link, known.Link)
			if known.MoveNetwork.Link > h.MoveNetwork.Link {
				h.MoveNetwork = known.MoveNetwork
			}
		})
		if err = cmp.Or(err, b.fleet.Sync(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// takeBackDowns clears every host's Down mark, when the store has just been found to have lost
// writes. A host that the old records declare down may have come back since, and would wrongly
// count as safe to power off.
func (b *Backup) takeBackDowns(ctx context.Context) error {
	var names []string
	for _, h := range b.fleet.Hosts("") {
		if h.Down && !h.Forgotten {
			names = append(names, h.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	if err := b.ledger.UpdateHosts(ctx, names, func(h *fleet.Host) { h.Down = false }); err != nil {
		return err
	}
	slog.Warn("the store has gone back to older records, so these hosts no longer count as down; declare down again those that are powered off", "hosts", names)
	return b.fleet.Sync(ctx)
}

func (b *Backup) catchUp(ctx context.Context, state *recovery.State, incarnation string) error {
	if state.Incarnation != incarnation {
		marks, err := b.ledger.Documents(ctx, ledgerv1.RestoreMark)
		if err != nil {
			return err
		}
		state.Begin(incarnation, len(marks) > 0, time.Now())
	}
	if b.memory.Incarnation != incarnation {
		// The store takes no unsigned settings until the state is written, so the version comes first.
		if err := b.ledger.RaiseVersion(ctx, b.memory.Version); err != nil {
			return err
		}
		if err := b.putBackHosts(ctx, *state, b.memory.Checkpoint); err != nil {
			return err
		}
		if err := b.putBackNetworks(ctx, *state); err != nil {
			return err
		}
		if err := b.putBackAbsences(ctx, *state); err != nil {
			return err
		}
		if err := b.repeatDeletions(ctx, *state); err != nil {
			return err
		}
		b.broughtCount.Store(b.memory.Count)
		state.CompareBackup(b.memory.Checkpoint, b.isRecorded)
		if b.register != nil && b.memory.Count > 0 && !state.Completed && !slices.Contains(state.Unimported, b.self) && !slices.Contains(state.Imported, b.self) {
			state.Unimported = append(state.Unimported, b.self)
		}
	}
	b.strikeOutRecorded(state)
	state.Controllers = slices.Compact(slices.Sorted(slices.Values(slices.Concat(state.Controllers, b.memory.Controllers, []string{b.self}))))
	if own, recalls := b.fleet.History.Recollect(incarnation, state.Recalled); recalls {
		if state.Recalled == nil {
			state.Recalled = map[string]recovery.Recollection{}
		}
		state.Recalled[b.self] = own
	}
	return nil
}

func (b *Backup) isRecorded(name string) bool {
	h, known := b.fleet.Host(name)
	return known && !h.Forgotten
}

func (b *Backup) strikeOutRecorded(state *recovery.State) {
	state.Missing = slices.DeleteFunc(state.Missing, func(h fleet.Host) bool { return b.fleet.History.IsRecordedAt(state.Incarnation, h.Name, h.Addr) })
}

// remember replaces the memory, and saves it to the disk. It only logs a failure to save, or else a
// controller with a full disk could create no VM.
func (b *Backup) remember(next memory) {
	if b.disk == nil || !b.unsaved && reflect.DeepEqual(next, b.memory) {
		b.memory = next
		return
	}
	b.memory = next
	data, err := json.Marshal(next)
	if err == nil {
		err = b.disk.Save(data)
	}
	if err != nil && !b.unsaved {
		slog.Error("this controller cannot save its list of hosts, and will keep trying", "error", err)
	}
	b.unsaved = err != nil
}
