package ferryv1

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/tallowmere/ferry/internal/move/trace"
)

// The API's states are strings rather than enums, so that curl, the command
// line and the logs all show the operator the same words.

// The outcomes of a Job. A Task ends Committed, Refused, Aborted, InDoubt, Lost or Unknown.
const (
	Drained   = "drained"
	Committed = "committed"
	Refused   = "refused"
	Aborted   = "aborted"
	Partial   = "partial"
	Planned   = "planned"
)

// Prepared is the outcome of a preparation while it holds a copy of every VM, and the state
// of each Task that has its copy.
const Prepared = "prepared"

// A preparation ends with one of these outcomes, or with Cancelled.
const (
	TakenOver = "taken-over"
	Expired   = "expired"
)

// Skipped is the last state of a Task that is no longer its job's to make. It does not
// count against the job's outcome.
const Skipped = "skipped"

// The reasons of a Skipped Task whose VM is stopped. A drain or a return gives such a VM to its
// next host once the other VMs have moved, and does not start it.
const (
	ToReassign = "the VM is stopped, and is still to be given to another host"
	Reassigned = "the VM is stopped, and belongs to another host now"
	HomeAgain  = "the VM is stopped, and belongs to its home again"
)

// The values of Policy.IfStuck and Order.IfStuck.
const (
	IfStuckBlock   = "block"
	IfStuckRestart = "restart"
)

// The reasons of a Task whose VM cannot move live. The first is of one that is Queued, and the second of one that is Skipped.
const (
	BeingRestarted = "the VM is being shut down, and will be booted on another host"
	Restarted      = "the VM has been shut down, and booted on another host"
)

// CheckIfStuck says what is wrong with such a value.
func CheckIfStuck(word string) error {
	if word != IfStuckBlock && word != IfStuckRestart {
		return fmt.Errorf("if_stuck is %q; give block or restart", word)
	}
	return nil
}

// The parts of a policy that a drain can override: see Task.Overridden.
const (
	MaxSilence  = "max_silence"
	MaxSlowdown = "max_slowdown"
	Spread      = "spread"
	SpreadRacks = "spread_racks"
)

// The states of a Task that has not ended, besides Prepared.
const (
	Queued  = "queued"
	Copying = "copying"
)

// The states of a VM.
const (
	Running = "running"
	Moving  = "moving"
	Stopped = "stopped"
	InDoubt = "in-doubt"
	Lost    = "lost"
	Unknown = "unknown"

	// DiskError is the state of a guest that is stopped until its storage works again. In
	// every other way it is Running.
	DiskError = "disk-error"

	// Suspended is the state of a domain that libvirt has paused, and not for a move. In every other way it is Running.
	Suspended = "suspended"

	// Unplugged is the state of a domain that has lost an interface which was on a tenant's network. One that is
	// plugged in again is not on that network. In every other way it is Running.
	Unplugged = "unplugged"

	// Quarantined is the state of a record that a restore has brought back, and that the hosts'
	// routes contradict. Its VM was probably deleted.
	Quarantined = "quarantined"

	// Disconnected is the state of an External VM whose interface is missing.
	Disconnected = "disconnected"
)

// DefaultGrace is how long StopVMs gives a guest to shut down, unless it is told otherwise.
const DefaultGrace = time.Minute

// MaxConsoleInput is the most bytes that one UseConsole types.
const MaxConsoleInput = 4096

// Runs reports whether a VM in that state is alive on its host, and in no move.
func Runs(state string) bool {
	return state == Running || state == DiskError || state == Suspended || state == Unplugged
}

// The kinds of Blocker that keep a host from being powered off. Those of a plan
// are listed in job.proto.
const (
	BlockedByCopy     = "copy"
	BlockedByDomain   = "domain"
	BlockedByHold     = "hold" // of a VM
	BlockedByHook     = "hook" // a call of the move hook is under way
	BlockedByHost     = "host"
	BlockedByLeaving  = "leaving" // the old copy of a domain that has moved still redirects its packets
	BlockedByOpen     = "open"
	BlockedByRoutes   = "routes"
	BlockedByStranger = "stranger"
)

// PassesByItself reports whether a blocker of a power-off needs only some time.
func (b *Blocker) PassesByItself() bool {
	return b.Kind == BlockedByRoutes || b.Kind == BlockedByHook || b.Kind == BlockedByLeaving
}

// Cancelled is the Intervention that ends a job. None comes after it.
const Cancelled = "cancelled"

// Link names the link that was measured.
func (m *MeasuredRate) Link() string {
	link := m.Owner + "'s link"
	if m.Uplink {
		link = m.Owner + "'s uplink"
	}
	if m.Inward {
		return link + " inwards"
	}
	return link
}

// DefaultDeadline is the deadline of an Order that states none.
const DefaultDeadline = 20 * time.Minute

// The defaults of an Order with Prepare.
const (
	DefaultPrepareDeadline = 12 * time.Hour
	DefaultKeep            = 24 * time.Hour
)

// DefaultTenant is the tenant of a Spec that states none.
const DefaultTenant = "default"

// State is the gravest word that is true of the host: down, unreachable,
// cordoned or ready.
func (h *Host) State() string {
	switch {
	case h.Down:
		return "down"
	case h.Unreachable:
		return "unreachable"
	case h.Cordoned:
		return "cordoned"
	}
	return "ready"
}

// WindowLength is how long the order's job has, from when its window opens.
func (o *Order) WindowLength() time.Duration {
	if o.GetPrepare() && o.At == nil {
		return cmp.Or(o.Deadline.AsDuration(), DefaultPrepareDeadline)
	}
	return cmp.Or(o.GetDeadline().AsDuration(), DefaultDeadline)
}

// PlannedTime is the estimate on which the plan rests, which counts no link as slow for having been so earlier.
func (p *Plan) PlannedTime() time.Duration {
	return cmp.Or(p.GetBestEstimate(), p.GetEstimate()).AsDuration()
}

// Places names the racks and hosts that the order drains, or the one that it returns VMs to.
func (o *Order) Places() []string {
	if place := cmp.Or(o.GetDrain(), o.GetReturnTo()); place != "" {
		return append([]string{place}, o.Also...)
	}
	return nil
}

// Scheduled reports whether the job has a set time, and has neither begun its moves nor ended.
func (j *Job) Scheduled() bool { return j.GetOrder().GetAt() != nil && j.GetPreparation().GetHolding() }

// Over reports whether the job has ended.
func (j *Job) Over() bool { return j.Answered() && !j.GetPreparation().GetHolding() }

// Answered reports whether the job has an outcome. Only a preparation goes on after that.
func (j *Job) Answered() bool { return j.GetOutcome() != "" }

// Over reports whether the move has ended, with no more attempts to come.
func (m *Task) Over() bool { return IsFinal(m.GetState()) }

// IsFinal reports whether a Task in that state has ended.
func IsFinal(state string) bool { return state != Queued && state != Copying && state != Prepared }

// The values of a Task's MemoryCheck.
const (
	MemoryVerified   = trace.Verified
	MemoryPending    = trace.Pending
	MemoryDamaged    = trace.Damaged
	MemoryUnknown    = "unknown"
	MemoryUnverified = "unverified"
)

// Damaged reports whether the VM moved, and then failed the whole-memory check.
func (m *Task) Damaged() bool {
	return m.GetMemoryCheck() == MemoryDamaged || m.olderCheck() == MemoryDamaged
}

// Unheard reports whether the VM moved, and its source has not reported the whole-memory check.
func (m *Task) Unheard() bool {
	return m.GetMemoryCheck() == MemoryPending || m.GetMemoryCheck() == MemoryUnknown || m.olderCheck() == MemoryPending
}

// olderCheck stands in for MemoryCheck in the answer of a controller that does not set that field.
func (m *Task) olderCheck() string {
	if m.GetMemoryCheck() != "" || m.GetDomain() != nil {
		return ""
	}
	return m.LastAttempt().CheckByDigests()
}

// CheckByDigests is the MemoryCheck that the attempt's digests show.
func (a *Attempt) CheckByDigests() string {
	return trace.Report{Outcome: trace.Outcome(a.GetOutcome()), Digest: a.GetDigest(), Frozen: a.GetFrozen()}.MemoryCheck()
}

// NotIdentical reports whether the attempt was aborted because the copy differed from the VM.
func (a *Attempt) NotIdentical() bool { return strings.Contains(a.GetReason(), trace.NotIdentical) }

// LastAttempt is the latest attempt that has ended, or nil.
func (m *Task) LastAttempt() *Attempt {
	if n := len(m.GetAttempts()); n > 0 {
		return m.Attempts[n-1]
	}
	return nil
}

// A refusal says that nothing was changed, which a controller cannot know of an earlier try.
const (
	// RepeatedHeader marks a request of which an earlier try got no answer, and may have acted. The
	// controller then answers `aborted` in place of a refusal.
	RepeatedHeader = "Ferry-Repeated"

	// UnchangedHeader marks an `unavailable` from a controller that has changed no VM, host or network.
	UnchangedHeader = "Ferry-Unchanged"
)

// MayBeLostHeader comes with the error that a job is not found, if the store has been wiped or
// restored. That job may then have run.
const MayBeLostHeader = "Ferry-May-Be-Lost"
