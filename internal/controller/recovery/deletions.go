package recovery

import "slices"

const (
	// deletionEditions is how far a deletion raises the edition. A leader that has missed the deletion begins far
	// fewer editions than that before the hosts have reported, so its own cannot hide the list that tells of it.
	deletionEditions = 1 << 20

	// maxInterimVMs holds four racks of 1,200 VMs, in under a fifth of the largest document.
	maxInterimVMs = 5000
)

// An Interim names the VMs that were deleted while the store was recovering, and the backups stood still.
// It goes wherever LastDeletion does, and says that no other VM has been deleted after Since. Without one, only
// a backup that has the last deletion is used.
type Interim struct {
	Since int64    `json:"since,omitzero"`
	VMs   []string `json:"vms,omitempty"`
}

// lastUnnamed returns the last deletion whose VMs are not named, given the last of all.
func (i Interim) lastUnnamed(last int64) int64 {
	if len(i.VMs) == 0 {
		return last
	}
	return i.Since
}

// NoteDeletion must follow the deletion of VMs, and come before anybody is told of it. No backup that
// still has them puts them back.
func (s *State) NoteDeletion(vms []string) {
	s.Raise()
	var interim Interim
	if s.Recovering() {
		interim.VMs = vms
	}
	s.addDeletions(max(s.LastDeletion+1, s.Count), interim)
	s.OutrunLostEditions()
}

// OutrunLostEditions raises the edition beyond the reach of a leader that will have missed what it tells.
func (s *State) OutrunLostEditions() {
	if !s.Recovering() && s.Heard && s.Edition.Number > 0 { // or else this might hide a lost edition
		s.Edition.Number += deletionEditions
	}
}

// noteEarlierDeletions takes in those of an earlier incarnation.
func (s *State) noteEarlierDeletions(last int64, interim Interim) {
	s.addDeletions(last, interim)
	s.DeletionBefore = max(s.DeletionBefore, last)
}

// addDeletions leaves an interim that is true of both the State's deletions and the given ones.
func (s *State) addDeletions(last int64, interim Interim) {
	since := max(s.Interim.lastUnnamed(s.LastDeletion), interim.lastUnnamed(last))
	vms := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Interim.VMs, interim.VMs))))
	s.LastDeletion, s.Interim = max(s.LastDeletion, last), Interim{}
	if since < s.LastDeletion && len(vms) <= maxInterimVMs {
		s.Interim = Interim{Since: since, VMs: vms}
	}
}

// HasMissedDeletion reports whether a backup, with that last deletion, may have deleted VMs that nothing names.
func (s State) HasMissedDeletion(backup int64) bool {
	return backup < min(s.DeletionBefore, s.Interim.lastUnnamed(s.LastDeletion))
}

// MayHaveDeleted reports whether such a backup's VM may have been deleted under an earlier incarnation.
func (s State) MayHaveDeleted(vm string, backup int64) bool {
	return s.HasMissedDeletion(backup) || backup < s.DeletionBefore && slices.Contains(s.Interim.VMs, vm)
}
