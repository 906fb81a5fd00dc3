// Package localdisk moves the files of VMs that are on a host's own drives.
//
// It follows the rules of handover.DiskLabel, and adds another: a disk has its real name only while
// its label is live. Any other copy has a hidden name, so that even a program that knows nothing of
// labels cannot boot it. While a domain moves, libvirt's hook prevents such a boot instead. Only a
// spare is ever deleted or overwritten, besides an unused base image that an aborted move has left.
//
// For a stopped VM, a controller takes both hosts through the move, and carries each host's label
// to the other: [Host.Offer], [Host.Accept], [Host.Send], and then [Host.Settle] on each host in
// turn. The source of a running VM takes those steps by itself: see [Outgoing]. The caller decides
// which files belong to a VM.
package localdisk

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/qemu/disk"
)

// Config is what the local disks need of their host.
type Config struct {
	GuestDirs   guestfile.Dirs
	NotesDir    string // lists the sets that have a label here
	Dial        func(context.Context, fleet.Host, stream.Hello) (*stream.Conn, error)
	Compression *compress.Budget
	Log         *slog.Logger

	// GateOf is that of the host's copy of a VM, or empty if it has none.
	GateOf func(vm string) fleet.Gate

	// Conclude does the work that a set's OnLive or OnSpare describes. It is called until it
	// succeeds, and may be called once more after that, so it must be idempotent.
	Conclude func(label handover.DiskLabel, owed json.RawMessage) error

	// CheckWriters fails if another VM of the host writes one of a set's read-only files.
	CheckWriters func(Set) error

	// CheckSpare fails if the definition of a domain leads to one of a set's SoleCopies.
	CheckSpare func(Set) error

	// CheckUnused fails if any VM of the host but the set's own uses a file.
	CheckUnused func(set Set, path string) error

	// CheckStopped fails unless a stopped VM, whose set is whole and about to arrive, would open only the right files.
	CheckStopped func(Set) error

	// Hold comes just before a stopped VM's set leaves. It fails unless the VM is still as it was
	// offered, and keeps it so. EndHold comes once the set has stayed, and must be idempotent.
	Hold, EndHold func(Set) error

	// EndLog removes the log of writes from a domain whose Linked set has stayed here.
	EndLog func(Set) error
}

// A Host is the labelled disks of one host. It is safe for concurrent use.
type Host struct {
	ctx    context.Context // ends when the agent stops
	config Config

	beginning sync.Mutex // held while a move claims its files and its room
	arrivals  sync.Map   // by arrivalKey, each *arrival that has not ended

	measuring sync.Mutex
	speeds    map[uint64]Speed // by drive

	mu     sync.Mutex
	copies map[string]*diskCopy // by the path of the label
}

// A diskCopy is the state of the set whose label is at one path.
type diskCopy struct {
	sync.Mutex // held while the label or the files' names change

	known   atomic.Pointer[Labelled]  // for those who cannot wait for the drive
	arrival atomic.Pointer[arrival]   // nil unless this agent has accepted the label's move
	changed atomic.Pointer[time.Time] // when the label last did, or when this agent first read it

	mayBeHeld atomic.Bool // see Config.Hold

	// unshown is set from when a running VM's handover writes "arrived" until anybody else gets that
	// label. The lock guards it.
	unshown bool
}

// Labelled is a set with its label.
type Labelled struct {
	Set
	Label handover.DiskLabel
}

func (l Labelled) owed() json.RawMessage {
	switch l.Label.State {
	case handover.DiskLive:
		return l.OnLive
	case handover.DiskSpare:
		return l.OnSpare
	}
	return nil
}

// IsUnsettled reports whether the host must keep its power for the set's move to end.
func (l Labelled) IsUnsettled() bool { return l.Label.AwaitsPeer() || l.owed() != nil }

// Open returns a Host with the sets that are noted in Config.NotesDir, and reads their labels.
func Open(ctx context.Context, config Config) *Host {
	h := &Host{ctx: ctx, config: config, copies: map[string]*diskCopy{}, speeds: map[uint64]Speed{}}
	notes, _ := filepath.Glob(filepath.Join(config.NotesDir, "*.json")) // the pattern is well formed
	for _, path := range notes {
		var set Set
		if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &set) != nil || len(set.Files) == 0 {
			config.Log.Warn("cannot read the note of a local disk, so its spare will not be deleted", "note", path)
			continue
		}
		label, err := readLabel(set)
		if err != nil { // Tend reports it
			label.State = handover.DiskDamaged
		}
		h.copyOf(set).known.Store(&Labelled{set, label})
		h.copyOf(set).mayBeHeld.Store(set.Described != "")
	}
	return h
}

func (h *Host) copyOf(set Set) *diskCopy {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.copies[set.labelPath()] == nil {
		h.copies[set.labelPath()] = new(diskCopy)
		h.copies[set.labelPath()].changed.Store(new(time.Now()))
	}
	return h.copies[set.labelPath()]
}

func (h *Host) allCopies() []*diskCopy {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Values(h.copies))
}

// Known lists the sets of which the host has a note, with their labels as last read. It does no I/O.
func (h *Host) Known() (all []Labelled) {
	for _, c := range h.allCopies() {
		if known := c.known.Load(); known != nil {
			all = append(all, *known)
		}
	}
	return all
}

// Find returns the known set with an ID. A nil Host knows no sets.
func (h *Host) Find(id string) (_ Labelled, found bool) {
	if h != nil && id != "" {
		for _, known := range h.Known() {
			if known.ID == id {
				return known, true
			}
		}
	}
	return Labelled{}, false
}

// CheckNotStranded fails if a set has arrived a while ago, and its source has yet to confirm that.
// The set cannot move on until then.
func (h *Host) CheckNotStranded(id string) error {
	known, _ := h.Find(id)
	if known.Label.State != handover.DiskArrived || time.Since(*h.copyOf(known.Set).changed.Load()) < strandedAfter {
		return nil
	}
	return known.Stranded()
}

// Stranded says why a set that has arrived cannot move on.
func (l Labelled) Stranded() error {
	return fmt.Errorf("%s has not confirmed that it has given the local disks of %s up; bring that host back, or run `ferry recover %[2]s --lose-writes %[1]s`", l.Label.Peer, l.VM)
}

func (h *Host) notePath(set Set) string {
	return filepath.Join(h.config.NotesDir, fmt.Sprintf("%.16x.json", sha256.Sum256([]byte(set.labelPath()))))
}

// note records a set in NotesDir. It must come before a move's first label is written, so that the
// next agent finds that label.
func (h *Host) note(set Set, label handover.DiskLabel) error {
	text, _ := json.Marshal(set) // of plain fields, so it cannot fail
	if err := durable.MkdirAll(h.config.NotesDir, 0o700); err != nil {
		return err
	}
	if err := durable.WriteFile(h.notePath(set), text); err != nil {
		return err
	}
	h.copyOf(set).known.Store(&Labelled{set, label})
	return nil
}

// latest returns the set as its last move noted it.
func (c *diskCopy) latest(set Set) Set {
	if known := c.known.Load(); known != nil && known.ID == set.ID {
		return known.Set
	}
	return set
}

// readLabel returns the zero label if the set has none. A label whose files are gone counts as damaged.
func readLabel(set Set) (handover.DiskLabel, error) {
	found, err := readSector(set.labelPath())
	switch {
	case err != nil, found.State == handover.DiskDamaged:
		return found.DiskLabel, err
	case found.ID != set.ID:
		return handover.DiskLabel{}, nil
	case found.AwaitsPeer() && len(set.hidden()) < len(set.writable()):
		return handover.DiskLabel{State: handover.DiskDamaged}, nil
	}
	return found.DiskLabel, nil
}

// ReadLabel reads the set's label into Beside.
func (s *Set) ReadLabel() (err error) {
	s.Beside, err = readLabel(*s)
	return err
}

// CheckMayBoot fails if the disk at a path has a label for that ID, and the label is not live.
func CheckMayBoot(path, id string) error {
	if path == "" {
		return nil
	}
	set := Set{ID: id, Files: []File{{Path: path}}}
	return disk.AwaitStorage(path, func() error {
		label, err := readLabel(set)
		if err != nil || label.MayBoot() || label == (handover.DiskLabel{}) {
			return err
		}
		return fmt.Errorf("this host's copy of the disk %s is %v, and may be out of date; see \"Local disks\" in the manual", path, label)
	})
}

// relabel replaces a set's label with the result of next, renames the files to match, and returns
// the label once it is durable. It is the only way in which a label changes, or is shown to another
// host. Even an unchanged label is written again, because an earlier write may have reached only
// the page cache. It fails while the label may yet be retracted.
func (h *Host) relabel(set Set, next func(*diskCopy, handover.DiskLabel) (handover.DiskLabel, error)) (handover.DiskLabel, error) {
	c := h.copyOf(set)
	c.Lock()
	defer c.Unlock()
	if c.unshown = c.unshown && h.config.GateOf(set.VM) == fleet.Staged; c.unshown {
		return handover.DiskLabel{}, fmt.Errorf("%s is arriving with its disks, and has yet to run; try again", set.VM)
	}
	return h.relabelLocked(c, set, next)
}

func (h *Host) relabelLocked(c *diskCopy, set Set, next func(*diskCopy, handover.DiskLabel) (handover.DiskLabel, error)) (handover.DiskLabel, error) {
	old, err := readLabel(c.latest(set))
	if err != nil {
		return old, err
	}
	label, refusal := next(c, old)
	if refusal != nil {
		label = old
	}
	set = c.latest(set)
	if label.State == "" || label.State == handover.DiskDamaged {
		if known := c.known.Load(); known != nil && known.ID == set.ID {
			c.known.Store(&Labelled{set, label})
		}
		h.endHold(c, Labelled{set, label})
		return label, refusal
	}
	if inUse := label.AwaitsPeer() || label.State == handover.DiskIncoming; !label.MayBoot() && set.mayBeRevealed(old) && (!inUse || h.config.GateOf(set.VM) == "") {
		if err := set.conceal(); err != nil {
			return old, err
		}
	}
	if err := writeSector(set.labelPath(), sector{set.ID, label}); err != nil {
		return old, err
	}
	if label != old {
		c.changed.Store(new(time.Now()))
		h.config.Log.Info("a local disk has a new label", "vm", set.VM, "state", label.State, "epoch", label.Epoch, "peer", label.Peer)
	}
	c.known.Store(&Labelled{set, label})
	if label.MayBoot() {
		for _, f := range set.hidden() {
			refusal = errors.Join(refusal, f.unhide())
		}
	}
	h.endHold(c, Labelled{set, label})
	if owed := (Labelled{set, label}).owed(); owed != nil && refusal == nil {
		if err := h.config.Conclude(label, owed); err != nil {
			h.config.Log.Warn("cannot end the move of a local disk, and will try again", "vm", set.VM, "error", err)
		} else {
			set.OnLive, set.OnSpare = nil, nil
			refusal = h.note(set, label)
		}
	}
	return label, refusal
}

// Show returns a set's label, which may be passed on to another host.
func (h *Host) Show(set Set) (handover.DiskLabel, error) {
	return h.relabel(set, func(_ *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) { return label, nil })
}

// Settle ends a move between this host and peer, given the peer's label, and returns this host's
// new label. An incoming copy arrives if it is complete and the source's label is leaving.
// Otherwise the copy is dropped.
func (h *Host) Settle(set Set, peer string, theirs handover.DiskLabel) (handover.DiskLabel, error) {
	return h.relabel(set, func(c *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		// While the VM is staged here, or may yet run on, its handover decides.
		gate := h.config.GateOf(set.VM)
		if label.Peer != peer || gate != "" && gate != fleet.Released && label.State != handover.DiskArrived {
			return label, nil
		}
		if label.State != handover.DiskIncoming {
			return label.Settle(theirs), nil
		}
		set, a := c.latest(set), c.arrival.Load()
		if c.endArrival() != label.Move || theirs.State != handover.DiskLeaving || theirs.Move != label.Move {
			return label.Drop(), nil
		}
		if err := cmp.Or(h.config.CheckWriters(set), h.config.CheckStopped(set), set.checkNotReplaced(), a.checkPinned(), a.strangers.check()); err != nil {
			h.config.Log.Warn("dropping the copy of a local disk", "vm", set.VM, "error", err)
			return label.Drop(), nil
		}
		return label.Arrive(theirs.Move)
	})
}

// LoseWrites makes this host's copy live, and gives up what the named host has written. The copy
// must be waiting for that host. An operator may have given this host up earlier, so the copy takes
// at least that epoch, which must outrank the one that the other copy got then.
func (h *Host) LoseWrites(set Set, host string, epoch uint64) (handover.DiskLabel, error) {
	return h.relabel(set, func(_ *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		live, err := label.LoseWrites(host)
		live.Epoch = max(live.Epoch, epoch)
		return live, err
	})
}

// Outrank raises the epoch of a copy that may boot, and gives it a label if it has none.
func (h *Host) Outrank(set Set, epoch uint64) (handover.DiskLabel, error) {
	return h.relabel(set, func(c *diskCopy, label handover.DiskLabel) (handover.DiskLabel, error) {
		return label.Outrank(epoch), h.note(c.latest(set), label)
	})
}
