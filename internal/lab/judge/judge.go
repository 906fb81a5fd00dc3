// Package judge checks the record of a run against Ferry's promises and the
// scenario's own expectations (docs/scenarios.md).
//
// It does no I/O, reads no clock, and shares no logic with what it judges.
// Wherever it can, it takes its evidence from outside the agents: when each VM
// process really ran, what clients heard, what endpoints' tables held, what
// links carried. It subtracts no noise, and what it cannot check fails.
package judge

import (
	"fmt"
	"slices"

	"github.com/tallowmere/ferry/internal/lab/record"
)

// Options adjust the verdict, and never the measurements.
type Options struct {
	// SafetyOnly is for noisy machines: what is only too slow is still reported,
	// and does not fail the run.
	SafetyOnly bool
}

// Judge gives the verdict on a run.
func Judge(run *record.Run, options Options) *Report {
	t := newTrial(run, options)

	t.checkOneCopy()
	t.checkDigests()
	t.checkEveryCopyWasMoved()
	t.checkCounters()
	t.checkNeverLost()
	t.checkSequences()
	t.checkConvergence()
	t.checkFinalTables()
	t.checkSilence()
	t.checkAnswersAtEnd()
	t.checkLoss()
	t.checkSlowdown()

	t.checkSteps()
	t.checkFaultsFired()
	t.checkPlacement()
	t.checkLinks()
	for _, leak := range t.Leaks {
		t.fail(Leaks, "%s", leak)
	}

	t.sumUp()
	return t.report
}

// A trial is the evidence, arranged for the checks, and the report so far.
type trial struct {
	*record.Run
	options Options
	judged  span

	vms    []*vm // the scenario's
	byName map[string]*vm
	// The control is measured and never judged: it is no tenant's.
	control *vm

	moves  []*move // in order of their start
	faults []*fault
	eras   []era

	report  *Report
	excused map[excuseKey]*Excuse
}

func newTrial(run *record.Run, options Options) *trial {
	t := &trial{
		Run:     run,
		options: options,
		judged:  between(run.Span.Start, run.Span.End),
		report:  newReport(run),
		excused: map[excuseKey]*Excuse{},
	}
	t.gatherVMs()
	t.gatherMoves()
	t.gatherFaults()
	t.gatherTables()
	return t
}

// fail records that a check did not hold.
func (t *trial) fail(check Check, format string, args ...any) {
	t.report.add(Failure{Check: check, Text: fmt.Sprintf(format, args...)}, Broken)
}

// tooSlow records a failure that a noisy machine could have caused.
func (t *trial) tooSlow(check Check, format string, args ...any) {
	t.report.add(Failure{Check: check, Text: fmt.Sprintf(format, args...), Waived: t.options.SafetyOnly}, Broken)
}

// cannotCheck records that evidence is missing.
func (t *trial) cannotCheck(check Check, format string, args ...any) {
	t.report.add(Failure{Check: check, Text: "unchecked: " + fmt.Sprintf(format, args...)}, Unchecked)
}

func (t *trial) checkFaultsFired() {
	for i, f := range t.Scenario.Faults {
		fired := slices.ContainsFunc(t.Faults, func(fired record.Fault) bool { return fired.Index == i })
		if !fired && f.When.Every == 0 {
			t.fail(Faults, "%s (line %d) never fired", f, f.Line)
		}
	}
}

// sumUp lists the moves, and holds their percentiles to the scenario's limits.
func (t *trial) sumUp() {
	r := t.report
	var silences, controls, convergences, unexcused []Millis
	for _, m := range t.moves {
		r.Moves = append(r.Moves, m.summary(t.judged.from))
		if m.copied() {
			silences = append(silences, millis(m.silence))
			controls = append(controls, millis(m.controlSilence))
			unexcused = append(unexcused, millis(m.unexcusedSilence))
		}
		if m.converged {
			convergences = append(convergences, millis(m.convergence))
		}
	}
	r.Silence, r.ControlSilence, r.Convergence = spread(silences), spread(controls), spread(convergences)

	if p99, limit := spread(unexcused).P99, millis(t.Scenario.Limits.SilenceP99); limit > 0 && p99 > limit {
		t.tooSlow(Limits, "silence p99 was %s, limit %s (the control's was %s)", p99, limit, r.ControlSilence.P99)
	}
}
