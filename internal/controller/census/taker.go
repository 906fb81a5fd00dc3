package census

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const documentKey = "census"

// updateInterval is how far a standby's disk may lag behind the ledger. It is a guess.
const updateInterval = 500 * time.Millisecond

// saveTimeout is how long a create, or a new leader, waits for the controller's disk. It is a guess.
const saveTimeout = 2 * time.Second

// A Disk keeps a controller's memory through its restarts.
type Disk interface {
	Load() ([]byte, error)
	Save([]byte) error
}

// A File is the Disk of a real controller.
type File string

// Load gives nil if there is no file yet.
func (f File) Load() ([]byte, error) {
	data, err := os.ReadFile(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// Save replaces the file.
func (f File) Save(data []byte) error { return durable.WriteFile(string(f), data) }

// A timedDisk gives up on a save that takes too long, and begins no other until that has ended. A
// leader that waited for a frozen disk would keep its lease, and serve nobody.
type timedDisk struct {
	Disk
	saving chan error // not nil until the last save's outcome is known
	data   []byte     // of that save
}

// WithTimeout returns a disk whose saves fail after saveTimeout.
func WithTimeout(disk Disk) Disk { return &timedDisk{Disk: disk} }

func (d *timedDisk) Save(data []byte) error {
	if d.saving != nil {
		select {
		case err := <-d.saving:
			d.saving = nil
			if err == nil && bytes.Equal(data, d.data) {
				return nil // the disk was only slow
			}
		default:
			return errDiskHangs
		}
	}
	done := make(chan error, 1)
	d.saving, d.data = done, data
	go func() { done <- d.Disk.Save(data) }()
	select {
	case err := <-done:
		d.saving = nil
		return err
	case <-time.After(saveTimeout):
		return errDiskHangs
	}
}

var errDiskHangs = errors.New("the disk does not answer")

// A Taker keeps the document, the inventory and one controller's memory in step, whether or
// not that controller leads.
type Taker struct {
	self   string // the controller's name
	ledger *ledger.Client
	fleet  *inventory.Inventory

	register   *register     // nil without a disk
	witnessing chan struct{} // holds a token while VMs are put back from it

	busy    chan struct{} // holds a token while the rest is in use
	disk    Disk
	memory  memory
	unsaved bool

	recordsRead bool // from the ledger, by this process

	// As the leader, it has waited for the witnesses since then, under that incarnation.
	puttingBackSince time.Time
	puttingBackUnder string
}

// NewTaker returns a taker that remembers nothing.
func NewTaker(self string, store *ledger.Client, hosts *inventory.Inventory) *Taker {
	return &Taker{self: self, ledger: store, fleet: hosts, busy: make(chan struct{}, 1), witnessing: make(chan struct{}, 1)}
}

// UseDisk reads what the controller knew when it last ran. Call it before any other method.
func (t *Taker) UseDisk(disk Disk, records Log) {
	t.disk = disk
	t.register = &register{log: records, fleet: t.fleet}
	data, err := disk.Load()
	if err == nil && len(data) > 0 {
		err = json.Unmarshal(data, &t.memory)
	}
	if err != nil {
		t.memory = memory{}
		slog.Error("this controller cannot read its list of hosts, and begins another", "error", err)
	}
}

// Run returns when ctx ends.
func (t *Taker) Run(ctx context.Context) {
	for wait.For(ctx, updateInterval) {
		census, err := t.Update(ctx, nil)
		t.SaveRecords(ctx, census)
		if census.awaitsWitness(t.self) {
			err = t.putBackVMs(ctx)
		}
		if err != nil {
			slog.Debug("cannot compare the ledger with this controller's list of hosts", "error", err)
		}
	}
}

// Update brings the census up to date, applies edit unless that is nil, and returns the census
// once the inventory and this controller's disk reflect it.
func (t *Taker) Update(ctx context.Context, edit func(*Census)) (Census, error) {
	census, _, err := t.update(ctx, edit)
	return census, err
}

// Learn takes in the list that a host has shown.
func (t *Taker) Learn(ctx context.Context, l List) (Census, error) {
	if err := t.ledger.PutBackRevocations(ctx, l.Revoked); err != nil { // first, as no list is read twice
		return Census{}, err
	}
	return t.Update(ctx, func(next *Census) {
		next.Learn(l, t.isRecorded)
		t.strikeOutRecorded(next)
	})
}

// Publish returns the list that the hosts are to keep. The ledger has its edition before any host does.
func (t *Taker) Publish(ctx context.Context, authority *pki.Authority) (List, error) {
	census, hosts, err := t.update(ctx, nil)
	list := List{census.Edition, census.Count, hosts, census.Reserved, census.LastDeletion, census.Interim, t.ledger.KnownRevocations(), census.EditionSince}
	if len(list.Revoked) > maxListedRevocations {
		list.Revoked = nil
	}
	digest := list.Digest(authority)
	if err != nil || digest == census.EditionDigest {
		return list, err
	}
	census, err = t.Update(ctx, func(next *Census) {
		if next.Edition == list.Edition { // or else those hosts may be out of date
			if len(list.Revoked) > 0 && digest != next.EditionDigest {
				next.outrunLostEditions() // a revoked host has the list from just before, and may be the first to show one
			}
			next.Publish(digest, time.Now())
		}
	})
	if err == nil && census.EditionDigest != digest {
		return t.Publish(ctx, authority)
	}
	list.Edition, list.since = census.Edition, census.EditionSince
	return list, err
}

func (t *Taker) update(ctx context.Context, edit func(*Census)) (Census, []fleet.Host, error) {
	select {
	case t.busy <- struct{}{}:
		defer func() { <-t.busy }()
	case <-ctx.Done():
		return Census{}, nil, ctx.Err()
	}
	if err := t.fleet.Sync(ctx); err != nil {
		return Census{}, nil, err
	}
	incarnation := t.fleet.Incarnation()
	var census Census
	err := t.ledger.UpdateDocumentUnder(ctx, incarnation, documentKey, func(old []byte) ([]byte, error) {
		census = Census{} // this may be a second try
		if json.Unmarshal(old, &census) != nil || census.Incarnation == "" {
			census = Census{}
		}
		knownToHaveForgotten := census.Forgot && census.Incarnation == incarnation
		if err := t.catchUp(ctx, &census, incarnation); err != nil {
			return nil, err
		}
		if edit != nil {
			edit(&census)
		}
		census.Vacated = slices.DeleteFunc(census.Vacated, t.isInUse)
		if census.Forgot && !knownToHaveForgotten {
			census.Vacated = nil
			if err := t.takeBackDowns(ctx); err != nil {
				return nil, err
			}
		}
		return json.Marshal(census)
	})
	if err == nil && (census.Count != t.memory.Count || census.Edition != t.memory.Edition) {
		err = t.fleet.Sync(ctx) // the hosts that are remembered must be no older than those
	}
	if err != nil {
		return Census{}, nil, err
	}
	hosts, current := t.fleet.ExpectHosts(incarnation, census.Edition, census.Missing)
	if !current {
		return Census{}, nil, ledger.ErrDeposed
	}
	own, _ := t.fleet.Recollect(incarnation, nil)
	t.fleet.NoteCensus(incarnation, inventory.Findings{
		Whole: census.IsWhole(), Heard: census.Heard, Agreed: census.allRecall(own.Digest),
		EverForgot: census.Forgot || census.ForgotEarlier, ReservedBefore: census.ReservedBefore, Permitted: census.Permitted, Vacated: census.Vacated,
	})
	networks, absences, err := t.recordsAt(ctx, census)
	if err != nil {
		return Census{}, nil, err
	}
	t.remember(memory{incarnation, census.Count, hosts, census.Controllers, census.Edition, census.EditionDigest, census.EditionSince, census.Moves, census.Reserved, census.LastDeletion, census.Interim, networks, absences})
	return census, hosts, nil
}

func (t *Taker) isInUse(addr netip.Addr) bool {
	return slices.ContainsFunc(t.fleet.Hosts(""), func(h inventory.Host) bool { return h.Addr == addr })
}

// putBackRacks undoes a restore's change of hosts' racks, which the store would not let them undo themselves.
// It does nothing after a wipe, or unless this controller remembers a later list of hosts than the census has.
func (t *Taker) putBackRacks(ctx context.Context, census Census) error {
	if census.CountFound == 0 || !t.memory.Edition.Supersedes(census.Edition) {
		return nil
	}
	for _, known := range t.memory.Hosts {
		if h, recorded := t.fleet.Host(known.Name); !recorded || h.Forgotten || h.Rack == known.Rack {
			continue
		}
		err := t.ledger.UpdateHosts(ctx, []string{known.Name}, func(h *fleet.Host) { h.Rack, h.Uplink = known.Rack, known.Uplink })
		if err = cmp.Or(err, t.fleet.Sync(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// takeBackDowns is for a store that has just been found to have forgotten something. A host that its
// records declare down may have come back since, and would then pass for safe to power off.
func (t *Taker) takeBackDowns(ctx context.Context) error {
	var names []string
	for _, h := range t.fleet.Hosts("") {
		if h.Down && !h.Forgotten {
			names = append(names, h.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	if err := t.ledger.UpdateHosts(ctx, names, func(h *fleet.Host) { h.Down = false }); err != nil {
		return err
	}
	slog.Warn("the store has gone back to older records, so these hosts no longer count as down; declare down again those that are powered off", "hosts", names)
	return t.fleet.Sync(ctx)
}

func (t *Taker) catchUp(ctx context.Context, census *Census, incarnation string) error {
	if census.Incarnation != incarnation {
		marks, err := t.ledger.Documents(ctx, ledgerv1.RestoreMark)
		if err != nil {
			return err
		}
		census.begin(incarnation, len(marks) > 0, time.Now().UnixMicro())
	}
	if t.memory.Incarnation != incarnation {
		if err := t.putBackRacks(ctx, *census); err != nil {
			return err
		}
		if err := t.putBackNetworks(ctx, *census); err != nil {
			return err
		}
		if err := t.putBackAbsences(ctx, *census); err != nil {
			return err
		}
		census.add(t.memory, t.isRecorded)
		if t.register != nil && t.memory.Count > 0 && !census.Completed && !slices.Contains(census.Witnesses, t.self) {
			census.Witnesses = append(census.Witnesses, t.self)
		}
	} else {
		census.putBackDropped(t.memory)
	}
	t.strikeOutRecorded(census)
	census.Controllers = slices.Compact(slices.Sorted(slices.Values(slices.Concat(census.Controllers, t.memory.Controllers, []string{t.self}))))
	if own, recalls := t.fleet.Recollect(incarnation, census.Recalled); recalls {
		if census.Recalled == nil {
			census.Recalled = map[string]inventory.Recollection{}
		}
		census.Recalled[t.self] = own
	}
	return nil
}

func (t *Taker) isRecorded(name string) bool {
	h, known := t.fleet.Host(name)
	return known && !h.Forgotten
}

func (t *Taker) strikeOutRecorded(census *Census) {
	census.Missing = slices.DeleteFunc(census.Missing, func(h fleet.Host) bool { return t.fleet.IsRecordedAt(census.Incarnation, h.Name, h.Addr) })
}

// remember does not fail with the disk. A controller whose disk is full would otherwise create no VM.
func (t *Taker) remember(next memory) {
	if t.disk == nil || !t.unsaved && reflect.DeepEqual(next, t.memory) {
		t.memory = next
		return
	}
	t.memory = next
	data, err := json.Marshal(next)
	if err == nil {
		err = t.disk.Save(data)
	}
	if err != nil && !t.unsaved {
		slog.Error("this controller cannot save its list of hosts, and will keep trying", "error", err)
	}
	t.unsaved = err != nil
}
