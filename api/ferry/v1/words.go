package ferryv1

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/ferry/internal/move/trace"
)

// The API's states are strings rather than enums, so that curl, the command
// line and the logs all show the operator the same words.

// The outcomes of a Job. A Move ends Committed, Refused, Aborted, InDoubt or Lost.
const (
	Drained   = "drained"
	Committed = "committed"
	Refused   = "refused"
	Aborted   = "aborted"
	Partial   = "partial"
	Planned   = "planned"
)

// Prepared is the outcome of a preparation while it holds a copy of every VM, and the state
// of each Move that has its copy.
const Prepared = "prepared"

// A preparation ends with one of these outcomes, or with Cancelled.
const (
	TakenOver = "taken-over"
	Expired   = "expired"
)

// The states of a Move that has not ended, besides Prepared.
const (
	Queued  = "queued"
	Copying = "copying"
)

// The states of a VM.
const (
	Running = "running"
	Moving  = "moving"
	InDoubt = "in-doubt"
	Lost    = "lost"
	Unknown = "unknown"

	// Disconnected is the state of an External VM whose interface is missing.
	Disconnected = "disconnected"
)

// The kinds of Blocker that keep a host from being powered off. Those of a plan
// are listed in job.proto.
const (
	BlockedByCopy     = "copy"
	BlockedByHost     = "host"
	BlockedByRoutes   = "routes"
	BlockedByStranger = "stranger"
)

// Cancelled is the Intervention that ends a job. None comes after it.
const Cancelled = "cancelled"

// DefaultDeadline is the deadline of an Order that states none.
const DefaultDeadline = 20 * time.Minute

// The defaults of an Order with Prepare.
const (
	DefaultPrepareDeadline = 12 * time.Hour
	DefaultKeep            = 24 * time.Hour
)

// LateStart is how long after it was due a drain that another job has scheduled may still
// begin. Nobody expects a rack to start emptying when the controllers return hours later.
const LateStart = 5 * time.Minute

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

// TimeAllowed is how long an order that is given at that time has until its outcome is due.
func (o *Order) TimeAllowed(given time.Time) time.Duration {
	switch {
	case o.GetAt() != nil:
		return o.At.AsTime().Sub(given)
	case o.GetPrepare():
		return cmp.Or(o.Deadline.AsDuration(), DefaultPrepareDeadline)
	}
	return cmp.Or(o.GetDeadline().AsDuration(), DefaultDeadline)
}

// Over reports whether the job has ended.
func (j *Job) Over() bool { return j.Answered() && !j.GetPreparation().GetHolding() }

// Answered reports whether the job has an outcome. Only a preparation goes on after that.
func (j *Job) Answered() bool { return j.GetOutcome() != "" }

// Next is the order that follows from the job's `then` or `at`, or nil if there is none
// or the job has not succeeded. The controller submits it; so may anyone else.
func (j *Job) Next() *Order {
	cancelled := slices.ContainsFunc(j.GetInterventions(), func(i *Intervention) bool { return i.What == Cancelled })
	if j.GetOrder().GetAt() != nil && !cancelled {
		return j.scheduledDrain()
	}
	if len(j.GetOrder().GetThen()) == 0 || cancelled || j.Outcome != Drained && j.Outcome != Planned {
		return nil
	}
	next := proto.CloneOf(j.Order)
	next.Drain, next.Then, next.Bandwidth = next.Then[0], next.Then[1:], j.Bandwidth
	base, suffix, _ := strings.Cut(next.Id, "-then")
	turn, _ := strconv.Atoi(suffix)
	next.Id = fmt.Sprintf("%s-then%d", base, turn+1)
	return next
}

// scheduledDrain is the drain of an order with `at`, once that time has come. The
// preparation's cap is not the drain's.
func (j *Job) scheduledDrain() *Order {
	o, answered := j.Order, j.Preparation.GetAnswered()
	if late := answered.AsTime().Sub(o.At.AsTime()); answered == nil || late > LateStart {
		return nil
	}
	return &Order{Id: o.Id + "-drain", Drain: o.Drain, Deadline: o.Deadline, Partial: o.Partial}
}

// Over reports whether the move has ended, with no more attempts to come.
func (m *Move) Over() bool { return IsFinal(m.GetState()) }

// IsFinal reports whether a Move in that state has ended.
func IsFinal(state string) bool { return state != Queued && state != Copying && state != Prepared }

// Damaged reports whether the VM moved, and then failed the whole-memory check.
func (m *Move) Damaged() bool {
	a := m.LastAttempt()
	return a.GetOutcome() == Committed && a.Digest != 0 && a.Frozen != 0 && a.Digest != a.Frozen
}

// NotIdentical reports whether the attempt was aborted because the copy differed from the VM.
func (a *Attempt) NotIdentical() bool { return strings.Contains(a.GetReason(), trace.NotIdentical) }

// LastAttempt is the latest attempt that has ended, or nil.
func (m *Move) LastAttempt() *Attempt {
	if n := len(m.GetAttempts()); n > 0 {
		return m.Attempts[n-1]
	}
	return nil
}
