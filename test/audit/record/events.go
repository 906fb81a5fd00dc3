package record

import (
	"maps"
	"slices"
)

// eventKinds says which event each verb must leave.
var eventKinds = map[string]string{
	"vm create": "vm.create", "vm stop": "vm.stop", "vm start": "vm.start", "vm delete": "vm.delete", "vm policy": "vm.policy",
	"host down": "host.down", "cordon": "host.cordon", "uncordon": "host.uncordon", "move": "vm.move",
	"drain": "maintenance.drain", "pause": "job.pause", "recover": "vm.recover",
}

func (j *judge) checkEvents() {
	notices, outcomes := map[string]Event{}, map[string]Event{} // by move
	for _, e := range slices.Concat(j.Followed, j.Events) {
		switch e.Kind {
		case "move.notice":
			if _, known := notices[e.Details["move"]]; !known {
				notices[e.Details["move"]] = e
			}
		case "move.outcome":
			outcomes[e.Details["move"]] = e
		}
	}
	j.checkFollowed()
	for _, move := range slices.Sorted(maps.Keys(notices)) {
		j.checkOutcome(move, notices[move], outcomes[move])
	}
	for _, p := range j.Phases {
		if p.Name == "paused" && j.overlaps(p.At, p.At) {
			j.checkPause(p, notices[p.Move])
		}
	}
	for _, c := range j.Commands {
		if j.overlaps(c.To, c.To) {
			j.checkNothingBegun(c, notices)
			j.checkLeftEvent(c)
		}
	}
}

func (j *judge) checkFollowed() {
	listed, followed := map[string]bool{}, map[string]bool{}
	for _, e := range j.Events {
		listed[e.ID] = true
	}
	for _, e := range j.Followed {
		if at := At(e.Time); followed[e.ID] && !j.Forgot(at, Never) {
			j.broken("P70", at, "--follow repeated %+v", e)
		} else if !listed[e.ID] && at < j.To && !j.Forgot(at, Never) {
			j.broken("P68", at, "--follow printed an event that is now gone: %+v", e)
		}
		followed[e.ID] = true
	}
	for _, e := range j.Events {
		if at := At(e.Time); !followed[e.ID] && j.overlaps(at+3, at) && !j.Forgot(at-30, Never) {
			j.slow("P70", at, "--follow missed %+v", e)
		}
	}
}

func (j *judge) checkOutcome(move string, notice, end Event) {
	vm, at := notice.Subjects[0], At(notice.Time)
	if !j.follows(vm) || !j.overlaps(at, at) {
		return
	}
	j.Counts["outcomes checked"]++
	switch r := j.stood(vm, move); {
	case (end.ID == "" || end.Outcome == "in-doubt") && !j.Forgot(at, Never):
		j.broken("P69", at, "move %s of %s has a notice, and its outcome is %q", move, vm, end.Outcome)
	case r != nil && (end.Outcome == "aborted" || end.Outcome == "refused"):
		j.broken("P69", at, "move %s of %s is on record as %s, and the VM ran on %s from %v", move, vm, end.Outcome, r.Host, r.From)
	case j.moved[move] == nil && end.Outcome == "committed" && !j.killed(vm, notice.Details["to"], at, At(end.Time)):
		j.broken("P69", at, "move %s of %s is on record as committed, and the VM never ran there", move, vm)
	}
}

// checkPause requires that a pause had its notice, lay in its window, and came before its job was said to have ended.
func (j *judge) checkPause(p Phase, notice Event) {
	j.Counts["pauses checked"]++
	at := p.At
	for _, r := range j.Runs[p.VM] { // the hypervisor's word is earlier than the agent's
		if r.Paused && r.Host == p.From && r.To <= p.At+0.01 && r.To > p.At-20 {
			at = r.To
		} else if r.Host != p.From && r.To <= p.At { // the VM has been away since, so that was another pause
			at = p.At
		}
	}
	if notice.ID == "" {
		if !j.Forgot(at-20, Never) {
			j.broken("P69", at, "%s was paused by move %s, which has no notice", p.VM, p.Move)
		}
		return
	}
	id := notice.Details["job"]
	if job, known := j.Jobs[id]; known && (at < At(job.Opens)-0.01 || at > At(job.Due)+0.01) && !j.Forgot(at-20, Never) {
		j.slow("P57", at, "%s was paused by job %s, whose window is from %v to %v. Faults: %v", p.VM, id, At(job.Opens), At(job.Due), j.faultsOn("", at-2, at))
	}
	var saidEnded *Command
	for _, c := range j.Commands {
		if c.From < at && c.flag("--id") == id {
			saidEnded = nil // the order was given again
		}
		if c.To < at && (c.Verb() == "cancel" && c.Subject() == id && c.Exit == 0 || c.jobID() == id && saysOver(c.Job(), p.VM)) {
			saidEnded = c
		}
	}
	if saidEnded != nil {
		j.broken("P58", at, "%s was paused by move %s, after %v had said %q", p.VM, p.Move, saidEnded, saidEnded.Job().Outcome)
	}
}

// saysOver reports whether a job has ended, and claims to know how the move of a VM did.
func saysOver(job Job, vm string) bool {
	unknown := slices.ContainsFunc(job.Moves, func(t Task) bool { return t.VM == vm && (t.State == "unknown" || t.State == "in-doubt") })
	return !job.Ended.IsZero() && job.Outcome != "refused" && !unknown
}

// checkNothingBegun requires that a dry run or a refused order began no move.
func (j *judge) checkNothingBegun(c *Command, notices map[string]Event) {
	id := c.flag("--id")
	if id == "" || c.Exit != 3 && !c.Has("--dry-run") || slices.ContainsFunc(j.Commands, func(other *Command) bool { return other != c && other.flag("--id") == id }) {
		return
	}
	j.Counts["refusals checked"]++
	for move, notice := range notices {
		if notice.Details["job"] == id {
			j.broken("P37", c.To, "%v said %q, and began move %s", c, c.Job().Outcome, move)
		}
	}
}

func (j *judge) checkLeftEvent(c *Command) {
	kind := eventKinds[c.Verb()]
	if kind == "" || c.Exit != 0 || c.Has("--dry-run") || j.Forgot(c.From, Never) {
		return
	}
	j.Counts["events looked for"]++
	if !slices.ContainsFunc(j.Events, func(e Event) bool {
		return e.Kind == kind && c.overlaps(At(e.Time)-0.01, At(e.Time)) && (e.Outcome == "done" || e.Outcome == "unknown") && e.Author != ""
	}) {
		j.broken("P68", c.To, "%v left no event", c)
	}
}
