package recovery

import "slices"

const (
	// deletionEditions is how far a deletion raises the edition. A leader that has missed the
	// deletion begins far fewer editions than this before the hosts have reported, so its editions
	// cannot overtake the list that records the deletion.
	deletionEditions = 1 << 20

	// maxInterimVMs holds four racks of 1,200 VMs, in under a fifth of the largest document.
	maxInterimVMs = 5000
)

// An Interim names the VMs that were deleted while the store was recovering, when the backups were
// not being updated. No other VM has been deleted after Since. The Interim is stored wherever
// LastDeletion is. Without an Interim, a backup is used only if it includes the last deletion.
type Interim struct {
	Since int64    `json:"since,omitzero"`
	VMs   []string `json:"vms,omitempty"`
}

// lastUnnamed returns the number of the last deletion whose VMs the Interim does not name. last is
// the number of the latest deletion.
func (i Interim) lastUnnamed(last int64) int64 {
	if len(i.VMs) == 0 {
		return last
	}
	return i.Since
}

// NoteDeletion records that VMs were deleted, so that no older backup restores them. Call it after
// the deletion, and before anybody is told of the deletion.
func (s *State) NoteDeletion(vms []string) {
	s.Raise()
	var interim Interim
	if s.Recovering() {
		interim.VMs = vms
	}
	s.addDeletions(max(s.LastDeletion+1, s.Count), interim)
	s.OutrunLostEditions()
}

// OutrunLostEditions raises the edition by deletionEditions, so that a leader which misses this
// edition cannot overtake it with editions of its own.
func (s *State) OutrunLostEditions() {
	if !s.Recovering() && s.Heard && s.Edition.Number > 0 { // or else this might hide a lost edition
		s.Edition.Number += deletionEditions
	}
}

// noteEarlierDeletions merges the deletions of an earlier incarnation into the State.
func (s *State) noteEarlierDeletions(last int64, interim Interim) {
	s.addDeletions(last, interim)
	s.DeletionBefore = max(s.DeletionBefore, last)
}

// addDeletions merges the given deletions with the State's own. It drops the Interim if that would
// name more than maxInterimVMs.
func (s *State) addDeletions(last int64, interim Interim) {
	since := max(s.Interim.lastUnnamed(s.LastDeletion), interim.lastUnnamed(last))
	vms := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Interim.VMs, interim.VMs))))
	s.LastDeletion, s.Interim = max(s.LastDeletion, last), Interim{}
	if since < s.LastDeletion && len(vms) <= maxInterimVMs {
		s.Interim = Interim{Since: since, VMs: vms}
	}
}

// HasMissedDeletion reports whether a backup may still hold deleted VMs that the Interim does not
// name. backup is the last deletion that the backup includes.
func (s State) HasMissedDeletion(backup int64) bool {
	return backup < min(s.DeletionBefore, s.Interim.lastUnnamed(s.LastDeletion))
}

// MayHaveDeleted reports whether a VM in a backup may have been deleted under an earlier
// incarnation. backup is the last deletion that the backup includes.
func (s State) MayHaveDeleted(vm string, backup int64) bool {
	return s.HasMissedDeletion(backup) || backup < s.DeletionBefore && slices.Contains(s.Interim.VMs, vm)
}
