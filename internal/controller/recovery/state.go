// Package recovery decides what to do when the store has begun a new incarnation, and may have lost
// writes.
//
// A store cannot tell by itself whether it has lost writes. So the leader takes checkpoints, which
// are kept in the ledger, on the controllers' disks and on the hosts. State compares these copies.
// A store that has lost anything is Recovering, and gives out no name, address or disk until every
// host has reported or is fenced. Reconcile says which records to restore from the controllers'
// backups, and which records the hosts' routes contradict.
//
// The package does no I/O and reads no clock. Package backup keeps the State and a controller's
// disk in step, and package checkpoint sends checkpoints to the hosts.
package recovery

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// StateKey names the ledger's document that holds the State.
const StateKey = "census"

// A State is what is known of the store's present incarnation. Every controller adds what its own
// backup shows. Controllers of the last release read the same JSON names.
type State struct {
	Incarnation string `json:"incarnation"`

	// Count rises with each term, and before a VM may use a new name, address or disk. CountFound
	// is its value when the incarnation began.
	Count      int64 `json:"count"`
	CountFound int64 `json:"count_found"`

	// Moves rises with each checkpoint, and so reveals a store that has lost only moves or boots.
	// MovesFound is its value when the incarnation began.
	Moves      int64 `json:"moves,omitzero"`
	MovesFound int64 `json:"moves_found,omitzero"`

	// Confirmed means that a controller's backup agrees with the ledger as this incarnation found
	// it. Short means that a backup or a host has a later checkpoint, so the store has lost writes.
	// Short lasts, through later incarnations, until all hosts have reported.
	Confirmed bool `json:"confirmed,omitzero"`
	Short     bool `json:"short,omitzero"`

	// Forgot means that this incarnation began from a restore, or was found to be Short.
	// ForgotEarlier means that an earlier incarnation did.
	Forgot        bool `json:"forgot,omitzero"`
	ForgotEarlier bool `json:"forgot_earlier,omitzero"`

	// Unbroken lists the earlier incarnations since the last one that forgot, and that one too.
	Unbroken []string `json:"unbroken,omitempty"`

	// Outlived lists the last incarnation, and each earlier one since which every controller has kept
	// running and no write has been lost.
	Outlived []string `json:"outlived,omitempty"`

	// Remembered is the highest count that a controller or a host has brought into this incarnation.
	Remembered int64 `json:"remembered,omitzero"`

	// Searched means that the hosts' routes have shown no forgotten VM, and so that names and
	// addresses may have been given out under this incarnation.
	Searched bool `json:"searched,omitzero"`

	// Heard means that the heralds' checkpoints have been compared with the State, under this
	// incarnation. See package checkpoint.
	Heard bool `json:"heard,omitzero"`

	// Reserved bounds the serials of all permits, and ReservedBefore bounds the serials of permits
	// from earlier incarnations.
	Reserved       int64 `json:"reserved,omitzero"`
	ReservedBefore int64 `json:"reserved_before,omitzero"`

	// LastDeletion rises after each deletion of VMs. DeletionBefore is its value when the earlier
	// incarnations ended. The store's tombstones cover the deletions since then.
	LastDeletion   int64   `json:"last_deletion,omitzero"`
	DeletionBefore int64   `json:"deletion_before,omitzero"`
	Interim        Interim `json:"interim,omitzero"`

	// Unimported names the controllers whose backups have yet to be reconciled with the ledger.
	// Importing means that the controllers may reconcile them. Completed means that the recovery
	// has ended, so this incarnation imports no more backups.
	Unimported []string `json:"witnesses,omitempty"`
	Importing  bool     `json:"putting_back,omitzero"`
	Completed  bool     `json:"completed,omitzero"`

	// Imported names the controllers that have reconciled their backups. LatestBackup is the highest
	// count that any controller's backup has brought into this incarnation.
	Imported     []string `json:"imported,omitempty"`
	LatestBackup int64    `json:"latest_backup,omitzero"`

	Permitted []Permitted `json:"permitted,omitempty"`

	// Edition numbers the last checkpoint that was given to the hosts, or taken in from one.
	// EditionDigest covers its list of hosts, and EditionSince is the first number with that digest.
	Edition       fleet.Edition `json:"edition,omitzero"`
	EditionDigest string        `json:"edition_digest,omitzero"`
	EditionSince  int64         `json:"edition_since,omitzero"`

	// Controllers names all that have ever run, and so may have led.
	Controllers []string `json:"controllers,omitempty"`

	// Recalled has, by controller, where the VMs were when the last incarnation ended.
	Recalled map[string]Recollection `json:"recalled,omitempty"`

	// Missing are the hosts that have no record, or whose record has another address.
	Missing []fleet.Host `json:"missing,omitempty"`

	// Vacated are the addresses that hosts have left at an operator's order. The routes of stopped
	// VMs may still lead there.
	Vacated []netip.Addr `json:"vacated,omitempty"`

	// Overruled names the hosts that an operator has removed, or given a new address, under this
	// incarnation. What a checkpoint says of them is out of date.
	Overruled []string `json:"overruled,omitempty"`

	Commands Commands `json:"commands,omitzero"`
}

// A Checkpoint is the part of a State that is kept outside the store.
type Checkpoint struct {
	Edition fleet.Edition `json:"edition"`
	Count   int64         `json:"count"`
	Moves   int64         `json:"moves,omitzero"`
	Hosts   []fleet.Host  `json:"hosts,omitempty"`

	Reserved     int64   `json:"reserved,omitzero"`
	LastDeletion int64   `json:"last_deletion,omitzero"`
	Interim      Interim `json:"interim,omitzero"`

	Vacated  []netip.Addr `json:"vacated,omitempty"`
	Commands Commands     `json:"commands,omitzero"`
}

// Checkpoint returns what to keep of the State, with the hosts that have agents.
func (s State) Checkpoint(hosts []fleet.Host) Checkpoint {
	return Checkpoint{s.Edition, s.Count, s.Moves, hosts, s.Reserved, s.LastDeletion, s.Interim, s.Vacated, s.Commands}
}

// Recovering reports whether a VM may be running whose name, addresses or disk the ledger lacks.
func (s State) Recovering() bool { return !s.Confirmed || s.Short }

// SeemsIntact reports whether the new incarnation has everything that the checkpoints show the
// store to have had. The heralds must have been heard, unless every controller has kept running and
// so cannot have lost a checkpoint.
func (s State) SeemsIntact() bool {
	return s.CountFound > 0 && !s.Forgot && !s.Recovering() && (s.Heard || s.allKeptRunning())
}

func (s State) allKeptRunning() bool {
	return len(s.Controllers) > 0 && s.AllRecall(s.Recalled[s.Controllers[0]].Digest)
}

// OnlyRestartedSince reports whether the controllers' memories show that the store has lost nothing since
// that incarnation. Unlike checkpoints, those cannot have been restored with it.
func (s State) OnlyRestartedSince(incarnation string) bool {
	return s.SeemsIntact() && s.allKeptRunning() && slices.Contains(s.Outlived, incarnation)
}

// EverForgot reports whether the store is known to have been wiped or restored, at any time.
func (s State) EverForgot() bool { return s.Forgot || s.ForgotEarlier }

// ForgotSince reports whether the store may have lost a write that came after one of that incarnation.
func (s State) ForgotSince(incarnation string) bool {
	return incarnation != s.Incarnation && (s.Forgot || s.ForgotEarlier && !slices.Contains(s.Unbroken, incarnation))
}

// maxUnbroken bounds the State's size. An older incarnation counts as from before the store forgot.
const maxUnbroken = 32

// Recover ends the recovery. Every host must have reported, or have been fenced.
func (s *State) Recover() {
	s.Confirmed, s.Short = true, false
	s.Unimported, s.Imported, s.Importing, s.Completed = nil, nil, false, true
	s.Interim = Interim{} // the backups follow the ledger again, and the names may be given out
}

// NoteImport notes that a controller has reconciled its backup, which reflects that deletion. If the backup
// lags, the recovery also waits for the controllers that have yet to be heard: the last leader's may be whole.
func (s *State) NoteImport(controller string, lastDeletion int64) {
	s.Imported = append(s.Imported, controller)
	if s.LatestBackup < s.Remembered || s.HasMissedDeletion(lastDeletion) {
		s.Unimported = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Unimported, s.Controllers))))
	}
	s.Unimported = slices.DeleteFunc(s.Unimported, func(name string) bool { return slices.Contains(s.Imported, name) })
}

// Raise increments Count, so that every earlier copy of the ledger can be recognised as old.
func (s *State) Raise() { s.Count++ }

// BeginEdition numbers a new checkpoint for the hosts. It does nothing until Publish has begun the
// first edition.
func (s *State) BeginEdition() {
	if s.Edition.Number > 0 {
		s.Edition.Number++
	}
}

// Publish begins a new edition if the list of hosts, which digest stands for, has changed.
func (s *State) Publish(digest string, now time.Time) {
	if digest == s.EditionDigest {
		return
	}
	if s.Edition.Number == 0 {
		s.Edition.Founded = now.UnixMicro()
	}
	s.Edition.Number++
	s.EditionDigest, s.EditionSince = digest, s.Edition.Number
}

// Overrule notes that an operator has removed a host, or given it a new address.
func (s *State) Overrule(host string) {
	s.Missing = slices.DeleteFunc(s.Missing, func(h fleet.Host) bool { return h.Name == host })
	if !slices.Contains(s.Overruled, host) {
		s.Overruled = append(s.Overruled, host)
	}
	s.Raise()
}

// Vacate notes addresses that hosts have left.
func (s *State) Vacate(addrs ...netip.Addr) {
	s.Vacated = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(s.Vacated, addrs)), netip.Addr.Compare))
}

// Begin carries the State over into a new incarnation. The State is zero if the store had none.
func (s *State) Begin(incarnation string, restored bool, now time.Time) {
	var unbroken []string
	if s.Forgot {
		unbroken = []string{s.Incarnation}
	} else if s.ForgotEarlier {
		unbroken = append([]string{s.Incarnation}, s.Unbroken[:min(len(s.Unbroken), maxUnbroken-1)]...)
	}
	outlived := []string{s.Incarnation}
	if s.SeemsIntact() && s.allKeptRunning() {
		outlived = append(outlived, s.Outlived[:min(len(s.Outlived), maxUnbroken-1)]...)
	}
	*s = State{
		Incarnation: incarnation, Count: s.Count, CountFound: s.Count, Moves: s.Moves, MovesFound: s.Moves,
		Missing: s.Missing, Vacated: s.Vacated, Controllers: s.Controllers, Outlived: outlived, Commands: s.Commands,
		Edition: s.Edition, EditionDigest: s.EditionDigest, EditionSince: s.EditionSince,
		Reserved: s.Reserved, ReservedBefore: s.Reserved, Permitted: s.Permitted,
		LastDeletion: s.LastDeletion, DeletionBefore: s.LastDeletion, Interim: s.Interim,
		Short: restored || s.Count > 0 && s.Recovering(), Forgot: restored, ForgotEarlier: s.EverForgot(), Unbroken: unbroken,
	}
	if s.Count == 0 {
		// A count from before a wipe must not pass for a later one, even if no controller has it.
		s.Count = now.UnixMicro()
	}
}

// CompareBackup compares the State with a checkpoint that a controller has kept from an earlier
// incarnation, and notes whether the store has lost writes. The newest checkpoint decides each
// host's address. An older checkpoint adds only hosts that are otherwise unknown.
func (s *State) CompareBackup(c Checkpoint, isRecorded func(host string) bool) {
	s.inherit(c)
	s.LatestBackup = max(s.LatestBackup, c.Count)
	switch {
	case c.Count > s.CountFound, c.Count == s.CountFound && c.Moves > s.MovesFound:
		s.noteLoss(c.Count)
	case c.Count >= s.CountFound-1: // the power may have failed between the ledger's write and the disk's
		s.Confirmed = true
	default:
		return // the controller was away, and the ledger knows better
	}
	s.expect(c, c.Count >= max(s.Remembered, s.CountFound), isRecorded)
}

// CompareList compares the State with a host's checkpoint. If the host's checkpoint is newer, both
// the store and the controllers have lost it, and CompareList notes the loss.
func (s *State) CompareList(c Checkpoint, isRecorded func(host string) bool) {
	if c.Edition.Supersedes(s.Edition) {
		s.inherit(c)
		s.noteLoss(c.Count)
		s.expect(c, true, isRecorded)
	}
}

// inherit merges the parts of a checkpoint that stay true however old the checkpoint is.
func (s *State) inherit(c Checkpoint) {
	s.Reserved, s.ReservedBefore = max(s.Reserved, c.Reserved), max(s.ReservedBefore, c.Reserved)
	s.noteEarlierDeletions(c.LastDeletion, c.Interim)
	s.Vacate(c.Vacated...)
	if c.Commands.Rollout >= s.Commands.Rollout {
		s.Commands.Note(c.Commands.Rollout, c.Commands.Racks...)
	}
}

// noteLoss records that the store has lost writes which a checkpoint with the given count covered.
func (s *State) noteLoss(count int64) {
	s.Short, s.Forgot = true, true
	s.Importing = false // there may be more hosts to hear
	s.Count = max(s.Count, count)
	s.Raise()
}

// expect adds a checkpoint's hosts to Missing. The caller strikes out those that the ledger has.
func (s *State) expect(c Checkpoint, newest bool, isRecorded func(host string) bool) {
	s.Remembered = max(s.Remembered, c.Count)
	if c.Edition.Supersedes(s.Edition) {
		s.Edition, s.EditionDigest = c.Edition, ""
	}
	listed := map[string]int{}
	for i, h := range s.Missing {
		listed[h.Name] = i
	}
	for _, h := range c.Hosts {
		switch i, isListed := listed[h.Name]; {
		case slices.Contains(s.Overruled, h.Name):
		case isListed && newest:
			s.Missing[i] = h
		case !isListed && (newest || !isRecorded(h.Name)):
			s.Missing = append(s.Missing, h)
		}
	}
}
