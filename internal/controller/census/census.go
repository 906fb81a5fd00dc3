// Package census finds out whether the store has forgotten VMs or hosts.
//
// A store that begins again cannot tell whether it has lost anything. So every controller keeps
// two things on its own disk: the list of hosts, and a count that the leader raises in the ledger
// before a VM may use a new name, address or device. A store that comes back with a lower count has
// forgotten something, and only the hosts can say what. They also keep the list of hosts, in case
// the controllers lose their disks too.
//
// Each controller also keeps a register of the VMs, and puts back those whose hosts cannot. Whether
// a VM may boot is left to the controller's guard.
package census

import (
	"net/netip"
	"slices"

	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A Census is the document in the ledger, to which every controller adds what it remembers.
type Census struct {
	Incarnation string `json:"incarnation"`
	Count       int64  `json:"count"`
	CountFound  int64  `json:"count_found"` // when the incarnation began

	// Moves rises before VMs move, and soon after. A store that has the count and has lost only moves is found
	// out by it. Unlike the count, a controller may have missed its last rise and still confirm.
	Moves      int64 `json:"moves,omitzero"`
	MovesFound int64 `json:"moves_found,omitzero"`

	// Confirmed means that a controller remembers just the count that was found, and Short that one
	// remembers a higher count. Short lasts, through later incarnations, until all hosts have reported.
	Confirmed bool `json:"confirmed,omitzero"`
	Short     bool `json:"short,omitzero"`

	// Forgot means that this incarnation began from a backup, or with less than a controller remembers.
	Forgot        bool `json:"forgot,omitzero"`
	ForgotEarlier bool `json:"forgot_earlier,omitzero"` // so did an earlier one

	// Remembered is the highest count that any controller has brought into this incarnation.
	Remembered int64 `json:"remembered,omitzero"`

	// Searched means that the hosts' routes have shown no forgotten VM, under this incarnation.
	Searched bool `json:"searched,omitzero"`

	// Heard means that the heralds' lists have been taken in, under this incarnation.
	Heard bool `json:"heard,omitzero"`

	// No permit has a serial above Reserved, and none of an earlier incarnation one above ReservedBefore.
	Reserved       int64 `json:"reserved,omitzero"`
	ReservedBefore int64 `json:"reserved_before,omitzero"`

	// LastDeletion rises after each deletion of VMs. It was DeletionBefore when the earlier incarnations
	// ended. The store's tombstones cover the deletions since.
	LastDeletion   int64   `json:"last_deletion,omitzero"`
	DeletionBefore int64   `json:"deletion_before,omitzero"`
	Interim        Interim `json:"interim,omitzero"`

	// Witnesses names the controllers that have yet to put back VMs from their registers, and PuttingBack
	// means that they may. Completed means that their turn has passed, under this incarnation.
	Witnesses   []string `json:"witnesses,omitempty"`
	PuttingBack bool     `json:"putting_back,omitzero"`
	Completed   bool     `json:"completed,omitzero"`

	Permitted []inventory.Permitted `json:"permitted,omitempty"`

	// Edition is the last list of hosts that was given to the hosts, or taken in from one.
	Edition       fleet.Edition `json:"edition,omitzero"`
	EditionDigest string        `json:"edition_digest,omitzero"`
	EditionSince  int64         `json:"edition_since,omitzero"` // the first number with that digest

	// Controllers names all that have ever run, and so may have led.
	Controllers []string `json:"controllers,omitempty"`

	// Recalled has, by controller, where the VMs were when the last incarnation ended.
	Recalled map[string]inventory.Recollection `json:"recalled,omitempty"`

	// Missing are the hosts that have no record, or whose record has another address.
	Missing []fleet.Host `json:"missing,omitempty"`

	// Vacated are the addresses that hosts have left at an operator's order. Routes may still lead there,
	// and are no sign of a forgotten host. The list ends if the store forgets anything.
	Vacated []netip.Addr `json:"vacated,omitempty"`

	// Overruled names the hosts that an operator has removed, or given a new address, under this
	// incarnation. What a controller remembers of them is out of date.
	Overruled []string `json:"overruled,omitempty"`
}

// A memory is what one controller last knew.
type memory struct {
	Incarnation string       `json:"incarnation"`
	Count       int64        `json:"count"`
	Hosts       []fleet.Host `json:"hosts"`
	Controllers []string     `json:"controllers,omitempty"`

	Edition       fleet.Edition `json:"edition,omitzero"`
	EditionDigest string        `json:"edition_digest,omitzero"`
	EditionSince  int64         `json:"edition_since,omitzero"`

	Moves        int64   `json:"moves,omitzero"`
	Reserved     int64   `json:"reserved,omitzero"`
	LastDeletion int64   `json:"last_deletion,omitzero"`
	Interim      Interim `json:"interim,omitzero"`

	Networks []fleet.TenantNetwork `json:"networks,omitempty"`
	Absences []Absence             `json:"absences,omitempty"`
}

// IsWhole reports whether the ledger is known to have the name, the addresses and the device of
// every VM that may be running.
func (c Census) IsWhole() bool { return c.Confirmed && !c.Short }

// allRecall reports whether every controller has that digest of where the VMs were.
func (c Census) allRecall(digest string) bool {
	return digest != "" && !slices.ContainsFunc(c.Controllers, func(name string) bool { return c.Recalled[name].Digest != digest })
}

// NoteAllReported is for when every host has said what it runs, or has been fenced.
func (c *Census) NoteAllReported() {
	c.Confirmed = true
	c.Short = false
	c.Witnesses, c.PuttingBack, c.Completed = nil, false, true
	c.Interim = Interim{} // the registers follow the ledger again, and the names may be given out
}

// Raise makes every earlier copy of the ledger recognisably old.
func (c *Census) Raise() { c.Count++ }

// NoteGivenOut is Raise for a new name, address or device. The hosts are to have a new edition too, in
// case the controllers' disks go back together with the store's.
func (c *Census) NoteGivenOut() {
	c.Raise()
	c.BeginEdition()
}

// BeginEdition leaves the first to Publish.
func (c *Census) BeginEdition() {
	if c.Edition.Number > 0 {
		c.Edition.Number++
	}
}

// Overrule notes that an operator has removed a host, or given it a new address.
func (c *Census) Overrule(host string) {
	c.Missing = slices.DeleteFunc(c.Missing, func(h fleet.Host) bool { return h.Name == host })
	if !slices.Contains(c.Overruled, host) {
		c.Overruled = append(c.Overruled, host)
	}
	c.Raise()
}

// begin carries the document over into a new incarnation. It is zero if the store had none.
func (c *Census) begin(incarnation string, fromBackup bool, now int64) {
	*c = Census{
		Incarnation: incarnation, Count: c.Count, CountFound: c.Count, Missing: c.Missing, Controllers: c.Controllers, Edition: c.Edition, EditionDigest: c.EditionDigest,
		EditionSince: c.EditionSince, Moves: c.Moves, MovesFound: c.Moves, Reserved: c.Reserved, ReservedBefore: c.Reserved, Permitted: c.Permitted,
		LastDeletion: c.LastDeletion, DeletionBefore: c.LastDeletion, Interim: c.Interim, Vacated: c.Vacated,
		Short: fromBackup || c.Count > 0 && !c.IsWhole(), Forgot: fromBackup, ForgotEarlier: c.Forgot || c.ForgotEarlier,
	}
	if c.Count == 0 {
		// A count from before a wipe must not pass for a later one, even if no controller remembers it.
		c.Count = now
	}
}

// add takes in what a controller remembers from an earlier incarnation. The newest memory
// decides a host's address, so an older one adds only hosts of which nothing else is known.
func (c *Census) add(m memory, isRecorded func(host string) bool) {
	c.noteReserved(m.Reserved)
	c.noteEarlierDeletions(m.LastDeletion, m.Interim)
	switch {
	case m.Count > c.CountFound, m.Count == c.CountFound && m.Moves > c.MovesFound:
		c.noteLoss(m.Count)
	case m.Count == c.CountFound:
		c.Confirmed = true
	default:
		return // the controller was away, and the ledger knows better
	}
	newest := m.Count >= c.Remembered
	c.Remembered = max(c.Remembered, m.Count)
	c.expect(m.Hosts, newest, isRecorded)
	c.noteEdition(m.Edition)
}

// putBackDropped takes in a memory from this incarnation. During an upgrade, an older controller writes
// the document without the fields that it does not know, and the hosts' lists would then look like news.
func (c *Census) putBackDropped(m memory) {
	if m.Edition.Supersedes(c.Edition) {
		c.Edition, c.EditionDigest, c.EditionSince = m.Edition, m.EditionDigest, m.EditionSince
	}
	c.Moves = max(c.Moves, m.Moves)
	c.addDeletions(m.LastDeletion, m.Interim)
}

// noteLoss is for a store that has come back with less than it had at that count.
func (c *Census) noteLoss(count int64) {
	c.Short = true
	c.Forgot = true
	c.PuttingBack = false // there may be more hosts to hear
	c.Count = max(c.Count, count)
	c.Raise()
}

// expect adds hosts to Missing. The taker strikes out those that the ledger has.
func (c *Census) expect(hosts []fleet.Host, newest bool, isRecorded func(host string) bool) {
	listed := map[string]int{}
	for i, h := range c.Missing {
		listed[h.Name] = i
	}
	for _, h := range hosts {
		switch i, isListed := listed[h.Name]; {
		case slices.Contains(c.Overruled, h.Name):
		case isListed && newest:
			c.Missing[i] = h
		case !isListed && (newest || !isRecorded(h.Name)):
			c.Missing = append(c.Missing, h)
		}
	}
}
