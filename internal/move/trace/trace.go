// Package trace describes a move to those who watch it: its phases as they
// pass, and a report when it has ended.
package trace

import (
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A Phase is a point that a move passes. Both sides use the same names.
type Phase string

// The phases of a move, in order, and the host that reports each.
const (
	Staging     Phase = "staging"     // both: the move is opened, and the destination makes an empty copy
	Copying     Phase = "copying"     // source: early in the first pass over the memory
	Prepared    Phase = "prepared"    // source: the memory is copied ahead, and the move waits for its drain
	CatchingUp  Phase = "catching-up" // source: that drain has let it send
	Converging  Phase = "converging"  // source: further passes send what the VM has written since
	Pausing     Phase = "pausing"     // source, for a domain: its QEMU is about to be given leave to pause it
	Paused      Phase = "paused"      // source: the VM has stopped; its last pages are not yet sent
	Transferred Phase = "transferred" // destination: it holds every byte
	Released    Phase = "released"    // source: it has let go of the VM
	Committed   Phase = "committed"   // destination: it owns the VM, and has not yet resumed it
	Resumed     Phase = "resumed"     // destination: the VM runs
	Advertised  Phase = "advertised"  // destination: the new route is on its way to the reflectors
	Settled     Phase = "settled"     // destination: the ledger gives it the VM
	Checked     Phase = "checked"     // source: it has hashed its whole frozen copy
	Ended       Phase = "ended"       // source: it knows the move's outcome
)

// An Event is one move passing one phase. Paused can repeat: a pause that runs
// late is called off, and tried again.
type Event struct {
	At       time.Time  `json:"at"`
	Host     string     `json:"host"` // who says so
	VM       string     `json:"vm"`
	Move     fleet.Move `json:"move"`
	Phase    Phase      `json:"phase"`
	Sequence uint32     `json:"sequence"`        // the copy's, at this phase
	Digest   uint64     `json:"digest,omitzero"` // at Transferred, of the destination's memory; at Checked, of the frozen copy
	Report   *Report    `json:"report,omitzero"` // at Ended

	// Mismatch, at Checked, means that the frozen copy is not what was sent.
	Mismatch bool `json:"mismatch,omitzero"`

	// Held means that the agent goes no further until the observer has written
	// one byte back, or hung up.
	Held bool `json:"held,omitzero"`
}

// An Outcome is how a move ended.
type Outcome string

const (
	Moved   Outcome = "committed"
	Aborted Outcome = "aborted"  // the VM runs on its source
	Refused Outcome = "refused"  // the destination would not take it; nothing was copied
	InDoubt Outcome = "in-doubt" // the destination vanished after the commit; the source's copy is whole
	Lost    Outcome = "lost"     // the VM died on its source

	// Unknown is a controller's word, for a move whose end neither its source nor the ledger can tell.
	Unknown Outcome = "unknown"
)

// A Report is the source's account of one move.
type Report struct {
	Outcome  Outcome `json:"outcome"`
	Reason   string  `json:"reason,omitzero"` // unless Moved
	Sequence uint32  `json:"sequence"`

	// DestinationFailed means that another destination might do better.
	DestinationFailed bool `json:"destination_failed,omitzero"`

	// Incompatible means that this destination would fail again for this VM. See [fleet.Incompatible].
	Incompatible bool `json:"incompatible,omitzero"`

	Started   time.Time     `json:"started"`
	Took      time.Duration `json:"took"`
	Waited    time.Duration `json:"waited,omitzero"` // of Took, for its turn on the links
	Sent      fleet.Bytes   `json:"sent"`
	DiskSent  fleet.Bytes   `json:"disk_sent,omitzero"` // the part of Sent that was local disks
	Wire      fleet.Bytes   `json:"wire,omitzero"`      // what crossed the link up to the last pause, without what was sent ahead
	Ahead     Round         `json:"ahead,omitzero"`     // the parts of Sent and Took before a drain took the move over
	Rounds    []Round       `json:"rounds,omitzero"`
	Pause     Pause         `json:"pause,omitzero"`      // the last one
	Pauses    int           `json:"pauses,omitzero"`     // more than one if some were called off
	CalledOff Pause         `json:"called_off,omitzero"` // the longest of those
	Throttle  float64       `json:"throttle,omitzero"`   // the largest share of time that the VM was stalled

	CPU  CPU  `json:"cpu,omitzero"`
	Fill Fill `json:"fill,omitzero"`

	// Frames is of the ports on both hosts. It is nil if the source's agent did not follow the whole
	// move, or if the source dropped no frame and the destination gave no count.
	Frames *fleet.Frames `json:"frames,omitzero"`

	// Comparisons is how often both hosts' whole memories were found to be what was sent,
	// while the copy waited for its drain.
	Comparisons int `json:"comparisons,omitzero"`

	// Digest is of the pages as they were sent, and zero if the source's agent
	// restarted before it had noted one. Frozen is of the source's whole
	// memory, read again after the commit. If they differ, a write was missed.
	Digest uint64 `json:"digest,omitzero"`
	Frozen uint64 `json:"frozen,omitzero"`

	// Lineage is set if a write was missed. Every later copy of that lineage lacks the write.
	Lineage uint64 `json:"lineage,omitzero"`
}

// NoteCalledOff notes that the last pause was called off after so long.
func (r *Report) NoteCalledOff(took time.Duration) {
	if r.Pause.Total = took; took > r.CalledOff.Total {
		r.CalledOff = r.Pause
	}
}

// NotIdentical is part of the reason for a move that was aborted because the
// destination's memory did not hold what the source had sent.
const NotIdentical = "the destination's memory is not identical to the source's"

// AbortedAsNotIdentical reports whether that is why the move was aborted. The VM
// is unharmed, but the cause is a bug or faulty hardware.
func (r Report) AbortedAsNotIdentical() bool { return strings.Contains(r.Reason, NotIdentical) }

// The results of the whole-memory check that follows a commit.
const (
	Verified = "verified"
	Pending  = "pending" // the report has no result
	Damaged  = "damaged" // a write was missed
)

// MemoryCheck is the result of the whole-memory check. It is empty unless the VM has moved.
func (r Report) MemoryCheck() string {
	switch {
	case r.Outcome != Moved:
		return ""
	case r.Digest == 0 || r.Frozen == 0:
		return Pending
	case r.Digest != r.Frozen:
		return Damaged
	}
	return Verified
}

// Untrackable is part of the reason for every move of a copy in which a write has been missed.
const Untrackable = "cannot be moved safely, because dirty page tracking has missed a write to it"

// AbortedAsUntrackable reports whether that is why the source aborted the move. No other attempt can succeed.
func (r Report) AbortedAsUntrackable() bool {
	return !r.DestinationFailed && strings.Contains(r.Reason, Untrackable)
}

// TooLate is part of the reason for a move that was aborted because it could not have
// ended before its deadline.
const TooLate = "its deadline is in"

// AbortedAsTooLate reports whether that is why the move was aborted.
func (r Report) AbortedAsTooLate() bool { return strings.Contains(r.Reason, TooLate) }

// AbortedForLimits reports whether the move was aborted because no pause would have been short enough.
func (r Report) AbortedForLimits() bool {
	return strings.Contains(r.Reason, "max_silence") || strings.Contains(r.Reason, "called off")
}

// A Round is one pass over a VM's memory while it runs, or several.
type Round struct {
	Sent fleet.Bytes   `json:"sent"`
	Took time.Duration `json:"took"`
}

// A Fill is what a destination has read from the VM's disks, so that it need not be sent.
type Fill struct {
	Read  fleet.Bytes `json:"read"`
	Saved fleet.Bytes `json:"saved"` // the memory that those reads got right; it counts as sent

	// How long the median read took, and the slowest of a hundred.
	Latency    time.Duration `json:"latency"`
	LatencyP99 time.Duration `json:"latency_p99"`
}

// A Pause is the time for which a VM was stopped, split into its parts.
type Pause struct {
	Stop   time.Duration `json:"stop"`   // until the VM stood still
	Pages  time.Duration `json:"pages"`  // finding and sending the last pages and device state
	Commit time.Duration `json:"commit"` // their check, letting go, and the destination's commit
	Total  time.Duration `json:"total"`  // until the VM ran again, and a message had come to say so
	Sent   fleet.Bytes   `json:"sent"`

	// Unsent is the memory that a domain's QEMU named for the last pass, and that only the check after that pass sent.
	Unsent fleet.Bytes `json:"unsent,omitzero"`
}

// BusyWithJob is in the Reason of a move whose domain has another job of libvirt's, such as a backup.
const BusyWithJob = "libvirt is busy with another job"

// AbortedForJob reports whether a job of libvirt's was in the move's way, which says nothing of
// whether the move would converge. Both libvirt's refusal and Ferry's speak of a block job.
func (r Report) AbortedForJob() bool {
	return strings.Contains(r.Reason, BusyWithJob) || strings.Contains(r.Reason, "block job")
}
