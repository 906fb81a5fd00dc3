package census

import "slices"

const (
	// deletionEditions is how far a deletion raises the edition. A leader that has missed the deletion begins far
	// fewer editions than that before the hosts have reported, so its own cannot hide the list that tells of it.
	deletionEditions = 1 << 20

	// maxInterimVMs holds four racks of 1,200 VMs, in under a fifth of the largest document.
	maxInterimVMs = 5000
)

// An Interim names the VMs that were deleted while the ledger was not whole, and the registers stood still.
// It goes wherever LastDeletion does, and says that no other VM has been deleted after Since. Without one, only
// a register that has the last deletion is used, so an older controller that drops it does no harm.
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

// NoteDeletion must follow the deletion of VMs, and come before anybody is told of it. No register that
// still has them puts them back.
func (c *Census) NoteDeletion(vms []string) {
	c.NoteGivenOut()
	var interim Interim
	if !c.IsWhole() {
		interim.VMs = vms
	}
	c.addDeletions(max(c.LastDeletion+1, c.Count), interim)
	c.outrunLostEditions()
}

// outrunLostEditions raises the edition beyond the reach of a leader that will have missed what it tells.
func (c *Census) outrunLostEditions() {
	if c.IsWhole() && c.Heard && c.Edition.Number > 0 { // or else this might hide a lost edition
		c.Edition.Number += deletionEditions
	}
}

// noteEarlierDeletions takes in those of an earlier incarnation.
func (c *Census) noteEarlierDeletions(last int64, interim Interim) {
	c.addDeletions(last, interim)
	c.DeletionBefore = max(c.DeletionBefore, last)
}

// addDeletions leaves an interim that is true of both the census's deletions and the given ones.
func (c *Census) addDeletions(last int64, interim Interim) {
	since := max(c.Interim.lastUnnamed(c.LastDeletion), interim.lastUnnamed(last))
	vms := slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Interim.VMs, interim.VMs))))
	c.LastDeletion, c.Interim = max(c.LastDeletion, last), Interim{}
	if since < c.LastDeletion && len(vms) <= maxInterimVMs {
		c.Interim = Interim{Since: since, VMs: vms}
	}
}

// hasMissedDeletion reports whether a register, with that last deletion, may have deleted VMs that nothing names.
func (c Census) hasMissedDeletion(register int64) bool {
	return register < min(c.DeletionBefore, c.Interim.lastUnnamed(c.LastDeletion))
}

// mayHaveDeleted reports whether such a register's VM may have been deleted under an earlier incarnation.
func (c Census) mayHaveDeleted(vm string, register int64) bool {
	return c.hasMissedDeletion(register) || register < c.DeletionBefore && slices.Contains(c.Interim.VMs, vm)
}
