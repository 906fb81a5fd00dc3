package record

import (
	"fmt"
	"slices"
)

// A Finding is a promise that did not hold.
type Finding struct {
	Promise string // such as "P39"
	At      Time
	Text    string

	// Slow marks a finding that is only about time, which a busy machine could have caused.
	Slow bool
}

func (f Finding) String() string { return fmt.Sprintf("%s broken at %v: %s", f.Promise, f.At, f.Text) }

// A Verdict has what was found, and counts what was looked at.
type Verdict struct {
	Findings []Finding
	Counts   map[string]int
}

type judge struct {
	*Record
	Verdict
	moved map[string]*Run // the first run on the destination, by move
	last  map[string]Time // when each kind of finding was last made
}

// Judge sets a record against the promises.
func Judge(r *Record) Verdict {
	j := &judge{Record: r, Verdict: Verdict{Counts: map[string]int{}}, moved: map[string]*Run{}, last: map[string]Time{}}
	for _, v := range r.VMs {
		j.checkOneCopy(v)
		j.explainRuns(v)
	}
	for _, v := range r.VMs {
		j.checkSpread(v)
		j.checkTraffic(v)
		j.checkConvergence(v)
	}
	j.checkSequences()
	j.checkAnswers()
	j.checkClaims()
	j.checkEvents()
	return j.Verdict
}

// broken notes a finding, unless it repeats one of a few seconds before, as the answers of a command that is polled do.
func (j *judge) broken(promise string, at Time, format string, args ...any) {
	j.add(Finding{Promise: promise, At: at}, format, args)
}

func (j *judge) slow(promise string, at Time, format string, args ...any) {
	j.add(Finding{Promise: promise, At: at, Slow: true}, format, args)
}

func (j *judge) add(f Finding, format string, args []any) {
	const repeatsWithin = 3
	last, seen := j.last[format]
	if j.last[format] = f.At; seen && max(f.At-last, last-f.At) < repeatsWithin {
		return
	}
	if f.Text = fmt.Sprintf(format, args...); j.Forgot(f.At-60, f.At) {
		f.Text += " (the store had lost records)"
	}
	j.Findings = append(j.Findings, f)
}

func (j *judge) checkOneCopy(v VM) {
	runs := j.Runs[v.Name]
	for i, r := range runs {
		for _, earlier := range runs[:i] {
			if earlier.Copy != r.Copy && earlier.To > r.From+0.0005 {
				j.broken("P1", r.From, "%s ran on %s from %v to %v, and on %s from %v to %v", v.Name, earlier.Host, earlier.From, earlier.To, r.Host, r.From, r.To)
			}
		}
	}
}

// explainRuns finds out how each copy came to run: by a move, by a boot, or by going back to
// an older copy. Only an operator may cause the last two.
func (j *judge) explainRuns(v VM) {
	runs := j.Runs[v.Name]
	for i, r := range runs {
		if i == 0 {
			r.boot = true
			continue
		}
		last := runs[i-1]
		if r.Copy == last.Copy {
			continue
		}
		pause := j.pauseBetween(v.Name, last, r)
		boots := j.asked(v.Name, r.From, r.From, "vm create", "vm start", "vm reboot", "recover", "virsh start")
		ends := j.asked(v.Name, last.To-15, r.From, "vm stop", "vm delete", "vm reboot")
		undisturbed := ends == nil && !j.killed(v.Name, "", last.To-0.1, r.From)
		switch {
		case slices.ContainsFunc(runs[:i], func(earlier *Run) bool { return earlier.Copy == r.Copy }):
			if r.rollback = true; j.asked(v.Name, r.From, r.From, "recover") == nil {
				j.broken("P10", r.From, "%s ran on %s and then on its older copy on %s, and nobody had asked", v.Name, last.Host, r.Host)
			}
		case last.Paused && pause.To == r.Host && (boots == nil || undisturbed || j.resumed(pause.Move, r)):
			r.move, j.moved[pause.Move] = pause.Move, r
			if j.Counts["moves committed"]++; v.Guest {
				j.Counts["moves committed, of guests"]++
			}
		default:
			r.boot = true
			if j.Counts["boots"]++; boots == nil && j.unfinishedReboot(v.Name, last, r.From) == nil {
				j.broken("P4", r.From, "%s booted on %s, and nobody had asked", v.Name, r.Host)
			}
			inDoubt := last.Paused && pause.To != "" && j.killed(v.Name, pause.To, last.To-0.1, r.From) && j.asked(v.Name, last.To, r.From, "recover") != nil
			if ends == nil && !inDoubt && !j.killed(v.Name, last.Host, last.To-0.1, r.From) {
				j.broken("P11", last.To, "%s ended on %s (paused: %v) with no kill and no order, and %v booted it. Faults: %v", v.Name, last.Host, last.Paused, boots, j.faultsOn("", last.To-2, last.To+2))
			}
		}
	}
}

// pauseBetween finds the last word of a pause that ended one run, before the next began.
func (j *judge) pauseBetween(vm string, last, next *Run) (pause Phase) {
	for _, p := range j.Phases {
		if p.VM == vm && (p.Name == "paused" || p.Name == "transferred") && p.From == last.Host && p.At >= last.To-0.1 && p.At <= next.From+0.05 {
			pause = p
		}
	}
	return pause
}

// resumed reports whether a run is of the copy that a move committed.
func (j *judge) resumed(move string, r *Run) bool {
	return slices.ContainsFunc(j.Phases, func(p Phase) bool {
		return p.Move == move && (p.Name == "resumed" && p.At > r.From-0.01 || p.Name == "committed" && r.From > p.At && r.From < p.At+0.02)
	})
}

// stood returns the run that a move began, unless an operator then recovered the VM on its source.
func (j *judge) stood(vm, move string) *Run {
	r, runs := j.moved[move], j.Runs[vm]
	if i := slices.Index(runs, r); i > 0 && i+1 < len(runs) && !r.Paused {
		next := runs[i+1]
		if next.rollback || next.boot && next.Host == runs[i-1].Host && j.asked(vm, r.To, next.From, "recover") != nil {
			return nil
		}
	}
	return r
}

// Restarts lists the times at which a VM's memory went back, at an operator's order. Call Judge first.
func (r *Record) Restarts(vm string) (times []Time) {
	for i, run := range r.Runs[vm] {
		if i > 0 && (run.boot || run.rollback) {
			times = append(times, run.From)
		}
	}
	return times
}

// A pause lasts from one run to the next.
type pause struct {
	Span
	source string
}

func (j *judge) pauses(vm string) (all []pause) {
	runs := j.Runs[vm]
	for i, r := range runs {
		if i > 0 && runs[i-1].Paused && !r.boot {
			all = append(all, pause{Span{runs[i-1].To, r.From}, runs[i-1].Host})
		}
	}
	return all
}

func (j *judge) checkSpread(v VM) {
	for _, peer := range j.VMs {
		if v.Group == "" || peer.Group != v.Group || peer == v {
			continue
		}
		for _, r := range j.Runs[v.Name] {
			if other := j.ranOn(peer.Name, r.Host, r.From, r.From); r.move != "" && other != nil {
				j.broken("P35", r.From, "move %s put %s on %s, where %s had run since %v", r.move, v.Name, r.Host, peer.Name, other.From)
			}
		}
		for _, first := range j.pauses(v.Name) {
			for _, second := range j.pauses(peer.Name) {
				if first.overlaps(second.From, second.From) && j.faultsOn(first.source, first.From, second.From) == nil {
					j.broken("P35", second.From, "%s was paused while %s was, from %v to %v. Faults: %v", peer.Name, v.Name, first.From, first.To, j.faultsOn("", first.From, second.From))
				}
			}
		}
	}
}
