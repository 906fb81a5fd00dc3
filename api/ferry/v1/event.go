package ferryv1

import (
	"fmt"
	"maps"
	"slices"
	"strings"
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

// Failure names the first domain that was not adopted, and is empty if all were.
func (r *AdoptDomainsResponse) Failure() string {
	names := slices.Sorted(maps.Keys(r.GetFailures()))
	if len(names) == 0 {
		return ""
	}
	reason, _, _ := strings.Cut(r.Failures[names[0]], "\n") // the rest is advice for the caller
	return fmt.Sprintf("adopted %d of %d; %s was not: %s", len(r.Vms), len(r.Vms)+len(names), names[0], reason)
}

// Failure names the first VM that was left, and is empty if none was.
func (r *EvacuateHostResponse) Failure() string {
	if len(r.GetLeft()) == 0 {
		return ""
	}
	reason, _, _ := strings.Cut(r.Left[0].Reason, "\n")
	return fmt.Sprintf("booted %d of %d; %s was left: %s", len(r.Vms), len(r.Vms)+len(r.Left), r.Left[0].Subject, reason)
}

// Failure is empty if the audit has left nothing for the operator to do.
func (r *AuditRoutesResponse) Failure() string {
	switch {
	case slices.ContainsFunc(r.GetWrongRecords(), func(w *WrongRecord) bool { return !w.Repaired }):
		return "a wrong record was not repaired"
	case slices.ContainsFunc(r.GetWrong(), func(w *WrongRoute) bool { return !w.Repaired }):
		return "a wrong route was not repaired"
	case len(r.GetUnanswered()) > 0:
		return r.Unanswered[0] + " did not answer"
	}
	return ""
}
