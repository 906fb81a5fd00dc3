package ferryv1

import "time"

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

// The states of a Move that has not ended.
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
)

// DefaultDeadline is the deadline of an Order that states none.
const DefaultDeadline = 20 * time.Minute

// DefaultTenant is the tenant of a Spec that states none.
const DefaultTenant = "default"

// Over reports whether the job has ended.
func (j *Job) Over() bool { return j.GetOutcome() != "" }

// Over reports whether the move has ended, with no more attempts to come.
func (m *Move) Over() bool { return m.GetState() != Queued && m.GetState() != Copying }

// LastAttempt is the latest attempt that has ended, or nil.
func (m *Move) LastAttempt() *Attempt {
	if n := len(m.GetAttempts()); n > 0 {
		return m.Attempts[n-1]
	}
	return nil
}
