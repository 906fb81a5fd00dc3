package ferryv1

import (
	"maps"
	"slices"
)

// Mentions reports whether a name is the event's author or kind, or among its subjects or details.
func (e *Event) Mentions(name string) bool {
	return e.Author == name || e.Kind == name || slices.Contains(e.Subjects, name) || slices.Contains(slices.Collect(maps.Values(e.Details)), name)
}

// Refusal gives the first reason for which the job was refused, if it was.
func (r *SubmitJobResponse) Refusal() (reason string, refused bool) {
	if blockers := r.GetJob().GetPlan().GetBlockers(); len(blockers) > 0 {
		reason = blockers[0].Reason
	}
	return reason, r.GetJob().GetOutcome() == Refused
}

// Refusal says that a job could not be steered, because it had ended.
func (r *SteerJobResponse) Refusal() (reason string, refused bool) {
	if !r.GetJob().Over() {
		return "", false
	}
	return "the job had already ended", true
}
