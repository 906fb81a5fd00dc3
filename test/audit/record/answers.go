package record

import (
	"slices"
	"strings"
)

// checkAnswers sets what each command said against where the VMs ran.
func (j *judge) checkAnswers() {
	firstAnswers := map[string]*Command{}
	for _, c := range j.Commands {
		if !j.overlaps(c.To, c.To) {
			continue
		}
		j.Counts["commands"]++
		if c.Exit == 0 {
			j.checkSuccess(c)
		} else if c.Exit == 2 || c.Exit == 3 {
			j.checkRefusal(c)
		}
		job := c.Job()
		if job.Outcome == "" {
			continue
		}
		j.checkJob(c, job)
		if id := c.jobID(); id == "" || job.Outcome == "refused" || job.Order.Prepare || c.Has("--dry-run") || c.Has("--detach") {
			continue
		} else if first := firstAnswers[id]; first == nil || first.Job().hasUnknownMove() {
			firstAnswers[id] = c
		} else if said := first.Job().Outcome; (said != job.Outcome || first.Exit != c.Exit && said != "drained" && !first.Job().hasPendingCheck()) && !j.Forgot(first.From, c.To) {
			j.broken("P48", c.To, "%v said %s, and %v said %s", first, said, c, job.Outcome)
		}
	}
}

func (j *judge) checkSuccess(c *Command) {
	switch c.Verb() {
	case "vm list":
		for _, listed := range Decode[[]ListedVM](c) {
			j.checkState(c, listed)
		}
	case "status":
		for _, m := range Decode[[]Maintenance](c) {
			if m.Stage == "safe" {
				j.checkEmpty("P42", c, m.Place)
			}
		}
	case "host check":
		j.checkEmpty("P41", c, c.Subject())
	case "vm create", "vm start", "vm reboot", "recover":
		if vm := c.Subject(); j.follows(vm) && j.ranOn(vm, "", c.From, c.To+0.1) == nil {
			j.broken("P44", c.To, "%v succeeded, and %s ran nowhere meanwhile (paused: %v)", c, vm, j.paused(vm, "", c.From, c.To))
		}
	}
}

func (j *judge) follows(vm string) bool {
	return slices.ContainsFunc(j.VMs, func(v VM) bool { return v.Name == vm })
}

func (j *judge) checkState(c *Command, listed ListedVM) {
	const reportLasts = 8 // for so long, a silent host's last report may stand
	if !j.follows(listed.Name) {
		return
	}
	j.Counts["listed states checked"]++
	switch vm, since := listed.Name, c.From-reportLasts; listed.State {
	case "running":
		if j.ranOn(vm, listed.Host, since, c.To+0.1) == nil && !j.paused(vm, listed.Host, since, c.To) {
			j.broken("P43", c.To, "%v lists %s as running on %s, where it had not run for %d s", c, vm, listed.Host, reportLasts)
		}
	case "stopped", "lost":
		if r := j.ranThroughout(vm, "", c.From-0.1, c.To+0.1); r != nil && j.asked(vm, since, c.To, "virsh start") == nil { // Ferry has yet to hear of that
			j.broken("P43", c.To, "%v lists %s as %s on %s, and it ran on %s from %v to %v", c, vm, listed.State, listed.Host, r.Host, r.From, r.To)
		}
	}
}

// paused reports whether a VM was held in a pause, or frozen on a host, at some time.
func (j *judge) paused(vm, host string, from, to Time) bool {
	runs := j.Runs[vm]
	for i, r := range runs {
		gap := Span{r.To, Never}
		if i+1 < len(runs) {
			gap.To = runs[i+1].From
		}
		frozen := r.Host == host && j.faultsOn(host, r.To, r.To+0.2) != nil && !j.killed(vm, host, r.To-0.1, from)
		if gap.overlaps(from, to) && (r.Paused || frozen) {
			return true
		}
	}
	return false
}

func (j *judge) checkEmpty(promise string, c *Command, place string) {
	j.Counts["answers of safe checked"]++
	for _, v := range j.VMs {
		if r := j.ranThroughout(v.Name, place, c.From, c.To); r != nil {
			j.broken(promise, c.To, "%v calls %s safe, and %s ran on %s from %v to %v", c, place, v.Name, r.Host, r.From, r.To)
		}
	}
}

// checkRefusal requires that a refused command has neither booted nor stopped its VM.
func (j *judge) checkRefusal(c *Command) {
	changes := []string{"vm create", "vm start", "vm reboot", "vm stop", "vm delete", "recover"}
	if !slices.Contains(changes, c.Verb()) {
		return
	}
	vm := c.Subject()
	if slices.ContainsFunc(j.Commands, func(other *Command) bool { // which may have acted late
		return other != c && other.Exit == 1 && other.Has(vm) && slices.Contains(changes, other.Verb()) && other.overlaps(c.From-2, c.To)
	}) {
		return
	}
	j.Counts["refusals checked"]++
	runs := j.Runs[vm]
	for i, r := range runs {
		if r.boot && c.overlaps(r.From, r.From) {
			j.broken("P37", c.To, "%v says that nothing was changed, and %s booted at %v: %.300s", c, vm, r.From, c.Stderr)
		}
		ended := !r.Paused && (i+1 == len(runs) && r.To < j.To-2 || i+1 < len(runs) && runs[i+1].boot)
		if ended && c.overlaps(r.To, r.To) && !j.killed(vm, r.Host, r.To-0.1, r.To+15) {
			j.broken("P37", c.To, "%v says that nothing was changed, and %s ended at %v: %.300s", c, vm, r.To, c.Stderr)
		}
	}
}

func (job Job) hasPendingCheck() bool {
	return slices.ContainsFunc(job.Moves, func(task Task) bool { return task.MemoryCheck == "pending" })
}

// hasUnknownMove reports whether the answer leaves a move's outcome to a later one.
func (job Job) hasUnknownMove() bool {
	return slices.ContainsFunc(job.Moves, func(task Task) bool { return task.State == "unknown" })
}

func (j *judge) checkJob(c *Command, job Job) {
	if slices.Contains([]string{"move", "drain", "undrain", "attach"}, c.Verb()) && c.Exit == 0 && job.hasPendingCheck() {
		j.broken("P8", c.To, "%v says that a memory check is pending, which has exit code 4", c)
	}
	if c.Verb() == "drain" && c.Exit == 0 && job.Outcome == "drained" && !job.PowerOff.Safe {
		j.broken("P37", c.To, "%v says that the place is not safe to power off, which has exit code 4", c)
	}
	if due := At(job.Due); due > 0 && !job.Order.Prepare && c.overlaps(due, due) && c.To > due+10 && j.faultsOn("", due-1, c.To) == nil {
		j.slow("P49", c.To, "%v answered %.1f s after its deadline, with no fault", c, c.To-due)
	}
	began := c.From
	if !job.Opens.IsZero() {
		began = min(began, At(job.Opens))
	}
	for _, task := range job.Moves {
		if j.follows(task.VM) {
			j.checkAttempts(c, job, task)
			j.checkTask(c, job, task, began)
		}
	}
}

func (j *judge) checkAttempts(c *Command, job Job, task Task) {
	for _, a := range task.Attempts {
		j.Counts["attempts checked"]++
		if r := j.stood(task.VM, a.ID); r != nil && (a.Outcome == "aborted" || a.Outcome == "refused") {
			j.broken("P39", r.From, "%v says that attempt %s of %s was %s, and the VM ran on %s from %v", c, a.ID, task.VM, a.Outcome, r.Host, r.From)
		}
		if a.Outcome == "committed" && j.moved[a.ID] == nil && !j.killed(task.VM, a.To, 0, c.To) {
			j.broken("P39", c.To, "%v says that attempt %s of %s committed, and the VM never ran on %s", c, a.ID, task.VM, a.To)
		}
		if !strings.HasPrefix(a.To, job.Order.To) || !strings.HasPrefix(a.To, job.Order.ReturnTo) || a.To != "" && a.To == c.flag("--exclude") {
			j.broken("P56", c.To, "%v sent %s to %s", c, task.VM, a.To)
		}
	}
}

func (j *judge) checkTask(c *Command, job Job, task Task, began Time) {
	vm, ended := task.VM, At(job.Ended)
	switch task.State {
	case "committed":
		if task.To != "" && j.ranOn(vm, task.To, began-1, c.To+0.1) == nil && !j.killed(vm, task.To, began, c.To) {
			j.broken("P39", c.To, "%v says that %s is on %s, where it did not run", c, vm, task.To)
		}
		for _, a := range task.Attempts {
			if a.Outcome == "committed" && j.moved[a.ID] != nil && j.stood(vm, a.ID) == nil && j.sourceKept(vm, a.ID) {
				j.broken("P39", c.To, "%v says that %s moved to %s for good, and it next ran on its old copy on %s", c, vm, task.To, task.From)
			}
		}
	case "aborted", "refused":
		if job.Outcome == "refused" || len(task.Attempts) == 0 || ended == 0 || j.asked(vm, began-20, c.To, "vm stop", "vm delete", "vm reboot") != nil {
			return
		}
		if j.ranOn(vm, "", ended-2, ended+2) == nil && !j.paused(vm, task.From, ended-2, ended) && !j.killed(vm, "", began-20, ended) {
			j.broken("P39", c.To, "%v says %s of %s, which ran nowhere", c, task.State, vm)
		}
	}
}

// sourceKept reports whether the run after a move's was of an older copy.
func (j *judge) sourceKept(vm, move string) bool {
	runs := j.Runs[vm]
	return runs[slices.Index(runs, j.moved[move])+1].rollback
}
